import type { Destination } from "../model/plant";
import { MOST_MONITORS } from "../model/session";
import { DestinationTile } from "../parts/DestinationTile";
import { useFinder } from "../parts/Finder";
import { Grid } from "../parts/Grid";
import { useKeys, useSession, useSize } from "../parts/hooks";
import { Monitors } from "../parts/Monitors";

const CHROME = { width: 28, height: 38 }; // a monitor's meters, caption and gaps

/** The widest that this many 16:9 monitors can be. */
function fit(monitors: number, width: number, height: number): number {
  const widths = Array.from({ length: monitors }, (_, index) => {
    const tallest = height / Math.ceil(monitors / (index + 1)) - CHROME.height;
    return Math.min(width / (index + 1), (tallest * 16) / 9 + CHROME.width);
  });
  return Math.floor(Math.max(120, ...widths)) - 9;
}

export function Multiviewer(): React.JSX.Element {
  const session = useSession();
  const { plant, monitored } = session;
  const [box, width, height] = useSize();
  const toggle = (destination: Destination) =>
    session.monitor(
      monitored.includes(destination)
        ? monitored.filter((each) => each !== destination)
        : [...monitored, destination],
    );
  const finder = useFinder("destinations", plant.destinations, toggle);
  useKeys({ d: () => finder.input.current?.focus() });
  return (
    <main className="multiviewer">
      <div
        ref={box}
        className="stack"
        style={{ gridTemplateColumns: `repeat(auto-fit, ${fit(monitored.length, width, height)}px)` }}
      >
        <Monitors destinations={monitored} />
      </div>
      <section>
        <header>{finder.controls}</header>
        <Grid
          label="Monitored"
          items={finder.found}
          search={finder.search}
          height={64}
          width={finder.tileWidth}
          empty="No destination matches."
          selected={(each) => monitored.includes(each)}
          pick={toggle}
          draw={(each) => <DestinationTile destination={each} />}
        />
        <footer>
          <span className="grow">
            {monitored.length} of at most {MOST_MONITORS}
          </span>
          <button onClick={() => session.monitor([])}>Clear</button>
        </footer>
      </section>
    </main>
  );
}
