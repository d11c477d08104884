// Routers, links and load, and the path of each essence of one destination.
import { useRef, useState } from "react";
import { rateText } from "../model/network";
import {
  at,
  linkName,
  NO_FLOW,
  processName,
  sourceOf,
  wholeFlow,
  present,
  type Destination,
  type Plant,
} from "../model/plant";
import { cutLink, FaultButton } from "../parts/Faults";
import { useFinder } from "../parts/Finder";
import { Grid } from "../parts/Grid";
import { useKeys, usePoll, useSession } from "../parts/hooks";
import { Shape } from "../parts/Shape";
import { Diagram } from "./Diagram";

const PLANES = ["red", "blue"] as const;
type Path = { flow: number } & Record<(typeof PLANES)[number], number[]>;

function usePaths(destination?: Destination): Path[] {
  const { rows } = useSession();
  const routed = destination && rows[destination.id]?.active.filter((flow) => flow !== NO_FLOW);
  const flows = routed && [...new Set(routed.map(wholeFlow))].join();
  const path = destination && flows ? `/console/paths?destination=${destination.id}&flows=${flows}` : "";
  return usePoll<Path[]>(path, 700).current ?? [];
}

function hops(plant: Plant, node: number, links: number[]): string {
  const passed = [node];
  for (const { a, b } of links.map((id) => at(plant.links, id))) passed.unshift(a === passed[0] ? b : a);
  return passed.map((id) => processName(plant, id)).join(" › ");
}

function PathText({ destination, path }: { destination: Destination; path: Path }): React.JSX.Element {
  const { plant } = useSession();
  const { level, node } = at(plant.flows, path.flow);
  return (
    <>
      <b>
        {level} of {sourceOf(plant, path.flow)?.name}
      </b>
      {node === destination.node ? (
        <small>on the same node</small>
      ) : (
        PLANES.map((plane) => (
          <small key={plane} className={plane}>
            <i>{plane}</i> {path[plane].length > 0 ? hops(plant, destination.node, path[plane]) : "no path"}
          </small>
        ))
      )}
    </>
  );
}

function LinkFacts({ id, choose }: { id: number; choose: (id: number) => void }): React.JSX.Element {
  const session = useSession();
  const link = at(session.plant.links, id);
  const { state, rate } = session.network.link(id);
  const list = useRef<HTMLSelectElement>(null);
  useKeys({ l: () => list.current?.focus() });
  return (
    <footer>
      <kbd>L</kbd>
      <select
        ref={list}
        aria-label="Link"
        value={id}
        onFocus={() => choose(id)}
        onChange={(event) => choose(Number(event.target.value))}
      >
        {session.plant.links.map((each, other) => (
          <option key={other} value={other}>
            {linkName(session.plant, each)}
          </option>
        ))}
      </select>
      <span className="grow">
        is {state}: {rateText(rate)} of {rateText(link.capacity)}, {(link.delay_ns / 1e6).toFixed(1)} ms,{" "}
        {link.media ? `plane ${link.plane}` : "clocks and control only"}
      </span>
      <FaultButton key={id} text="Cut this link" choose={() => cutLink(session, id)} />
    </footer>
  );
}

export function MapView(): React.JSX.Element {
  const session = useSession();
  const { plant, preset, rows, network } = session;
  const [traced = session.monitored[0]] = preset.selected;
  const [flow, setFlow] = useState<number>();
  const [link, setLink] = useState<number>();
  const trace = (destination: Destination) => preset.select([destination]);
  const finder = useFinder("destinations", plant.destinations, trace);
  useKeys({ d: () => finder.input.current?.focus() });

  const paths = usePaths(traced);
  const only = paths.filter((path) => path.flow === flow);
  const lit = new Set((only.length > 0 ? only : paths).flatMap((path) => [...path.red, ...path.blue]));
  const loads = plant.links.map((each, id) => network.link(id).rate / each.capacity);
  return (
    <main className="map">
      <section>
        <Diagram lit={lit} chosen={link} choose={setLink} />
        {plant.links.length > 0 && (
          <LinkFacts id={link ?? loads.indexOf(Math.max(...present(loads)))} choose={setLink} />
        )}
      </section>
      <section>
        <header>{finder.controls}</header>
        <Grid
          label="Traced"
          items={finder.found}
          search={finder.search}
          height={28}
          empty="No destination matches."
          selected={(each) => each === traced}
          pick={trace}
          draw={(each) => (
            <div className="line" title={each.name}>
              <Shape status={rows[each.id]?.status ?? "stale"} />
              <span>{each.name}</span>
            </div>
          )}
        />
        <div className="paths">
          {traced &&
            paths.map((path, index) => (
              <button
                key={index}
                className="path"
                aria-pressed={path.flow === flow}
                onClick={() => setFlow(path.flow === flow ? undefined : path.flow)}
              >
                <PathText destination={traced} path={path} />
              </button>
            ))}
          {paths.length === 0 && <p className="empty">Pick a destination that plays to see its paths.</p>}
        </div>
      </section>
    </main>
  );
}
