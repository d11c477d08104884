// Covers the page if its script stops. The browser runs this animation without the script's thread, and each
// drawing puts it off until the next piece of evidence expires.
import { useLayoutEffect, useRef } from "react";
import { steady } from "../model/time";
import { expectCover } from "./blind";
import { useSession } from "./hooks";

const GRACE_MS = 220; // over two ticks, in which a running page takes expired evidence back itself

export function Veil(): React.JSX.Element {
  const { feed, network } = useSession();
  const element = useRef<HTMLDivElement>(null);
  const expiry = Math.min(feed.snapshot?.nextExpiry() ?? Infinity, network.nextExpiry());
  useLayoutEffect(() => {
    if (expiry === Infinity) return;
    const duration = Math.max(0, expiry - steady()) + GRACE_MS;
    expectCover(performance.now() + duration);
    const fall = element.current?.animate(
      { opacity: [0, 1] },
      { duration, easing: "step-end", fill: "forwards" },
    );
    return () => {
      fall?.cancel();
      expectCover(Infinity);
    };
  }, [expiry]);
  return (
    <div ref={element} className="veil" aria-hidden>
      This page has stopped, and shows nothing current.
    </div>
  );
}
