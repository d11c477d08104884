// What the page knows of a plant's other regions. Its replica asks each of them.
import type { Alarm } from "./alarms";
import type { Status } from "./status";

export const EVERY_REGION = "*";

// A reply is trusted for less long than others, since its rows were some time on their way from their regions.
export const LAMP_LIFE_MS = 1200;

export interface Lamp {
  name: string;
  region: string;
  status: Status;
  reason?: string;
  active: Record<string, string | null>;
}

export function regionAlarms(replicas: Pick<Lamp, "region" | "reason">[] = []): Alarm[] {
  const silent = replicas.filter(({ reason }) => reason?.includes("cannot be reached"));
  const subjects = [...new Set(silent.map(({ region }) => region))];
  return subjects.length > 0 ? [{ severity: "fault", title: "Region out of reach", subjects }] : [];
}
