// One gesture does one thing. After a press, rows close up and dialogs open or close, so whatever a second
// press finds in the same place is not what the operator aimed at.
import { useEffect, useLayoutEffect, useRef, useState, type RefObject } from "react";

const SETTLE_MS = 700; // longer than a double-click, and than it takes to notice a move and hold back

/** Drops the second click of a double-click on a button, and the repeats of a held Enter or Space. */
export function ignoreRepeats(): void {
  const drop = (event: Event) => {
    event.preventDefault();
    event.stopPropagation();
  };
  let onButton = false;
  const click = (event: MouseEvent) => {
    const button = (event.target as Element).closest("button");
    onButton = button !== null || (onButton && event.detail > 1);
    if (onButton && event.detail > 1) drop(event);
    // A button that kept the focus after a click would act again on a stray Space.
    if (event.detail > 0 && !button?.closest("dialog")) button?.blur();
  };
  const press = (event: KeyboardEvent) => {
    if (event.repeat && (event.key === "Enter" || event.key === " ")) drop(event);
  };
  addEventListener("click", click, { capture: true });
  addEventListener("keydown", press, { capture: true });
}

/** False for a moment after the button appears or moves. */
export function useSettled(): [RefObject<HTMLButtonElement>, boolean] {
  const button = useRef<HTMLButtonElement>(null);
  const [place, setPlace] = useState<{ top?: number; settled: boolean }>({ settled: false });
  // eslint-disable-next-line react-hooks/exhaustive-deps -- any drawing may move it
  useLayoutEffect(() => {
    const top = button.current?.getBoundingClientRect().top;
    if (top !== place.top) setPlace({ top, settled: false });
  });
  useEffect(() => {
    const timer = setTimeout(() => setPlace({ top: place.top, settled: true }), SETTLE_MS);
    return () => clearTimeout(timer);
  }, [place.top]);
  return [button, place.settled];
}
