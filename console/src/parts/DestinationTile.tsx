import { lostProtection } from "../model/alarms";
import { routeText, type Destination } from "../model/plant";
import { describeRoute } from "../model/preset";
import { classes, useSession } from "./hooks";
import { lockText, Padlock } from "./Locks";
import { RouteLines } from "./RouteLines";
import { Shape } from "./Shape";

export function DestinationTile({ destination }: { destination: Destination }): React.JSX.Element {
  const { plant, rows, preset, records, replicas } = useSession();
  const barred = !replicas.operator.maySwitch(destination.name) && "You may not switch this.";
  const row = rows[destination.id];
  const lock = records.lock(destination.name);
  const next = preset.routes.get(destination.name);
  const route = row ? routeText(plant, destination, row.active) : "";
  const isBreakaway = route.includes(" · ");
  return (
    <div
      className={classes("tile", isBreakaway && "breakaway", barred && "forbidden")}
      data-name={destination.name}
      title={[
        ...new Set([destination.name, destination.label]),
        route,
        row?.reason,
        lock && lockText(lock),
        barred,
      ]
        .filter(Boolean)
        .join("\n")}
    >
      <div>
        <Shape status={row?.status ?? "stale"} />
        <b>{destination.name}</b>
      </div>
      {!next && !isBreakaway && destination.label !== destination.name && <small>{destination.label}</small>}
      <div>
        <span className="route">
          <RouteLines text={route} />
        </span>
        {row && lostProtection(destination, row) && <em title="Protection lost">◖</em>}
        <Padlock lock={lock} />
      </div>
      {next && <span className="next">→ {describeRoute(next)}</span>}
    </div>
  );
}
