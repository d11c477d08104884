// Everything that one open console knows, until the plant is changed.
import { changed } from "./changes";
import { WallClock } from "./clock";
import type { Desk } from "./desk";
import { Feed } from "./feed";
import { Network } from "./network";
import { destinationNamed, present, type Catalog, type Destination, type Plant } from "./plant";
import type { Notices } from "./notices";
import type { Preset } from "./preset";
import type { Records } from "./records";
import type { Replicas } from "./replicas";
import { complaint, dueIn, warnings, type Change, type Summary, type Verdict } from "./salvos";
import type { Shelf } from "./shelf";
import type { Row, ThirdParty } from "./status";
import { frameStart, sleep, steady } from "./time";

export const MOST_MONITORS = 16;
const TICK_MS = 100;
const REDRAW_MS = 450;
const OVERDUE_MS = 2500; // by then a cut has been reported, and the list of waiting salvos read again
const NO_ROWS: Row[] = [];
const NO_THIRD_PARTIES: ThirdParty[] = [];
const NOT_SENT: Verdict = {
  id: "",
  outcome: "rejected",
  routes: [],
  reason: "the page is reading the plant anew, so nothing was sent; look, and try again",
};

export class Session {
  readonly plant: Plant;
  readonly clock: WallClock;
  readonly feed: Feed;
  readonly network: Network;
  readonly records: Records;
  readonly replicas: Replicas;
  readonly preset: Preset;
  readonly shelf: Shelf;
  readonly notices: Notices;
  monitored: Destination[];

  constructor(
    readonly catalog: Catalog,
    private readonly desk: Desk,
  ) {
    const { replicas } = desk;
    this.replicas = replicas;
    replicas.region = catalog.plant.region;
    this.preset = desk.preset;
    this.shelf = desk.shelf;
    this.notices = desk.notices;
    this.plant = catalog.plant;
    this.clock = new WallClock(this.plant.time_zone, this.plant.tai_offset, this.plant.rate);
    this.feed = new Feed(catalog, replicas);
    this.network = new Network(this.plant, replicas);
    this.records = desk.records;
    this.preset.follow(this.plant);
    const saved = (localStorage.getItem(this.monitorsKey) ?? "").split("\n");
    const kept = saved.flatMap((name) => destinationNamed(this.plant, name) ?? []);
    this.monitored = kept.length > 0 ? kept : present(this.plant.destinations).slice(0, 8);
    replicas.learn(this.plant.replicas.map((replica) => replica.url));
  }

  /** Empty until the first snapshot. */
  get rows(): Row[] {
    return this.feed.snapshot?.rows ?? NO_ROWS;
  }

  get thirdParties(): ThirdParty[] {
    return this.feed.snapshot?.reply.third_parties ?? NO_THIRD_PARTIES;
  }

  get mayTake(): boolean {
    return this.catalog.rank !== "viewer";
  }

  get mayBreak(): boolean {
    return this.plant.allow_faults && ["", "admin"].includes(this.catalog.rank);
  }

  /** Keeps the page current, until the returned function is called. */
  start(): () => void {
    let drawn = { at: 0, rows: NO_ROWS, expiry: 0 };
    // Draws at once when evidence expires, and otherwise only often enough for countdowns.
    const tick = () => {
      const now = steady();
      this.feed.snapshot?.judge(now);
      const expiry = this.network.nextExpiry();
      if (this.rows === drawn.rows && expiry === drawn.expiry && now - drawn.at < REDRAW_MS) return;
      drawn = { at: now, rows: this.rows, expiry };
      changed();
    };
    const timer = setInterval(tick, TICK_MS);
    document.addEventListener("visibilitychange", tick);
    const stopRecords = this.records.start();
    void this.network.run(() => this.feed.outdated);
    void this.watchForWithdrawals();
    return () => {
      stopRecords();
      clearInterval(timer);
      document.removeEventListener("visibilitychange", tick);
    };
  }

  /** Tells the operator of anything but plain success. If it resolves to `unknown`, `settled` is called later. */
  async change(title: string, change: Change, settled?: (verdict: Verdict) => void): Promise<Verdict> {
    this.tell("");
    // Without the plant's time a change would have no deadline, and could act after the page has given it up.
    const unready = this.feed.outdated || this.replicas.plantTime() === undefined;
    const verdict = unready ? NOT_SENT : await this.records.change(title, change);
    const text = complaint(verdict) ?? warnings(verdict);
    const made = verdict.outcome !== "rejected" && !change.body?.dry_run;
    if (made && (change.body?.frame ?? change.body?.timecode)) this.desk.withdrawals.watch(verdict.id);
    if (text && made && verdict.outcome === "unknown") {
      void this.settle(title, text, verdict.id).then(settled);
    } else if (text && made && verdict.action === "lock") {
      this.notices.insist(`${title}. ${text}`);
    } else if (text) {
      this.tell(text);
    }
    return verdict;
  }

  tell(text: string): void {
    this.notices.tell(text);
  }

  /** Whether it is scheduled, or stuck, so that there is time to cancel it. */
  isOutstanding(salvo: Summary): boolean {
    const now = this.feed.reckonedTime;
    if (dueIn(salvo, now, this.plant.rate) > 0) return true;
    const overdue = now && salvo.frame && now - frameStart(salvo.frame, this.plant.rate) > OVERDUE_MS;
    return Boolean(overdue) && this.records.scheduled.some(({ id }) => id === salvo.id);
  }

  monitor(destinations: Iterable<Destination>): void {
    this.monitored = [...new Set(destinations)].slice(-MOST_MONITORS);
    localStorage.setItem(this.monitorsKey, this.monitored.map((each) => each.name).join("\n"));
    changed();
  }

  private async settle(title: string, doubt: string, id: string): Promise<Verdict> {
    this.notices.insist(`${title}. ${doubt}`);
    const verdict = await this.records.settle(id);
    // What was accepted may still be waiting, or have failed or been cancelled since. Its routes say which.
    const outcome = verdict.outcome === "accepted" ? "It was accepted." : "It did not happen.";
    this.notices.dismiss(`${title}. ${doubt}`);
    this.notices.insist(`${title}. ${outcome} ${complaint(verdict) ?? warnings(verdict) ?? ""}`.trim());
    return verdict;
  }

  private async watchForWithdrawals(): Promise<void> {
    while (!this.feed.outdated) {
      await this.desk.withdrawals.look();
      await sleep(500);
    }
  }

  private get monitorsKey(): string {
    return `monitors of ${this.plant.name}`;
  }
}
