// The as-run log: what each level of each destination went from and to, its outages, and the log's own gaps.
import { useRef, useState } from "react";
import { search } from "../model/plant";
import { apiPath } from "../model/salvos";
import { plainlyMeant } from "../model/search";
import { plantTime } from "../model/time";
import { isEnter } from "../parts/Finder";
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
const EVER = "3999999999:0"; // only a question with an end is told where the limit cut its answer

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
  const [only, setOnly] = useState("");
  const [until, setUntil] = useState(EVER);
  const input = useRef<HTMLInputElement>(null);
  function ask(typed: string): void {
    // A name that the plant lacks may be a removed destination's, or a third party's.
    setOnly(plainlyMeant(search(plant.destinations, typed), typed)?.name ?? typed.trim());
    setUntil(EVER);
  }
  useKeys({ d: () => input.current?.focus(), Escape: () => ask("") });
  const filter = only ? `&destination=${encodeURIComponent(only)}` : "";
  const log = usePoll<Line[]>(
    `${apiPath("as-run")}?all=true&limit=${MOST_LINES}&until=${until}${filter}`,
    2000,
  );
  const more = log.last?.find(({ result }) => result === "more");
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
          {until !== EVER && <button onClick={() => setUntil(EVER)}>Back to the latest</button>}
          {more && (
            <button className="warn more" onClick={() => setUntil(more.time)}>
              Cut short: show before {more.local_time}
            </button>
          )}
          {only && (
            <button className="primary only" onClick={() => ask("")}>
              × {only}
            </button>
          )}
          <input
            ref={input}
            type="search"
            aria-label="Search destinations"
            placeholder="One destination, then Enter"
            spellCheck={false}
            onFocus={(event) => event.target.select()}
            onKeyDown={(event) => isEnter(event) && ask(event.currentTarget.value)}
          />
        </header>
        <Headings columns="log" names={HEADINGS} />
        <Grid
          label="As-run log"
          items={lines ?? []}
          search={`${only} ${until}`}
          height={28}
          empty={log.refusal ?? log.emptyText("Nothing is on record.")}
          pick={show}
          draw={(line) => (line.salvo ? <LogLine line={line} /> : <EventLine line={line} />)}
        />
      </section>
    </main>
  );
}
