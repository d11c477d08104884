// The saved salvo that the operator has picked to fire.
import { changed } from "./changes";
import { Cue } from "./cue";

export interface Picked {
  name: string;
  revision: number;
  fired: boolean;
}

export class Shelf {
  /** Fire means this revision, once. Picking again accepts a later one, or allows another firing. */
  picked?: Picked;
  private readonly cues = new Map<string, Cue>();

  pick({ name, revision }: { name: string; revision: number }): void {
    this.picked = { name, revision, fired: false };
    this.cue(name).revoke();
    changed();
  }

  /** Whoever searches for another no longer means this one. */
  unpick(): void {
    this.picked = undefined;
    changed();
  }

  /** A second press would record a salvo that changes nothing, or cut what the first had only scheduled. */
  fired(sent: Picked, typings: number): void {
    sent.fired = true;
    if (this.picked !== sent && this.picked?.name === sent.name) return; // the cue is now the new pick's
    this.cue(sent.name).revoke();
    this.cue(sent.name).useUp(typings);
  }

  /** A forgotten pick must not lie in wait for a Ctrl+Enter. One with a time could only be scheduled. */
  leave(): void {
    if (this.picked && !this.cue(this.picked.name).at.trim()) this.picked = undefined;
  }

  cue(name: string): Cue {
    const cue = this.cues.get(name) ?? new Cue();
    this.cues.set(name, cue);
    return cue;
  }
}
