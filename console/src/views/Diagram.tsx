// The plant's processes and links. A link is as thick as it is busy.
import { useMemo } from "react";
import { layOut } from "../model/layout";
import { rateText } from "../model/network";
import { at, linkName, present, type Link } from "../model/plant";
import { classes, useSession, useSize } from "../parts/hooks";
import { OUTLINES } from "../parts/Shape";

interface Props {
  lit: Set<number>; // links
  chosen?: number;
  choose: (link: number) => void;
}

const LEAST_ROW = 17;
const LEAST_COLUMN = 150;

export function Diagram({ lit, chosen, choose }: Props): React.JSX.Element {
  const { plant, network } = useSession();
  const [box, boxWidth, boxHeight] = useSize();
  const { places, columns, tallest } = useMemo(() => layOut(plant), [plant]);
  const width = Math.max(boxWidth, columns * LEAST_COLUMN);
  const height = Math.max(boxHeight, tallest * LEAST_ROW);
  const longest = Math.max(...present(plant.processes).map(({ name }) => name.length));
  const half = {
    x: Math.min(width / columns - 28, longest * 6.6 + 34) / 2,
    y: Math.min(height / tallest - 2, 32) / 2,
  };
  const centre = (id: number) => ({
    x: half.x + 10 + (at(places, id).column * (width - 2 * half.x - 20)) / Math.max(1, columns - 1),
    y: at(places, id).share * height,
  });

  function curve({ a, b }: Link): { path: string; x: number; y: number } {
    const [from, to] = centre(a).x <= centre(b).x ? [centre(a), centre(b)] : [centre(b), centre(a)];
    const beside = from.x === to.x;
    const [start, end] = [from.x + half.x, to.x + (beside ? half.x : -half.x)];
    const bend = beside ? start + 8 + Math.abs(to.y - from.y) / 12 : (start + end) / 2;
    // A third of the way along, since links cross each other in the middle.
    return {
      path: `M${start} ${from.y}C${bend} ${from.y} ${bend} ${to.y} ${end} ${to.y}`,
      x: (8 * start + 18 * bend + end) / 27,
      y: (20 * from.y + 7 * to.y) / 27,
    };
  }

  const states = plant.links.map((_, id) => network.link(id));
  const busiest = Math.max(1, ...present(states).map(({ rate }) => rate));
  const onPath = new Set([...lit].flatMap((id) => [at(plant.links, id).a, at(plant.links, id).b]));
  return (
    <div ref={box} className="diagram">
      <svg
        width={width}
        height={height}
        className={classes(lit.size > 0 && "tracing")}
        role="img"
        aria-label="The plant"
      >
        {plant.links.map((link, id) => {
          const { state, rate } = at(states, id);
          const { path, x, y } = curve(link);
          const look = classes(
            "link",
            link.media ? link.plane : "control",
            state,
            lit.has(id) && "lit",
            id === chosen && "chosen",
          );
          return (
            <g key={id} className={look} onClick={() => choose(id)}>
              <title>{`${linkName(plant, link)}: ${state === "up" ? rateText(rate) : state}`}</title>
              <path className="reach" d={path} />
              <path d={path} strokeWidth={(1 + (4 * rate) / busiest).toFixed(1)} />
              {state === "down" && (
                <path className="cross" d={OUTLINES.stale} transform={`translate(${x - 6} ${y - 6})`} />
              )}
            </g>
          );
        })}
        {plant.processes.map(({ name, role, links }, id) => {
          const own = links.flatMap((link) => states[link] ?? []);
          const isolated = own.length > 0 && own.every(({ state }) => state === "down");
          const status = !network.vitals(id) ? "stale" : isolated ? "marked" : "live";
          const { x, y } = centre(id);
          return (
            <g
              key={id}
              className={classes("process", role, onPath.has(id) && "lit")}
              transform={`translate(${x - half.x} ${y})`}
            >
              <title>{`${name}, a ${role}${isolated ? ": all its links are down" : ""}`}</title>
              <rect y={-half.y} width={2 * half.x} height={2 * half.y} rx={role === "router" ? half.y : 3} />
              <path
                className={`shape ${status}`}
                d={OUTLINES[status]}
                transform="translate(7 -4) scale(.67)"
              />
              <text
                x={20}
                y={3.6}
                {...(name.length * 6 > 2 * half.x - 26 && {
                  textLength: 2 * half.x - 26,
                  lengthAdjust: "spacingAndGlyphs",
                })}
              >
                {name}
              </text>
            </g>
          );
        })}
      </svg>
    </div>
  );
}
