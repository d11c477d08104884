// The page's own clock, plant time and frames. Plant time is in milliseconds from the epoch.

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

let pressed = 0;

/** Takes the event's own time, since a page that is held up hears of a key or click only afterwards. */
export function notePress(timeStamp: number): void {
  pressed = steady() - (performance.now() - timeStamp);
}

/** By steady(): when the operator last pressed a key or clicked. Every change is asked for by one of those. */
export const lastPress = (): number => pressed;

export const sleep = (ms: number): Promise<void> => new Promise((wake) => setTimeout(wake, ms));

/** From SECONDS:NANOSECONDS. */
export function plantTime(text: string): number {
  const [seconds = 0, nanoseconds = 0] = text.split(":").map(Number);
  return seconds * 1e3 + nanoseconds / 1e6;
}

export const frameAt = (time: number, [num, den]: Rate): number => Math.floor((time * num) / den / 1e3);
export const frameStart = (frame: number, [num, den]: Rate): number => (frame * den * 1e3) / num;

export const joinDigits = (fields: number[]): string =>
  fields.map((field) => String(field).padStart(2, "0")).join(":");

export function countdown(ms: number): string {
  const seconds = Math.ceil(ms / 1e3);
  const fields = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60, seconds % 60];
  return `−${joinDigits(seconds < 3600 ? fields.slice(1) : fields)}`;
}
