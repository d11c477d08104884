/** A `routeText`. A breakaway's other sources take a second line, so that a long first name cannot hide them. */
export function RouteLines({ text }: { text: string }): React.JSX.Element {
  const [first, ...others] = text.split(/(?<= · )/);
  return (
    <>
      {first}
      {others.length > 0 && <br />}
      {others.join("")}
    </>
  );
}
