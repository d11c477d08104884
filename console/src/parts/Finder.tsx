// A search box and a filter by site, over sources or destinations.
import { useMemo, useRef, useState, type KeyboardEvent, type RefObject } from "react";
import { present, search, type Endpoint } from "../model/plant";
import { blockOf, plainlyMeant, wordsOf } from "../model/search";
import { useSession } from "./hooks";

export interface Finder<Item> {
  found: Item[];
  search: string; // differs whenever what is asked for does
  finds: (name: string) => boolean; // for what is not among the items, and has no site
  tileWidth: number; // that fits the longest name
  controls: React.JSX.Element;
  input: RefObject<HTMLInputElement>;
  setQuery: (query: string) => void;
}

/** For when Enter has picked nothing. */
export const notPlain = (query: string, found: unknown[]): string =>
  found.length === 0
    ? `Nothing matches “${query.trim()}”.`
    : `Nothing was picked: “${query.trim()}” does not plainly name one. Type more, or pick from the list.`;

export const isEnter = (event: KeyboardEvent): boolean =>
  event.key === "Enter" && !event.ctrlKey && !event.metaKey;

/** Enter in the box picks the one that is plainly meant, and Shift+Enter or Ctrl+A a block, where several can be picked. */
export function useFinder<Item extends Endpoint>(
  noun: string,
  all: Item[],
  pick?: (item: Item) => void,
  pickAll?: (items: Item[], movesOn: boolean) => void,
): Finder<Item> {
  const session = useSession();
  const [query, setQuery] = useState("");
  const [site, setSite] = useState("");
  const input = useRef<HTMLInputElement>(null);
  const found = useMemo(() => search(all, query, site), [all, query, site]);
  const longest = useMemo(() => all.reduce((most, { name }) => Math.max(most, name.length), 0), [all]);
  const sites = useMemo(() => [...new Set(all.map((each) => each.site))].filter(Boolean), [all]);
  if (site && !sites.includes(site)) setSite(""); // a change to the plant has renamed or emptied it

  function press(event: KeyboardEvent): void {
    if (isEnter(event)) {
      const best = plainlyMeant(found, query);
      if (event.shiftKey && pickAll && found.length > 0) pickAll(blockOf(found, query), true);
      else if (best) pick?.(best);
      else if (query.trim()) {
        pickAll?.([], false); // or the next source would go to the last selection
        session.tell(notPlain(query, found));
      }
    }
    if ((event.ctrlKey || event.metaKey) && event.key.toLowerCase() === "a")
      pickAll?.(blockOf(found, query), false);
    if (event.key !== "ArrowDown") return;
    event.preventDefault();
    input.current?.closest("section")?.querySelector<HTMLElement>(".grid")?.focus();
  }

  const controls = (
    <>
      <input
        ref={input}
        type="search"
        aria-label={`Search ${noun}`}
        placeholder={`Search ${present(all).length.toLocaleString("en")} ${noun}`}
        spellCheck={false}
        value={query}
        onChange={(event) => setQuery(event.target.value)}
        onFocus={(event) => event.target.select()}
        onKeyDown={press}
      />
      <select aria-label={`Site of ${noun}`} value={site} onChange={(event) => setSite(event.target.value)}>
        <option value="">All sites</option>
        {sites.map((name) => (
          <option key={name} value={name}>
            {name}
          </option>
        ))}
      </select>
    </>
  );
  const finds = (name: string) => search([{ words: wordsOf(name), site: "" }], query, site).length > 0;
  return {
    found,
    search: `${site}\n${query}`,
    finds,
    tileWidth: Math.max(140, Math.min(300, 48 + longest * 9)),
    controls,
    input,
    setQuery,
  };
}
