// Wanted, active and verified state side by side, and the alarms.
import { useMemo, useState } from "react";
import { lostProtection, type Alarm } from "../model/alarms";
import { routeText, type Destination } from "../model/plant";
import { STATUSES, type Row } from "../model/status";
import { useFinder } from "../parts/Finder";
import { Grid } from "../parts/Grid";
import { classes, useKeys, useSession } from "../parts/hooks";
import { Padlock } from "../parts/Locks";
import { Badge, Shape } from "../parts/Shape";
import { Overview } from "./Overview";
import { Why } from "./Why";

const HEADINGS = ["Destination", "Wanted", "Active", "Verified", "Alignment", "Planes", "Reason"];
const PLANES: Partial<Record<string, string>> = { both: "▮▮ both", single: "▮▯ single" };
const NAMED = 6;

const troubled = (destination: Destination, row?: Row) =>
  !row || !["live", "idle"].includes(row.status) || row.alarm !== "" || lostProtection(destination, row);

function StatusRow({ destination, row }: { destination: Destination; row?: Row }): React.JSX.Element {
  const { plant, records } = useSession();
  if (!row) return <b>{destination.name}</b>;
  const wanted = routeText(plant, destination, row.wanted);
  const active = routeText(plant, destination, row.active);
  const reason = [row.reason, row.alarm].filter(Boolean).join("; ");
  return (
    <div className={classes("columns states", row.status === "stale" && "old")} data-name={destination.name}>
      <span>
        <b>{destination.name}</b> <Padlock lock={records.lock(destination.name)} />{" "}
        {destination.label !== destination.name && <small>{destination.label}</small>}
      </span>
      <span title={wanted}>{wanted}</span>
      <span title={active} className={classes(active !== wanted && "warn")}>
        {active !== wanted && "≠ "}
        {active}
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

function Alarms({ alarms }: { alarms: Alarm[] }): React.JSX.Element {
  const [selected] = useSession().preset.selected;
  return (
    <section className="alarms">
      <header>
        <h2>Alarms</h2>
      </header>
      <ul>
        {alarms.map(({ severity, title, subjects }) => (
          <li key={title} className={severity}>
            <Shape status={severity === "fault" ? "marked" : "pending"} />
            <b>{title}</b>
            <small>
              {subjects.slice(0, NAMED).join(", ")}
              {subjects.length > NAMED && ` and ${(subjects.length - NAMED).toLocaleString("en")} more`}
            </small>
          </li>
        ))}
        {alarms.length === 0 && <p className="empty">No alarms.</p>}
      </ul>
      {selected && <Why destination={selected} />}
      <footer className="legend">
        {STATUSES.map((status) => (
          <Badge key={status} status={status} />
        ))}
        <span className="warn">◖ on one plane</span>
      </footer>
    </section>
  );
}

export function StatusWall({ alarms }: { alarms: Alarm[] }): React.JSX.Element {
  const { plant, rows, preset } = useSession();
  const finder = useFinder("destinations", plant.destinations);
  const [troubleOnly, setTroubleOnly] = useState(false);
  const listed = useMemo(
    () => finder.found.filter((each) => !troubleOnly || troubled(each, rows[each.id])),
    [finder.found, troubleOnly, rows],
  );
  useKeys({ d: () => finder.input.current?.focus() });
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
        <div className="columns states head">
          {HEADINGS.map((name) => (
            <span key={name}>{name}</span>
          ))}
        </div>
        <Grid
          label="Status"
          items={listed}
          height={28}
          empty="No destination matches."
          selected={(each) => preset.selected.has(each)}
          pick={(each) => preset.select([each])}
          draw={(each) => <StatusRow destination={each} row={rows[each.id]} />}
        />
      </section>
      <Alarms alarms={alarms} />
    </main>
  );
}
