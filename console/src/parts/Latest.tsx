// This page's last change, and every salvo that has yet to cut, the next first.
import { destinationNamed } from "../model/plant";
import { apiPath, describeLevels, type Recorded, type Summary } from "../model/salvos";
import { CancelButton, Fates } from "./Fates";
import { usePoll, useSession } from "./hooks";

const MOST_LOOKED_UP = 8; // a plant may have a thousand cues

/** The list of salvos names no sources, and only this page's own titles do. */
function Sources({ salvo }: { salvo: Summary }): React.JSX.Element {
  const { plant } = useSession();
  const route = usePoll<Recorded>(apiPath("salvos", salvo.id), 10_000).last?.routes[0];
  const levels = destinationNamed(plant, salvo.destination ?? "")?.levels.length ?? 0;
  return <> {describeLevels(route?.levels ?? [], levels)}</>;
}

export function Latest(): React.JSX.Element {
  const session = useSession();
  const { records } = session;
  const next = records.scheduled.filter((salvo) => session.isOutstanding(salvo));
  const last = records.salvos.filter(
    ({ id }) => id === records.sent[0]?.id && !next.some((salvo) => salvo.id === id),
  );
  next.sort((a, b) => (a.frame ?? 0) - (b.frame ?? 0));
  const rows = (salvos: typeof next) =>
    salvos.map((salvo, place) => (
      <div key={salvo.id} className="latest-row">
        <a
          className="grow"
          href="#salvos"
          title={`${records.title(salvo)}\n${salvo.who ?? ""}`}
          onClick={() => (records.shown = salvo.id)}
        >
          {records.title(salvo)}
          {salvo.destination && !records.find(salvo.id) && place < MOST_LOOKED_UP && (
            <Sources salvo={salvo} />
          )}
        </a>
        <Fates salvo={salvo} />
        <CancelButton salvo={salvo} />
      </div>
    ));
  return (
    <div className="latest">
      {next.length > 0 && <h2>Scheduled · {next.length}</h2>}
      <div className="scheduled">{rows(next)}</div>
      {rows(last)}
    </div>
  );
}
