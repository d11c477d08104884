// Bookings as the API gives them, and where they go on a day's timeline.
import type { Alarm } from "./alarms";
import { plantTime } from "./time";

export interface Step {
  state: "waiting" | "sent" | "cut" | "left";
  time?: string;
  reason?: string;
}

export interface Booking {
  name: string;
  owner: string;
  status: "booked" | "starting" | "started" | "ending" | "ended" | "missed" | "cancelled";
  trouble?: string;
  start: string;
  end: string;
  local_start: string; // these two in ISO 8601, by the plant's clock
  local_end: string;
  cancelled?: string;
  cancelled_by?: string;
  description: string;
  then: string | null;
  routes: { destination: string; levels: Record<string, string | null>; start: Step; end: Step }[];
}

export const isOpen = ({ status }: Booking): boolean => !["ended", "missed", "cancelled"].includes(status);

export function bookingAlarms(bookings: Booking[] = []): Alarm[] {
  return bookings
    .filter((booking) => booking.trouble && isOpen(booking))
    .map(({ name, status, trouble }) => ({
      severity: status === "booked" ? "warning" : "fault",
      title: `Booking: ${trouble ?? ""}`,
      subjects: [name],
    }));
}

export interface Bar {
  booking: Booking;
  left: number; // these two as shares of the day
  width: number;
}

/** One that was cancelled is drawn for as long as it ran. Bookings that overlap get a lane each. */
export function lanesOf(bookings: Booking[], from: number, to: number): [destination: string, bars: Bar[]][] {
  const lanes = new Map<string, Bar[][]>();
  for (const booking of bookings) {
    const start = Math.max(plantTime(booking.start), from);
    const end = Math.min(plantTime(booking.end), plantTime(booking.cancelled ?? booking.end), to);
    if (end <= start) continue;
    const bar = { booking, left: (start - from) / (to - from), width: (end - start) / (to - from) };
    const isClear = (other: Bar) => other.left + other.width <= bar.left + 1e-9;
    for (const { destination } of booking.routes) {
      const own = lanes.get(destination) ?? [];
      const lane = own.find((bars) => bars.every(isClear));
      if (lane) lane.push(bar);
      else own.push([bar]);
      lanes.set(destination, own);
    }
  }
  return [...lanes]
    .sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }))
    .flatMap(([destination, own]) => own.map((bars): [string, Bar[]] => [destination, bars]));
}

export const dayAfter = (day: string, days: number): string =>
  new Date(Date.parse(day) + days * 86_400_000).toISOString().slice(0, 10);
