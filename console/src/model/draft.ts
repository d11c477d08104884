// One destination's route in the preset, level by level: what was picked, when, and what a breakaway holds back.
import { at, sourceNamed, type Destination, type Plant } from "./plant";
import type { Route } from "./preset";

export interface Draft {
  whole: Route; // with the levels that are held back
  levels: string[]; // all of the destination's
  off: string[];
  pick: number; // the latest that set any of it. Picks are numbered in order
  earlier: Partial<Record<string, number>>; // by level, for those that the latest pick left alone
}

export const pickOf = ({ pick, earlier }: Draft, level: string): number => earlier[level] ?? pick;

/** The part of the route that is for some of its levels, if it has any. It sets none that the whole would not. */
export function partOf(
  plant: Plant,
  { whole, levels }: Pick<Draft, "whole" | "levels">,
  isChosen: (level: string) => boolean,
): Route | undefined {
  if (levels.every(isChosen)) return whole;
  const source = whole.source ? sourceNamed(plant, whole.source) : undefined;
  // A source that the plant lacks stays in the route, so that the registry refuses it by name.
  const sends = (level: string) =>
    source?.flows.some((flow) => at(plant.flows, flow).level === level) ?? true;
  const sources = levels
    .filter((level) => isChosen(level) && (level in whole || ("source" in whole && sends(level))))
    .map((level) => [level, level in whole ? whole[level] : whole.source] as const);
  return sources.length > 0 ? { destination: whole.destination, ...Object.fromEntries(sources) } : undefined;
}

/** Puts the source on the levels that are on. Those that are off keep what they had. */
export function redraft(
  plant: Plant,
  before: Draft | undefined,
  { name: destination, levels }: Destination,
  { source, channels, off, pick }: Pick<Draft, "off" | "pick"> & { source: string | null; channels: string },
): Draft {
  const isOn = (level: string) => !off.includes(level);
  const kept = before && partOf(plant, { ...before, levels }, (level) => !isOn(level));
  // With only a second sound level on, a source that has just one is meant for it. The registry judges that.
  const picked =
    partOf(plant, { whole: { destination, source }, levels }, isOn) ??
    Object.fromEntries(levels.filter(isOn).map((level) => [level, source]));
  const sound = levels.filter((level) => isOn(level) && level.startsWith("audio"));
  const mapped =
    source !== null && channels !== "" ? sound.map((level) => [level, `${source}@${channels}`] as const) : [];
  const earlier = Object.fromEntries(off.map((level) => [level, before && pickOf(before, level)]));
  return {
    whole: { ...kept, ...picked, ...Object.fromEntries(mapped), destination },
    levels,
    off,
    pick,
    earlier,
  };
}
