// The page's own clock, plant time and timecode. Plant time is in milliseconds from the epoch.

export type Rate = [frames: number, seconds: number];

let slept = 0;
let lastGap = Date.now() - performance.now();

/** Milliseconds that never go back. Unlike performance.now(), they also pass while the computer sleeps. */
export function steady(): number {
  const gap = Date.now() - performance.now();
  if (gap - lastGap > 50) slept += gap - lastGap;
  lastGap = gap;
  return performance.now() + slept;
}

export const sleep = (ms: number): Promise<void> => new Promise((wake) => setTimeout(wake, ms));

/** From SECONDS:NANOSECONDS. */
export function plantTime(text: string): number {
  const [seconds = 0, nanoseconds = 0] = text.split(":").map(Number);
  return seconds * 1e3 + nanoseconds / 1e6;
}

export const frameAt = (time: number, [num, den]: Rate): number => Math.floor((time * num) / den / 1e3);
export const frameStart = (frame: number, [num, den]: Rate): number => (frame * den * 1e3) / num;

const wholeRate = ([num, den]: Rate): number => Math.ceil(num / den);

export const joinDigits = (fields: number[]): string =>
  fields.map((field) => String(field).padStart(2, "0")).join(":");

/** As the plant's sources count it: from the epoch, at the nearest whole rate, dropping no frames. */
export function timecode(frame: number, rate: Rate): string {
  const seconds = Math.floor(frame / wholeRate(rate)) % 86400;
  return joinDigits([
    Math.floor(seconds / 3600),
    Math.floor(seconds / 60) % 60,
    seconds % 60,
    frame % wholeRate(rate),
  ]);
}

/** The frame meant by HH:MM:SS, HH:MM:SS:FF or +SECONDS. Throws if there is none in the next twelve hours. */
export function frameFor(text: string, now: number, rate: Rate): number {
  if (/^\+\d{1,4}(\.\d+)?$/.test(text)) return frameAt(now + Number(text) * 1e3, rate);
  const fields = /^(\d\d?)[:.](\d\d)[:.](\d\d)(?:[:;.](\d{2,3}))?$/.exec(text);
  const [hours = NaN, minutes = 0, seconds = 0, frames = 0] =
    fields?.slice(1).map((field: string | undefined) => Number(field ?? 0)) ?? [];
  if (!(hours < 24 && minutes < 60 && seconds < 60 && frames < wholeRate(rate))) {
    throw new Error(
      `“${text}” is not a time. Write HH:MM:SS:FF with frames below ${wholeRate(rate)}, or +SECONDS.`,
    );
  }
  const day = 86400 * wholeRate(rate);
  const present = frameAt(now, rate);
  const ahead =
    ((hours * 3600 + minutes * 60 + seconds) * wholeRate(rate) + frames - (present % day) + day) % day;
  if (ahead > day / 2) throw new Error(`${text} has passed. The plant's time is ${timecode(present, rate)}.`);
  return present + ahead;
}

export function countdown(ms: number): string {
  const seconds = Math.ceil(ms / 1e3);
  const fields = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60, seconds % 60];
  return `−${joinDigits(seconds < 3600 ? fields.slice(1) : fields)}`;
}
