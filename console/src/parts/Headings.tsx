/** The row above a list, laid out by the same class as the list's rows. */
export function Headings({ columns, names }: { columns: string; names: string[] }): React.JSX.Element {
  return (
    <div className={`columns ${columns} head`}>
      {names.map((name) => (
        <span key={name}>{name}</span>
      ))}
    </div>
  );
}
