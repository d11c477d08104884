// Keeps the latest reply to one query.
import { changed } from "./changes";
import type { Replicas } from "./replicas";
import { steady } from "./time";

const LIFE_MS = 3000;

export class Poll<Body> {
  last?: Body; // however old
  private asked = -Infinity;
  private busy = false;

  constructor(
    private readonly replicas: Replicas,
    private readonly path: string,
  ) {}

  get current(): Body | undefined {
    return steady() - this.asked < LIFE_MS ? this.last : undefined;
  }

  async refresh(): Promise<void> {
    const asked = steady();
    const body = await this.replicas.read<Body>(this.path);
    if (body === undefined || asked < this.asked) return;
    this.last = body;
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
