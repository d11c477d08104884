// Undo shows what it would do before it does it, since it changes what is on air.
import { useState } from "react";
import { destinationNamed } from "../model/plant";
import { apiPath, describeLevels, type Verdict } from "../model/salvos";
import { Dialog } from "./Dialog";
import { count, listed } from "../model/words";
import { useKeys, useSession } from "./hooks";

export function UndoButton(): React.JSX.Element {
  const session = useSession();
  const [trial, setTrial] = useState<Verdict>();
  const path = apiPath("undo");

  async function tryOut(): Promise<void> {
    if (!session.mayTake) return;
    const verdict = await session.change("Undo", { path, body: { dry_run: true } });
    if (verdict.outcome === "accepted") setTrial(verdict);
  }
  useKeys({ u: () => void tryOut() });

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
            <p className="warn">
              It skips {skipped.length}, such as {skipped[0]?.destination}: {skipped[0]?.reason}.
            </p>
          )}
        </Dialog>
      )}
    </>
  );
}
