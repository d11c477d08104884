// Each status has its own outline, so that none depends on colour.
import type { Status } from "../model/status";

export const OUTLINES: Record<Status, string> = {
  live: "M6 1a5 5 0 1 0 0 10A5 5 0 0 0 6 1z",
  pending: "M6 0l6 6-6 6-6-6zM6 3.2 3.2 6 6 8.8 8.8 6z",
  degraded: "M6 6V1a5 5 0 1 0 5 5z",
  failed: "M3.5 0h5L12 3.5v5L8.5 12h-5L0 8.5v-5zM2.5 5v2h7V5z",
  fallback: "M0 1h12L6 11.5z",
  marked: "M6 .5 12 11H0z",
  stale: "M2.4.8 6 4.4 9.6.8l1.6 1.6L7.6 6l3.6 3.6-1.6 1.6L6 7.6l-3.6 3.6L.8 9.6 4.4 6 .8 2.4z",
  idle: "M1 5h10v2H1z",
  unverified: "M1 1h10v10H1zM3 3v6h6V3z",
};

export function Shape({ status }: { status: Status }): React.JSX.Element {
  return (
    <svg className={`shape ${status}`} viewBox="0 0 12 12" role="img" aria-label={status}>
      <path d={OUTLINES[status]} />
    </svg>
  );
}

export function Badge({ status, text = status }: { status: Status; text?: string }): React.JSX.Element {
  return (
    <span className={`badge ${status}`}>
      <Shape status={status} />
      {text}
    </span>
  );
}
