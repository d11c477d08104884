// Locking and unlocking the selected destinations.
import { useState } from "react";
import type { Lock } from "../model/records";
import { apiPath, complaint } from "../model/salvos";
import { Dialog, type Field } from "./Dialog";
import { count } from "../model/words";
import { useKeys, useSession } from "./hooks";

export const lockText = ({ owner, reason }: Lock): string => `Locked by ${owner}: ${reason}`;

/** Changes whenever any of these locks does. */
export const markOf = (locks: Lock[]): string =>
  locks.map((lock) => `${lock.destination} ${lock.since}`).join("\n");

/** As the API takes it, so that it covers no lock that has been made since. */
export const overrideOf = (locks: Lock[]): string[] => [...new Set(locks.map(({ since }) => since))];

export function Padlock({ lock }: { lock?: Lock }): React.JSX.Element | undefined {
  return (
    lock && (
      <svg className="shape padlock" viewBox="0 0 12 12" role="img" aria-label={lockText(lock)}>
        <path d="M1 5h1.5V3.5a3.5 3.5 0 0 1 7 0V5H11v7H1zm3 0h4V3.5a2 2 0 0 0-4 0z" />
      </svg>
    )
  );
}

export function LockButton(): React.JSX.Element {
  const session = useSession();
  const [asking, setAsking] = useState<{ destinations: string[]; unlock: boolean }>();
  const selected = [...session.preset.selected].map(({ name }) => name);
  const locks = selected.flatMap((name) => session.records.lock(name) ?? []);
  const allLocked = locks.length > 0 && locks.length === selected.length;
  const ready = selected.length > 0 && session.mayTake;
  const ask = () => ready && setAsking({ destinations: selected, unlock: allLocked });
  useKeys({ l: ask });

  const title = asking
    ? `${asking.unlock ? "Unlock" : "Lock"} ${count(asking.destinations.length, "destination")}`
    : "";
  async function submit(field: Field): Promise<string | undefined> {
    const body = {
      destinations: asking?.destinations,
      override: field("override") ? overrideOf(locks) : false,
    };
    const verdict = await session.change(
      title,
      asking?.unlock
        ? { path: apiPath("unlock"), body }
        : { path: apiPath("locks"), body: { ...body, reason: field("reason") } },
    );
    return verdict.outcome === "rejected" ? complaint(verdict) : undefined;
  }

  return (
    <>
      <button disabled={!ready} onClick={ask}>
        {allLocked ? "Unlock" : "Lock"}
      </button>
      {asking && (
        <Dialog title={title} close={() => setAsking(undefined)} submit={submit}>
          {!asking.unlock && (
            <input name="reason" aria-label="Reason" placeholder="Why, for whoever meets the lock" required />
          )}
          {!asking.unlock && session.records.scheduled.some((salvo) => session.isOutstanding(salvo)) && (
            <p className="warn">
              A lock withdraws every take that is scheduled for these destinations, with the rest of its salvo
              if that is all or nothing.
            </p>
          )}
          {[...new Set(locks.map(lockText))].slice(0, 5).map((text) => (
            <p key={text}>{text}</p>
          ))}
          {locks.length > 0 && (
            <label key={markOf(locks)}>
              <input type="checkbox" name="override" /> Override others' locks, which goes on record
            </label>
          )}
        </Dialog>
      )}
    </>
  );
}
