// What needs an operator's attention now. Like troubles are counted together, so one cause is one line.
import type { Network } from "./network";
import { at, linkName, processName, type Destination, type Plant } from "./plant";
import type { Row, ThirdParty } from "./status";
import { count } from "./words";

export interface Alarm {
  severity: "fault" | "warning";
  title: string;
  subjects: string[];
  acknowledgeable?: boolean; // its subjects are destinations whose alarm stays until it is acknowledged
}

export function lostProtection(destination: Destination, row: Row): boolean {
  return row.status === "live" && row.protection !== "both" && destination.planes === 2;
}

export const lostFrames = ({ lost }: Row): string => (lost > 0 ? `${count(lost, "frame")} lost in 10 s` : "");

class Alarms {
  private readonly byTitle = new Map<string, Alarm>();

  raise(severity: Alarm["severity"], title: string, subject: string, acknowledgeable = false): void {
    const alarm = this.byTitle.get(title) ?? { severity, title, subjects: [], acknowledgeable };
    alarm.subjects.push(subject);
    this.byTitle.set(title, alarm);
  }

  get all(): Alarm[] {
    return [...this.byTitle.values()];
  }
}

export function outputAlarms(plant: Plant, rows: readonly Row[], others: readonly ThirdParty[]): Alarm[] {
  const alarms = new Alarms();
  rows.forEach((row, id) => {
    const destination = at(plant.destinations, id);
    if (row.status === "marked") alarms.raise("fault", `Marked: ${row.reason}`, destination.name);
    if (row.status === "fallback") alarms.raise("fault", `On a fallback: ${row.reason}`, destination.name);
    if (row.status === "stale") alarms.raise("fault", `Stale: ${row.reason}`, destination.name);
    if (row.status === "degraded")
      alarms.raise(
        "fault",
        "Degraded",
        row.lost > 0 ? `${destination.name} (${lostFrames(row)})` : destination.name,
      );
    if (row.alarm) alarms.raise("fault", `Take failed: ${row.alarm}`, destination.name, true);
    if (row.twins)
      alarms.raise("warning", `Twin lost: ${processName(plant, row.twins[0])}`, destination.name);
    if (lostProtection(destination, row))
      alarms.raise(
        "warning",
        `Protection lost: ${row.protection === "single" ? "on one plane" : "neither plane would carry it alone"}`,
        destination.name,
      );
  });
  for (const { name, alarm, failed } of others) {
    if (failed) alarms.raise("fault", `Take failed: ${alarm}`, name, true);
    else if (alarm) alarms.raise("warning", `Receiver gone: ${alarm}`, name, true);
  }
  return alarms.all;
}

export function overbookingAlarms(links: string[] = []): Alarm[] {
  return links.length > 0 ? [{ severity: "fault", title: "Link overbooked", subjects: links }] : [];
}

export function contentAlarms(bySource: Partial<Record<number, string>> = {}): Alarm[] {
  const subjects = Object.values(bySource).flatMap((alarm) => alarm ?? []);
  return subjects.length > 0 ? [{ severity: "fault", title: "Silence, black or freeze", subjects }] : [];
}

export function networkAlarms(plant: Plant, network: Network): Alarm[] {
  const alarms = new Alarms();
  if (!network.surveyed) return [];
  if (network.outOfTouch)
    return [{ severity: "fault", title: "No recent word of processes, clocks or links", subjects: [] }];
  plant.processes.forEach(({ name, dials, remote }, id) => {
    const margin = network.margin(id);
    if (margin === "unknown" && !dials && !remote) alarms.raise("fault", "Process not answering", name);
    if (network.steppedLately(id)) alarms.raise("warning", "Oscillator stepped", name);
    if (network.vitals(id)?.host_unused) alarms.raise("warning", "Host clock not in use", name);
    if (margin === "gone") alarms.raise("fault", "Clock margin gone", name);
    if (margin === "shrinking") alarms.raise("warning", "Clock margin shrinking", name);
  });
  plant.links.forEach((link, id) => {
    const { state, rate } = network.link(id);
    if (state === "down") alarms.raise("warning", "Link down", linkName(plant, link));
    if (rate > link.capacity * 0.9) alarms.raise("warning", "Link over 90% full", linkName(plant, link));
  });
  return alarms.all;
}
