// How a salvo went, in brief. These are records of the past, so none is green.
import type { Salvo } from "../model/salvo";
import { countdown } from "../model/time";
import { useSession } from "./hooks";

export function Fates({ salvo }: { salvo: Salvo }): React.JSX.Element {
  const session = useSession();
  const wait = salvo.dueIn(session.feed.plantTime);
  const outcome = salvo.reply?.outcome ?? "sending";
  if (outcome !== "accepted") return <span className={`fate ${outcome}`}>{outcome}</span>;
  if (wait > 300) return <span className="fate countdown">{countdown(wait)}</span>;
  return (
    <>
      {salvo.tally().map(([fate, amount]) => (
        <span key={fate} className={`fate ${fate}`}>
          {amount} {fate}
        </span>
      ))}
    </>
  );
}

export function CancelButton({ salvo }: { salvo: Salvo }): React.JSX.Element | null {
  const session = useSession();
  async function cancel(): Promise<void> {
    const reason = await session.salvos.cancel(salvo);
    if (reason) session.tell(`Not known to be cancelled: ${reason}.`);
  }
  if (!session.mayTake || salvo.dueIn(session.feed.plantTime) < 300) return null;
  return <button onClick={() => void cancel()}>Cancel</button>;
}
