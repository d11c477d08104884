// What a search shows, and which of that the operator plainly means. See journal/console-search.md.

interface Named {
  name: string;
  label?: string;
}

const PLAIN_LETTERS = "a b c d e f g h i j k l m n o p q r s t u v w x y z ae oe ss".split(" ");
const alphabet = new Intl.Collator("en", { sensitivity: "base" });

/** Without capitals, accents or wide forms, which not every keyboard has. Unicode does not part ø or ł from its stroke. */
const searchable = (text: string): string =>
  text
    .normalize("NFKD")
    .replace(/[\u0300-\u036f]/g, "")
    .toLowerCase()
    .replace(
      /(?![a-z])\p{Script=Latin}/gu,
      (letter) => PLAIN_LETTERS.find((plain) => alphabet.compare(letter, plain) === 0) ?? letter,
    );

const unpadded = (digits: string): string => digits.replace(/^0+\B/, "");

/** Each number loses its leading zeros and gets a line of its own, so that 07 is found in 007, and not in 070. */
const wholeNumbers = (text: string): string => text.replace(/\d+/g, (digits) => `\n${unpadded(digits)}\n`);

const termsOf = (query: string): string[] => searchable(query).split(/\s+/);

/** What a search looks in. Without the second form, "cam1" would find "cam10", and not "cam010". */
export function wordsOf(text: string): string {
  const written = searchable(text);
  return `${written} ${written.replace(/\d+/g, unpadded)} ${wholeNumbers(written)}`;
}

/** Whether some `wordsOf` have every word of the query. */
export function matcher(query: string): (words: string) => boolean {
  const terms = termsOf(query).map((term) => [term, wholeNumbers(term)]);
  return (words) => terms.every((forms) => forms.some((form) => words.includes(form)));
}

/** A word, a number, or a number with the word before it, which says what it counts. What it lacks is empty. */
interface Part {
  word: string;
  number: string;
}

const partsOf = (text: string): Part[] =>
  [...searchable(text).matchAll(/([\p{L}\p{M}]+)(?:[^\p{L}\p{M}\p{Nd}]*(\p{Nd}+))?|(\p{Nd}+)/gu)].map(
    ([, word = "", counted, alone]) => ({ word, number: unpadded(counted ?? alone ?? "") }),
  );

/** A whole word is closer than its start, and that than its middle. A lone letter counts, as in studio A. */
function wordDistance(typed: string, word: string): number {
  if (typed === word) return 0;
  if (/^\p{Cased}$/u.test(typed)) return Infinity;
  if (word.startsWith(typed)) return 1;
  return word.includes(typed) ? 2 : Infinity;
}

/**
 * The least distance of any way to give each typed word and number one of the name's to itself. A number that is
 * typed alone lies at or after `from`, so "2 1" is not "1 2".
 */
function distance([first, ...rest]: Part[], name: Part[], from = 0): number {
  if (!first) return 0;
  const ways = name.map(({ word, number }, place) => {
    const using = (used: Partial<Part>) =>
      name.map((each, at) => (at === place ? { ...each, ...used } : each));
    if (!first.word)
      return number === first.number && place >= from
        ? distance(rest, using({ number: "" }), place)
        : Infinity;
    const own = wordDistance(first.word, word);
    if (own === Infinity) return own;
    if (!first.number) return own + distance(rest, using({ word: "" }), from);
    // A word with a number of its own takes no other: venue 2 is never venue1-cam2. But park 2 is park-cam2.
    if (!number) return own + 1 + distance([{ ...first, word: "" }, ...rest], using({ word: "" }), place);
    return number === first.number ? own + distance(rest, using({ word: "", number: "" }), from) : Infinity;
  });
  return Math.min(...ways);
}

function distanceTo({ name, label = "" }: Named, parts: Part[]): number {
  // A label often repeats the name's numbers, which must not count twice.
  const words = partsOf(label).map(({ word }) => ({ word, number: "" }));
  return Math.min(distance(parts, [...partsOf(name), ...words]), distance(parts, partsOf(label)));
}

const MOST_PARTS = 6; // of a query that is no whole name, since the ways to fit them multiply

/** The one that fits the query better than any other does. There is none if several fit alike, or nothing is typed. */
export function plainlyMeant<Item extends Named>(found: Item[], query: string): Item | undefined {
  const typed = query.trim();
  if (!typed) return undefined;
  const spellings = [
    (text: string) => text.normalize(),
    searchable,
    (text: string) => wholeNumbers(searchable(text)).replace(/[^\p{L}\p{M}\p{N}\n]/gu, ""),
  ];
  const only = (items: Item[]) => (items.length === 1 ? items[0] : undefined);
  for (const spell of spellings) {
    const wanted = spell(typed);
    for (const key of ["name", "label"] as const) {
      const same = found.filter((each) => each[key] && spell(each[key]) === wanted);
      if (same.length > 0) return only(same);
    }
  }
  const parts = partsOf(typed);
  if (parts.length > MOST_PARTS) return undefined;
  const distances = found.map((each) => distanceTo(each, parts));
  const least = distances.reduce((a, b) => Math.min(a, b), Number.MAX_VALUE);
  return only(found.filter((_, place) => distances[place] === least));
}

/**
 * Of those found, the ones that are spelt as typed, if any are: mon05 is the start of mon0500, and not mon0005.
 * Several words must also fit together, if they do in any: "room 2" is not room1-mon2.
 */
export function blockOf<Item extends Named>(found: Item[], query: string): Item[] {
  const terms = termsOf(query.trim());
  const spelt = found.filter(({ name, label = "" }) => {
    const written = searchable(`${name} ${label}`);
    return terms.every((term) => written.includes(term));
  });
  const block = spelt.length > 0 ? spelt : found;
  const parts = partsOf(query);
  if (terms.length === 1 || parts.length > MOST_PARTS) return block;
  const fitting = block.filter((each) => distanceTo(each, parts) < Infinity);
  return fitting.length > 0 ? fitting : block;
}
