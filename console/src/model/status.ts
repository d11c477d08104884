// What a replica said, and how much of it the page may still show.
import { at, type Plant } from "./plant";
import { plantTime } from "./time";

/** Nothing is green once its evidence is 3 s old. The rest is left for the page to notice and draw. */
export const EVIDENCE_LIFE_MS = 2700;

export const STATUSES = [
  "live",
  "pending",
  "degraded",
  "failed",
  "fallback",
  "marked",
  "stale",
  "idle",
  "unverified",
] as const;
export type Status = (typeof STATUSES)[number];
export type Presence = "present" | "absent" | "unknown";

export interface Row {
  status: Status;
  alignment: string;
  protection: string;
  reason: string;
  alarm: string;
  lost: number; // frames, in the last 10 s, if it is degraded
  twins?: [lost: number, left: number] | undefined; // its two nodes, if only one would carry it
  wanted: number[];
  active: number[];
}

/** A registered receiver, of which nothing is known but what its device says. */
export interface ThirdParty {
  name: string;
  wanted: string;
  active: string;
  alarm: string;
  failed: boolean; // the alarm is for its last take, and not only for its absence
}

export interface StateReply {
  catalog: string;
  version: string; // asked with this, the same replica sends only what has changed
  replica: number;
  confirmed: boolean;
  revision: number;
  time: string;
  leader: number[];
  ages_ms: number[];
  sources?: number[]; // unless none has changed
  ids?: number[]; // of the destinations that follow, unless all do
  destinations: [number, number, number, number, number, number[], number[]?, number?][];
  lost_frames?: Partial<Record<number, number>>; // by destination
  lost_twins?: Partial<Record<number, [number, number]>>; // likewise
  tally?: Partial<Record<number, "red" | "green" | "amber">>; // by source
  tally_remembered?: Partial<Record<number, true>>; // from before every replica restarted
  peaks?: Partial<Record<number, number>>; // by source: of its loudest channel, in dBFS
  content_alarms?: Partial<Record<number, string>>; // likewise: silence, black or a frozen picture
  overbooked?: string[]; // an alarm for each such link
  third_parties: ThirdParty[];
  texts: string[];
}

export class Snapshot {
  readonly time: number;
  private readonly said: Row[];
  private readonly sources: number[];
  private fresh: boolean[] = [];
  rows: Row[] = [];

  /** Ages count from `asked`, so time spent in queues or on the way can only make evidence older. */
  constructor(
    private readonly plant: Plant,
    readonly reply: StateReply,
    readonly asked: number,
    base?: Snapshot,
  ) {
    const text = (index: number) => at(reply.texts, index);
    this.time = plantTime(reply.time);
    this.sources = reply.sources ?? base?.sources ?? [];
    this.said = reply.ids && base ? base.said.slice() : [];
    reply.destinations.forEach(
      ([status, alignment, protection, reason, alarm, wanted, active, within], place) => {
        const id = reply.ids?.[place] ?? place;
        if (!(id in plant.destinations)) return;
        this.said[id] = {
          status: text(status) as Status,
          alignment: within === undefined ? text(alignment) : `≤ ${within} µs`,
          protection: text(protection),
          reason: text(reason),
          alarm: text(alarm),
          lost: reply.lost_frames?.[id] ?? 0,
          twins: reply.lost_twins?.[id],
          wanted,
          active: active ?? wanted,
        };
      },
    );
  }

  /** Takes back whatever has outlived its evidence. `rows` is a new array only if something has. */
  judge(now: number): void {
    const fresh = this.reply.ages_ms.map((_, process) => now < this.expiry(process));
    if (fresh.every((each, process) => each === this.fresh[process])) return;
    this.fresh = fresh;
    const reason = "the console has no evidence from the last 3 s";
    this.rows = this.said.map((row, id) =>
      fresh[row.twins?.[1] ?? at(this.plant.destinations, id).node] || row.status === "stale"
        ? row
        : { ...row, status: "stale", alignment: "none", protection: "none", lost: 0, reason },
    );
  }

  /** When the next thing that is fresh now will cease to be. Only nodes give evidence of media. */
  nextExpiry(): number {
    const nodes = this.fresh.flatMap((fresh, id) =>
      fresh && at(this.plant.processes, id).role === "node" ? [id] : [],
    );
    return Math.min(...nodes.map((id) => this.expiry(id)));
  }

  presence(source: number): Presence {
    const heard = at(this.plant.sources, source).flows.every(
      (flow) => this.fresh[at(this.plant.flows, flow).node],
    );
    return heard ? (at(this.reply.texts, at(this.sources, source)) as Presence) : "unknown";
  }

  private expiry(process: number): number {
    return this.asked + EVIDENCE_LIFE_MS - at(this.reply.ages_ms, process);
  }
}
