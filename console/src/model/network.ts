// Each process's own account of its clock and its links.
import { changed } from "./changes";
import { at, type Plant } from "./plant";
import type { Replicas } from "./replicas";
import { EVIDENCE_LIFE_MS } from "./status";
import { sleep, steady } from "./time";

export interface Vitals {
  local_ms: number;
  locked: boolean;
  leader: number;
  root: number;
  parents: number[];
  bound_ns: number;
  holdover: boolean;
  host_unused: boolean;
  confirmed: boolean;
  steps: number;
  ports: [up: boolean, bytes: number][];
}

interface Account {
  vitals: Vitals;
  asked: number;
  steppedAt: number;
  rates: number[]; // bits a second sent, by port
}

export interface LinkState {
  state: "up" | "down" | "unknown";
  rate: number; // in its busier direction
}

export const SAMPLE_NS = 1e9 / 48000;
// Two clocks play together while their bounds, and 4 µs for a step too small to see, sum to one sample.
export const SHARE_NS = (SAMPLE_NS - 4000) / 2;
const LOST_NS = 1e6;
export const HISTORY = 90;
const STEP_SHOWN_MS = 5000;
const PERIOD_MS = 650;

export class Network {
  private surveyedAt?: number;
  readonly bounds: number[][]; // by process, the latest last; NaN where unknown
  private readonly senders: Set<number>;
  private readonly accounts: (Account | undefined)[] = [];

  constructor(
    private readonly plant: Plant,
    private readonly replicas: Replicas,
  ) {
    this.senders = new Set(plant.flows.map((flow) => flow.node));
    this.bounds = plant.processes.map(() => []);
  }

  async run(stopped: () => boolean): Promise<void> {
    while (!stopped()) {
      const asked = steady();
      const reply = await this.replicas.read<{ age_ms: number; processes: (Vitals | null)[] }>(
        "/console/network",
      );
      if (reply?.processes.length === this.bounds.length) {
        reply.processes.forEach((vitals, id) => this.hear(id, vitals, asked - reply.age_ms));
        this.surveyedAt = asked - reply.age_ms;
        changed();
      }
      await sleep(reply ? PERIOD_MS : 150);
    }
  }

  get surveyed(): boolean {
    return this.surveyedAt !== undefined;
  }

  /** If so, a process's silence says nothing about that process. */
  get outOfTouch(): boolean {
    return steady() - (this.surveyedAt ?? Infinity) >= EVIDENCE_LIFE_MS;
  }

  /** Undefined unless the process has answered lately. */
  vitals(process: number): Vitals | undefined {
    return this.expiry(process) > steady() ? this.accounts[process]?.vitals : undefined;
  }

  /** A clock recovers from a step between two looks, so the step is remembered for a while. */
  steppedLately(process: number): boolean {
    return steady() - (this.accounts[process]?.steppedAt ?? -Infinity) < STEP_SHOWN_MS;
  }

  nextExpiry(): number {
    const now = steady();
    return Math.min(...this.bounds.map((_, id) => this.expiry(id)).filter((expiry) => expiry > now));
  }

  /** Only a clock that stamps media can mute any, so the others may run wider. */
  margin(process: number): "good" | "shrinking" | "gone" | "unknown" {
    const vitals = this.vitals(process);
    const limit = this.senders.has(process) ? SHARE_NS : LOST_NS;
    if (!vitals) return "unknown";
    if (!vitals.locked || vitals.bound_ns > limit) return "gone";
    return vitals.holdover || vitals.bound_ns > limit * 0.8 ? "shrinking" : "good";
  }

  link(id: number): LinkState {
    const { a, b } = at(this.plant.links, id);
    const ends = [a, b].flatMap((end) => {
      const port = at(this.plant.processes, end).links.indexOf(id);
      const up = this.vitals(end)?.ports[port]?.[0];
      return up === undefined ? [] : [{ up, rate: this.accounts[end]?.rates[port] ?? 0 }];
    });
    if (ends.length === 0) return { state: "unknown", rate: 0 };
    if (ends.some((end) => !end.up)) return { state: "down", rate: 0 };
    return { state: "up", rate: Math.max(...ends.map((end) => end.rate)) };
  }

  private expiry(process: number): number {
    return (this.accounts[process]?.asked ?? -Infinity) + EVIDENCE_LIFE_MS;
  }

  private hear(process: number, vitals: Vitals | null, asked: number): void {
    const bounds = this.bounds[process];
    if (!bounds) return;
    if (bounds.push(vitals?.locked ? vitals.bound_ns : NaN) > HISTORY) bounds.shift();
    const before = this.accounts[process];
    if (!vitals || vitals.local_ms === before?.vitals.local_ms) return;
    const seconds = (vitals.local_ms - (before?.vitals.local_ms ?? 0)) / 1e3;
    const rates = vitals.ports.map(([, bytes], port) =>
      Math.max(0, ((bytes - (before?.vitals.ports[port]?.[1] ?? bytes)) * 8) / seconds),
    );
    const steppedAt = before && vitals.steps > before.vitals.steps ? asked : (before?.steppedAt ?? -Infinity);
    this.accounts[process] = { vitals, asked, steppedAt, rates };
  }
}

export function boundText({ locked, bound_ns }: Vitals): string {
  if (!locked) return "not locked";
  if (bound_ns >= 1e9) return "unbounded";
  return bound_ns >= 1e6 ? `±${(bound_ns / 1e6).toFixed(1)} ms` : `±${(bound_ns / 1e3).toFixed(1)} µs`;
}

export function rateText(bits: number): string {
  return bits >= 1e9
    ? `${(bits / 1e9).toFixed(1)} Gbit/s`
    : `${(bits / 1e6).toFixed(bits < 1e7 ? 1 : 0)} Mbit/s`;
}
