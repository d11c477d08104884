import { useLayoutEffect, useRef, useState, type FormEvent, type KeyboardEvent, type ReactNode } from "react";
import { isField } from "./hooks";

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
  const closer = useRef<HTMLButtonElement>(null);
  const [sending, setSending] = useState(false);
  const [refusal, setRefusal] = useState<string>();
  useLayoutEffect(() => {
    // The browser would put the focus on a list that scrolls.
    element.current?.showModal();
    element.current?.querySelector<HTMLElement>("input, button")?.focus();
  }, []);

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

  // Whoever types words at a button is not reading the dialog, so their Space or Enter must not confirm it.
  function press({ key, target }: KeyboardEvent): void {
    const typed = key === " " ? !element.current?.querySelector("input") : key.length === 1;
    if (typed && !isField(target as Element) && target !== closer.current) closer.current?.focus();
  }

  return (
    <dialog ref={element} onClose={close} onKeyDown={press} aria-label={title}>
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
          <button ref={closer} type="button" onClick={close}>
            Close
          </button>
        </footer>
      </form>
    </dialog>
  );
}
