// Pictures, meters and timecode from the outputs of the monitored destinations.
import { useEffect, useLayoutEffect, useRef, useState } from "react";
import { readTimecode, toImage, watchOutputs, type Glimpse } from "../model/outputs";
import { at, levelLetter, type Destination } from "../model/plant";
import { steady } from "../model/time";
import { CodedPicture } from "./CodedPicture";
import { classes, useSession } from "./hooks";
import { Shape } from "./Shape";

interface Sighting {
  glimpse: Glimpse;
  since: number; // when this frame was first seen
  cutAt: number;
}

const FROZEN_MS = 1000;
const CUT_SHOWN_MS = 1200;
const METER_RANGE_DB = 60;

const sources = ({ levels }: Glimpse) => levels.map((level) => level.source).join();

function merge(known: Map<number, Sighting>, glimpses: Glimpse[]): Map<number, Sighting> {
  const sightings = new Map(known);
  for (const glimpse of glimpses) {
    const last = known.get(glimpse.destination);
    if (last?.glimpse.frame === glimpse.frame) continue;
    const cutAt = last && sources(last.glimpse) !== sources(glimpse) ? steady() : (last?.cutAt ?? -Infinity);
    sightings.set(glimpse.destination, { glimpse, since: steady(), cutAt });
  }
  return sightings;
}

function Picture({ glimpse }: { glimpse: Glimpse }): React.JSX.Element {
  const canvas = useRef<HTMLCanvasElement>(null);
  const { width, height, codec, source } = glimpse.levels[0] ?? {};
  useLayoutEffect(() => {
    if (width && height)
      canvas.current?.getContext("2d")?.putImageData(toImage(glimpse.picture, width, height), 0, 0);
  }, [glimpse, width, height]);
  if (codec === "") return <p className="slate">No picture</p>;
  // The key keeps one source's picture from staying under the next one's name.
  if (codec) return <CodedPicture key={source} codec={codec} frame={glimpse.picture} />;
  return width ? (
    <canvas ref={canvas} width={width} height={height} />
  ) : (
    <p className="slate">No video level</p>
  );
}

function Meters({ glimpse }: { glimpse?: Glimpse }): React.JSX.Element {
  const peaks = glimpse?.levels.flatMap((level) => level.peaks ?? []).slice(0, 16) ?? [];
  return (
    <div className="meters">
      {peaks.map((peak, channel) => {
        const decibels = Math.max(-METER_RANGE_DB, Math.round(20 * Math.log10(peak / 32768)));
        return (
          <div
            key={channel}
            role="meter"
            aria-label="dBFS"
            aria-valuemin={-METER_RANGE_DB}
            aria-valuemax={0}
            aria-valuenow={decibels}
          >
            <i style={{ transform: `scaleY(${-decibels / METER_RANGE_DB})` }} />
          </div>
        );
      })}
    </div>
  );
}

/** A source's loudest channel. */
export function Peak({ decibels }: { decibels: number }): React.JSX.Element {
  return (
    <div className="peak" title={`${decibels} dBFS`}>
      <i style={{ transform: `scaleX(${Math.max(0, 1 + decibels / METER_RANGE_DB)})` }} />
    </div>
  );
}

function Monitor({
  destination,
  sighting,
}: {
  destination: Destination;
  sighting?: Sighting;
}): React.JSX.Element {
  const { plant, rows, preset, feed } = useSession();
  const glimpse = sighting && steady() - sighting.since < FROZEN_MS ? sighting.glimpse : undefined;
  const levels =
    glimpse?.levels.map((level, index) => ({ ...level, name: at(destination.levels, index) })) ?? [];
  const routed = levels.filter((level) => level.source >= 0);
  const marks = (routed.length > 0 ? routed : levels).filter((level) => level.mark);
  const names = new Set(routed.map((level) => plant.sources[level.source]?.name));
  const data = levels.find((level) => level.data)?.data;
  const cut = sighting && steady() - sighting.cutAt < CUT_SHOWN_MS;
  const lamps = feed.state === "lost" ? undefined : feed.snapshot?.reply.tally;
  const tally = levels[0] && lamps?.[levels[0].source];
  const remembered = levels[0] && feed.snapshot?.reply.tally_remembered?.[levels[0].source];
  return (
    <figure
      className={classes("monitor", cut && "cut", preset.selected.has(destination) && "selected")}
      data-name={destination.name}
      data-tally={tally}
      data-tally-remembered={remembered}
      onClick={() => preset.select([destination])}
    >
      <div className="screen">
        {glimpse ? <Picture glimpse={glimpse} /> : <p className="slate">No frames from this output</p>}
        {glimpse && data && (
          <time data-frame={glimpse.frame}>{readTimecode(data, glimpse.frame, destination.rate)}</time>
        )}
        {marks.length > 0 && (
          <p className={classes("marks", routed.length === 0 && "quiet")}>
            {[...new Set(marks.map((level) => level.mark))].map((mark) => (
              <span key={mark}>
                <b>
                  {marks.flatMap((level) => (level.mark === mark ? levelLetter(level.name) : [])).join(" ")}
                </b>{" "}
                {mark}
              </span>
            ))}
          </p>
        )}
      </div>
      <Meters glimpse={glimpse} />
      <figcaption title={[destination.name, ...names].join("\n")}>
        <Shape status={rows[destination.id]?.status ?? "stale"} />
        <b>{destination.name}</b>
        <span>{[...names].join(" + ")}</span>
      </figcaption>
    </figure>
  );
}

export function Monitors({ destinations }: { destinations: Destination[] }): React.JSX.Element {
  const { replicas } = useSession();
  const [sightings, setSightings] = useState(new Map<number, Sighting>());
  const ids = destinations.map((each) => each.id).join();
  useEffect(
    () => watchOutputs(replicas, ids, (glimpses) => setSightings((known) => merge(known, glimpses))),
    [replicas, ids],
  );
  return (
    <>
      {destinations.map((each) => (
        <Monitor key={each.id} destination={each} sighting={sightings.get(each.id)} />
      ))}
    </>
  );
}
