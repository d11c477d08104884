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
  outdated = false; // the catalog is no longer this plant's, or no longer for this token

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

  /** Resolves when the catalog must be read again. */
  async run(): Promise<void> {
    for (;;) {
      const url = this.replicas.current;
      const good = await this.refresh();
      if (this.outdated) return;
      if (!good) this.replicas.moveOnFrom(url);
      await sleep(good ? PERIOD_MS : RETRY_MS);
    }
  }

  async refresh(): Promise<boolean> {
    const asked = steady();
    const base = this.snapshot;
    const path = `/console/state?since=${base?.reply.version ?? ""}`;
    const answer = await this.replicas.ask<StateReply>(path, { timeout: 1200 });
    this.outdated ||= answer?.status === 401;
    if (answer?.status !== 200) return false;
    const reply = answer.body;
    if (reply.catalog !== this.catalog.tag) {
      this.outdated ||= reply.confirmed;
      changed();
      return false;
    }
    // During an election, the last confirmed snapshot says more for as long as its evidence lasts.
    const better = reply.confirmed || this.state !== "confirmed";
    if (better && asked > (this.snapshot?.asked ?? 0)) {
      this.snapshot = new Snapshot(this.catalog.plant, reply, asked, base);
      this.snapshot.judge(steady());
      this.replicas.plantTime = () => this.reckonedTime; // the feed before a change to the plant serves until now
      changed();
    }
    return reply.confirmed;
  }
}
