// The hosts that dial in, as the registry lists them.
import type { Alarm } from "./alarms";

export interface Host {
  name: string;
  status: "uninvited" | "invited" | "expired" | "joined" | "revoked";
  lines: { plane: string; status: "up" | "narrow" | "down" | "unknown" }[];
}

const isUp = ({ status }: Host["lines"][number]) => status === "up";

export function hostAlarms(hosts: Host[] = []): Alarm[] {
  const joined = hosts.filter(({ status }) => status === "joined");
  const alarms: Alarm[] = [
    {
      severity: "fault",
      title: "Venue off line",
      subjects: joined.filter(({ lines }) => !lines.some(isUp)).map(({ name }) => name),
    },
    {
      severity: "warning",
      title: "Venue has not joined",
      subjects: hosts
        .filter((host) => !joined.includes(host))
        .map(({ name, status }) => `${name} (${status})`),
    },
  ];
  return alarms.filter(({ subjects }) => subjects.length > 0);
}
