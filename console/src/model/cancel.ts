// A cancel races its take's frame, and doing it twice does no harm. So it does not wait for one replica to time
// out before it tries the next.
import type { Replicas } from "./replicas";
import { apiPath, type Verdict } from "./salvos";
import { sleep, steady } from "./time";

const STAGGER_MS = 200;
const ANSWER_MS = 4000; // a replica waits up to 2.5 s for the nodes
const TRY_FOR_MS = 10_000;

interface Cancelling {
  logged: boolean; // the registry is known to have taken the cancel up
  doubt?: string; // the reason, if the salvo may still cut, or may have
}

export function cancelSalvo(replicas: Replicas, id: string): Promise<Cancelling> {
  const until = steady() + TRY_FOR_MS;
  let reason = "no replica answered";
  let settled = false;

  async function askUntilSettled(
    url: string,
    place: number,
    settle: (end: Cancelling) => void,
  ): Promise<void> {
    await sleep(place * STAGGER_MS);
    while (!settled && steady() < until) {
      const options = { method: "DELETE", url, timeout: ANSWER_MS };
      const answer = await replicas.ask<Partial<Verdict>>(apiPath("salvos", id), options);
      reason = answer?.body.reason ?? answer?.body.error ?? reason;
      // Routes in a 504 mean that the cancel is in the log, and that a node has not confirmed it.
      if (answer && ((answer.status < 500 && answer.status !== 429) || answer.body.routes?.length)) {
        settled = true;
        const done = answer.status === 200;
        settle({ logged: done || answer.status >= 500, doubt: done ? answer.body.reason : reason });
      } else {
        await sleep(STAGGER_MS);
      }
    }
  }

  return new Promise((settle) => {
    const tries = replicas.all.map((url, place) => askUntilSettled(url, place, settle));
    void Promise.all(tries).then(() => settle({ logged: false, doubt: reason }));
  });
}
