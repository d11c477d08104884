// How one set of routes is to be taken. It is kept here, and not by the controls that show it, because a time
// that vanished with a change of view would turn the next Ctrl+Enter into a cut.
import { changed } from "./changes";

export class Cue {
  at = ""; // as typed. Only the operator, or the take that used it, empties it
  typings = 0; // tells a time that was typed again from the one that a take used
  force = false;
  overridden = ""; // names the locks that were in sight when Override was ticked
  sending = false;
  checking = false;

  set(fields: Partial<Pick<Cue, "force" | "overridden" | "sending" | "checking">>): void {
    Object.assign(this, fields);
    changed();
  }

  type(at: string): void {
    this.at = at;
    this.typings += 1;
    changed();
  }

  /** Empties the time, unless it has been typed since the take was sent. */
  useUp(typings: number): void {
    if (typings === this.typings) this.type("");
  }

  /** Force and Override were given for particular routes, and end with them. */
  revoke(): void {
    this.set({ force: false, overridden: "" });
  }
}
