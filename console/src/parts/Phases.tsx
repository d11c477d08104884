// Where a salvo's time went: when each of its nodes had the hint, the media and the entry.
import { apiPath } from "../model/salvos";
import { usePoll } from "./hooks";

const STEPS = ["hint", "media", "entry"] as const;
type Step = (typeof STEPS)[number];
type Part = Record<`${Step}_ms`, number | null> & { name: string };

interface Timed {
  frame_ms: number | null;
  waited_for?: { node: string; step: Step };
  nodes: Part[]; // the last to be ready comes last
}

function summary({ waited_for: last, nodes }: Timed): string {
  if (!last) return "Where its time went";
  const had = nodes[nodes.length - 1]?.[`${last.step}_ms`] ?? null;
  return had === null
    ? `It waited for ${last.node}, which has not said that it had its ${last.step}`
    : `It waited for ${last.node}, which had its ${last.step} after ${had} ms`;
}

export function Phases({ id }: { id: string }): React.JSX.Element | null {
  const phases = usePoll<{ phases?: Timed }>(`${apiPath("salvos", id)}?phases=true`, 1000).last?.phases;
  if (!phases?.nodes.length) return null;
  const times = phases.nodes.flatMap((node) => STEPS.map((step) => node[`${step}_ms`] ?? 0));
  const length = Math.max(1, phases.frame_ms ?? 0, ...times);
  const mark = (name: string, ms: number | null) =>
    ms !== null && (
      <i
        key={name}
        className={`at-${name}`}
        title={`${name} after ${ms} ms`}
        style={{ left: `${Math.max(0, (100 * ms) / length)}%` }}
      />
    );
  return (
    <details className="phases">
      <summary>{summary(phases)}</summary>
      <small>
        {[...STEPS, "frame"].map((name) => (
          <span key={name}>
            <i className={`at-${name}`} /> {name}
          </span>
        ))}
        <span>0 to {length} ms after it was asked</span>
      </small>
      {[...phases.nodes].reverse().map((node) => (
        <p key={node.name}>
          <span>{node.name}</span>
          <span className="track">
            {STEPS.map((step) => mark(step, node[`${step}_ms`]))}
            {mark("frame", phases.frame_ms)}
          </span>
        </p>
      ))}
    </details>
  );
}
