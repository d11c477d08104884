// The routes that are set up on the panel and not yet taken.
import { changed } from "./changes";
import { Cue } from "./cue";
import { destinationNamed, levelLetter, NO_FLOW, type Destination, type Plant } from "./plant";
import type { Named, Verdict } from "./salvos";
import type { Row } from "./status";

/** As the API takes it: "source" for every level that it has, levels over that, and null to disconnect. */
export type Route = { destination: string } & Partial<Record<string, string | null>>;

export function describeRoute(route: Route): string {
  return Object.entries(route)
    .filter(([key]) => key !== "destination")
    .map(([key, source]) => (key === "source" ? "" : `${levelLetter(key)} `) + (source ?? "—"))
    .join(" · ");
}

/** Whether the route leaves black where there is a picture now. */
export function removesPicture(plant: Plant, rows: Row[], route: Route): boolean {
  const destination = destinationNamed(plant, route.destination);
  const wanted = destination && rows[destination.id]?.wanted[destination.levels.indexOf("video")];
  const name = "video" in route ? route.video : route.source;
  return name === null && (wanted ?? NO_FLOW) !== NO_FLOW;
}

/** The part of the route that is for these of its destination's levels, if it has any. */
function onLevels(route: Route, chosen: string[], all: string[]): Route | undefined {
  if (chosen.length === all.length) return route;
  const sources = chosen
    .map((level) => [level, level in route ? route[level] : route.source] as const)
    .filter(([, source]) => source !== undefined);
  return sources.length > 0 ? { destination: route.destination, ...Object.fromEntries(sources) } : undefined;
}

export class Preset {
  readonly cue = new Cue();
  selected = new Set<Destination>();
  readonly heldBack = new Set<string>(); // levels that a breakaway leaves as they are
  routes = new Map<string, Route>();
  verdict?: Verdict; // on these routes
  editing?: Named; // the named salvo that they came from
  requireAll = true;
  private readonly whole = new Map<string, Route>(); // the selection's routes, with the levels that are held back

  select(destinations: Iterable<Destination>): void {
    this.selected = new Set(destinations);
    this.whole.clear();
    changed();
  }

  /** A level that is off leaves the selection's routes, and returns to them if it is switched on again. */
  toggleLevels(levels: string[]): void {
    const allOn = levels.every((level) => !this.heldBack.has(level));
    for (const level of levels) this.heldBack[allOn ? "add" : "delete"](level);
    if ([...this.selected].some(({ name }) => this.wholeRoute(name))) this.fitToLevels();
    changed();
  }

  /** Presets the source on the chosen levels of the selected destinations. False if there are none. */
  assign(source: string | null): boolean {
    const reached = [...this.selected].filter((destination) => this.levelsOn(destination).length > 0);
    for (const destination of reached) {
      const { name, levels } = destination;
      const chosen = this.levelsOn(destination);
      const before = chosen.length < levels.length ? this.wholeRoute(name) : undefined;
      this.whole.set(name, {
        ...before,
        destination: name,
        ...onLevels({ destination: name, source }, chosen, levels),
      });
    }
    if (reached.length > 0) this.fitToLevels();
    return reached.length > 0;
  }

  remove(destination: string): void {
    this.whole.delete(destination);
    this.load([...this.routes.values()].filter((route) => route.destination !== destination));
  }

  clear(): void {
    this.whole.clear();
    this.load([]);
  }

  edit(saved: Named, routes: Route[], at: string): void {
    this.whole.clear();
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
    for (const { destination } of taken) this.whole.delete(destination);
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

  private levelsOn({ levels }: Destination): string[] {
    return levels.filter((level) => !this.heldBack.has(level));
  }

  private wholeRoute(destination: string): Route | undefined {
    return this.whole.get(destination) ?? this.routes.get(destination);
  }

  private fitToLevels(): void {
    const routes = new Map(this.routes);
    for (const destination of this.selected) {
      const whole = this.wholeRoute(destination.name);
      if (!whole) continue;
      this.whole.set(destination.name, whole);
      const route = onLevels(whole, this.levelsOn(destination), destination.levels);
      if (route) routes.set(destination.name, route);
      else routes.delete(destination.name);
    }
    this.load([...routes.values()]);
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
