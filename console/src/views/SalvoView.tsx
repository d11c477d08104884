// Recent salvos, and for one of them what became of each route.
import { changed } from "../model/changes";
import { destinationNamed, type Plant } from "../model/plant";
import { describeRoute, type Route } from "../model/preset";
import {
  apiPath,
  describeLevels,
  hasOwnReason,
  type Recorded,
  type Result,
  type RouteResult,
  type Summary,
} from "../model/salvos";
import { frameStart } from "../model/time";
import { CancelButton, Fates } from "../parts/Fates";
import { Grid } from "../parts/Grid";
import { Headings } from "../parts/Headings";
import { usePoll, useSession } from "../parts/hooks";
import { Phases } from "../parts/Phases";
import { Badge } from "../parts/Shape";

const TROUBLE_FIRST: Result[] = [
  "failed",
  "rejected",
  "missed",
  "replaced",
  "reverted",
  "unconfirmed",
  "resumed",
  "waiting",
  "cancelled",
  "relayed",
  "cut",
  "done",
];
const NO_ROUTES = "No route is on record.";
const HEADINGS = ["Destination", "Result", "Output at", "Now", "From and to", "Why"];

const rank = (route: RouteResult) =>
  TROUBLE_FIRST.indexOf(route.result) - (route.renamed || hasOwnReason(route) ? 0.5 : 0);

/** A route's frame is numbered by its capture, at the destination's own rate. */
function outputTime(plant: Plant, route: RouteResult): number | undefined {
  const destination = destinationNamed(plant, route.destination);
  if (!destination || !route.frame) return undefined;
  return frameStart(route.frame + 1, destination.rate) + destination.offset_ns / 1e6;
}

function SalvoTime({ salvo, routes }: { salvo?: Summary; routes: RouteResult[] }): React.JSX.Element {
  const { plant, clock } = useSession();
  const result = (["waiting", "cut"] as const).find((each) => salvo?.results[each]);
  const named = salvo?.frame ? frameStart(salvo.frame, plant.rate) : undefined;
  // The salvo keeps the frame that was first named, on which a rescheduled route did not cut.
  const times = (
    result && salvo?.renamed
      ? routes
          .filter((route) => route.result === result)
          .map((route) => (route.renamed ? outputTime(plant, route) : named))
      : [named]
  ).filter((time) => time !== undefined);
  const ends = times.length > 0 ? [Math.min(...times), Math.max(...times)] : [];
  return (
    <div>
      <dt>{result ? { waiting: "Cuts at", cut: "Cut at" }[result] : "Named for"}</dt>
      <dd className="large">{[...new Set(ends.map((time) => clock.ofFrameAt(time)))].join(" to ") || "—"}</dd>
    </div>
  );
}

function RouteRow({ route, asked }: { route: RouteResult; asked?: Route }): React.JSX.Element {
  const { plant, rows, clock } = useSession();
  const destination = destinationNamed(plant, route.destination);
  const status = destination && rows[destination.id]?.status;
  const due = outputTime(plant, route);
  const change = route.levels?.length
    ? describeLevels(route.levels, destination?.levels.length ?? 0)
    : asked && describeRoute(asked);
  const why = [route.renamed && "it missed the salvo's frame, and was rescheduled", route.reason]
    .filter(Boolean)
    .join("; ");
  return (
    <div className="columns routes" data-name={route.destination}>
      <b title={route.destination}>{route.destination}</b>
      <span>
        <span className={`fate ${route.result}`}>{route.result}</span>{" "}
        {route.renamed && <span className="fate missed">rescheduled</span>}
      </span>
      <time title={`Its own frame ${route.frame ?? ""}`}>{due && clock.ofFrameAt(due)}</time>
      <span>{status && <Badge status={status} />}</span>
      <span title={change}>{change}</span>
      <span title={why}>{why}</span>
    </div>
  );
}

function Details({ id }: { id: string }): React.JSX.Element {
  const { records } = useSession();
  const record = usePoll<Recorded>(apiPath("history", id), 700);
  const recorded = record.last;
  const salvo = recorded ?? records.salvos.find((each) => each.id === id);
  const sent = records.find(id);
  const asked = new Map(sent?.routes.map((route) => [route.destination, route]));
  const refused = sent?.verdict?.routes.filter((route) => route.state === "rejected") ?? [];
  const routes =
    recorded?.routes ?? refused.map((route): RouteResult => ({ ...route, result: "rejected", frame: null }));
  const facts = {
    Frame: salvo?.frame,
    "Asked by": salvo?.who,
    Id: id,
    Sent: sent && sent.sendings > 1 && `${sent.sendings} times, under one id`,
    Reason: salvo?.reason,
  };
  return (
    <section>
      {salvo && (
        <header>
          <h2 className="grow name">{records.title(salvo)}</h2>
          <Fates salvo={salvo} />
          <CancelButton salvo={salvo} />
        </header>
      )}
      <dl className="facts">
        <SalvoTime salvo={salvo} routes={routes} />
        {Object.entries(facts).map(([name, fact]) =>
          fact ? (
            <div key={name}>
              <dt>{name}</dt>
              <dd>{fact}</dd>
            </div>
          ) : null,
        )}
      </dl>
      {recorded?.outcome === "accepted" && <Phases id={id} />}
      <Headings columns="routes" names={HEADINGS} />
      <Grid
        label="Routes"
        items={[...routes].sort((a, b) => rank(a) - rank(b))}
        height={30}
        empty={sent?.verdict?.outcome === "rejected" ? NO_ROUTES : record.emptyText(NO_ROUTES)}
        draw={(route) => <RouteRow route={route} asked={asked.get(route.destination)} />}
      />
    </section>
  );
}

export function SalvoView(): React.JSX.Element {
  const { records, clock } = useSession();
  // It does not follow later salvos, or Cancel could change its meaning under the pointer.
  const shown = (records.shown ??= records.salvos.find((salvo) => salvo.count > 0)?.id);
  const show = ({ id }: Summary) => {
    records.shown = id;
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
          items={records.salvos}
          height={48}
          empty={records.emptyText("Nothing has been taken yet.")}
          selected={({ id }) => id === shown}
          pick={show}
          draw={(salvo) => (
            <div className="salvo-row">
              <b>{records.title(salvo)}</b>
              <span>
                <Fates salvo={salvo} />
              </span>
              <small>{salvo.who}</small>
              <time>{salvo.frame ? clock.ofFrame(salvo.frame) : ""}</time>
            </div>
          )}
        />
      </section>
      {shown ? (
        <Details key={shown} id={shown} />
      ) : (
        <section>
          <p className="empty">Pick a salvo to see its routes.</p>
        </section>
      )}
    </main>
  );
}
