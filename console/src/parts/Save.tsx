// Saves the preset, or what is routed now, as a named salvo.
import { useState } from "react";
import { apiPath, complaint, type Change, type Named } from "../model/salvos";
import { count } from "../model/words";
import { Dialog, type Field } from "./Dialog";
import { useSession } from "./hooks";

interface Props {
  title: string;
  contents: Change["body"];
  editing?: Named;
  close: () => void;
  saved: () => void;
}

export function SaveDialog({ title, contents, editing, close, saved }: Props): React.JSX.Element {
  const session = useSession();
  const [other, setOther] = useState<Named>(); // what was found under the name

  async function save(field: Field): Promise<string | undefined> {
    const name = field("name").normalize();
    if (/^\.{0,2}$/.test(name)) return "A name cannot be blank, or just one or two dots.";
    const path = apiPath("saved", name);
    // Naming the revision keeps this from overwriting anything that the operator has not seen.
    const replaced = [field("replace") ? other : undefined, editing].find((each) => each?.name === name);
    const isDeleted = replaced && (await session.replicas.ask(path))?.status === 404;
    const revision = isDeleted ? 0 : (replaced?.revision ?? 0);
    const body = { ...contents, description: field("description"), revision };
    const verdict = await session.change(`Save ${name}`, { method: "PUT", path, body });
    if (verdict.outcome === "accepted") {
      session.tell(`Saved ${name}.`);
      saved();
      return undefined;
    }
    const found = await session.replicas.read<Named>(path);
    setOther(found?.revision === revision ? undefined : found);
    return complaint(verdict);
  }

  return (
    <Dialog title={title} close={close} submit={save}>
      <input name="name" aria-label="Name" placeholder="Name" defaultValue={editing?.name} required />
      <input
        name="description"
        aria-label="Description"
        placeholder="Description"
        defaultValue={editing?.description}
      />
      {other && (
        <label key={other.revision}>
          <input type="checkbox" name="replace" /> Replace {other.name}, which has{" "}
          {count(other.count, "route")}
        </label>
      )}
    </Dialog>
  );
}
