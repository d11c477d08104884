// One salvo, and what the registry and the evidence say of each of its routes.
import { at, sourceOf, type Destination, type Plant } from "./plant";
import type { Route } from "./preset";
import type { Snapshot } from "./status";
import { frameStart, steady } from "./time";

export interface RouteReply {
  destination: string;
  state: "accepted" | "rejected" | "cancelled" | "failed";
  frame: number | null;
  renamed?: boolean;
  reason?: string;
}

export interface SalvoReply {
  outcome: "accepted" | "rejected" | "unknown" | "not_found";
  frame: number | null;
  routes: RouteReply[];
  reason?: string;
  who?: string;
}

export type Fate =
  "cut" | "new frame" | "waiting" | "missed" | "replaced" | "rejected" | "failed" | "cancelled";

const FOLLOWED_FOR_MS = 30_000;
const byName = new WeakMap<Plant, Map<string, Destination>>();

export function destinationNamed(plant: Plant, name: string): Destination | undefined {
  if (!byName.has(plant)) byName.set(plant, new Map(plant.destinations.map((each) => [each.name, each])));
  return byName.get(plant)?.get(name);
}

export function dueTime(destination: Destination, frame: number): number {
  return frameStart(frame + 1, destination.rate) + destination.offset_ns / 1e6;
}

export class Salvo {
  reply?: SalvoReply;
  sendings = 0;
  readonly asked: Map<string, Route>;
  private readonly seen = new Map<string, "cut" | "missed" | "replaced">();
  private acceptedAt = Infinity;
  private followUntil = steady() + FOLLOWED_FOR_MS;

  constructor(
    private readonly plant: Plant,
    readonly id: string,
    readonly title: string,
    routes: Route[] = [],
  ) {
    this.asked = new Map(routes.map((route) => [route.destination, route]));
  }

  /** `snapshot` must have been taken before the reply was asked for. */
  hear(reply: SalvoReply, snapshot?: Snapshot): void {
    this.reply = reply;
    if (reply.outcome === "accepted") this.acceptedAt = Math.min(this.acceptedAt, steady());
    if (!snapshot?.reply.confirmed || snapshot.asked < this.acceptedAt) return;
    if (this.dueIn(snapshot.time)) this.followUntil = steady() + FOLLOWED_FOR_MS;
    for (const route of reply.routes) {
      if (this.open(route)) this.examine(route, snapshot);
    }
  }

  fate(route: RouteReply): Fate {
    if (route.state !== "accepted") return route.state;
    const seen = this.seen.get(route.destination) ?? "waiting";
    return route.renamed && seen !== "replaced" ? "new frame" : seen;
  }

  hasCut(route: RouteReply): boolean {
    return this.seen.get(route.destination) === "cut";
  }

  tally(): [Fate, number][] {
    const counts = new Map<Fate, number>();
    for (const route of this.reply?.routes ?? [])
      counts.set(this.fate(route), (counts.get(this.fate(route)) ?? 0) + 1);
    return [...counts];
  }

  /** How long until a scheduled salvo fires, or 0. */
  dueIn(now: number | undefined): number {
    const { frame, routes } = this.reply ?? {};
    if (!frame || now === undefined || !routes?.some((route) => route.state === "accepted")) return 0;
    const wait = frameStart(frame, this.plant.rate) - now;
    return Math.max(0, wait);
  }

  worthFollowing(shown: boolean): boolean {
    if (!this.reply || (!shown && steady() > this.followUntil)) return false;
    return this.reply.outcome === "unknown" || this.reply.routes.some((route) => this.open(route));
  }

  private open({ state, destination }: RouteReply): boolean {
    return state === "accepted" && (this.seen.get(destination) ?? "missed") === "missed";
  }

  private examine({ destination: name, frame }: RouteReply, snapshot: Snapshot): void {
    const destination = destinationNamed(this.plant, name);
    if (!destination || frame === null) return;
    const due = dueTime(destination, frame);
    const row = at(snapshot.rows, destination.id);
    if (snapshot.time <= due || row.status === "stale" || row.status === "unverified") return;
    if (!this.isAsked(destination, row.wanted)) this.seen.set(name, "replaced");
    else if (row.status !== "pending") this.seen.set(name, "cut");
    else if (snapshot.evidenceTime(destination.node) > due) this.seen.set(name, "missed");
  }

  private isAsked({ name, levels }: Destination, flows: number[]): boolean {
    const route = this.asked.get(name);
    return levels.every((level, index) => {
      const playing = sourceOf(this.plant, at(flows, index))?.name;
      // A whole source leaves the levels that it lacks disconnected.
      if (route?.[level] === undefined)
        return route?.source === undefined || !playing || playing === route.source;
      return route[level]?.split(":")[0] === playing;
    });
  }
}
