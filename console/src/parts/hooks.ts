import {
  createContext,
  useContext,
  useEffect,
  useLayoutEffect,
  useMemo,
  useRef,
  useState,
  useSyncExternalStore,
  type RefObject,
} from "react";
import { currentVersion, subscribe } from "../model/changes";
import { Poll } from "../model/poll";
import type { Session } from "../model/session";

export const SessionContext = createContext<Session | undefined>(undefined);

/** The component is drawn again whenever the model changes. */
export function useSession(): Session {
  useSyncExternalStore(subscribe, currentVersion);
  const session = useContext(SessionContext);
  if (!session) throw new Error("there is no session");
  return session;
}

/** Asks again and again while the component is shown, unless the path is empty. */
export function usePoll<Body>(path: string, period: number, region?: string): Poll<Body> {
  const { replicas } = useSession();
  const poll = useMemo(() => new Poll<Body>(replicas, path, region), [replicas, path, region]);
  useEffect(() => (path ? poll.start(period) : undefined), [poll, path, period]);
  return poll;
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

export const isField = (element: Element): boolean => element.matches("input:not([type=checkbox]), select");

/** Keys are such as "d" or "Ctrl+Enter". A plain character does nothing while the operator is typing. */
export function useKeys(actions: Partial<Record<string, () => void>>): void {
  useEffect(() => {
    const press = (event: KeyboardEvent) => {
      if (event.repeat || event.altKey || document.querySelector("dialog[open]")) return;
      const control = event.ctrlKey || event.metaKey;
      const typing = isField(event.target as Element);
      if (typing && event.key === "Escape") (event.target as HTMLElement).blur();
      if (typing && !(control && event.key === "Enter")) return;
      const key = event.key.length === 1 ? event.key.toLowerCase() : event.key; // Caps Lock may be on
      const action = actions[(control ? "Ctrl+" : "") + key];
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
