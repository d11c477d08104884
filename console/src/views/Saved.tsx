// Named salvos: check, fire, schedule, edit and delete.
import { useState } from "react";
import type { Route } from "../model/preset";
import { apiPath, type Verdict } from "../model/salvos";
import { Dialog } from "../parts/Dialog";
import { Grid } from "../parts/Grid";
import { count, usePoll, useSession } from "../parts/hooks";
import { Latest } from "../parts/Latest";
import { Routes } from "../parts/Routes";
import { SaveDialog } from "../parts/Save";
import { Take } from "../parts/Take";

interface Named {
  name: string;
  description: string;
  require: "all" | "any";
  revision: number;
  who: string;
  count: number;
}

function Details({ named }: { named: Named }): React.JSX.Element {
  const session = useSession();
  const [verdict, setVerdict] = useState<Verdict>();
  const [deleting, setDeleting] = useState(false);
  const path = apiPath("saved", named.name);
  const full = usePoll<Named & { routes: Route[] }>(path, 2000).last;
  const routes = full?.routes ?? [];

  function edit(): void {
    session.preset.editing = full;
    session.preset.requireAll = named.require === "all";
    session.preset.load(routes);
    location.hash = "panel";
  }

  return (
    <section>
      <header>
        <h2 className="name">{named.name}</h2>
        <small className="grow">
          {named.require === "all" ? "All or nothing" : "Whatever can be taken"}, saved by {named.who}
        </small>
        <button disabled={!full} onClick={edit}>
          Edit on the panel
        </button>
        <button disabled={!session.mayTake} onClick={() => setDeleting(true)}>
          Delete
        </button>
      </header>
      <Routes routes={routes} verdict={verdict} empty="" />
      <Latest />
      <Take
        verb="Fire"
        title={`Fire ${named.name}`}
        destinations={routes.map((route) => route.destination)}
        change={{ path: `${path}/fire`, body: { revision: full?.revision } }}
        heard={setVerdict}
      />
      {deleting && (
        <Dialog
          title="Delete"
          close={() => setDeleting(false)}
          submit={() => void session.change(`Delete ${named.name}`, { method: "DELETE", path })}
        >
          <p>This deletes {named.name} for everyone. No route changes.</p>
        </Dialog>
      )}
    </section>
  );
}

export function Saved(): React.JSX.Element {
  const { preset, mayTake } = useSession();
  const list = usePoll<Named[]>(apiPath("saved"), 1000);
  const [query, setQuery] = useState("");
  const [chosen, setChosen] = useState<string>();
  const [saving, setSaving] = useState(false);
  const all = list.last ?? [];
  const named = all.find(({ name }) => name === chosen);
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
            onChange={(event) => setQuery(event.target.value)}
          />
        </header>
        <Grid
          label="Named salvos"
          items={all.filter(({ name, description }) =>
            `${name} ${description}`.toLowerCase().includes(query.toLowerCase()),
          )}
          height={48}
          empty="None here. Save a preset from the panel, or the current routes below."
          selected={(each) => each === named}
          pick={({ name }) => setChosen(name)}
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
      {named ? (
        <Details key={`${named.revision} ${named.name}`} named={named} />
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
