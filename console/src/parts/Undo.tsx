// Undo shows what it would do before it does it, since it changes what is on air.
import { useEffect, useRef, useState } from "react";
import { destinationNamed } from "../model/plant";
import { apiPath, describeLevels, type Verdict } from "../model/salvos";
import { Dialog } from "./Dialog";
import { count, listed } from "../model/words";
import { isField, useKeys, useSession } from "./hooks";

const WORD_GAP_MS = 1000;

export function UndoButton(): React.JSX.Element {
  const session = useSession();
  const [trial, setTrial] = useState<Verdict>();
  const path = apiPath("undo");

  // A "u" with other letters around it is part of a word that has missed its box. Digits and corrections go on with one.
  const letters = useRef({ count: 0, latest: -Infinity, earlier: -Infinity });
  useEffect(() => {
    const endWord = () => {
      letters.current.latest = -Infinity;
    };
    const note = ({ key, repeat, target, timeStamp }: KeyboardEvent) => {
      if (key === "Shift") return;
      // Any key, even in a box: a dialog that opened late would take the Enter that was meant for that box.
      if (!repeat) letters.current.count += 1;
      const goesOn = /^(\S|Backspace)$/u.test(key) && timeStamp - letters.current.latest <= WORD_GAP_MS;
      if (!(goesOn || /^\p{L}$/u.test(key)) || isField(target as Element)) {
        endWord();
        return;
      }
      letters.current = {
        count: letters.current.count,
        latest: timeStamp,
        earlier: letters.current.latest,
      };
    };
    // It would take the next click likewise.
    const point = ({ detail }: MouseEvent) => {
      if (detail < 2) letters.current.count += 1;
      endWord();
    };
    addEventListener("keydown", note, true);
    addEventListener("mousedown", point, true);
    return () => {
      removeEventListener("keydown", note, true);
      removeEventListener("mousedown", point, true);
    };
  }, []);

  async function tryOut(): Promise<void> {
    if (!session.mayTake) return;
    const typed = letters.current.count;
    const verdict = await session.change("Undo", { path, body: { dry_run: true } });
    if (verdict.outcome === "accepted" && typed === letters.current.count) setTrial(verdict);
  }
  useKeys({
    u: () => {
      if (letters.current.latest - letters.current.earlier > WORD_GAP_MS) void tryOut();
    },
  });

  const skipped = trial?.routes.filter((route) => route.state === "rejected") ?? [];
  const undone = trial?.routes.filter((route) => route.state !== "rejected") ?? [];
  const destinations = undone.map((route) => route.destination);
  const levelsOf = (name: string) => destinationNamed(session.plant, name)?.levels.length ?? 0;
  return (
    <>
      <button disabled={!session.mayTake} onClick={() => void tryOut()}>
        Undo
      </button>
      {trial && (
        <Dialog
          title="Undo"
          close={() => setTrial(undefined)}
          submit={() => void session.change("Undo", { path, body: { salvo: trial.subject, destinations } })}
        >
          <p>
            This puts back {count(undone.length, "destination")} of your last salvo: {listed(destinations)}.
          </p>
          <ul className="undone">
            {undone.map(({ destination, levels = [] }) => (
              <li key={destination}>
                <b>{destination}</b> {describeLevels(levels, levelsOf(destination))}
              </li>
            ))}
          </ul>
          {skipped.length > 0 && (
            <>
              <p className="warn">It skips {count(skipped.length, "destination")}:</p>
              <ul className="undone skipped">
                {skipped.map(({ destination, reason }) => (
                  <li key={destination}>
                    <b>{destination}</b> {reason}
                  </li>
                ))}
              </ul>
            </>
          )}
        </Dialog>
      )}
    </>
  );
}
