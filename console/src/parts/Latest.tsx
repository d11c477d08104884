// This page's last change, and the salvos that are next to fire.
import { dueIn } from "../model/salvos";
import { CancelButton, Fates } from "./Fates";
import { useSession } from "./hooks";

export function Latest(): React.JSX.Element {
  const { records, feed, plant } = useSession();
  const next = records.scheduled.filter((salvo) => dueIn(salvo, feed.plantTime, plant.rate) > 0);
  const last = records.salvos.filter(
    ({ id }) => id === records.sent[0]?.id && !next.some((salvo) => salvo.id === id),
  );
  next.sort((a, b) => (a.frame ?? 0) - (b.frame ?? 0));
  return (
    <div className="latest">
      {[...next.slice(0, 3), ...last].map((salvo) => (
        <div key={salvo.id}>
          <a className="grow" href="#salvos" onClick={() => (records.shown = salvo.id)}>
            {records.title(salvo)}
          </a>
          <Fates salvo={salvo} />
          <CancelButton salvo={salvo} />
        </div>
      ))}
    </div>
  );
}
