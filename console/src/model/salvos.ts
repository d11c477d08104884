// Salvos, and the other changes that the registry answers in the same way: locks, saving and undo.
import { levelLetter } from "./plant";
import type { Route } from "./preset";
import type { Answer, Replicas } from "./replicas";
import { frameStart, sleep, steady, type Rate } from "./time";
import { listed } from "./words";

export type Result =
  | "waiting"
  | "cut"
  | "missed"
  | "unconfirmed"
  | "rejected"
  | "cancelled"
  | "failed"
  | "done"
  | "relayed"
  | "resumed"
  | "replaced"
  | "reverted";

interface Entry {
  id: string;
  outcome: "accepted" | "rejected" | "unknown" | "not_found";
  action?: string;
  subject?: string;
  reason?: string;
  frame?: number | null;
  who?: string;
}

export interface LevelChange {
  level: string;
  from?: string | null; // absent if nobody knows
  to: string | null;
  frame: number | null; // the first on which it played
}

export interface Verdict extends Entry {
  routes: {
    destination: string;
    state: string;
    reason?: string;
    levels?: LevelChange[];
  }[];
}

export interface Summary extends Entry {
  count: number;
  destination?: string; // if there is just one
  renamed: number;
  results: Partial<Record<Result, number>>;
}

export interface RouteResult {
  destination: string;
  state: string;
  result: Result;
  frame: number | null;
  renamed?: boolean;
  levels?: LevelChange[];
  reason?: string;
}

export interface Recorded extends Summary {
  routes: RouteResult[];
}

/** A saved salvo. */
export interface Named {
  name: string;
  description: string;
  require: "all" | "any";
  revision: number;
  who: string;
  count: number;
}

/** What this page has sent. The registry keeps no record of some of it, such as a request that it refused. */
export interface Sent {
  id: string;
  title: string;
  routes: Route[];
  region?: string;
  sendings: number;
  pressed: number; // by steady()
  verdict?: Verdict;
}

export interface Change {
  method?: "POST" | "PUT" | "DELETE";
  path: string;
  region?: string; // in place of the page's own
  body?: { routes?: Route[]; dry_run?: boolean } & Record<string, unknown>;
}

const RESEND_FOR_MS = 5000; // a take that comes much later than its button would surprise the operator
const LOOK_UP_MS = 4000; // a replica takes up to 2.5 s to be sure that a change is nowhere
const TIME_ERROR_MS = 1200; // the page reckons plant time from an answer, which may have taken this long
const SLOW_MS = 60; // a page cannot hear that a change is queued, so it waits longer than the commands do
const LEAST_REST_MS = 100; // between sendings; it doubles with each round of the replicas
const MOST_REST_MS = 400;

export const apiPath = (...segments: string[]): string =>
  `/api/v1/${segments.map(encodeURIComponent).join("/")}`;

// crypto.randomUUID needs a secure context, which plain HTTP through a proxy is not.
export const newId = (): string => `console-${crypto.getRandomValues(new BigUint64Array(1)).join()}`;

type Reply = Answer<Partial<Verdict>> | undefined;

const isVerdict = (reply: Reply): boolean => reply !== undefined && reply.status < 500;
// Only a replica can know that it did nothing. A proxy may have passed the request on.
const isTurnedAway = (reply: Reply): boolean => reply?.status === 503 && reply.body.outcome !== undefined;
const isAcceptance = (reply: Reply): boolean => isVerdict(reply) && reply?.body.outcome === "accepted";

/** Asks the next replica as well if the first is slow. An acceptance is the whole truth; other replies need both. */
async function askOneOrTwo([url, next]: string[], ask: (url?: string) => Promise<Reply>): Promise<Reply[]> {
  const first = ask(url);
  if (next === undefined || (await Promise.race([first.then(() => true), sleep(SLOW_MS)])))
    return [await first];
  const both = [first, ask(next)];
  const sooner = await Promise.race(both);
  if (isAcceptance(sooner)) return [sooner];
  const replies = await Promise.all(both);
  return replies.some(isAcceptance) ? replies.filter(isAcceptance) : replies;
}

