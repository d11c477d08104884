// Wanted, active and verified state side by side, and the alarms.
import { useMemo, useState } from "react";
import { lostFrames, lostProtection, type Alarm } from "../model/alarms";
import { routeText, type Destination } from "../model/plant";
import { apiPath } from "../model/salvos";
import type { Session } from "../model/session";
import { STATUSES, type Row, type ThirdParty } from "../model/status";
import { listed } from "../model/words";
import { useFinder } from "../parts/Finder";
import { useSettled } from "../parts/gestures";
import { Grid } from "../parts/Grid";
import { Headings } from "../parts/Headings";
import { classes, useKeys, useSession } from "../parts/hooks";
import { Padlock } from "../parts/Locks";
import { RouteLines } from "../parts/RouteLines";
import { Badge, Shape } from "../parts/Shape";
import { Gateways } from "./Gateways";
import { Overview } from "./Overview";
import { Why } from "./Why";

const HEADINGS = ["Destination", "Wanted", "Active", "Verified", "Alignment", "Planes", "Reason"];
const PLANES: Partial<Record<string, string>> = { both: "▮▮ both", single: "▮▯ single" };

function acknowledge(session: Session, destinations: string[]): void {
  if (!session.mayTake || destinations.length === 0) return;
  const change = { path: apiPath("acknowledge"), body: { destinations } };
  void session.change(`Acknowledge ${listed(destinations, 1)}`, change);
}

function Acknowledge({ destinations }: { destinations: string[] }): React.JSX.Element {
  const session = useSession();
  const [button, settled] = useSettled();
  return (
    <button
      ref={button}
      disabled={!settled || !session.mayTake}
      onClick={() => acknowledge(session, destinations)}
    >
      Acknowledge
    </button>
  );
}

const troubled = (destination: Destination, row?: Row) =>
  !row || !["live", "idle"].includes(row.status) || row.alarm !== "" || lostProtection(destination, row);

function StatusRow({ destination, row }: { destination: Destination; row?: Row }): React.JSX.Element {
  const { plant, records } = useSession();
  if (!row) return <b>{destination.name}</b>;
  const wanted = routeText(plant, destination, row.wanted);
  const active = routeText(plant, destination, row.active);
  const reason = [...new Set([row.reason, lostFrames(row), row.alarm])].filter(Boolean).join("; ");
  return (
    <div className={classes("columns states", row.status === "stale" && "old")} data-name={destination.name}>
      <span title={destination.name}>
        <b>{destination.name}</b> <Padlock lock={records.lock(destination.name)} />{" "}
        {destination.label !== destination.name && <small>{destination.label}</small>}
      </span>
      <span title={wanted} className="route">
        <RouteLines text={wanted} />
      </span>
      <span title={active} className={classes("route", active !== wanted && "warn")}>
        {active !== wanted && "≠ "}
        <RouteLines text={active} />
      </span>
      <Badge status={row.status} />
      <span>{row.alignment === "none" ? "—" : row.alignment}</span>
      <span className={classes(lostProtection(destination, row) && "warn")}>
        {PLANES[row.protection] ?? "—"}
      </span>
      <span title={reason}>{reason}</span>
    </div>
  );
}

function ThirdPartyRow({ name, wanted, active, alarm }: ThirdParty): React.JSX.Element {
  const { records } = useSession();
  return (
    <div className="columns states" data-name={name}>
      <span title={name}>
        <b>{name}</b> <Padlock lock={records.lock(name)} />
      </span>
      <span title={wanted}>{wanted || "—"}</span>
      <span title={active}>{active || "—"}</span>
      <Badge status="unverified" />
      <span>—</span>
      <span>—</span>
      <span title={alarm}>{alarm}</span>
    </div>
  );
}

function Alarms({ alarms }: { alarms: Alarm[] }): React.JSX.Element {
  const [selected] = useSession().preset.selected;
  return (
    <section className="alarms">
      <header>
        <h2>Alarms</h2>
      </header>
      <ul>
        {alarms.map(({ severity, title, subjects, acknowledgeable }) => (
          <li key={title} className={severity}>
            <Shape status={severity === "fault" ? "marked" : "pending"} />
            <b>{title}</b>
            <small title={listed(subjects, 40)}>{listed(subjects)}</small>
            {acknowledgeable && <Acknowledge destinations={subjects} />}
          </li>
        ))}
        {alarms.length === 0 && <p className="empty">No alarms.</p>}
      </ul>
      <Gateways />
      {selected && <Why destination={selected} />}
      <footer className="legend">
        {STATUSES.map((status) => (
          <Badge key={status} status={status} />
        ))}
        <span className="warn">◖ protection lost</span>
      </footer>
    </section>
  );
}

export function StatusWall({ alarms }: { alarms: Alarm[] }): React.JSX.Element {
  const session = useSession();
  const { plant, rows, preset } = session;
  const finder = useFinder("destinations", plant.destinations, (best) => preset.select([best]));
  const [troubleOnly, setTroubleOnly] = useState(false);
  const shown = useMemo(
    () => finder.found.filter((each) => !troubleOnly || troubled(each, rows[each.id])),
    [finder.found, troubleOnly, rows],
  );
  const others = session.thirdParties.filter(
    ({ name, alarm }) => finder.finds(name) && (!troubleOnly || alarm),
  );
  const failed = [...preset.selected].flatMap(({ id, name }) => (rows[id]?.alarm ? name : []));
  useKeys({ d: () => finder.input.current?.focus(), k: () => acknowledge(session, failed) });
  return (
    <main className="wall">
      <section>
        <Overview
          pick={(destination) => {
            finder.setQuery(destination.name);
            preset.select([destination]);
          }}
        />
        <header>
          {finder.controls}
          <button aria-pressed={troubleOnly} onClick={() => setTroubleOnly(!troubleOnly)}>
            Trouble only
          </button>
        </header>
        <Headings columns="states" names={HEADINGS} />
        <Grid
          label="Status"
          items={[...shown, ...others]}
          search={finder.search}
          height={28}
          empty={troubleOnly && finder.found.length > 0 ? "None is in trouble." : "No destination matches."}
          selected={(each) => "id" in each && preset.selected.has(each)}
          pick={(each) => preset.select("id" in each ? [each] : [])}
          draw={(each) =>
            "id" in each ? <StatusRow destination={each} row={rows[each.id]} /> : <ThirdPartyRow {...each} />
          }
        />
      </section>
      <Alarms alarms={alarms} />
    </main>
  );
}
