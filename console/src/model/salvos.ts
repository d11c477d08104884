// Sends salvos until each has a verdict, and follows what becomes of them.
import { changed } from "./changes";
import type { Feed } from "./feed";
import type { Plant } from "./plant";
import type { Route } from "./preset";
import type { Replicas } from "./replicas";
import { Salvo, type SalvoReply } from "./salvo";
import { sleep, steady } from "./time";

export interface Request {
  routes?: Route[];
  require?: "all" | "any";
  frame?: number;
  force?: boolean;
  dry_run?: boolean;
}

const PATH = "/api/v1/salvos";
const RESEND_FOR_MS = 5000; // a take that comes much later than its button would surprise the operator
const KEPT = 100;

// crypto.randomUUID needs a secure context, which plain HTTP through a proxy is not.
const newId = () => `console-${crypto.getRandomValues(new BigUint64Array(1)).join()}`;

export const salvoPath = (id: string): string => `${PATH}/${encodeURIComponent(id)}`;

export class Salvos {
  all: Salvo[] = []; // the latest first
  shown?: Salvo;

  constructor(
    private readonly plant: Plant,
    private readonly replicas: Replicas,
    private readonly feed: Feed,
  ) {}

  async fire(title: string, request: Request, path = PATH): Promise<Salvo> {
    const salvo = new Salvo(this.plant, newId(), title, request.routes);
    if (!request.dry_run) this.add(salvo);
    salvo.hear(await this.send(salvo, path, request));
    changed();
    await sleep(100);
    await this.feed.refresh();
    return salvo;
  }

  add(salvo: Salvo): void {
    this.all = [salvo, ...this.all].filter((each, place) => place < KEPT || each.dueIn(this.feed.plantTime));
    this.shown = salvo;
    changed();
  }

  /** Resolves to the reason, if the salvo is not known to be cancelled. */
  async cancel(salvo: Salvo): Promise<string | undefined> {
    const answer = await this.replicas.ask<SalvoReply>(salvoPath(salvo.id), {
      method: "DELETE",
      timeout: 4000,
    });
    if (answer?.status !== 200) return answer?.body.reason ?? answer?.body.error ?? "no replica answered";
    salvo.hear(answer.body);
    changed();
    return undefined;
  }

  async run(): Promise<void> {
    while (!this.feed.outdated) {
      for (const salvo of this.all.filter((each) => each.worthFollowing(each === this.shown))) {
        // In this order, so that the frame in the look-up is the one that the evidence is about.
        const { snapshot } = this.feed;
        const answer = await this.replicas.ask<SalvoReply>(salvoPath(salvo.id));
        if (answer?.body.outcome === "accepted") salvo.hear(answer.body, snapshot);
      }
      changed();
      await sleep(400);
    }
  }

  /** The same id never cuts twice, so it is safe to go from replica to replica. */
  private async send(salvo: Salvo, path: string, request: Request): Promise<SalvoReply> {
    const body = { ...request, id: salvo.id };
    let reason = "no replica answered";
    let mayFire = false;
    for (const began = steady(); steady() - began < RESEND_FOR_MS;) {
      const url = this.replicas.current;
      salvo.sendings += 1;
      const answer = await this.replicas.ask<Partial<SalvoReply>>(path, { method: "POST", body, url });
      reason = answer?.body.error ?? answer?.body.reason ?? reason;
      if (answer && answer.status < 500) {
        if (answer.body.outcome === "accepted" || !mayFire) {
          return { outcome: "rejected", frame: null, routes: [], reason: answer.body.error, ...answer.body };
        }
        break;
      }
      // A refusal speaks only of its own sending, and an earlier one may yet commit.
      mayFire ||= answer?.status !== 503;
      this.replicas.moveOnFrom(url);
      await sleep(100);
    }
    return { outcome: mayFire ? "unknown" : "rejected", frame: null, routes: [], reason };
  }
}
