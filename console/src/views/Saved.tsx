// Named salvos: check, fire, schedule, edit and delete.
import { useEffect, useState } from "react";
import type { Route } from "../model/preset";
import { apiPath, type Named, type Verdict } from "../model/salvos";
import { matcher, plainlyMeant, wordsOf } from "../model/search";
import type { Picked } from "../model/shelf";
import { Dialog } from "../parts/Dialog";
import { isEnter, notPlain } from "../parts/Finder";
import { Grid } from "../parts/Grid";
import { count } from "../model/words";
import { usePoll, useSession } from "../parts/hooks";
import { Latest } from "../parts/Latest";
import { Routes } from "../parts/Routes";
import { SaveDialog } from "../parts/Save";
import { Take } from "../parts/Take";

function Details({ named, picked }: { named: Named; picked: Picked }): React.JSX.Element {
  const session = useSession();
  const { preset, shelf } = session;
  const [verdict, setVerdict] = useState<Verdict>();
  const [asking, setAsking] = useState<"delete" | "edit">();
  const path = apiPath("saved", named.name);
  const full = usePoll<Named & { routes: Route[] }>(path, 2000).last;
  const routes = full?.routes ?? [];
  const cue = shelf.cue(named.name);
  const edited = full && full.revision !== picked.revision;

  function edit(): undefined {
    if (full) preset.edit(full, routes, cue.at);
    location.hash = "panel";
  }

  function firing(): () => void {
    const { typings } = cue;
    return () => shelf.fired(picked, typings);
  }

  return (
    <section>
      <header>
        <h2 className="name" title={named.name}>
          {named.name}
        </h2>
        <small className="grow">
          {named.require === "all" ? "All or nothing" : "Whatever can be taken"}, saved by {named.who}
        </small>
        <button disabled={!full} onClick={() => (preset.routes.size > 0 ? setAsking("edit") : edit())}>
          Edit on the panel
        </button>
        <button disabled={!session.mayTake} onClick={() => setAsking("delete")}>
          Delete
        </button>
      </header>
      {full && (edited === true || picked.fired) && (
        <header className="held warn">
          <span className="grow">
            {edited ? `${full.who} has saved this again since you picked it.` : "You have fired this."}
          </span>
          <button onClick={() => shelf.pick(full)}>{edited ? "Use these routes" : "Pick it again"}</button>
        </header>
      )}
      <Routes routes={routes} verdict={verdict} empty="" />
      <Latest />
      <Take
        verb="Fire"
        title={`Fire ${named.name}`}
        destinations={routes.map((route) => route.destination)}
        cue={cue}
        held={edited === true || picked.fired}
        change={{ path: `${path}/fire`, body: { revision: full?.revision } }}
        heard={setVerdict}
        firing={firing}
      />
      {asking === "edit" && (
        <Dialog title="Replace the preset" close={() => setAsking(undefined)} submit={edit}>
          <p>
            The preset has {count(preset.routes.size, "route")}, not yet taken. Editing {named.name} puts its
            routes there instead.
          </p>
        </Dialog>
      )}
      {asking === "delete" && (
        <Dialog
          title="Delete"
          close={() => setAsking(undefined)}
          submit={() => void session.change(`Delete ${named.name}`, { method: "DELETE", path })}
        >
          <p>This deletes {named.name} for everyone. No route changes.</p>
        </Dialog>
      )}
    </section>
  );
}

export function Saved(): React.JSX.Element {
  const session = useSession();
  const { preset, shelf, mayTake } = session;
  const list = usePoll<Named[]>(apiPath("saved"), 1000);
  const [query, setQuery] = useState("");
  const { picked } = shelf;
  useEffect(() => () => shelf.leave(), [shelf]);
  const [saving, setSaving] = useState(false);
  const all = list.last ?? [];
  const matches = matcher(query);
  const found = all.filter(({ name, description }) => matches(wordsOf(`${name} ${description}`)));
  const named = all.find(({ name }) => name === picked?.name);
  const selected = [...preset.selected].map(({ name }) => name);
  const scope = selected.length > 0 ? `the ${selected.length} selected` : "every destination";
  return (
    <main className="saved">
      <section>
        <header>
          <h2>Named salvos</h2>
          <input
            type="search"
            aria-label="Search named salvos"
            placeholder="Search"
            value={query}
            onChange={(event) => {
              setQuery(event.target.value);
              if (event.target.value) shelf.unpick(); // Escape empties the box, and that is no search
            }}
            onKeyDown={(event) => {
              if (!isEnter(event) || !query.trim()) return;
              const best = plainlyMeant(found, query);
              if (best) shelf.pick(best);
              else session.tell(notPlain(query, found));
            }}
          />
        </header>
        <Grid
          label="Named salvos"
          items={found}
          height={48}
          search={query}
          empty={list.emptyText("None here. Save a preset from the panel, or the current routes below.")}
          selected={(each) => each === named}
          pick={(each) => shelf.pick(each)}
          draw={(each) => (
            <div className="salvo-row">
              <b>{each.name}</b>
              <small>{count(each.count, "route")}</small>
              <small>{each.description}</small>
            </div>
          )}
        />
        <footer>
          <button disabled={!mayTake} onClick={() => setSaving(true)}>
            Save the current routes of {scope}
          </button>
        </footer>
      </section>
      {named && picked ? (
        <Details key={`${named.revision} ${named.name}`} named={named} picked={picked} />
      ) : (
        <section>
          <p className="empty">Pick a named salvo to check or fire it.</p>
        </section>
      )}
      {saving && (
        <SaveDialog
          title="Save current routes"
          contents={{ current: selected.length > 0 ? selected : true }}
          close={() => setSaving(false)}
          saved={() => void list.refresh()}
        />
      )}
    </main>
  );
}
