// The routing panel: pick destinations, pick a source, take.
import { useMemo, useRef } from "react";
import { at, sourceOf, type Destination, type Source } from "../model/plant";
import { MOST_MONITORS } from "../model/session";
import { DestinationTile } from "../parts/DestinationTile";
import { useFinder } from "../parts/Finder";
import { Grid, type Gesture } from "../parts/Grid";
import { classes, useKeys, useSession } from "../parts/hooks";
import { LockButton } from "../parts/Locks";
import { Monitors, Peak } from "../parts/Monitors";
import { Shape } from "../parts/Shape";
import { PresetPane } from "./PresetPane";

const PRESENCE_SHAPES = { present: "live", absent: "marked", unknown: "stale" } as const;

function Destinations({ done }: { done: () => void }): React.JSX.Element {
  const session = useSession();
  const { plant, preset } = session;
  const anchor = useRef<Destination>();
  const choose = (destinations: Destination[], movesOn = true) => {
    preset.select(destinations);
    if (movesOn) done();
  };
  const finder = useFinder("destinations", plant.destinations, (best) => choose([best]), choose);
  const watch = () =>
    preset.selected.size > 0
      ? session.monitor([...preset.selected].slice(0, MOST_MONITORS))
      : session.tell("Pick the destinations to monitor first.");
  useKeys({ d: () => finder.input.current?.focus(), "Ctrl+a": () => preset.select(finder.found), m: watch });

  const inSight = useMemo(
    () => finder.found.filter((each) => preset.selected.has(each)).length,
    [finder.found, preset.selected],
  );
  const hidden = preset.selected.size - inSight;

  function pick(destination: Destination, gesture: Gesture): void {
    const key = "key" in gesture ? gesture.key : "";
    const ends = [anchor.current ?? destination, destination].map((each) => finder.found.indexOf(each));
    // The last take's destinations stay selected for another source. They must not slip into the next selection.
    const { selected, selectionUsed } = preset;
    const kept = selectionUsed ? finder.found.filter((each) => selected.has(each)) : [...selected];
    const others = kept.filter((each) => each !== destination);
    if (gesture.shiftKey && !ends.includes(-1)) {
      return preset.select(finder.found.slice(Math.min(...ends), Math.max(...ends) + 1));
    }
    anchor.current = destination;
    if (gesture.ctrlKey || gesture.metaKey || (key === " " && !selectionUsed)) {
      preset.select(selected.has(destination) ? others : [...others, destination]);
    } else {
      preset.select([destination]);
    }
    if (key === "Enter") done();
  }

  return (
    <section>
      <header>
        <h2>
          Destinations <kbd>D</kbd>
        </h2>
        {finder.controls}
      </header>
      <Grid
        label="Destinations"
        items={finder.found}
        search={finder.search}
        height={64}
        width={finder.tileWidth}
        empty="No destination matches."
        selected={(each) => preset.selected.has(each)}
        pick={pick}
        draw={(each) => <DestinationTile destination={each} />}
      />
      <footer>
        <span className="grow">
          {inSight.toLocaleString("en")} of {finder.found.length.toLocaleString("en")} selected
          {hidden > 0 && <b className="warn">, and {hidden.toLocaleString("en")} that the search hides</b>}
        </span>
        <button onClick={() => preset.select(finder.found)}>All</button>
        <button disabled={preset.selected.size === 0} onClick={watch}>
          Monitor
        </button>
        <LockButton />
      </footer>
    </section>
  );
}

function Levels(): React.JSX.Element {
  const { plant, preset } = useSession();
  const levels = useMemo(() => [...new Set(plant.destinations.flatMap((each) => each.levels))], [plant]);
  const toggle = (essence: string) => () =>
    preset.toggleLevels(levels.filter((level) => level.startsWith(essence)));
  useKeys({ v: toggle("video"), a: toggle("audio"), x: toggle("data") });
  return (
    <div className="levels grow" role="group" aria-label="Levels">
      {levels.map((level) => (
        <button
          key={level}
          aria-pressed={!preset.heldBack.has(level)}
          onClick={() => preset.toggleLevels([level])}
        >
          {level}
        </button>
      ))}
      <input
        aria-label="Channels"
        placeholder="Channels"
        title="Of the next source that you pick, such as 3-4"
        size={7}
        value={preset.channels}
        onChange={(event) => preset.chooseChannels(event.target.value)}
      />
      {preset.heldBack.size > 0 && <em>Breakaway</em>}
    </div>
  );
}

function SourceTile({ source, playing }: { source: Source; playing: boolean }): React.JSX.Element {
  const { feed, replicas } = useSession();
  const barred = !replicas.operator.mayTake(source.name);
  const presence = feed.snapshot?.presence(source.id) ?? "unknown";
  const said = presence === "unknown" ? undefined : feed.snapshot?.reply;
  const alarm = said?.content_alarms?.[source.id];
  const peak = said?.peaks?.[source.id];
  return (
    <div
      className={classes("tile", playing && "playing", barred && "forbidden")}
      data-name={source.name}
      title={`${source.name}\n${source.label}${barred ? "\nYou may not take this." : ""}`}
    >
      <div>
        <Shape status={alarm ? "degraded" : PRESENCE_SHAPES[presence]} />
        <b>{source.name}</b>
      </div>
      {source.label !== source.name && <small>{source.label}</small>}
      <span title={alarm}>
        {presence === "present"
          ? (alarm?.match(/\w+(?=;|$)/g)?.join(", ") ?? source.site)
          : `signal ${presence}`}
      </span>
      {peak !== undefined && <Peak decibels={peak} />}
    </div>
  );
}

export function Panel(): React.JSX.Element {
  const session = useSession();
  const { plant, preset, rows } = session;
  const assign = (source: Source | null) => {
    if (!preset.assign(source && source.name))
      session.tell("Pick a destination and at least one of its levels first.");
  };
  const sources = useFinder("sources", plant.sources, (best) => {
    assign(best);
    sources.input.current?.blur();
  });
  const toSources = () => sources.input.current?.focus();
  useKeys({ s: toSources, Escape: () => preset.select([]) });

  const { selected, routes } = preset;
  const playing = useMemo(() => {
    const flows = rows.length > 0 ? [...selected].flatMap(({ id }) => at(rows, id).active) : [];
    return new Set(flows.map((flow) => sourceOf(plant, flow)));
  }, [plant, rows, selected]);
  const next = useMemo(() => {
    const levels = [...selected].flatMap(({ name }) => Object.entries(routes.get(name) ?? {}));
    return new Set(levels.flatMap(([key, source]) => (key === "destination" ? [] : source)));
  }, [routes, selected]);

  return (
    <main className={classes("panel", plant.destinations.length <= 12 && "small")}>
      <div className="strip">
        <Monitors key={session.catalog.tag} destinations={session.monitored.slice(0, 8)} />
      </div>
      <Destinations done={toSources} />
      <section className="sources">
        <header>
          <h2>
            Sources <kbd>S</kbd>
          </h2>
          {sources.controls}
        </header>
        <Grid
          label="Sources"
          items={sources.found}
          search={sources.search}
          height={64}
          width={sources.tileWidth}
          empty="No source matches."
          selected={(each) => next.has(each.name)}
          pick={assign}
          draw={(each) => <SourceTile source={each} playing={playing.has(each)} />}
        />
        <footer>
          <Levels />
          <button onClick={() => assign(null)}>Disconnect</button>
        </footer>
      </section>
      <PresetPane />
    </main>
  );
}
