// What the page has to tell the operator.
import { changed } from "./changes";
import { steady } from "./time";

const PASSING_MS = 8000;

export class Notices {
  standing: string[] = []; // until dismissed, the oldest first
  private last = { text: "", until: 0 };

  get passing(): string {
    return steady() < this.last.until ? this.last.text : "";
  }

  /** For the answer to something that the operator has just done. */
  tell(text: string): void {
    this.last = { text, until: steady() + PASSING_MS };
    changed();
  }

  /** For what changes the programme, and may come while the operator is looking elsewhere. */
  insist(text: string): void {
    // The last is the one in sight, so a text that comes again must become the last.
    this.standing = [...this.standing.filter((each) => each !== text), text];
    changed();
  }

  dismiss(text: string): void {
    this.standing = this.standing.filter((each) => each !== text);
    changed();
  }
}
