// The registry's locks and recent salvos, and this page's changes to them.
import type { Booking } from "./bookings";
import { cancelSalvo } from "./cancel";
import { changed } from "./changes";
import type { Gateway } from "./gateways";
import type { Host } from "./hosts";
import { Poll } from "./poll";
import type { Replicas } from "./replicas";
import {
  apiPath,
  deliver,
  newId,
  settle,
  summarise,
  type Change,
  type Sent,
  type Summary,
  type Verdict,
} from "./salvos";
import { lastPress } from "./time";
import { count } from "./words";

export interface Lock {
  destination: string;
  owner: string;
  reason: string;
  since: string; // names it, in an override
}

const KEPT = 100;
const MOST_LISTED = 1000; // by the API

export class Records {
  sent: Sent[] = []; // the latest first
  shown?: string; // the id that the salvo view shows
  readonly cancelledHere = new Set<string>();
  readonly gateways: Poll<Gateway[]>;
  readonly hosts: Poll<Host[]>;
  readonly bookings: Poll<Booking[]>; // those that are in trouble
  private delivery: Promise<unknown> = Promise.resolve(); // of the last change
  private readonly locks: Poll<Lock[]>;
  private readonly recent: Poll<Summary[]>;
  private readonly waiting: Poll<Summary[]>;
  private readonly lockIndex = new WeakMap<Lock[], Map<string, Lock>>();

  constructor(private readonly replicas: Replicas) {
    this.gateways = new Poll(replicas, apiPath("gateways"));
    this.hosts = new Poll(replicas, apiPath("hosts"));
    this.bookings = new Poll(replicas, `${apiPath("bookings")}?trouble=true`);
    this.locks = new Poll(replicas, apiPath("locks"));
    this.recent = new Poll(replicas, `${apiPath("history")}?limit=${KEPT}`);
    this.waiting = new Poll(replicas, `${apiPath("history")}?limit=${MOST_LISTED}&waiting=true`);
  }

  /** Until the returned function is called. */
  start(): () => void {
    const polls = [this.locks, this.recent, this.waiting, this.gateways, this.hosts];
    const stops = [...polls.map((poll) => poll.start(1000)), this.bookings.start(2000)];
    return () => stops.forEach((stop) => stop());
  }

  lock(destination: string): Lock | undefined {
    const locks = this.locks.last;
    if (!locks) return undefined;
    if (!this.lockIndex.has(locks))
      this.lockIndex.set(locks, new Map(locks.map((lock) => [lock.destination, lock])));
    return this.lockIndex.get(locks)?.get(destination);
  }

  emptyText(text: string): string {
    return this.recent.emptyText(text);
  }

  get scheduled(): Summary[] {
    return this.waiting.last ?? [];
  }

  /** The latest first, after this page's last request if that is not on record. */
  get salvos(): Summary[] {
    const known = new Map([...(this.recent.last ?? []), ...this.scheduled].map((salvo) => [salvo.id, salvo]));
    const unrecorded = this.sent.slice(0, 1).filter(({ id }) => !known.has(id));
    return [...unrecorded.map(summarise), ...known.values()];
  }

  find(id: string | undefined): Sent | undefined {
    return this.sent.find((each) => each.id === id);
  }

  title({ id, action, subject, count: routes, destination }: Summary): string {
    const destinations = destination ?? count(routes, "destination");
    if (!action) return this.find(id)?.title ?? (routes === 0 ? "Change a setting" : `Take ${destinations}`);
    const verb = action.charAt(0).toUpperCase() + action.slice(1);
    return `${verb} ${subject && action !== "undo" ? subject : destinations}`;
  }

  async change(title: string, change: Change): Promise<Verdict> {
    const sent: Sent = {
      id: newId(),
      title,
      routes: change.body?.routes ?? [],
      region: change.region,
      sendings: 0,
      pressed: lastPress(),
    };
    if (!change.body?.dry_run) {
      this.sent = [sent, ...this.sent].slice(0, KEPT);
      this.shown = sent.id;
      changed();
    }
    const send = () => deliver(this.replicas, sent, change);
    // One after another, or a resend of an earlier press could overturn a later one.
    sent.verdict = await (change.body?.dry_run ? send() : (this.delivery = this.delivery.then(send, send)));
    this.refresh();
    changed();
    return sent.verdict;
  }

  async settle(id: string): Promise<Verdict> {
    const sent = this.find(id);
    if (!sent) throw new Error(`this page has not sent ${id}`);
    const verdict = await settle(this.replicas, sent);
    sent.verdict = verdict;
    this.refresh();
    changed();
    return verdict;
  }

  /** Resolves to the reason, if the salvo may still cut, or may have. */
  async cancel(id: string): Promise<string | undefined> {
    this.cancelledHere.add(id);
    const { logged, doubt } = await cancelSalvo(this.replicas, id);
    if (!logged) this.cancelledHere.delete(id); // so whatever withdraws it later is news
    this.refresh();
    return doubt;
  }

  private refresh(): void {
    for (const poll of [this.locks, this.recent, this.waiting]) void poll.refresh();
  }
}
