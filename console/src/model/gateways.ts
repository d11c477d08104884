// The plant's gateways, as the registry lists them.
import type { Alarm } from "./alarms";

export interface Gateway {
  name: string;
  source?: string;
  status: string;
  reason?: string;
  round_trip_ms?: number;
  loss_ppm?: number;
}

/** One that offers an output to callers is not in trouble for want of one. */
export const isTroubled = ({ status, source }: Gateway): boolean =>
  status !== "live" && (status !== "listening" || source !== undefined);

export function gatewayAlarms(gateways: Gateway[] = []): Alarm[] {
  const subjects = gateways.filter(isTroubled).map(({ name }) => name);
  return subjects.length > 0 ? [{ severity: "warning", title: "Gateway not live", subjects }] : [];
}
