// Tells the operator when someone else's lock or cancel withdraws a salvo that the operator had scheduled.
import type { Notices } from "./notices";
import type { Records } from "./records";
import type { Replicas } from "./replicas";
import { apiPath, type Recorded } from "./salvos";
import { listed } from "./words";

export class Withdrawals {
  private readonly told = new Map<string, number>(); // by salvo: how many of its routes are known to be gone

  constructor(
    private readonly replicas: Replicas,
    private readonly records: Records,
    private readonly notices: Notices,
  ) {}

  watch(id: string): void {
    this.told.set(id, this.told.get(id) ?? 0);
  }

  async look(): Promise<void> {
    const waiting = new Map(this.records.scheduled.map((salvo) => [salvo.id, salvo]));
    for (const { id, who } of waiting.values()) if (this.replicas.operator.is(who)) this.watch(id);
    for (const [id, told] of [...this.told]) {
      const summary = waiting.get(id);
      if (summary && (summary.results.cancelled ?? 0) === told) continue;
      const answer = await this.replicas.ask<Recorded>(apiPath("history", id));
      if (answer?.status === 404) this.told.delete(id);
      if (answer?.status === 200) this.report(answer.body, told);
    }
  }

  private report(salvo: Recorded, told: number): void {
    const gone = salvo.routes.filter(({ state }) => state === "cancelled");
    if (gone.length > told && !this.records.cancelledHere.has(salvo.id)) {
      const where = listed(gone.map(({ destination }) => destination));
      const why = listed([...new Set(gone.map(({ reason }) => reason ?? "it was cancelled"))], 2);
      this.notices.insist(`Your “${this.records.title(salvo)}” was withdrawn from ${where}: ${why}.`);
    }
    if (salvo.results.waiting) this.told.set(salvo.id, gone.length);
    else this.told.delete(salvo.id);
  }
}
