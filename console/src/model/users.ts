// Named users and their limits, as the API gives them. The registry enforces those, and the page only shows them.

export interface Rights {
  name: string;
  rank: string;
  sources: string[];
  destinations: string[];
  may_override: boolean;
  expires: string | null;
}

export interface User extends Rights {
  status: "active" | "expired" | "revoked";
  panel?: string;
}

export interface Me extends Rights {
  own_token: boolean;
  may_take?: string[]; // these two only if there is a limit
  may_switch?: string[];
}

const sets = new WeakMap<string[], Set<string>>();

export function isAmong(allowed: string[] | undefined, name: string): boolean {
  if (!allowed) return true;
  if (!sets.has(allowed)) sets.set(allowed, new Set(allowed));
  return sets.get(allowed)?.has(name) ?? false;
}

const hex = (bytes: Uint8Array): string =>
  [...bytes].map((byte) => byte.toString(16).padStart(2, "0")).join("");

/** Only the hash leaves the page. */
export async function newToken(): Promise<{ token: string; hash: string }> {
  const token = `user-${hex(crypto.getRandomValues(new Uint8Array(32)))}`;
  return {
    token,
    hash: hex(new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(token)))),
  };
}
