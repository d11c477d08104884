// A search box and a filter by site, over sources or destinations.
import { useMemo, useRef, useState, type KeyboardEvent, type RefObject } from "react";
import { present, search, type Endpoint } from "../model/plant";
import { searchable, wholeNumbers, wordsOf } from "../model/words";

export interface Finder<Item> {
  found: Item[];
  search: string; // differs whenever what is asked for does
  finds: (name: string) => boolean; // for what is not among the items, and has no site
  tileWidth: number; // that fits the longest name
  controls: React.JSX.Element;
  input: RefObject<HTMLInputElement>;
  setQuery: (query: string) => void;
}

const numbersIn = (text: string): string[] => text.match(/\d+/g) ?? [];
const lettersOf = (text: string): string => wholeNumbers(searchable(text)).replace(/[^\p{L}\p{N}\n]/gu, "");

/** Each number, with the word before it, which says what it counts. */
const countsIn = (text: string): { word: string; number: number }[] =>
  [...searchable(text).matchAll(/(\p{L}*)[^\p{L}\d]*(\d+)/gu)].map(([, word = "", digits]) => ({
    word,
    number: Number(digits),
  }));

/** The closest of those found, and the first of equals. With nothing typed, none is anybody's choice. */
export function bestMatch<Item extends { name: string; label?: string }>(
  found: Item[],
  query: string,
): Item | undefined {
  const typed = query.trim();
  if (!typed) return undefined;
  const likenesses = [
    (text: string) => text.normalize() === typed.normalize(),
    (text: string) => searchable(text) === searchable(typed),
    (text: string) => lettersOf(text) === lettersOf(typed),
    // Venue 2's camera 1 is not venue 1's camera 2.
    (text: string) =>
      countsIn(typed).every(({ word, number }) =>
        countsIn(text).some((each) => each.number === number && each.word.includes(word)),
      ),
    // 1 is not the start of 12, as "cam" is of "camera".
    (text: string) => numbersIn(typed).every((number) => numbersIn(text).some((each) => +each === +number)),
  ];
  for (const isLike of likenesses) {
    const item = found.find(({ name }) => isLike(name)) ?? found.find(({ label }) => label && isLike(label));
    if (item) return item;
  }
  return found[0];
}

export const isEnter = (event: KeyboardEvent): boolean =>
  event.key === "Enter" && !event.ctrlKey && !event.metaKey;

/** Enter in the box picks the best match, and Shift+Enter all that are found, where several can be picked. */
export function useFinder<Item extends Endpoint>(
  noun: string,
  all: Item[],
  pick?: (item: Item) => void,
  pickAll?: (items: Item[]) => void,
): Finder<Item> {
  const [query, setQuery] = useState("");
  const [site, setSite] = useState("");
  const input = useRef<HTMLInputElement>(null);
  const found = useMemo(() => search(all, query, site), [all, query, site]);
  const longest = useMemo(() => all.reduce((most, { name }) => Math.max(most, name.length), 0), [all]);
  const sites = useMemo(() => [...new Set(all.map((each) => each.site))].filter(Boolean), [all]);
  if (site && !sites.includes(site)) setSite(""); // a change to the plant has renamed or emptied it

  function press(event: KeyboardEvent): void {
    if (isEnter(event)) {
      const best = bestMatch(found, query);
      if (event.shiftKey && pickAll && found.length > 0) pickAll(found);
      else if (best) pick?.(best);
    }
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
