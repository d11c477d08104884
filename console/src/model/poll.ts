// Keeps the latest reply to one query.
import { changed } from "./changes";
import type { Replicas } from "./replicas";
import { steady } from "./time";

const LIFE_MS = 3000;

export class Poll<Body> {
  refusal?: string; // why the query itself is at fault
  private latest?: Body;
  private confirmed?: Body;
  private asked = -Infinity;
  private busy = false;

  constructor(
    private readonly replicas: Replicas,
    private readonly path: string,
    private readonly region?: string,
  ) {}

  /** However old. A replica that has no quorum may not have read its log yet, and then lists nothing. */
  get last(): Body | undefined {
    return this.confirmed ?? this.latest;
  }

  get current(): Body | undefined {
    return steady() - this.asked < LIFE_MS ? this.latest : undefined;
  }

  /** Whether it was asked for within that many milliseconds. */
  isNewer(than: number): boolean {
    return steady() - this.asked < than;
  }

  /** What to show in place of an empty list. Only a quorum's recent answer shows that it is empty. */
  emptyText(text: string): string {
    return this.current !== undefined && this.latest === this.confirmed
      ? text
      : "The registry has not confirmed this list, so it may be incomplete.";
  }

  async refresh(): Promise<void> {
    const asked = steady();
    const answer = await this.replicas.ask<Body>(
      this.path,
      this.region ? { region: this.region, timeout: 5000 } : {},
    );
    if (!answer || asked < this.asked) return;
    this.refusal = [400, 404].includes(answer.status) ? answer.body.error : undefined;
    if (this.refusal) changed();
    if (answer.status !== 200) return;
    this.latest = answer.body;
    if (!answer.unconfirmed) this.confirmed = answer.body;
    this.asked = asked;
    changed();
  }

  /** Until the returned function is called. */
  start(period: number): () => void {
    const turn = async () => {
      if (this.busy) return;
      this.busy = true;
      await this.refresh();
      this.busy = false;
    };
    const timer = setInterval(() => void turn(), period);
    void turn();
    return () => clearInterval(timer);
  }
}
