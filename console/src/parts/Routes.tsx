// Routes that have not been taken, with what the last check found.
import { describeRoute, removesPicture, type Route } from "../model/preset";
import { hasOwnReason, type Verdict } from "../model/salvos";
import { Grid } from "./Grid";
import { useSession } from "./hooks";
import { Padlock } from "./Locks";

interface Props {
  routes: Route[];
  verdict?: Verdict;
  empty: string;
  remove?: (destination: string) => void;
}

export function Routes({ routes, verdict, empty, remove }: Props): React.JSX.Element {
  const { records, plant, rows } = useSession();
  const blacked = routes.filter((route) => removesPicture(plant, rows, route));
  const findings = new Map(
    [
      ...blacked.map(({ destination }) => ({ destination, state: "", reason: "this removes the picture" })),
      ...(verdict?.routes.filter(hasOwnReason) ?? []),
    ].map((finding) => [finding.destination, finding]),
  );
  const draw = (route: Route) => {
    const finding = findings.get(route.destination);
    return (
      <div
        className="preset-row"
        title={[route.destination, describeRoute(route), finding?.reason].filter(Boolean).join("\n")}
      >
        <b>
          {route.destination} <Padlock lock={records.lock(route.destination)} />
        </b>
        <span className="next">{describeRoute(route)}</span>
        {remove && (
          <button aria-label={`Remove ${route.destination}`} onClick={() => remove(route.destination)}>
            ×
          </button>
        )}
        {finding && <small className={finding.state === "rejected" ? "bad" : "warn"}>{finding.reason}</small>}
      </div>
    );
  };
  const found = (route: Route) => Number(findings.has(route.destination));
  return (
    <Grid
      label="Routes"
      items={[...routes].sort((a, b) => found(b) - found(a))}
      height={findings.size > 0 ? 62 : 30}
      empty={empty}
      draw={draw}
    />
  );
}
