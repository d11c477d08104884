// Times of day, as the clock on the plant's wall shows them.
import { frameAt, frameStart, joinDigits, type Rate } from "./time";

const DAY_S = 86_400;
const ROUNDING_MS = 0.002; // a frame's start, as a double, may fall just short of the true instant

export const NO_TIME = "--:--:--:--";

export type When = { frame?: number } | { timecode: string };

export class WallClock {
  private readonly format?: Intl.DateTimeFormat;

  constructor(
    private readonly zone: string,
    private readonly taiOffset: number, // seconds by which plant time is ahead of UTC
    private readonly rate: Rate,
  ) {
    try {
      this.format = new Intl.DateTimeFormat("en-GB", {
        timeZone: zone,
        timeStyle: "medium",
        hourCycle: "h23",
      });
    } catch {
      // The zone is newer than the browser. No time is better than a wrong one, and takes must still work.
    }
  }

  /** HH:MM:SS:FF, where FF counts whole house frames into that second. */
  timecode(time: number): string {
    if (!this.format) return NO_TIME;
    const nudged = time + ROUNDING_MS;
    const second = this.format.format(Math.floor(nudged / 1e3 - this.taiOffset) * 1e3);
    return `${second}:${joinDigits([frameAt(nudged % 1e3, this.rate)])}`;
  }

  dateAndTime(time: number): string {
    if (!this.format) return NO_TIME;
    const style = { timeZone: this.zone, dateStyle: "medium", timeStyle: "short" } as const;
    return new Date(time - this.taiOffset * 1e3).toLocaleString("en-GB", style);
  }

  /** YYYY-MM-DD. */
  day(time: number): string | undefined {
    return (
      this.format &&
      new Date(time - this.taiOffset * 1e3).toLocaleDateString("sv-SE", { timeZone: this.zone })
    );
  }

  /** Every zone's day begins on a quarter of an hour, but not always at 00:00. */
  startOfDay(day: string): number {
    const QUARTER_MS = 900_000;
    const at = (quarters: number) => Date.parse(day) + this.taiOffset * 1e3 + quarters * QUARTER_MS;
    let [before, within] = [-64, 64];
    while (within - before > 1) {
      const middle = Math.floor((before + within) / 2);
      if ((this.day(at(middle)) ?? day) < day) before = middle;
      else within = middle;
    }
    return at(within);
  }

  ofFrame(frame: number): string {
    return this.timecode(frameStart(frame, this.rate));
  }

  /** Of the house frame that this instant falls in, as the as-run log gives it. */
  ofFrameAt(time: number): string {
    return this.ofFrame(frameAt(time + ROUNDING_MS, this.rate));
  }

  /**
   * What to ask the registry for, given HH:MM:SS, HH:MM:SS:FF or +SECONDS. Throws for a time that is not in the
   * next twelve hours, which is more likely a slip than a plan for tomorrow.
   */
  when(text: string, now: number): When {
    if (/^\+\d+(\.\d+)?$/.test(text)) {
      if (Number(text) > DAY_S / 2) throw new Error(`${text} is more than twelve hours ahead.`);
      return { frame: frameAt(now + Number(text) * 1e3, this.rate) };
    }
    const perSecond = Math.ceil(this.rate[0] / this.rate[1]);
    const fields = /^(\d\d?)[:.](\d\d)[:.](\d\d)(?:[:;.](\d{2,3}))?$/.exec(text);
    const [hours = NaN, minutes = 0, seconds = 0, frames = 0] =
      fields?.slice(1).map((field: string | undefined) => Number(field ?? 0)) ?? [];
    if (!(hours < 24 && minutes < 60 && seconds < 60 && frames < perSecond))
      throw new Error(
        `“${text}” is not a time. Write HH:MM:SS:FF with frames below ${perSecond}, or +SECONDS.`,
      );
    const timecode = joinDigits([hours, minutes, seconds, frames]);
    const present = this.timecode(now);
    if ((secondOfDay(timecode) - secondOfDay(present) + DAY_S) % DAY_S > DAY_S / 2)
      throw new Error(
        `${text} has passed, or is more than twelve hours ahead. The plant's time is ${present}.`,
      );
    return { timecode };
  }
}

const secondOfDay = (timecode: string): number =>
  timecode
    .split(":")
    .slice(0, 3)
    .reduce((sum, field) => sum * 60 + Number(field), 0);
