// Numbers and names in sentences, and text as a search sees it.

export const count = (amount: number, noun: string): string =>
  `${amount.toLocaleString("en")} ${noun}${amount === 1 ? "" : "s"}`;

export function listed(names: readonly string[], most = 6): string {
  const more = names.length > most ? ` and ${(names.length - most).toLocaleString("en")} more` : "";
  return names.slice(0, most).join(", ") + more;
}

/** Without capitals or accents, which not every keyboard has. */
export const searchable = (text: string): string =>
  text
    .normalize("NFD")
    .replace(/[\u0300-\u036f]/g, "")
    .toLowerCase();

const unpadded = (digits: string): string => digits.replace(/^0+\B/, "");

/** Each number loses its leading zeros and gets a line of its own, so that 07 is found in 007, and not in 070. */
export const wholeNumbers = (text: string): string =>
  text.replace(/\d+/g, (digits) => `\n${unpadded(digits)}\n`);

/** What a search looks in. Without the second form, "cam1" would find "cam10", and not "cam010". */
export function wordsOf(text: string): string {
  const written = searchable(text);
  return `${written} ${written.replace(/\d+/g, unpadded)} ${wholeNumbers(written)}`;
}

/** Whether some `wordsOf` have every word of the query. */
export function matcher(query: string): (words: string) => boolean {
  const terms = searchable(query)
    .split(/\s+/)
    .map((term) => [term, wholeNumbers(term)]);
  return (words) => terms.every((forms) => forms.some((form) => words.includes(form)));
}
