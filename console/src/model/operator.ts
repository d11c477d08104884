// Who this page says that it is. The name goes on record, owns locks, and says whose salvo Undo means.
import { isAmong, type Me } from "./users";

const MOST_BYTES = 64; // that the API takes

/** Without one, the registry would take everyone behind one address for the same person. */
function guestName(): string {
  const name =
    sessionStorage.getItem("guest") ?? `guest-${crypto.getRandomValues(new Uint32Array(1)).join()}`;
  sessionStorage.setItem("guest", name);
  return name;
}

export class Operator {
  me?: Me; // if the page has a person's own token, whose name then counts in place of any that is typed
  readonly guest = guestName();
  // Read once, so that typing a name in another window does not change this one's.
  private given = localStorage.getItem("operator") ?? "";

  get typed(): string {
    return this.given;
  }

  set typed(text: string) {
    const plain = text.replace(/\p{Cc}/gu, "").normalize();
    this.given = plain.slice(0, new TextEncoder().encodeInto(plain, new Uint8Array(MOST_BYTES)).read);
    localStorage.setItem("operator", this.given);
  }

  get name(): string {
    return this.me?.name ?? (this.given.trim() || this.guest);
  }

  mayTake(source: string): boolean {
    return isAmong(this.me?.may_take, source);
  }

  maySwitch(destination: string): boolean {
    return isAmong(this.me?.may_switch, destination);
  }

  /** A browser sends each character of a header as one byte, and the API reads the bytes as UTF-8. */
  get header(): string {
    return String.fromCharCode(...new TextEncoder().encode(this.name));
  }

  /** `who` is as the registry records it: "NAME at ADDRESS". */
  is(who = ""): boolean {
    return who.slice(0, who.lastIndexOf(" at ")) === this.name;
  }
}
