// The take button and its options, for the preset and for named salvos.
import { useRef, type ReactNode } from "react";
import type { When } from "../model/clock";
import type { Cue } from "../model/cue";
import type { Change, Verdict } from "../model/salvos";
import type { Session } from "../model/session";
import { count } from "../model/words";
import { isField, useKeys, useSession } from "./hooks";
import { markOf, overrideOf } from "./Locks";

interface Props {
  verb: string;
  title: string;
  destinations: string[];
  cue: Cue;
  held?: boolean; // it can be checked, but not taken
  change: Change;
  heard: (verdict: Verdict) => void;
  /** Called at the press. What it returns is called if the take is accepted, which may be much later. */
  firing: () => (verdict: Verdict) => void;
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
function timed(session: Session, time: string): When | undefined {
  const now = session.feed.plantTime;
  try {
    if (!time) return {};
    if (now === undefined) throw new Error("The plant's time is not known just now.");
    return session.clock.when(time, now);
  } catch (error) {
    session.tell((error as Error).message);
    return undefined;
  }
}

export function Take(props: Props): React.JSX.Element {
  const { verb, title, destinations, cue, held, change, heard, firing, children } = props;
  const session = useSession();
  const time = useRef<HTMLInputElement>(null);
  const locks = destinations.flatMap((name) => session.records.lock(name) ?? []);
  const inSight = markOf(locks);
  const override = locks.length > 0 && cue.overridden === inSight;
  const ready = destinations.length > 0 && session.mayTake && !cue.sending;

  async function send(dry_run: boolean): Promise<void> {
    if (cue.sending && !dry_run) session.tell("That press did nothing: the one before has no answer yet.");
    const when = ready && (dry_run ? !cue.checking : !held) && timed(session, cue.at.trim());
    if (!when) return;
    const busy = dry_run ? "checking" : "sending";
    cue.set({ [busy]: true });
    const body = {
      ...change.body,
      ...when,
      dry_run,
      force: cue.force,
      override: override && overrideOf(locks),
    };
    const fired = dry_run ? undefined : firing();
    function conclude(verdict: Verdict): void {
      heard(verdict);
      if (verdict.outcome === "accepted") fired?.(verdict);
      // Routes that may have aired must leave the preset before the next press, or they would air again.
      cue.set({ [busy]: verdict.outcome === "unknown" && !dry_run });
    }
    // The keys of the next take would otherwise go into the field.
    if (!dry_run && document.activeElement && isField(document.activeElement))
      (document.activeElement as HTMLElement).blur();
    const verdict = await session.change(title, { ...change, body }, conclude);
    conclude(verdict);
    const findings = verdict.routes.filter((route) => route.reason).length;
    if (verdict.outcome === "accepted" && dry_run)
      session.tell(`Checked ${count(verdict.routes.length, "route")}: ${count(findings, "finding")}.`);
  }
  useKeys({
    "Ctrl+Enter": () => void send(false),
    c: () => void send(true),
    t: () => {
      time.current?.focus();
      time.current?.select();
    },
  });

  return (
    <div className="taking">
      <div>
        {children}
        <Option text="Force" on={cue.force} set={(force) => cue.set({ force })} />
        {locks.length > 0 && (
          <span className="warn">
            <Option
              text={`Override ${count(locks.length, "lock")}`}
              on={override}
              set={(on) => cue.set({ overridden: on ? inSight : "" })}
            />
          </span>
        )}
      </div>
      <div>
        <kbd>T</kbd>
        <input
          ref={time}
          className="grow"
          aria-label="Take at"
          title={`A time of day in ${session.plant.time_zone}`}
          placeholder="At HH:MM:SS:FF, or +SECONDS"
          value={cue.at}
          onChange={(event) => cue.type(event.target.value)}
        />
        <button disabled={!ready || cue.checking} onClick={() => void send(true)}>
          Check
        </button>
      </div>
      <button className="take" disabled={!ready || held} onClick={() => void send(false)}>
        {!session.mayTake ? "View only" : cue.at.trim() ? "Schedule" : verb} <kbd>Ctrl+Enter</kbd>
      </button>
    </div>
  );
}
