// The plant as the catalog describes it. Everything is named by its place in these lists.
// What has been removed from a running plant leaves a hole, which `map` keeps and `filter` and `forEach` skip.
import { matcher, wordsOf } from "./search";
import type { Rate } from "./time";

export interface Process {
  name: string;
  role: "registry" | "router" | "node";
  site: string;
  host_clock: boolean;
  dials?: boolean; // so no replica can ask it for its clock and links
  remote?: boolean; // another region's, which is not asked either
  links: number[]; // by port
}

export interface Link {
  a: number;
  b: number;
  plane: "red" | "blue" | "both";
  media: boolean;
  capacity: number;
  delay_ns: number;
}

export interface Endpoint {
  id: number;
  name: string;
  label: string;
  node: number;
  site: string;
  words: string; // what a search looks in
}

export interface Source extends Endpoint {
  flows: number[];
}

export interface Destination extends Endpoint {
  rate: Rate;
  offset_ns: number;
  planes: number;
  levels: string[];
}

export interface Plant {
  name: string;
  rate: Rate;
  time_zone: string;
  tai_offset: number;
  region?: string; // that these lists are of, if the plant has any
  regions?: string[];
  allow_faults: boolean;
  simulated_clocks: number;
  replicas: { process: number; url: string }[];
  processes: Process[];
  links: Link[];
  flows: { source: number; level: string; node: number }[];
  sources: Source[];
  destinations: Destination[];
}

export interface Catalog {
  tag: string;
  rank: string; // of the page's token, if the plant has credentials
  plant: Plant;
}

export const NO_FLOW = -1;

export function at<T>(list: readonly T[], index: number): T {
  const item = list[index];
  if (item === undefined) throw new RangeError(`the plant has no item ${index} here`);
  return item;
}

/** Without the holes, for spreading and counting. */
export const present = <T>(list: readonly T[]): T[] => Object.values(list);

/** Adds the fields that the catalog leaves to the page, and makes holes of its nulls. */
export function complete(plant: Plant): Plant {
  for (const list of [plant.processes, plant.links, plant.flows, plant.sources, plant.destinations]) {
    for (const [id, item] of (list as unknown[]).entries())
      if (item === null) Reflect.deleteProperty(list, id);
  }
  for (const list of [plant.sources, plant.destinations]) {
    list.forEach((endpoint: Endpoint, id) => {
      const node = at(plant.processes, endpoint.node);
      const words = wordsOf(`${endpoint.name} ${endpoint.label}`);
      Object.assign(endpoint, { id, site: node.site, words });
    });
  }
  return plant;
}

export function search<T extends Pick<Endpoint, "site" | "words">>(
  list: readonly T[],
  query: string,
  site = "",
): T[] {
  const matches = matcher(query);
  return list.filter((each) => (!site || each.site === site) && matches(each.words));
}

export const processName = (plant: Plant, id: number): string => at(plant.processes, id).name;

export const linkName = (plant: Plant, link: Link): string =>
  `${processName(plant, link.a)} – ${processName(plant, link.b)}`;

export const levelLetter = (level: string): string =>
  level.charAt(0).toUpperCase() + level.replace(/^\D+/, "");

// A route's number for a flow has its channels above these bits: see src/base/io/channels.h.
const FLOW_BITS = 19;

export const wholeFlow = (flow: number): number => flow % 2 ** FLOW_BITS;

/** "@3-4", or nothing if the route names no channels. */
function channelsSuffix(flow: number): string {
  const code = flow >> FLOW_BITS;
  if (code <= 0) return "";
  return `@${[...new Set([64 - (code >> 6), (code % 64) + 1])].join("-")}`;
}

export function sourceOf(plant: Plant, flow: number): Source | undefined {
  const known = plant.flows[wholeFlow(flow)];
  return known && at(plant.sources, known.source);
}

/** "cam1" if every level has the same source, and otherwise "VD cam1 · A cam2". */
export function routeText(plant: Plant, destination: Destination, flows: readonly number[]): string {
  const names = flows.map((flow) => (sourceOf(plant, flow)?.name ?? "—") + channelsSuffix(flow));
  const sources = [...new Set(names)];
  if (sources.length === 1) return at(names, 0);
  const letters = (source: string) =>
    destination.levels.filter((_, level) => names[level] === source).map(levelLetter);
  return sources.map((source) => `${letters(source).join("")} ${source}`).join(" · ");
}

const indexes = new WeakMap<Endpoint[], Map<string, Endpoint>>();

function named<T extends Endpoint>(list: T[], name: string): T | undefined {
  if (!indexes.has(list)) indexes.set(list, new Map(present(list).map((each) => [each.name, each])));
  return indexes.get(list)?.get(name) as T | undefined;
}

export const sourceNamed = (plant: Plant, name: string): Source | undefined => named(plant.sources, name);

export const destinationNamed = (plant: Plant, name: string): Destination | undefined =>
  named(plant.destinations, name);
