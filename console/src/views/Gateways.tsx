// Each gateway's state, with its SRT round trip and loss.
import { isTroubled, type Gateway } from "../model/gateways";
import { classes, useSession } from "../parts/hooks";

const figures = ({ round_trip_ms, loss_ppm = 0 }: Gateway) =>
  round_trip_ms !== undefined && `round trip ${round_trip_ms} ms, loss ${(loss_ppm / 1e4).toFixed(2)}%`;

export function Gateways(): React.JSX.Element | null {
  const gateways = useSession().records.gateways.current ?? [];
  if (gateways.length === 0) return null;
  return (
    <div className="gateways">
      <h2>Gateways</h2>
      {gateways.map((gateway) => (
        <p key={gateway.name} data-name={gateway.name}>
          <b>{gateway.name}</b>{" "}
          <span className={classes(isTroubled(gateway) && "warn")}>{gateway.status}</span>{" "}
          <small>{[gateway.reason, figures(gateway)].filter(Boolean).join("; ")}</small>
        </p>
      ))}
    </div>
  );
}
