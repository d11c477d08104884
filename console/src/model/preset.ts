// The routes that are set up on the panel and not yet taken.
import { changed } from "./changes";
import { Cue } from "./cue";
import { partOf, pickOf, redraft, type Draft } from "./draft";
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

/** How the preset stood when it was sent. The answer may be late, and must leave alone what was set since. */
export interface Mark {
  picks: number;
  typings: number;
  editing?: Named;
  requireAll: boolean;
}

export class Preset {
  readonly cue = new Cue();
  selected = new Set<Destination>();
  selectionUsed = false; // by a take or a save
  readonly heldBack = new Set<string>(); // levels that a breakaway leaves as they are
  channels = ""; // of the next source's sound, such as "3-4"
  routes = new Map<string, Route>(); // the drafts, without the levels that are off
  verdict?: Verdict; // on these routes
  editing?: Named; // the named salvo that they came from
  requireAll = true;
  private plant!: Plant; // a session gives it before anything is drawn
  private readonly drafts = new Map<string, Draft>();
  private readonly saved = new Map<string, Route>(); // as the edit found them
  private picks = 0;
  private picksBeforeSelection = 0;

  select(destinations: Iterable<Destination>): void {
    // A level switched off just after a pick is no part of that pick, as if it had been off before. Otherwise,
    // switching it on for the next destination would turn this one's breakaway into a whole take.
    for (const draft of this.drafts.values()) {
      if (draft.pick > this.picksBeforeSelection)
        this.trim(draft, (level) => !draft.off.includes(level) || pickOf(draft, level) < draft.pick);
    }
    this.picksBeforeSelection = this.picks;
    this.selected = new Set(destinations);
    this.selectionUsed = false;
    changed();
  }

  /** A level that is off leaves the selection's routes, and returns to them if it is switched on again. */
  toggleLevels(toggled: string[]): void {
    const allOn = toggled.every((level) => !this.heldBack.has(level));
    for (const level of toggled) this.heldBack[allOn ? "add" : "delete"](level);
    for (const draft of this.drafts.values())
      draft.off = draft.off.filter((level) => this.heldBack.has(level));
    for (const { name, levels } of this.selected) {
      const draft = this.drafts.get(name);
      if (draft) this.drafts.set(name, { ...draft, levels, off: draft.off.concat(allOn ? toggled : []) });
    }
    this.show();
  }

  chooseChannels(channels: string): void {
    this.channels = channels.trim();
    changed();
  }

  /** Presets the source on the chosen levels of the selected destinations. False if there are none. */
  assign(source: string | null): boolean {
    const off = [...this.heldBack];
    const reached = [...this.selected].filter(({ levels }) => levels.some((level) => !off.includes(level)));
    if (reached.length === 0) return false;
    const choice = { source, channels: this.channels, off, pick: ++this.picks };
    for (const each of reached)
      this.drafts.set(each.name, redraft(this.plant, this.drafts.get(each.name), each, choice));
    this.channels = ""; // or they would be taken, unnoticed, from every source after this one
    this.cue.revoke();
    this.show();
    return true;
  }

  remove(destination: string): void {
    this.drafts.delete(destination);
    this.saved.delete(destination);
    this.show();
    if (this.routes.size === 0 && !this.editing) this.clear();
  }

  clear(): void {
    this.drafts.clear();
    this.saved.clear();
    this.editing = undefined;
    this.requireAll = true;
    this.cue.revoke();
    this.show();
  }

  edit(saved: Named, routes: Route[], at: string): void {
    this.clear();
    const pick = ++this.picks;
    this.picksBeforeSelection = pick;
    for (const whole of routes) {
      const levels = destinationNamed(this.plant, whole.destination)?.levels ?? [];
      this.drafts.set(whole.destination, { whole, levels, off: [], pick, earlier: {} });
      this.saved.set(whole.destination, whole);
    }
    this.editing = saved;
    this.requireAll = saved.require === "all";
    if (at) this.cue.type(at);
    this.show();
  }

  /** A level that is off is left alone, so a save of an edit keeps what was saved for it. */
  get toSave(): Route[] {
    const routes = new Map([...(this.editing ? this.saved : []), ...this.routes]);
    return [...routes].map(([name, route]) => {
      const whole = this.editing && this.saved.get(name);
      if (!whole || "source" in route) return route;
      const levels = destinationNamed(this.plant, name)?.levels ?? [];
      return { ...partOf(this.plant, { whole, levels }, (level) => !(level in route)), ...route };
    });
  }

  /** For a take or a save of the routes as they are now. */
  mark(): Mark {
    this.selectionUsed = true;
    return {
      picks: this.picks,
      typings: this.cue.typings,
      editing: this.editing,
      requireAll: this.requireAll,
    };
  }

  /** What was sent leaves, but for the routes that were refused. Whatever has been preset since stays. */
  release(sent: Mark, refused = new Set<string>()): void {
    for (const [name, draft] of this.drafts) {
      if (refused.has(name)) continue;
      if (draft.pick > sent.picks) this.trim(draft, (level) => pickOf(draft, level) > sent.picks);
      else this.drafts.delete(name);
    }
    if (this.editing === sent.editing) this.editing = undefined;
    if (this.picks === sent.picks && this.requireAll === sent.requireAll) this.requireAll = true;
    this.show();
  }

  /** What was rejected stays, with the reasons. */
  fired(sent: Mark, verdict: Verdict): void {
    const refused = verdict.routes.filter(({ state }) => state === "rejected");
    this.release(sent, new Set(refused.map(({ destination }) => destination)));
    const routes = refused.filter(
      ({ destination }) => (this.drafts.get(destination)?.pick ?? 0) <= sent.picks,
    );
    this.verdict = { ...verdict, routes };
    // Routes that stay keep their time, or the next press would cut them at once.
    if (this.drafts.size === 0) this.cue.useUp(sent.typings);
  }

  /** Carries the selection over to a changed plant. Routes hold names, and the registry checks those. */
  follow(plant: Plant): void {
    this.plant = plant;
    this.selected = new Set([...this.selected].flatMap(({ name }) => destinationNamed(plant, name) ?? []));
    this.verdict = undefined;
  }

  private trim(draft: Draft, stays: (level: string) => boolean): void {
    const whole = partOf(this.plant, draft, stays);
    if (whole) draft.whole = whole;
    else this.drafts.delete(draft.whole.destination);
  }

  private show(): void {
    const routes = [...this.drafts.values()].flatMap(
      (draft) => partOf(this.plant, draft, (level) => !draft.off.includes(level)) ?? [],
    );
    if (JSON.stringify(routes) !== JSON.stringify([...this.routes.values()])) {
      this.routes = new Map(routes.map((route) => [route.destination, route]));
      this.verdict = undefined;
      this.cue.revoke();
    }
    changed();
  }
}
