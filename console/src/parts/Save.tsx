// Saves the preset, or what is routed now, as a named salvo.
import { apiPath, type Change } from "../model/salvos";
import { Dialog } from "./Dialog";
import { useSession } from "./hooks";

interface Props {
  title: string;
  contents: Change["body"];
  editing?: { name: string; description: string; revision: number };
  close: () => void;
  saved: () => void;
}

export function SaveDialog({ title, contents, editing, close, saved }: Props): React.JSX.Element {
  const session = useSession();
  async function save(field: (name: string) => string): Promise<void> {
    const name = field("name");
    // Naming the revision keeps this from overwriting what someone else has saved.
    const revision = name === editing?.name ? editing.revision : 0;
    const body = { ...contents, description: field("description"), revision };
    const verdict = await session.change(`Save ${name}`, {
      method: "PUT",
      path: apiPath("saved", name),
      body,
    });
    if (verdict.outcome !== "accepted") return;
    session.tell(`Saved ${name}.`);
    saved();
  }
  return (
    <Dialog title={title} close={close} submit={(field) => void save(field)}>
      <input name="name" aria-label="Name" placeholder="Name" defaultValue={editing?.name} required />
      <input
        name="description"
        aria-label="Description"
        placeholder="Description"
        defaultValue={editing?.description}
      />
    </Dialog>
  );
}
