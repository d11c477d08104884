import {
  createContext,
  useContext,
  useEffect,
  useLayoutEffect,
  useRef,
  useState,
  useSyncExternalStore,
  type RefObject,
} from "react";
import { currentVersion, subscribe } from "../model/changes";
import type { Session } from "../model/session";

export const SessionContext = createContext<Session | undefined>(undefined);

/** The component is drawn again whenever the model changes. */
export function useSession(): Session {
  useSyncExternalStore(subscribe, currentVersion);
  const session = useContext(SessionContext);
  if (!session) throw new Error("there is no session");
  return session;
}

export function useSize(): [RefObject<HTMLDivElement>, number, number] {
  const element = useRef<HTMLDivElement>(null);
  const [size, setSize] = useState<[number, number]>([0, 0]);
  useLayoutEffect(() => {
    const box = element.current;
    if (!box) return;
    const observer = new ResizeObserver(() => setSize([box.clientWidth, box.clientHeight]));
    observer.observe(box);
    return () => observer.disconnect();
  }, []);
  return [element, ...size];
}

/** Keys are such as "d" or "Ctrl+Enter". A plain character does nothing while the operator is typing. */
export function useKeys(actions: Partial<Record<string, () => void>>): void {
  useEffect(() => {
    const press = (event: KeyboardEvent) => {
      if (event.repeat || event.altKey || document.querySelector("dialog[open]")) return;
      const control = event.ctrlKey || event.metaKey;
      const typing = (event.target as Element).matches("input:not([type=checkbox]), select");
      if (typing && event.key === "Escape") (event.target as HTMLElement).blur();
      if (typing && !(control && event.key === "Enter")) return;
      const action = actions[(control ? "Ctrl+" : "") + event.key];
      if (!action) return;
      event.preventDefault();
      action();
    };
    addEventListener("keydown", press);
    return () => removeEventListener("keydown", press);
  });
}

export function classes(...names: (string | false | undefined)[]): string {
  return names.filter(Boolean).join(" ");
}

export const count = (amount: number, noun: string): string =>
  `${amount.toLocaleString("en")} ${noun}${amount === 1 ? "" : "s"}`;
