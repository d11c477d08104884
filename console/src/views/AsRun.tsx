// The as-run log: what each level of each destination went from and to, and on which frame.
import { useState } from "react";
import type { Destination } from "../model/plant";
import { apiPath, type Result } from "../model/salvos";
import { useFinder } from "../parts/Finder";
import { Grid } from "../parts/Grid";
import { Headings } from "../parts/Headings";
import { useKeys, usePoll, useSession } from "../parts/hooks";

interface Line {
  salvo: string;
  who: string;
  destination: string;
  level: string | null; // null, with no sources, if the take's levels are not on record
  from: string | null;
  to: string | null;
  frame: number | null;
  local_time: string | null;
  result: Result;
  reason?: string;
}

const HEADINGS = ["Output at", "Destination", "Level", "From", "To", "Frame", "Result", "Asked by"];
const MOST_LINES = 1000;

function LogLine({ line }: { line: Line }): React.JSX.Element {
  const cell = (text: string) => <span title={text}>{text}</span>;
  return (
    <div className="columns log" data-name={line.destination}>
      <time>{line.local_time}</time>
      <b title={line.destination}>{line.destination}</b>
      <span>{line.level}</span>
      {cell(line.level ? (line.from ?? "—") : "not on record")}
      {cell(line.level ? (line.to ?? "—") : "")}
      <time>{line.frame}</time>
      <span title={line.reason}>
        <span className={`fate ${line.result}`}>{line.result}</span>
      </span>
      {cell(line.who)}
    </div>
  );
}

export function AsRun(): React.JSX.Element {
  const { plant, records } = useSession();
  const [only, setOnly] = useState<Destination>();
  const finder = useFinder("destinations", plant.destinations, setOnly);
  useKeys({ d: () => finder.input.current?.focus(), Escape: () => setOnly(undefined) });
  const filter = only ? `&destination=${encodeURIComponent(only.name)}` : "";
  const log = usePoll<Line[]>(`${apiPath("as-run")}?limit=${MOST_LINES}${filter}`, 2000);
  function show({ salvo }: Line): void {
    records.shown = salvo;
    location.hash = "salvos";
  }
  return (
    <main className="as-run">
      <section>
        <header>
          <h2>As-run log</h2>
          <small className="grow">The latest first. Times are {plant.time_zone}.</small>
          {only && (
            <button className="primary only" onClick={() => setOnly(undefined)}>
              × {only.name}
            </button>
          )}
          {finder.controls}
        </header>
        <Headings columns="log" names={HEADINGS} />
        <Grid
          label="As-run log"
          items={log.last ?? []}
          height={28}
          empty={log.emptyText("Nothing is on record.")}
          pick={show}
          draw={(line) => <LogLine line={line} />}
        />
      </section>
    </main>
  );
}
