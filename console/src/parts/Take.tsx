// The take button and its options, for the preset and for named salvos.
import { useState, type ReactNode } from "react";
import type { Change, Verdict } from "../model/salvos";
import type { Session } from "../model/session";
import { frameFor } from "../model/time";
import { count, useKeys, useSession } from "./hooks";

interface Props {
  verb: string;
  title: string;
  destinations: string[];
  change: Change;
  heard: (verdict: Verdict, fired: boolean) => void;
  children?: ReactNode;
}

export function Option({
  text,
  on,
  set,
}: {
  text: string;
  on: boolean;
  set: (on: boolean) => void;
}): React.JSX.Element {
  return (
    <label>
      <input type="checkbox" checked={on} onChange={() => set(!on)} /> {text}
    </label>
  );
}

/** Undefined, after telling the operator why, if the time cannot be used. */
function timed(session: Session, time: string): { frame?: number } | undefined {
  const now = session.feed.plantTime;
  try {
    if (!time) return {};
    if (now === undefined) throw new Error("The plant's time is not known just now.");
    return { frame: frameFor(time, now, session.plant.rate) };
  } catch (error) {
    session.tell((error as Error).message);
    return undefined;
  }
}

export function Take({ verb, title, destinations, change, heard, children }: Props): React.JSX.Element {
  const session = useSession();
  const [time, setTime] = useState("");
  const [force, setForce] = useState(false);
  const [override, setOverride] = useState(false);
  const [busy, setBusy] = useState(false);
  const locked = destinations.filter((name) => session.records.lock(name)).length;
  const ready = destinations.length > 0 && session.mayTake && !busy;

  async function send(dry_run: boolean): Promise<void> {
    const when = ready && timed(session, time.trim());
    if (!when) return;
    setBusy(true);
    const body = { ...change.body, ...when, dry_run, force, override: override && locked > 0 };
    const verdict = await session.change(title, { ...change, body });
    const accepted = verdict.outcome === "accepted";
    const findings = verdict.routes.filter((route) => route.reason).length;
    setBusy(false);
    heard(verdict, accepted && !dry_run);
    if (accepted && dry_run)
      session.tell(`Checked ${count(verdict.routes.length, "route")}: ${count(findings, "finding")}.`);
    if (!accepted || dry_run) return;
    // None of these should carry over to the next take unnoticed.
    setTime("");
    setForce(false);
    setOverride(false);
  }
  useKeys({ "Ctrl+Enter": () => void send(false), c: () => void send(true) });

  return (
    <div className="taking">
      <div>
        {children}
        <Option text="Force" on={force} set={setForce} />
        {locked > 0 && (
          <span className="warn">
            <Option text={`Override ${count(locked, "lock")}`} on={override} set={setOverride} />
          </span>
        )}
      </div>
      <div>
        <input
          className="grow"
          aria-label="Take at"
          placeholder="At HH:MM:SS:FF, or +SECONDS"
          value={time}
          onChange={(event) => setTime(event.target.value)}
        />
        <button disabled={!ready} onClick={() => void send(true)}>
          Check
        </button>
      </div>
      <button className="take" disabled={!ready} onClick={() => void send(false)}>
        {!session.mayTake ? "View only" : time.trim() ? "Schedule" : verb} <kbd>Ctrl+Enter</kbd>
      </button>
    </div>
  );
}
