import { useEffect, useRef, type ReactNode } from "react";

interface Props {
  title: string;
  close: () => void;
  submit?: (field: (name: string) => string) => void;
  children: ReactNode;
}

export function Dialog({ title, close, submit, children }: Props): React.JSX.Element {
  const element = useRef<HTMLDialogElement>(null);
  useEffect(() => element.current?.showModal(), []);
  return (
    <dialog ref={element} onClose={close} aria-label={title}>
      <form
        onSubmit={(event) => {
          event.preventDefault();
          const fields = new FormData(event.currentTarget);
          close();
          submit?.((name) => ((fields.get(name) ?? "") as string).trim());
        }}
      >
        <h2>{title}</h2>
        {children}
        <footer>
          {submit && <button className="primary">{title}</button>}
          <button type="button" onClick={close}>
            Close
          </button>
        </footer>
      </form>
    </dialog>
  );
}
