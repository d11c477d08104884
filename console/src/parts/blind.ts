// Drops input that was given blind: while the page was covered, or to a field that has gone from under the
// typing. Otherwise the rest of a word would act as shortcuts, and a click on the cover as a take.
import { notePress } from "../model/time";
import { isField } from "./hooks";

const PAUSE_MS = 2000; // without a key, after which the operator has looked at the screen again

let coverFalls = Infinity;
let lastLifted = -Infinity;

/** Says when, by performance.now(), the cover will next fall. If it had fallen, it is lifted now. */
export function expectCover(at: number): void {
  const now = performance.now();
  if (coverFalls < now) lastLifted = now;
  coverFalls = at;
}

// A stopped page hears of an event only afterwards. If the cover fell at any time between the two, the operator
// saw that the page had stopped, and has made other plans.
const wasCovered = ({ timeStamp }: Event): boolean =>
  performance.now() >= coverFalls || timeStamp <= lastLifted;

export function ignoreBlindInput(tell: (text: string) => void): void {
  let typing: { at: number; field: Element } | undefined;
  // No pause ends this: an operator who has waited for a stopped page takes it to have had all their input.
  let dropping = false;
  const drop = (event: Event, text: string) => {
    dropping = true;
    event.preventDefault();
    event.stopImmediatePropagation();
    tell(text);
  };
  const press = (event: KeyboardEvent) => {
    const at = event.timeStamp;
    const astray = dropping || (typing && at - typing.at < PAUSE_MS && !typing.field.isConnected);
    if (wasCovered(event) || (astray && event.key !== "Escape")) {
      drop(
        event,
        "The page changed or stopped as you typed, so it ignores your keys. Press Escape to go on.",
      );
      return;
    }
    notePress(at);
    dropping = false;
    const field = event.target as Element;
    typing = isField(field) && !["Enter", "Escape", "Tab"].includes(event.key) ? { at, field } : undefined;
  };
  const click = (event: MouseEvent) => {
    if (wasCovered(event)) {
      drop(event, "The page had stopped, so it ignored your click.");
      return;
    }
    notePress(event.timeStamp);
    dropping = false;
    typing = undefined;
  };
  addEventListener("keydown", press, { capture: true });
  addEventListener("click", click, { capture: true });
}
