// How a salvo went, in brief. These are records of the past, so none is green.
import { dueIn, type Summary } from "../model/salvos";
import { countdown } from "../model/time";
import { useSession } from "./hooks";

export function Fates({ salvo }: { salvo: Summary }): React.JSX.Element {
  const { feed, plant, records } = useSession();
  const wait = dueIn(salvo, feed.plantTime, plant.rate);
  const sent = records.find(salvo.id);
  const results = Object.entries(salvo.results).filter(([, amount]) => amount > 0);
  if (wait > 0) return <span className="fate countdown">{countdown(wait)}</span>;
  if (results.length === 0)
    return (
      <span className={`fate ${salvo.outcome}`}>{sent && !sent.verdict ? "sending" : salvo.outcome}</span>
    );
  return (
    <>
      {results.map(([result, amount]) => (
        <span key={result} className={`fate ${result}`}>
          {amount} {result}
        </span>
      ))}
      {salvo.renamed > 0 && <span className="fate missed">{salvo.renamed} on a new frame</span>}
    </>
  );
}

export function CancelButton({ salvo }: { salvo: Summary }): React.JSX.Element | null {
  const session = useSession();
  async function cancel(): Promise<void> {
    const reason = await session.records.cancel(salvo.id);
    if (reason) session.tell(`Not known to be cancelled: ${reason}.`);
  }
  if (!session.mayTake || dueIn(salvo, session.feed.plantTime, session.plant.rate) === 0) return null;
  return <button onClick={() => void cancel()}>Cancel</button>;
}
