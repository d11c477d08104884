// This page's last change, and every salvo that has yet to cut, the next first.
import { CancelButton, Fates } from "./Fates";
import { useSession } from "./hooks";

export function Latest(): React.JSX.Element {
  const session = useSession();
  const { records } = session;
  const next = records.scheduled.filter((salvo) => session.isOutstanding(salvo));
  const last = records.salvos.filter(
    ({ id }) => id === records.sent[0]?.id && !next.some((salvo) => salvo.id === id),
  );
  next.sort((a, b) => (a.frame ?? 0) - (b.frame ?? 0));
  const rows = (salvos: typeof next) =>
    salvos.map((salvo) => (
      <div key={salvo.id} className="latest-row">
        <a
          className="grow"
          href="#salvos"
          title={`${records.title(salvo)}\n${salvo.who ?? ""}`}
          onClick={() => (records.shown = salvo.id)}
        >
          {records.title(salvo)}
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
