// Every region's destinations, and a salvo across any of them. The other views show one region, by its own ids.
import { useMemo, useState } from "react";
import { EVERY_REGION, LAMP_LIFE_MS, type Lamp } from "../model/regions";
import { apiPath } from "../model/salvos";
import { STATUSES } from "../model/status";
import { useKeys, usePoll, useSession } from "../parts/hooks";
import { Badge } from "../parts/Shape";
import "../styles/regions.css";

const MOST_SHOWN = 200; // of a region's destinations, and of the sources that are offered

const playing = ({ active }: Lamp): string => [...new Set(Object.values(active).filter(Boolean))].join(", ");

function Region({
  name,
  rows,
  filter,
  chosen,
  choose,
}: {
  name: string;
  rows: Lamp[];
  filter: string;
  chosen: Record<string, string>;
  choose: (destination: string, source: string) => void;
}): React.JSX.Element {
  const { plant, mayTake } = useSession();
  const found = rows.filter(
    (row) => chosen[row.name] || row.name.toLowerCase().includes(filter.toLowerCase()),
  );
  return (
    <section data-region={name}>
      <h2>
        {name}
        {name === plant.region && <small> (this replica’s)</small>}
        {STATUSES.map((status) => {
          const count = rows.filter((row) => row.status === status).length;
          return count > 0 && <Badge key={status} status={status} text={`${count} ${status}`} />;
        })}
      </h2>
      <table>
        <tbody>
          {found.slice(0, MOST_SHOWN).map((row) => (
            <tr key={row.name} data-name={row.name}>
              <td>
                <b>{row.name}</b>
              </td>
              <td title={row.reason}>
                <Badge status={row.status} />
              </td>
              <td>{playing(row)}</td>
              <td>
                <input
                  list="every-source"
                  aria-label={`Next source for ${row.name}`}
                  disabled={!mayTake}
                  value={chosen[row.name] ?? ""}
                  onChange={(event) => choose(row.name, event.target.value)}
                />
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {found.length > MOST_SHOWN && (
        <p className="empty">{found.length - MOST_SHOWN} more: search for them.</p>
      )}
    </section>
  );
}

export function Regions(): React.JSX.Element {
  const session = useSession();
  const { plant } = session;
  const [filter, setFilter] = useState("");
  const [typed, setTyped] = useState("");
  const [chosen, setChosen] = useState<Record<string, string>>({});
  const [requiresAll, setRequiresAll] = useState(true);
  const [last, setLast] = useState<string>();
  const [busy, setBusy] = useState(false);
  const lamps = usePoll<Lamp[]>(apiPath("destinations"), 300, EVERY_REGION);
  const rows = lamps.isNewer(LAMP_LIFE_MS)
    ? (lamps.current ?? [])
    : (lamps.last ?? []).map((row): Lamp => ({ ...row, status: "stale" }));
  const routes = Object.entries(chosen).flatMap(([destination, source]) =>
    source ? [{ destination, source }] : [],
  );
  const known = usePoll<{ name: string }[]>(apiPath("sources"), 30_000, EVERY_REGION).last;
  const offered = useMemo(
    () =>
      (known ?? [])
        .map(({ name }) => name)
        .filter((name) => name.toLowerCase().includes(typed.toLowerCase()))
        .slice(0, MOST_SHOWN),
    [known, typed],
  );

  async function send(
    title: string,
    path: string,
    body: Record<string, unknown>,
  ): Promise<string | undefined> {
    setBusy(true);
    const verdict = await session.change(title, { path, body, region: EVERY_REGION });
    setBusy(false);
    return verdict.outcome === "accepted" ? verdict.id : undefined;
  }

  async function take(): Promise<void> {
    if (busy || routes.length === 0) return;
    const id = await send("Take across regions", apiPath("salvos"), {
      routes,
      require: requiresAll ? "all" : "any",
    });
    if (id === undefined) return;
    setLast(id);
    setChosen((now) => (now === chosen ? {} : now));
  }

  async function undo(): Promise<void> {
    if (await send("Undo across regions", apiPath("undo"), { salvo: last })) setLast(undefined);
  }

  useKeys({ "Ctrl+Enter": () => void take() });
  const choose = (destination: string, source: string) => {
    setTyped(source);
    setChosen({ ...chosen, [destination]: source });
  };
  return (
    <main className="regions">
      <header>
        <input
          aria-label="Destinations"
          placeholder="Destinations"
          onChange={(event) => setFilter(event.target.value)}
        />
        <label>
          <input
            type="checkbox"
            checked={requiresAll}
            onChange={(event) => setRequiresAll(event.target.checked)}
          />{" "}
          All or nothing
        </label>
        <button disabled={busy || routes.length === 0} onClick={() => void take()}>
          Take {routes.length}
        </button>
        <button disabled={busy || last === undefined} onClick={() => void undo()}>
          Undo it
        </button>
      </header>
      <datalist id="every-source">
        {offered.map((name) => (
          <option key={name}>{name}</option>
        ))}
      </datalist>
      <div>
        {plant.regions?.map((name) => (
          <Region
            key={name}
            rows={rows.filter((row) => row.region === name)}
            {...{ name, filter, chosen, choose }}
          />
        ))}
      </div>
    </main>
  );
}
