// The routes that wait for the take button.
import { useState } from "react";
import { changed } from "../model/changes";
import { describeRoute, type Mark, type Route } from "../model/preset";
import { apiPath, type Verdict } from "../model/salvos";
import { count } from "../model/words";
import { useKeys, useSession } from "../parts/hooks";
import { Latest } from "../parts/Latest";
import { Routes } from "../parts/Routes";
import { SaveDialog } from "../parts/Save";
import { Option, Take } from "../parts/Take";
import { UndoButton } from "../parts/Undo";

function titleOf(routes: Route[]): string {
  const [first] = routes;
  return first && routes.length === 1
    ? `${first.destination} ← ${describeRoute(first)}`
    : `Take ${count(routes.length, "destination")}`;
}

export function PresetPane(): React.JSX.Element {
  const { preset, mayTake } = useSession();
  const [saving, setSaving] = useState<Mark>();
  const routes = [...preset.routes.values()];
  const body = { routes, require: preset.requireAll ? "all" : "any" };
  const save = () => setSaving(mayTake && routes.length > 0 ? preset.mark() : undefined);
  useKeys({ Delete: () => preset.clear(), n: save });

  const sent = preset.routes;
  function heard(verdict: Verdict): void {
    if (preset.routes === sent) preset.verdict = verdict;
  }
  function firing(): (verdict: Verdict) => void {
    const mark = preset.mark();
    return (verdict) => preset.fired(mark, verdict);
  }

  const requireAll = (on: boolean) => {
    preset.requireAll = on;
    changed();
  };
  return (
    <section className="preset">
      <header>
        <h2 className="grow">
          {preset.editing ? `Editing ${preset.editing.name}` : "Preset"}
          {routes.length > 0 && ` · ${routes.length}`}
        </h2>
        <button disabled={routes.length === 0 || !mayTake} onClick={save}>
          Save
        </button>
        <button disabled={routes.length === 0 && !preset.editing} onClick={() => preset.clear()}>
          Clear
        </button>
        <UndoButton />
      </header>
      <Routes
        routes={routes}
        verdict={preset.verdict}
        empty="Pick destinations, then a source. Nothing changes until you take."
        remove={(destination) => preset.remove(destination)}
      />
      <Latest />
      <Take
        verb="Take"
        title={titleOf(routes)}
        destinations={[...preset.routes.keys()]}
        cue={preset.cue}
        change={{ path: apiPath("salvos"), body }}
        heard={heard}
        firing={firing}
      >
        <Option text="All or nothing" on={preset.requireAll} set={requireAll} />
      </Take>
      {saving && (
        <SaveDialog
          title="Save"
          contents={{ ...body, routes: preset.toSave }}
          editing={preset.editing}
          close={() => setSaving(undefined)}
          saved={() => preset.release(saving)}
        />
      )}
    </section>
  );
}
