// The routes that are set up on the panel and not yet taken.
import { changed } from "./changes";
import { Cue } from "./cue";
import {
  at,
  destinationNamed,
  levelLetter,
  NO_FLOW,
  sourceNamed,
  type Destination,
  type Plant,
} from "./plant";
import type { Named, Verdict } from "./salvos";
import type { Row } from "./status";

/** As the API takes it: "source" for every level, levels over that, and null to disconnect. */
export type Route = { destination: string } & Partial<Record<string, string | null>>;

export function describeRoute(route: Route): string {
  return Object.entries(route)
    .filter(([key]) => key !== "destination")
    .map(([key, source]) => (key === "source" ? "" : `${levelLetter(key)} `) + (source ?? "—"))
    .join(" · ");
}

/** Whether the route leaves black where there is a picture now, as taking an audio-only source whole does. */
export function removesPicture(plant: Plant, rows: Row[], route: Route): boolean {
  const destination = destinationNamed(plant, route.destination);
  const wanted = destination && rows[destination.id]?.wanted[destination.levels.indexOf("video")];
  const name = "video" in route ? route.video : route.source;
  if (name === undefined || (wanted ?? NO_FLOW) === NO_FLOW) return false;
  if (name === null) return true;
  return sourceNamed(plant, name)?.flows.every((flow) => at(plant.flows, flow).level !== "video") ?? false;
}

export class Preset {
  readonly cue = new Cue();
  selected = new Set<Destination>();
  readonly heldBack = new Set<string>(); // levels that a breakaway leaves as they are
  routes = new Map<string, Route>();
  verdict?: Verdict; // on these routes
  editing?: Named; // the named salvo that they came from
  requireAll = true;

  select(destinations: Iterable<Destination>): void {
    this.selected = new Set(destinations);
    changed();
  }

  toggleLevels(levels: string[]): void {
    const allOn = levels.every((level) => !this.heldBack.has(level));
    for (const level of levels) this.heldBack[allOn ? "add" : "delete"](level);
    changed();
  }

  /** Presets the source on the chosen levels of the selected destinations. False if there are none. */
  assign(source: string | null): boolean {
    const routes = [...this.selected].flatMap(({ name, levels }): Route[] => {
      const chosen = levels.filter((level) => !this.heldBack.has(level));
      if (chosen.length === levels.length) return [{ destination: name, source }];
      const breakaway = Object.fromEntries(chosen.map((level) => [level, source]));
      return chosen.length > 0 ? [{ ...this.routes.get(name), destination: name, ...breakaway }] : [];
    });
    if (routes.length > 0) this.load([...this.routes.values(), ...routes]);
    return routes.length > 0;
  }

  remove(destination: string): void {
    this.load([...this.routes.values()].filter((route) => route.destination !== destination));
  }

  clear(): void {
    this.load([]);
  }

  edit(saved: Named, routes: Route[], at: string): void {
    this.load(routes);
    this.editing = saved;
    this.requireAll = saved.require === "all";
    if (at) this.cue.set({ at });
  }

  /** What was rejected stays, with the reasons, and so does whatever has been preset since the button. */
  fired(sent: Route[], verdict: Verdict): void {
    const refused = new Set(
      verdict.routes.flatMap((route) => (route.state === "rejected" ? route.destination : [])),
    );
    const taken = new Set(sent.filter((route) => !refused.has(route.destination)));
    this.load([...this.routes.values()].filter((route) => !taken.has(route)));
    this.forgetOrigin();
    this.verdict = verdict;
    // Routes that stay keep their time, or the next press would cut them at once.
    if (this.routes.size === 0) this.cue.set({ at: "" });
  }

  /** Carries the selection over to a changed plant. Routes hold names, and the registry checks those. */
  follow(plant: Plant): void {
    this.selected = new Set([...this.selected].flatMap(({ name }) => destinationNamed(plant, name) ?? []));
    this.verdict = undefined;
  }

  private load(routes: Route[]): void {
    this.routes = new Map(routes.map((route) => [route.destination, route]));
    this.verdict = undefined;
    if (routes.length === 0) this.forgetOrigin();
    this.cue.revoke();
    changed();
  }

  private forgetOrigin(): void {
    this.editing = undefined;
    this.requireAll = true;
  }
}
