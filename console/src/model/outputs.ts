// Frames from destinations' output rings: fetching them, and decoding picture and timecode.
import type { Replicas } from "./replicas";
import { joinDigits, sleep, steady, type Rate } from "./time";

export interface Level {
  source: number;
  mark: string;
  width?: number;
  height?: number;
  codec?: string; // of a compressed picture; empty if the frame has none
  peaks?: number[];
  data?: number[];
}

export interface Glimpse {
  destination: number;
  frame: number;
  levels: Level[];
  picture: Uint8Array;
}

const PERIOD_MS = 40;
const CODED_ONE_IN = 8; // compressed frames cannot be thinned, so they are fetched less often

function* records(buffer: ArrayBuffer): Generator<Glimpse> {
  const words = new DataView(buffer);
  for (let at = 0; at < buffer.byteLength;) {
    const text = new Uint8Array(buffer, at + 8, words.getUint32(at));
    const picture = new Uint8Array(buffer, at + 8 + text.length, words.getUint32(at + 4));
    at += 8 + text.length + picture.length;
    yield { ...(JSON.parse(new TextDecoder().decode(text)) as Glimpse), picture };
  }
}

/** Calls `show` with the latest frames until the returned function is called. A slow page skips frames. */
export function watchOutputs(
  replicas: Replicas,
  ids: string,
  show: (glimpses: Glimpse[]) => void,
): () => void {
  const watch = new AbortController();
  let fetches = 0;
  const fetchLatest = () =>
    replicas
      .send(`/console/outputs?destinations=${ids}&coded=${String(fetches++ % CODED_ONE_IN === 0)}`)
      .then(async (response) => (response.ok ? [...records(await response.arrayBuffer())] : undefined))
      .catch(() => undefined);
  const run = async (stopped: () => boolean) => {
    while (!stopped()) {
      const began = steady();
      const glimpses = document.hidden ? undefined : await fetchLatest();
      if (glimpses && !stopped()) show(glimpses);
      await sleep(glimpses ? began + PERIOD_MS - steady() : 200);
    }
  };
  if (ids) void run(() => watch.signal.aborted);
  return () => watch.abort();
}

/** From 8-bit Cb Y Cr Y in video range, by BT.709. */
export function toImage(picture: Uint8Array, width: number, height: number): ImageData {
  const image = new ImageData(width, height);
  const rgba = image.data;
  for (let pixel = 0; pixel < width * height; pixel++) {
    const group = (pixel >> 1) * 4;
    const y = ((picture[pixel * 2 + 1] ?? 0) - 16) * 1.164;
    const cb = (picture[group] ?? 0) - 128;
    const cr = (picture[group + 2] ?? 0) - 128;
    rgba[pixel * 4] = y + 1.793 * cr;
    rgba[pixel * 4 + 1] = y - 0.213 * cb - 0.533 * cr;
    rgba[pixel * 4 + 2] = y + 2.112 * cb;
    rgba[pixel * 4 + 3] = 255;
  }
  return image;
}

/** The ST 12-2 timecode among an RFC 8331 payload's ancillary packets. */
export function readTimecode(payload: number[], frame: number, [num, den]: Rate): string | undefined {
  for (let packet = 8; packet + 8 <= payload.length;) {
    const word = (index: number) => {
      const bit = (packet + 4) * 8 + index * 10;
      return ((((payload[bit >> 3] ?? 0) << 8) | (payload[(bit >> 3) + 1] ?? 0)) >> (6 - (bit & 7))) & 0xff;
    };
    if (word(0) === 0x60 && word(1) === 0x60) {
      const digit = (index: number) => word(3 + 2 * index) >> 4;
      const field = (index: number, tens: number) => digit(index) + (digit(index + 1) & tens) * 10;
      // Above 30 frames a second the digits count groups of frames. One flag tells a pair apart, and for a
      // larger group only the output's own frame number can.
      const whole = Math.ceil(num / den);
      const group = Math.ceil(whole / 30);
      const within = group === 2 ? digit(whole % 25 === 0 ? 7 : 3) >> 3 : (frame % whole) % group;
      const frames = field(0, 3) * group + within;
      return joinDigits([field(6, 3), field(4, 7), field(2, 7), frames]);
    }
    packet += 4 + Math.ceil(((word(2) + 4) * 10) / 32) * 4;
  }
  return undefined;
}
