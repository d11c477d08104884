// Every destination at once, as one small shape each, grouped by site.
import { useLayoutEffect, useMemo, useRef, type MouseEvent } from "react";
import { lostProtection } from "../model/alarms";
import { present, type Destination } from "../model/plant";
import { STATUSES, type Row } from "../model/status";
import { useSession, useSize } from "../parts/hooks";
import { OUTLINES } from "../parts/Shape";

const HEADING = 20;
const HEIGHT_SHARE = 0.36; // of the window, so that the table below stays of use

interface Layout {
  size: number;
  height: number;
  headings: { text: string; y: number }[];
  places: { destination: Destination; x: number; y: number }[];
}

function lay(destinations: Destination[], width: number, tallest: number): Layout {
  const size = Math.max(
    5,
    Math.min(26, Math.floor(Math.sqrt((width * Math.max(0, tallest - 4 * HEADING)) / destinations.length))),
  );
  const columns = Math.max(1, Math.floor(width / size));
  const layout: Layout = { size, height: 0, headings: [], places: [] };
  for (const site of new Set(destinations.map((each) => each.site))) {
    const members = destinations.filter((each) => each.site === site);
    const top = layout.height + HEADING;
    layout.headings.push({ text: `${site}  ${members.length.toLocaleString("en")}`, y: top - 6 });
    members.forEach((destination, index) => {
      layout.places.push({
        destination,
        x: (index % columns) * size,
        y: top + Math.floor(index / columns) * size,
      });
    });
    layout.height = top + Math.ceil(members.length / columns) * size;
  }
  return layout;
}

/** Half the live shape is for an output that is down to one plane. */
function looks(canvas: HTMLCanvasElement): Record<string, [Path2D, string]> {
  const colour = (name: string) => getComputedStyle(canvas).getPropertyValue(`--${name}`);
  const plain = STATUSES.map((status): [string, [Path2D, string]] => [
    status,
    [new Path2D(OUTLINES[status]), colour(status)],
  ]);
  return { ...Object.fromEntries(plain), single: [new Path2D("M6 1a5 5 0 0 0 0 10z"), colour("pending")] };
}

/** Draws only the shapes that differ from those in `drawn`. */
function paint(canvas: HTMLCanvasElement, { size, places }: Layout, rows: Row[], drawn: string[]): void {
  const pen = canvas.getContext("2d");
  if (!pen) return;
  const styles = looks(canvas);
  const scale = (size * devicePixelRatio) / 14;
  for (const { destination, x, y } of places) {
    const row = rows[destination.id];
    const look = row && lostProtection(destination, row) ? "single" : (row?.status ?? "stale");
    const style = styles[look];
    if (!style || drawn[destination.id] === look) continue;
    drawn[destination.id] = look;
    pen.setTransform(scale, 0, 0, scale, x * devicePixelRatio + scale, y * devicePixelRatio + scale);
    pen.clearRect(-1, -1, 14, 14);
    pen.fillStyle = style[1];
    pen.fill(style[0], "evenodd");
  }
}

export function Overview({ pick }: { pick: (destination: Destination) => void }): React.JSX.Element {
  const { plant, rows } = useSession();
  const [box, width] = useSize();
  const canvas = useRef<HTMLCanvasElement>(null);
  const tallest = Math.round(innerHeight * HEIGHT_SHARE);
  const layout = useMemo(
    () => ({ ...lay(present(plant.destinations), width || 1000, tallest), drawn: [] as string[] }),
    [plant, width, tallest],
  );
  useLayoutEffect(() => {
    if (!canvas.current) return;
    if (layout.drawn.length === 0) {
      canvas.current.width = width * devicePixelRatio;
      canvas.current.height = layout.height * devicePixelRatio;
    }
    paint(canvas.current, layout, rows, layout.drawn);
  }, [layout, rows, width]);

  const under = ({ nativeEvent: { offsetX, offsetY } }: MouseEvent) =>
    layout.places.find(
      ({ x, y }) => offsetX >= x && offsetX < x + layout.size && offsetY >= y && offsetY < y + layout.size,
    )?.destination;
  return (
    <div className="overview" style={{ maxHeight: tallest + 3 * HEADING }}>
      <div ref={box}>
        {layout.headings.map(({ text, y }) => (
          <small key={y} style={{ top: y - 12 }}>
            {text}
          </small>
        ))}
        <canvas
          ref={canvas}
          style={{ width, height: layout.height }}
          aria-label="Every destination's status"
          onMouseMove={(event) => (event.currentTarget.title = under(event)?.name ?? "")}
          onClick={(event) => {
            const destination = under(event);
            if (destination) pick(destination);
          }}
        />
      </div>
    </div>
  );
}
