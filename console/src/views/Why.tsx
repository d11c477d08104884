// The registry's explanation of one destination's state.
import type { Destination } from "../model/plant";
import { apiPath } from "../model/salvos";
import { plantTime } from "../model/time";
import { usePoll, useSession } from "../parts/hooks";
import { lockText } from "../parts/Locks";

interface Explanation {
  summary: string;
  findings: { cause: string; remedy: string }[];
  events: { time: string; text: string }[];
}

export function Why({ destination }: { destination: Destination }): React.JSX.Element {
  const { clock, records, rows } = useSession();
  const told = usePoll<Explanation & { status: string }>(
    apiPath("destinations", destination.name, "why"),
    1000,
  ).current;
  // It must not say "live" after the wall has ceased to.
  const why = told?.status === rows[destination.id]?.status ? told : undefined;
  const lock = records.lock(destination.name);
  return (
    <div className="why">
      <h2 className="name">{destination.name}</h2>
      <p>{why?.summary ?? rows[destination.id]?.reason}</p>
      {lock && <p className="warn">{lockText(lock)}</p>}
      {why?.findings.map(({ cause, remedy }, index) => (
        <p key={index}>
          {cause} <small>{remedy}</small>
        </p>
      ))}
      {told?.events.slice(-6).map(({ time, text }, index) => (
        <small key={index}>
          <time>{clock.timecode(plantTime(time))}</time> {text}
        </small>
      ))}
    </div>
  );
}
