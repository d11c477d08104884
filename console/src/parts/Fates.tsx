// How a salvo went, in brief. These are records of the past, so none is green.
import { useState } from "react";
import { dueIn, type Summary } from "../model/salvos";
import { countdown } from "../model/time";
import { useSettled } from "./gestures";
import { useSession } from "./hooks";

export function Fates({ salvo }: { salvo: Summary }): React.JSX.Element {
  const { feed, plant, records } = useSession();
  const wait = dueIn(salvo, feed.reckonedTime, plant.rate);
  const sent = records.find(salvo.id);
  const results = Object.entries(salvo.results).filter(([, amount]) => amount > 0);
  if (results.length === 0)
    return (
      <span className={`fate ${salvo.outcome}`}>{sent && !sent.verdict ? "sending" : salvo.outcome}</span>
    );
  return (
    <>
      {(wait === 0 || results.length > 1) &&
        results.map(([result, amount]) => (
          <span key={result} className={`fate ${result}`}>
            {amount} {result}
          </span>
        ))}
      {wait > 0 && <span className="fate countdown">{countdown(wait)}</span>}
      {salvo.renamed > 0 && <span className="fate missed">{salvo.renamed} rescheduled</span>}
    </>
  );
}

function Cancel({ salvo }: { salvo: Summary }): React.JSX.Element {
  const { records, notices } = useSession();
  const [button, settled] = useSettled();
  const [sending, setSending] = useState(false);
  async function cancel(): Promise<void> {
    setSending(true);
    const reason = await records.cancel(salvo.id);
    setSending(false);
    if (reason) notices.insist(`Not known to be cancelled: “${records.title(salvo)}”: ${reason}.`);
  }
  return (
    <button ref={button} disabled={!settled || sending} onClick={() => void cancel()}>
      {sending ? "Cancelling" : "Cancel"}
    </button>
  );
}

export function CancelButton({ salvo }: { salvo: Summary }): React.JSX.Element | null {
  const session = useSession();
  return session.mayTake && session.isOutstanding(salvo) ? <Cancel key={salvo.id} salvo={salvo} /> : null;
}
