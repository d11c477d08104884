// Everything that one open console knows.
import { changed } from "./changes";
import { Feed } from "./feed";
import { Network } from "./network";
import { destinationNamed, present, type Catalog, type Destination, type Plant } from "./plant";
import { Preset } from "./preset";
import { Records } from "./records";
import type { Replicas } from "./replicas";
import { complaint, type Change, type Verdict } from "./salvos";
import type { Row } from "./status";
import { steady } from "./time";

export const MOST_MONITORS = 16;
const TICK_MS = 100;
const REDRAW_MS = 450;
const NOTICE_MS = 8000;
const NO_ROWS: Row[] = [];

export class Session {
  readonly plant: Plant;
  readonly feed: Feed;
  readonly network: Network;
  readonly records: Records;
  readonly preset = new Preset();
  monitored: Destination[];
  notice?: { text: string; until: number };

  constructor(
    private readonly catalog: Catalog,
    readonly replicas: Replicas,
  ) {
    this.plant = catalog.plant;
    this.feed = new Feed(catalog, replicas);
    this.network = new Network(this.plant, replicas);
    this.records = new Records(replicas);
    const saved = (localStorage.getItem(this.monitorsKey) ?? "").split("\n");
    const kept = saved.flatMap((name) => destinationNamed(this.plant, name) ?? []);
    this.monitored = kept.length > 0 ? kept : present(this.plant.destinations).slice(0, 8);
    replicas.learn(this.plant.replicas.map((replica) => replica.url));
  }

  /** Empty until the first snapshot. */
  get rows(): Row[] {
    return this.feed.snapshot?.rows ?? NO_ROWS;
  }

  get mayTake(): boolean {
    return this.catalog.rank !== "viewer";
  }

  get mayBreak(): boolean {
    return this.plant.allow_faults && ["", "admin"].includes(this.catalog.rank);
  }

  /** Resolves when the plant has changed, so that the catalog must be read again. */
  async run(): Promise<void> {
    let drawn = { at: 0, rows: NO_ROWS, expiry: 0 };
    // Draws at once when evidence expires, and otherwise only often enough for countdowns.
    const tick = () => {
      const now = steady();
      this.feed.snapshot?.judge(now);
      if (this.notice && now > this.notice.until) this.notice = undefined;
      const expiry = this.network.nextExpiry();
      if (this.rows === drawn.rows && expiry === drawn.expiry && now - drawn.at < REDRAW_MS) return;
      drawn = { at: now, rows: this.rows, expiry };
      changed();
    };
    const timer = setInterval(tick, TICK_MS);
    document.addEventListener("visibilitychange", tick);
    const stopRecords = this.records.start();
    void this.network.run(() => this.feed.outdated);
    await this.feed.run();
    stopRecords();
    clearInterval(timer);
    document.removeEventListener("visibilitychange", tick);
  }

  /** Tells the operator of anything but plain success. */
  async change(title: string, change: Change): Promise<Verdict> {
    this.notice = undefined;
    const verdict = await this.records.change(title, change);
    const text = complaint(verdict);
    if (text) this.tell(text);
    return verdict;
  }

  tell(text: string): void {
    this.notice = { text, until: steady() + NOTICE_MS };
    changed();
  }

  monitor(destinations: Iterable<Destination>): void {
    this.monitored = [...new Set(destinations)].slice(-MOST_MONITORS);
    localStorage.setItem(this.monitorsKey, this.monitored.map((each) => each.name).join("\n"));
    changed();
  }

  private get monitorsKey(): string {
    return `monitors of ${this.plant.name}`;
  }
}
