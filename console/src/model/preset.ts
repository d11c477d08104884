// The routes that are set up on the panel and not yet taken.
import { changed } from "./changes";
import { levelLetter, type Destination } from "./plant";
import type { Verdict } from "./salvos";

/** As the API takes it: "source" for every level, levels over that, and null to disconnect. */
export type Route = { destination: string } & Partial<Record<string, string | null>>;

export function describeRoute(route: Route): string {
  return Object.entries(route)
    .filter(([key]) => key !== "destination")
    .map(([key, source]) => (key === "source" ? "" : `${levelLetter(key)} `) + (source ?? "—"))
    .join(" · ");
}

export class Preset {
  selected = new Set<Destination>();
  readonly heldBack = new Set<string>(); // levels that a breakaway leaves as they are
  routes = new Map<string, Route>();
  verdict?: Verdict; // on these routes
  editing?: { name: string; description: string; revision: number }; // the named salvo that they came from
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
    this.load([...this.routes.values(), ...routes]);
    return routes.length > 0;
  }

  remove(destination: string): void {
    this.load([...this.routes.values()].filter((route) => route.destination !== destination));
  }

  clear(): void {
    this.load([]);
  }

  load(routes: Route[], verdict?: Verdict): void {
    this.routes = new Map(routes.map((route) => [route.destination, route]));
    this.verdict = verdict;
    if (routes.length === 0) this.editing = undefined;
    changed();
  }
}
