// The as-run log: what each level of each destination went from and to, its outages, and the log's own gaps.
import { useState } from "react";
import type { Destination } from "../model/plant";
import { apiPath } from "../model/salvos";
import { plantTime } from "../model/time";
import { useFinder } from "../parts/Finder";
import { Grid } from "../parts/Grid";
import { Headings } from "../parts/Headings";
import { useKeys, usePoll, useSession } from "../parts/hooks";

interface Line {
  salvo: string; // empty unless it is a take
  who: string;
  action: string;
  destination: string;
  level: string | null; // null, with no sources, if the take's levels are not on record
  from: string | null;
  to: string | null;
  frame: number | null;
  time: string;
  local_time: string | null;
  result: string;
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

function EventLine({ line }: { line: Line }): React.JSX.Element {
  const text = [line.to ?? line.from, line.reason].filter(Boolean).join(": ");
  return (
    <div className="columns log-event" data-action={line.action}>
      <time>{line.local_time}</time>
      <span title={line.destination}>{line.destination}</span>
      <span>{line.level}</span>
      <span title={text}>{text}</span>
      <time>{line.frame}</time>
      <span>
        <span className={`fate ${line.result}`}>{line.result}</span>
      </span>
    </div>
  );
}

export function AsRun(): React.JSX.Element {
  const { feed, plant, records } = useSession();
  const [only, setOnly] = useState<Destination>();
  const finder = useFinder("destinations", plant.destinations, setOnly);
  useKeys({ d: () => finder.input.current?.focus(), Escape: () => setOnly(undefined) });
  const filter = only ? `&destination=${encodeURIComponent(only.name)}` : "";
  const log = usePoll<Line[]>(`${apiPath("as-run")}?all=true&limit=${MOST_LINES}${filter}`, 2000);
  // A take cancelled ahead of its time has not played and never will. Until that time, it would bury what has.
  const now = feed.reckonedTime ?? 0;
  const lines = log.last?.filter(({ result, time }) => result !== "cancelled" || plantTime(time) <= now);
  function show({ salvo }: Line): void {
    if (!salvo) return;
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
          items={lines ?? []}
          height={28}
          empty={log.emptyText("Nothing is on record.")}
          pick={show}
          draw={(line) => (line.salvo ? <LogLine line={line} /> : <EventLine line={line} />)}
        />
      </section>
    </main>
  );
}
