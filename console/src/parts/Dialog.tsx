import { useEffect, useRef, useState, type FormEvent, type ReactNode } from "react";

export type Field = (name: string) => string;

interface Props {
  title: string;
  close: () => void;
  /** If it resolves to a refusal, the dialog stays open and shows that, with all that was typed. */
  submit?: (field: Field) => Promise<string | undefined> | undefined;
  children: ReactNode;
}

export function Dialog({ title, close, submit, children }: Props): React.JSX.Element {
  const element = useRef<HTMLDialogElement>(null);
  const [sending, setSending] = useState(false);
  const [refusal, setRefusal] = useState<string>();
  useEffect(() => element.current?.showModal(), []);

  async function send(event: FormEvent<HTMLFormElement>): Promise<void> {
    event.preventDefault();
    if (sending) return;
    setSending(true);
    const fields = new FormData(event.currentTarget);
    const refused = await submit?.((name) => ((fields.get(name) ?? "") as string).trim());
    setSending(false);
    setRefusal(refused);
    if (!refused && element.current) close();
  }

  return (
    <dialog ref={element} onClose={close} aria-label={title}>
      <form onSubmit={(event) => void send(event)}>
        <h2>{title}</h2>
        {children}
        {refusal && (
          <p className="bad" role="alert">
            {refusal}
          </p>
        )}
        <footer>
          {submit && (
            <button className="primary" disabled={sending}>
              {title}
            </button>
          )}
          <button type="button" onClick={close}>
            Close
          </button>
        </footer>
      </form>
    </dialog>
  );
}
