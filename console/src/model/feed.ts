// Keeps a recent snapshot, from any replica that a quorum vouches for.
import { changed } from "./changes";
import type { Catalog } from "./plant";
import type { Replicas } from "./replicas";
import { EVIDENCE_LIFE_MS, Snapshot, type StateReply } from "./status";
import { sleep, steady } from "./time";

const PERIOD_MS = 300;
const RETRY_MS = 80;

export class Feed {
  snapshot?: Snapshot;
  outdated = false; // the plant is no longer the one in the catalog

  constructor(
    private readonly catalog: Catalog,
    private readonly replicas: Replicas,
  ) {}

  get state(): "confirmed" | "no quorum" | "lost" {
    if (!this.snapshot || steady() - this.snapshot.asked > EVIDENCE_LIFE_MS) return "lost";
    return this.snapshot.reply.confirmed ? "confirmed" : "no quorum";
  }

  /** An estimate, good to about the time that a request takes. */
  get plantTime(): number | undefined {
    return this.state === "lost" ? undefined : this.reckonedTime;
  }

  /** The same, however old the snapshot. Scheduled takes still fire while the feed is lost. */
  get reckonedTime(): number | undefined {
    return this.snapshot && this.snapshot.time + steady() - this.snapshot.asked;
  }

  async run(): Promise<void> {
    while (!this.outdated) {
      const url = this.replicas.current;
      const good = await this.refresh();
      if (!good) this.replicas.moveOnFrom(url);
      await sleep(good ? PERIOD_MS : RETRY_MS);
    }
  }

  async refresh(): Promise<boolean> {
    const asked = steady();
    const reply = await this.replicas.read<StateReply>("/console/state", { timeout: 1200 });
    if (!reply) return false;
    if (reply.catalog !== this.catalog.tag) {
      this.outdated ||= reply.confirmed;
      changed();
      return false;
    }
    // During an election, the last confirmed snapshot says more for as long as its evidence lasts.
    const better = reply.confirmed || this.state !== "confirmed";
    if (better && asked > (this.snapshot?.asked ?? 0)) {
      this.snapshot = new Snapshot(this.catalog.plant, reply, asked);
      this.snapshot.judge(steady());
      changed();
    }
    return reply.confirmed;
  }
}