/** The same id never acts twice, so it is safe to go from replica to replica until one gives a verdict. */
export async function deliver(
  replicas: Replicas,
  sent: Sent,
  { method = "POST", path, body, region }: Change,
): Promise<Verdict> {
  const { id } = sent;
  const until = sent.pressed + RESEND_FOR_MS;
  let reason = steady() < until ? "no replica answered" : "the page was held up, so nothing was sent";
  let mayAct = false;
  // Or a sending that the network or a frozen replica holds up could act after this has given up.
  const now = replicas.plantTime();
  const deadline = now && now + until - steady();
  for (let tries = 0; steady() < until; tries += 1) {
    const url = replicas.current;
    sent.sendings += 1;
    const [answer, ...others] = await askOneOrTwo(replicas.all, (url) =>
      method === "DELETE"
        ? replicas.ask<Partial<Verdict>>(`${path}${path.includes("?") ? "&" : "?"}id=${id}`, {
            method,
            url,
            deadline,
          })
        : replicas.ask<Partial<Verdict>>(path, {
            method,
            url,
            deadline,
            region,
            timeout: region ? 4000 : undefined,
            body: { ...body, id },
          }),
    );
    mayAct ||= others.some((other) => !isVerdict(other) && !isTurnedAway(other));
    reason = answer?.body.error ?? answer?.body.reason ?? reason;
    if (answer && answer.status < 500) {
      if (mayAct && !answer.body.outcome) break;
      return { id, outcome: "rejected", routes: [], reason: answer.body.error, ...answer.body };
    }
    // A refusal speaks only of its own sending, and an earlier one may yet commit.
    mayAct ||= !isTurnedAway(answer);
    replicas.moveOnFrom(url);
    await sleep(Math.min(LEAST_REST_MS * 2 ** Math.floor(tries / replicas.all.length), MOST_REST_MS));
  }
  return { id, outcome: mayAct ? "unknown" : "rejected", routes: [], reason };
}

/** Asks until a quorum says what became of a change that had no answer. */
export async function settle(replicas: Replicas, { id, pressed, region }: Sent): Promise<Verdict> {
  for (;;) {
    const expired = steady() > pressed + RESEND_FOR_MS + TIME_ERROR_MS; // or a sending may yet arrive
    const answer = await replicas.ask<Verdict>(apiPath("salvos", id), { timeout: LOOK_UP_MS, region });
    const outcome = answer && answer.status < 500 ? answer.body.outcome : undefined;
    if (answer && (outcome === "accepted" || outcome === "rejected")) return answer.body;
    if (expired && outcome === "not_found")
      return { id, outcome: "rejected", routes: [], reason: "it never reached the registry" };
    await sleep(200);
  }
}

/** When all or nothing is asked, hundreds of good routes may be rejected, and must not bury the bad one. */
export const hasOwnReason = ({ reason }: { reason?: string }): boolean =>
  reason !== undefined && !reason.startsWith("all routes were required");

/** One sentence on whatever did not simply succeed. */
export function complaint({ outcome, reason, routes }: Verdict): string | undefined {
  const refused = routes.filter((route) => route.state === "rejected" && hasOwnReason(route));
  const first = refused[0] && `${refused[0].destination}: ${refused[0].reason ?? ""}`;
  if (outcome === "unknown") return `It may or may not happen: ${reason ?? ""}.`;
  if (outcome !== "accepted") return `Rejected: ${first ?? reason ?? outcome}.`;
  return first && `${refused.length} of ${routes.length} rejected. ${first}.`;
}

/** What the registry said of routes that it accepted, with like remarks put together. */
export function warnings({ routes }: Verdict): string | undefined {
  const warned = routes.filter(({ state, reason }) => state !== "rejected" && reason);
  const remarks = [...new Set(warned.map(({ reason }) => reason))];
  const about = (remark?: string) =>
    warned.flatMap((route) => (route.reason === remark ? route.destination : []));
  const first = remarks.slice(0, 3).map((remark) => `${listed(about(remark), 3)}: ${remark ?? ""}.`);
  return [...first, ...(remarks.length > 3 ? ["The Salvos view has more."] : [])].join(" ") || undefined;
}

/** "cam1 → cam2" if every level of the destination does the same, and otherwise "A cam1 → cam3 · D …". */
export function describeLevels(levels: LevelChange[], all: number): string {
  const anyPlayed = levels.some(({ frame }) => frame !== null);
  const step = ({ from = "(unknown)", to, frame }: LevelChange) =>
    anyPlayed && frame === null ? "not seen to play" : `${from ?? "—"} → ${to ?? "—"}`;
  const steps = [...new Set(levels.map(step))];
  if (steps.length === 1 && levels.length === all) return steps.join();
  const letters = (text: string) =>
    levels.flatMap((each) => (step(each) === text ? levelLetter(each.level) : []));
  return steps.map((text) => `${letters(text).join("")} ${text}`).join(" · ");
}

export function summarise({ id, routes, verdict }: Sent): Summary {
  return { id, outcome: "unknown", ...verdict, count: routes.length, renamed: 0, results: {} };
}

/** How long until a scheduled salvo fires, or 0 if it is due within a moment anyway. */
export function dueIn({ frame, results }: Summary, now: number | undefined, rate: Rate): number {
  const wait = frame && now !== undefined && results.waiting ? frameStart(frame, rate) - now : 0;
  return wait > 300 ? wait : 0;
}
