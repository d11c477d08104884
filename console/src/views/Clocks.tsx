// The clock tree, with each clock's error bound against the one-sample limit.
import { useEffect, useState } from "react";
import { boundText, HISTORY, SAMPLE_NS, SHARE_NS, type Network } from "../model/network";
import { at, processName, type Plant } from "../model/plant";
import { FaultButton, stepClock } from "../parts/Faults";
import { Grid } from "../parts/Grid";
import { count } from "../model/words";
import { useSession } from "../parts/hooks";
import { Shape } from "../parts/Shape";

interface Branch {
  id: number;
  depth: number;
}

const FULL_SCALE_NS = SAMPLE_NS * 1.1;
const SHAPES = { good: "live", shrinking: "pending", gone: "marked", unknown: "stale" } as const;

const share = (ns: number) => Math.min(1, ns / FULL_SCALE_NS);
const percent = (ns: number) => `${(share(ns) * 100).toFixed(1)}%`;

/** Each clock under the parent that it follows. Those that lead to no root come last. */
function tree(plant: Plant, network: Network): Branch[] {
  const parents = plant.processes.map((_, id) => network.vitals(id)?.parents[0]);
  const branches = new Map<number, Branch>();
  const visit = (id: number, depth: number) => {
    if (branches.has(id)) return;
    branches.set(id, { id, depth });
    parents.forEach((parent, child) => {
      if (parent === id) visit(child, depth + 1);
    });
  };
  const ids = parents.flatMap((_, id) => id);
  for (const id of [...ids.filter((each) => network.vitals(each)?.root === each), ...ids]) visit(id, 0);
  return [...branches.values()];
}

function History({ bounds }: { bounds: number[] }): React.JSX.Element {
  const steps = bounds.map((bound, index) =>
    Number.isNaN(bound)
      ? ""
      : `${Number.isNaN(bounds[index - 1] ?? NaN) ? "M" : "L"}${HISTORY - bounds.length + index} ${(21 - share(bound) * 20).toFixed(1)}`,
  );
  return (
    <svg className="history" viewBox={`0 0 ${HISTORY} 22`} preserveAspectRatio="none" aria-hidden>
      <path d={steps.join("")} />
    </svg>
  );
}

function ClockRow({ id, depth }: Branch): React.JSX.Element {
  const session = useSession();
  const { plant, network } = session;
  const vitals = network.vitals(id);
  const status = SHAPES[network.margin(id)];
  const notes = !vitals?.locked
    ? []
    : [
        vitals.leader === id && "leader",
        vitals.root === id && "root",
        at(plant.processes, id).host_clock && (vitals.host_unused ? "host clock not in use" : "host clock"),
        vitals.steps > 0 && count(vitals.steps, "step"),
        vitals.holdover && "holdover",
        !vitals.confirmed && "unconfirmed",
        ...vitals.parents.slice(1).map((parent) => `checked by ${processName(plant, parent)}`),
      ];
  const remarks = notes.filter(Boolean).join(", ");
  return (
    <div className="columns clocks" data-name={processName(plant, id)}>
      <span className="line" style={{ paddingLeft: depth * 18 }}>
        {depth > 0 && <i className="twig" />}
        <Shape status={status} />
        <b>{processName(plant, id)}</b>
      </span>
      <small title={remarks}>{remarks}</small>
      <time>{vitals ? boundText(vitals) : "no answer"}</time>
      <div className="gauge">
        {vitals?.locked && <div className={status} style={{ width: percent(vitals.bound_ns) }} />}
        <i style={{ left: percent(SHARE_NS) }} />
        <i className="limit" style={{ left: percent(SAMPLE_NS) }} />
      </div>
      <History bounds={at(network.bounds, id)} />
      <span>
        <FaultButton key={id} text="Step" choose={() => stepClock(session, id)} />
      </span>
    </div>
  );
}

export function Clocks(): React.JSX.Element {
  const { plant, network } = useSession();
  const { surveyed } = network;
  const [branches, setBranches] = useState<Branch[]>([]);
  // A clock may change between equal parents often, and rows that jump cannot be read.
  useEffect(() => {
    const arrange = () => setBranches(tree(plant, network));
    const timer = setInterval(arrange, 2500);
    arrange();
    return () => clearInterval(timer);
  }, [plant, network, surveyed]);
  return (
    <main>
      <section>
        <header>
          <h2>Clock tree</h2>
          <small>
            Essences from two clocks play together only while their bounds, and 4 µs for a hidden step, sum to
            one audio sample or less.
          </small>
        </header>
        <div className="columns clocks head">
          <span>Clock, under its parent</span>
          <span />
          <span>Bound</span>
          <div className="scale">
            <span style={{ right: `calc(100% - ${percent(SHARE_NS)})` }}>one source's share</span>
            <span style={{ right: `calc(100% - ${percent(SAMPLE_NS)})` }}>one sample, 20.8 µs</span>
          </div>
          <span>Last minute</span>
        </div>
        <Grid
          label="Clocks"
          items={branches}
          height={30}
          empty=""
          draw={(branch) => <ClockRow {...branch} />}
        />
      </section>
    </main>
  );
}
