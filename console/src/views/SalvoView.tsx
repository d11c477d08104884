// Recent salvos, and for one of them what became of each route.
import { changed } from "../model/changes";
import { destinationNamed } from "../model/plant";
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
const HEADINGS = ["Destination", "Result", "Output at", "Now", "From and to", "Why"];

const rank = (route: RouteResult) =>
  TROUBLE_FIRST.indexOf(route.result) - (route.renamed || hasOwnReason(route) ? 0.5 : 0);

function RouteRow({ route, asked }: { route: RouteResult; asked?: Route }): React.JSX.Element {
  const { plant, rows, clock } = useSession();
  const destination = destinationNamed(plant, route.destination);
  const status = destination && rows[destination.id]?.status;
  // A route's frame is numbered by its capture, at the destination's own rate.
  const due =
    destination && route.frame
      ? frameStart(route.frame + 1, destination.rate) + destination.offset_ns / 1e6
      : undefined;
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
  const { clock, records } = useSession();
  const recorded = usePoll<Recorded>(apiPath("history", id), 700).last;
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
        <div>
          <dt>{salvo?.results.waiting ? "Cuts at" : salvo?.results.cut ? "Cut at" : "Named for"}</dt>
          <dd className="large">{salvo?.frame ? clock.ofFrame(salvo.frame) : "—"}</dd>
        </div>
        {Object.entries(facts).map(([name, fact]) =>
          fact ? (
            <div key={name}>
              <dt>{name}</dt>
              <dd>{fact}</dd>
            </div>
          ) : null,
        )}
      </dl>
      <Headings columns="routes" names={HEADINGS} />
      <Grid
        label="Routes"
        items={[...routes].sort((a, b) => rank(a) - rank(b))}
        height={30}
        empty="No route is on record."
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
