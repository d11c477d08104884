// The routes that wait for the take button, and how the last take went.
import { useState } from "react";
import { changed } from "../model/changes";
import { describeRoute, type Route } from "../model/preset";
import type { Request } from "../model/salvos";
import type { Session } from "../model/session";
import { frameFor } from "../model/time";
import { CancelButton, Fates } from "../parts/Fates";
import { Grid } from "../parts/Grid";
import { classes, count, useKeys, useSession } from "../parts/hooks";

function titleOf(routes: Route[]): string {
  const [first] = routes;
  return first && routes.length === 1
    ? `${first.destination} ← ${describeRoute(first)}`
    : count(routes.length, "route");
}

/** Undefined, after telling the operator why, if the time cannot be used. */
export function timed(session: Session, time: string): Request | undefined {
  const now = session.feed.plantTime;
  try {
    if (!time.trim()) return {};
    if (now === undefined) throw new Error("The plant's time is not known just now.");
    return { frame: frameFor(time.trim(), now, session.plant.rate) };
  } catch (error) {
    session.tell((error as Error).message);
    return undefined;
  }
}

/** True if it was accepted. A preset that was rejected stays, with the reasons, to be put right. */
async function send(session: Session, options: Request): Promise<boolean> {
  const { preset, salvos } = session;
  const sent = preset.routes;
  const routes = [...sent.values()];
  const require = preset.requireAll ? "all" : "any";
  const { reply } = await salvos.fire(titleOf(routes), { ...options, routes, require, force: preset.force });
  const accepted = reply?.outcome === "accepted";
  const findings = reply?.routes.filter((route) => route.reason) ?? [];
  if (preset.routes === sent) {
    const refused = findings.flatMap((route) =>
      route.state === "rejected" ? (sent.get(route.destination) ?? []) : [],
    );
    if (accepted && !options.dry_run) preset.load(refused);
    preset.findings = new Map(
      findings.map(({ destination, state, reason = "" }) => [
        destination,
        { rejected: state === "rejected", reason },
      ]),
    );
  }
  if (!accepted)
    session.tell(
      `${reply?.outcome === "unknown" ? "It may or may not fire" : "Rejected"}: ${reply?.reason ?? findings[0]?.reason ?? ""}.`,
    );
  else if (options.dry_run)
    session.tell(`Checked ${count(routes.length, "route")}: ${count(findings.length, "finding")}.`);
  return accepted;
}

function PresetRow({ route }: { route: Route }): React.JSX.Element {
  const { preset } = useSession();
  const finding = preset.findings.get(route.destination);
  return (
    <div className="preset-row" title={finding?.reason}>
      <b>{route.destination}</b>
      <span className="next">{describeRoute(route)}</span>
      <button aria-label={`Remove ${route.destination}`} onClick={() => preset.remove(route.destination)}>
        ×
      </button>
      {finding && <small className={classes(finding.rejected ? "bad" : "warn")}>{finding.reason}</small>}
    </div>
  );
}

function Option({ text, name }: { text: string; name: "requireAll" | "force" }): React.JSX.Element {
  const { preset } = useSession();
  const toggle = () => {
    preset[name] = !preset[name];
    changed();
  };
  return (
    <label>
      <input type="checkbox" checked={preset[name]} onChange={toggle} /> {text}
    </label>
  );
}

function Latest(): React.JSX.Element {
  const { salvos, feed } = useSession();
  const last = salvos.all.find((salvo) => salvo.sendings > 0);
  const shown = salvos.all.filter((salvo) => salvo === last || salvo.dueIn(feed.plantTime) > 300).slice(0, 4);
  return (
    <div className="latest" role="status">
      {shown.map((salvo) => (
        <div key={salvo.id}>
          <a className="grow" href="#salvos" onClick={() => (salvos.shown = salvo)}>
            {salvo.title}
          </a>
          <Fates salvo={salvo} />
          <CancelButton salvo={salvo} />
        </div>
      ))}
    </div>
  );
}

export function PresetPane(): React.JSX.Element {
  const session = useSession();
  const { preset } = session;
  const [time, setTime] = useState("");
  const [busy, setBusy] = useState(false);
  const ready = preset.routes.size > 0 && session.mayTake && !busy;

  async function go(dry_run: boolean): Promise<void> {
    const options = ready && timed(session, time);
    if (!options) return;
    setBusy(true);
    if ((await send(session, { ...options, dry_run })) && !dry_run) setTime("");
    setBusy(false);
  }
  useKeys({ "Ctrl+Enter": () => void go(false), c: () => void go(true), Delete: () => preset.load([]) });

  return (
    <section className="preset">
      <header>
        <h2 className="grow">Preset · {count(preset.routes.size, "route")}</h2>
        <button disabled={!ready} onClick={() => void go(true)}>
          Check
        </button>
        <button disabled={preset.routes.size === 0} onClick={() => preset.load([])}>
          Clear
        </button>
      </header>
      <Grid
        label="Preset"
        items={[...preset.routes.values()]}
        height={preset.findings.size > 0 ? 62 : 30}
        empty="Pick destinations, then a source. Nothing changes until you take."
        draw={(route) => <PresetRow route={route} />}
      />
      <Latest />
      <footer>
        <Option text="All or nothing" name="requireAll" />
        <Option text="Force" name="force" />
        <input
          aria-label="Take at"
          placeholder="At HH:MM:SS:FF or +s"
          value={time}
          onChange={(event) => setTime(event.target.value)}
        />
      </footer>
      <button className="take" disabled={!ready} onClick={() => void go(false)}>
        {!session.mayTake ? "View only" : time.trim() ? "Schedule" : "Take"} <kbd>Ctrl+Enter</kbd>
      </button>
    </section>
  );
}
