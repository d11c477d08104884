// The model is plain mutable objects. Whoever changes one says so here, and the page is drawn again.

const listeners = new Set<() => void>();
let version = 0;

export function changed(): void {
  version += 1;
  for (const listener of listeners) listener();
}

export function subscribe(listener: () => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}

export const currentVersion = (): number => version;
