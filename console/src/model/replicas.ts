// Requests to the registry, by way of whichever replica answers.
import { Operator } from "./operator";
import { sleep } from "./time";

const STAGGER_MS = 500;

export interface Answer<Body> {
  status: number;
  body: Body & { error?: string };
  unconfirmed?: boolean; // by a quorum
}

interface Options {
  method?: string;
  body?: unknown;
  timeout?: number;
  url?: string; // of a particular replica
  region?: string; // in place of the page's own
  deadline?: number; // in plant time: no leader takes the change up after it
}

export class Replicas {
  readonly operator = new Operator();
  current = location.origin;
  plantTime: () => number | undefined = () => undefined; // as the page reckons it
  private others: string[] = [];
  region?: string; // the page shows one, so its undo, fires and cancels mean that one

  get token(): string {
    return sessionStorage.getItem("token") ?? "";
  }

  set token(token: string) {
    sessionStorage.setItem("token", token.replace(/[^!-~]/g, ""));
  }

  /** The one in use first. */
  get all(): string[] {
    return [...new Set([this.current, ...this.others])];
  }

  /** The page's own origin stays on the list, because it may be a proxy and the only way in. */
  learn(urls: string[]): void {
    this.others = [...new Set([location.origin, ...urls])];
  }

  /** Several requests may fail together, and only the first should move on. */
  moveOnFrom(url: string): void {
    if (url === this.current) this.current = this.others[this.others.indexOf(url) + 1] ?? location.origin;
  }

  /** Rejects if there is no answer in time. */
  send(
    path: string,
    {
      method = "GET",
      body,
      timeout = 1500,
      url = this.current,
      deadline,
      region = this.region,
    }: Options = {},
  ): Promise<Response> {
    const headers = new Headers();
    if (this.token) headers.set("Authorization", `Bearer ${this.token}`);
    if (method !== "GET") headers.set("From", this.operator.header);
    if (region) headers.set("Fabric-Region", region);
    if (deadline) headers.set("Fabric-Deadline", `${Math.floor(deadline)}000000`);
    const signal = AbortSignal.timeout(timeout);
    return fetch(url + path, { method, headers, body: JSON.stringify(body), credentials: "omit", signal });
  }

  /** Undefined if there is no answer, in which case a change may or may not have been made. */
  async ask<Body>(path: string, options?: Options): Promise<Answer<Body> | undefined> {
    try {
      const response = await this.send(path, options);
      return {
        status: response.status,
        body: (await response.json()) as Answer<Body>["body"],
        unconfirmed: response.headers.get("Fabric-Confirmed") === "false",
      };
    } catch {
      return undefined;
    }
  }

  /** Asks each in turn, without waiting long for any, and goes on to use the first that has the answer. */
  async askAny<Body>(path: string, options?: Options): Promise<Answer<Body> | undefined> {
    let best: Answer<Body> | undefined;
    const isGood = () => best?.status === 200;
    const tries: Promise<void>[] = [];
    const good = new Promise<void>((done) => {
      const ask = async (url: string, place: number) => {
        await sleep(place * STAGGER_MS);
        const answer = isGood() ? undefined : await this.ask<Body>(path, { ...options, url });
        if (!answer || isGood()) return;
        if (!best || answer.status < best.status) best = answer;
        if (!isGood()) return;
        this.current = url;
        done();
      };
      tries.push(...this.all.map(ask));
    });
    await Promise.race([good, Promise.all(tries)]);
    return best;
  }

  async read<Body>(path: string, options?: Options): Promise<Body | undefined> {
    const answer = await this.ask<Body>(path, options);
    return answer?.status === 200 ? answer.body : undefined;
  }
}
