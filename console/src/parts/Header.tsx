// What is in sight in every view: the time, the counts, the registry, and what is wrong with the feed.
import { useEffect, useMemo, useState } from "react";
import { NO_TIME } from "../model/clock";
import { processName, present } from "../model/plant";
import { STATUSES } from "../model/status";
import { Faults } from "./Faults";
import { classes, useSession } from "./hooks";
import { Badge, Shape } from "./Shape";

export function HouseClock(): React.JSX.Element {
  const { feed, plant, clock } = useSession();
  const [, setTicks] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTicks((ticks) => ticks + 1), 40);
    return () => clearInterval(timer);
  }, []);
  const now = feed.plantTime;
  return (
    <time className="house" title={`The time of day in ${plant.time_zone}`}>
      {now === undefined ? NO_TIME : clock.timecode(now)}
    </time>
  );
}

export function Counts(): React.JSX.Element {
  const { rows } = useSession();
  const counts = useMemo(
    () => STATUSES.map((status) => rows.filter((row) => row.status === status).length),
    [rows],
  );
  return (
    <a className="counts" href="#status">
      {STATUSES.map((status, index) =>
        counts[index] ? (
          <Badge key={status} status={status} text={`${counts[index].toLocaleString("en")} ${status}`} />
        ) : null,
      )}
    </a>
  );
}

export function Registry(): React.JSX.Element {
  const { plant, feed, network } = useSession();
  const reply = feed.state === "lost" ? undefined : feed.snapshot?.reply;
  return (
    <div className="registry">
      {plant.replicas.map(({ process }) => (
        <span
          key={process}
          className={classes(reply?.replica === process && "feeding")}
          title={reply?.replica === process ? "This page's feed" : undefined}
        >
          <Shape status={network.vitals(process) ? "live" : "stale"} />
          {processName(plant, process)}
          {reply?.confirmed && reply.leader.includes(process) && <em>leads</em>}
        </span>
      ))}
    </div>
  );
}

export function Banners(): React.JSX.Element {
  const { plant, feed, network, mayBreak } = useSession();
  const troubles = {
    confirmed: "",
    lost: "No replica answers. Nothing here is current, and the console keeps trying each in turn.",
    "no quorum": "No replica has a quorum. Outputs play on, but nothing can be confirmed or taken.",
  };
  const trouble = feed.snapshot && troubles[feed.state];
  const clocks = present(plant.processes).length;
  const simulated = plant.simulated_clocks;
  const adrift = plant.processes.filter((_, id) => network.vitals(id)?.host_unused).length;
  return (
    <>
      {(simulated > 0 || adrift > 0 || mayBreak) && (
        <div className="banner">
          <span>
            {adrift > 0 && (
              <>
                <b>Host clocks not in use.</b> {adrift} of {clocks - simulated} cannot be believed, so the
                plant may be off TAI.{" "}
              </>
            )}
            {simulated > 0 && (
              <>
                <b>Simulated clocks.</b>{" "}
                {simulated < clocks
                  ? `${simulated} of ${clocks} oscillators are simulated.`
                  : "All of this plant's oscillators are simulated, so its time is not for use on air."}
              </>
            )}
          </span>
          <Faults />
        </div>
      )}
      {trouble && (
        <div className="banner trouble" role="alert">
          {trouble}
        </div>
      )}
    </>
  );
}

export function StandingNotice(): React.JSX.Element | null {
  const { notices } = useSession();
  const text = notices.standing.at(-1);
  if (!text) return null;
  return (
    <div className="banner standing" role="alert">
      <p className="notice">{text}</p>
      {notices.standing.length > 1 && <small>{notices.standing.length - 1} more</small>}
      <button onClick={() => notices.dismiss(text)}>Dismiss</button>
    </div>
  );
}
