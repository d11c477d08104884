// Recent salvos, and for one of them what became of each route.
import { changed } from "../model/changes";
import { describeRoute } from "../model/preset";
import { destinationNamed, dueTime, type Fate, type RouteReply, type Salvo } from "../model/salvo";
import { frameAt, timecode } from "../model/time";
import { CancelButton, Fates } from "../parts/Fates";
import { Grid } from "../parts/Grid";
import { useSession } from "../parts/hooks";
import { Badge } from "../parts/Shape";

// In the order shown, so that trouble comes first.
const MEANINGS: Record<Fate, string> = {
  failed: "its source stayed absent, so the old one plays on",
  rejected: "",
  missed: "its frame has passed, and it still plays the old source",
  "new frame": "it missed the salvo's frame, and was given this one",
  waiting: "not yet seen to cut",
  cancelled: "",
  replaced: "changed again before this console saw it cut",
  cut: "",
};
const ORDER = Object.keys(MEANINGS);

function RouteRow({ salvo, route }: { salvo: Salvo; route: RouteReply }): React.JSX.Element {
  const { plant, rows } = useSession();
  const destination = destinationNamed(plant, route.destination);
  const status = destination && rows[destination.id]?.status;
  const asked = salvo.asked.get(route.destination);
  const fate = salvo.fate(route);
  const due = destination && route.frame !== null && dueTime(destination, route.frame);
  const why = [MEANINGS[fate], fate === "new frame" && salvo.hasCut(route) && "it has cut", route.reason]
    .filter(Boolean)
    .join("; ");
  return (
    <div className="columns routes" data-name={route.destination}>
      <b>{route.destination}</b>
      <span>{asked && describeRoute(asked)}</span>
      <span>
        <span className={`fate ${fate}`}>{fate}</span>
      </span>
      <time title={`Its own frame ${route.frame ?? ""}`}>
        {due && timecode(frameAt(due + 0.01, plant.rate), plant.rate)}
      </time>
      <span>{status && <Badge status={status} />}</span>
      <span title={why}>{why}</span>
    </div>
  );
}

function Details({ salvo }: { salvo: Salvo }): React.JSX.Element {
  const { plant } = useSession();
  const { frame, who, reason, routes = [] } = salvo.reply ?? {};
  const rank = (route: RouteReply) => ORDER.indexOf(salvo.fate(route));
  return (
    <section className="details">
      <header>
        <h2 className="grow name">{salvo.title}</h2>
        <Fates salvo={salvo} />
        <CancelButton salvo={salvo} />
      </header>
      <dl className="facts">
        <div>
          <dt>Cuts at</dt>
          <dd className="large">{frame ? timecode(frame, plant.rate) : "—"}</dd>
        </div>
        <div>
          <dt>Frame</dt>
          <dd>{frame ?? "—"}</dd>
        </div>
        <div>
          <dt>Asked by</dt>
          <dd>{who ?? "—"}</dd>
        </div>
        <div>
          <dt>Id</dt>
          <dd>{salvo.id}</dd>
        </div>
        {salvo.sendings > 1 && (
          <div>
            <dt>Sent</dt>
            <dd>{salvo.sendings} times, under one id</dd>
          </div>
        )}
        {reason && (
          <div>
            <dt>Reason</dt>
            <dd>{reason}</dd>
          </div>
        )}
      </dl>
      <div className="columns routes head">
        {["Destination", "Source", "Result", "Output at", "Now", "Why"].map((name) => (
          <span key={name}>{name}</span>
        ))}
      </div>
      <Grid
        label="Routes"
        items={[...routes].sort((a, b) => rank(a) - rank(b))}
        height={30}
        empty="No route is on record."
        draw={(route) => <RouteRow salvo={salvo} route={route} />}
      />
    </section>
  );
}

export function SalvoView(): React.JSX.Element {
  const { salvos, plant } = useSession();
  const show = (salvo: Salvo) => {
    salvos.shown = salvo;
    changed();
  };
  return (
    <main className="salvos">
      <section>
        <header>
          <h2>Recent salvos</h2>
        </header>
        <Grid
          label="Recent salvos"
          items={salvos.all}
          height={48}
          empty="Nothing has been taken yet."
          selected={(salvo) => salvo === salvos.shown}
          pick={show}
          draw={(salvo) => (
            <div className="salvo-row">
              <b>{salvo.title}</b>
              <span>
                <Fates salvo={salvo} />
              </span>
              <small>{salvo.reply?.who}</small>
              <time>{salvo.reply?.frame && timecode(salvo.reply.frame, plant.rate)}</time>
            </div>
          )}
        />
      </section>
      {salvos.shown ? (
        <Details salvo={salvos.shown} />
      ) : (
        <section>
          <p className="empty">Pick a salvo to see its routes.</p>
        </section>
      )}
    </main>
  );
}
