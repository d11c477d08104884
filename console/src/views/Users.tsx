// For an administrator: the named people and panels, to add and revoke.
import { useState, type ReactNode } from "react";
import { apiPath, complaint, type Change } from "../model/salvos";
import { plantTime } from "../model/time";
import { newToken, type Rights, type User } from "../model/users";
import { Dialog, type Field } from "../parts/Dialog";
import { usePoll, useSession } from "../parts/hooks";
import "../styles/users.css";

const HEADINGS = ["Name", "Rank", "Sources", "Destinations", "Overrides", "Expires"];
const HOUR_MS = 3_600_000;

export function UserTable<Row extends Rights>({
  users,
  more,
}: {
  users: Row[];
  more?: (user: Row) => ReactNode;
}): React.JSX.Element {
  const { clock } = useSession();
  return (
    <div className="users">
      <table>
        <thead>
          <tr>
            {HEADINGS.map((heading) => (
              <th key={heading}>{heading}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {users.map((user) => (
            <tr key={user.name} data-name={user.name}>
              <td>
                <b>{user.name}</b>
              </td>
              <td>{user.rank}</td>
              <td>{user.sources.join(", ")}</td>
              <td>{user.destinations.join(", ")}</td>
              <td>{user.may_override ? "yes" : "no"}</td>
              <td>{user.expires ? clock.dateAndTime(plantTime(user.expires)) : "never"}</td>
              {more?.(user)}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

export function Users({ close }: { close: () => void }): React.JSX.Element {
  const session = useSession();
  const list = usePoll<User[]>(apiPath("admin", "users"), 2000);
  const [revoking, setRevoking] = useState<string>();
  const [adding, setAdding] = useState(false);
  const [made, setMade] = useState<{ name: string; token: string }>();

  async function send(title: string, change: Change): Promise<string | undefined> {
    const verdict = await session.change(title, change);
    await list.refresh();
    return complaint(verdict);
  }

  async function enrol(field: Field): Promise<string | undefined> {
    const name = field("name");
    const patterns = (key: string) => (field(key) || "*").split(",").map((each) => each.trim());
    const now = session.feed.reckonedTime;
    if (now === undefined) return "The plant's time is not known.";
    if (list.last?.some((user) => user.name.toLowerCase() === name.toLowerCase() && user.status === "active"))
      return `There is a user called ${name} already.`;
    const { token, hash } = await newToken();
    const body = {
      token_sha256: hash,
      rank: field("rank"),
      sources: patterns("sources"),
      destinations: patterns("destinations"),
      may_override: field("override") !== "",
      expires: field("hours") ? `${Math.floor((now + Number(field("hours")) * HOUR_MS) / 1e3)}:0` : null,
    };
    const refusal = await send(`Enrol ${name}`, {
      method: "PUT",
      path: apiPath("admin", "users", name),
      body,
    });
    if (!refusal) setMade({ name, token });
    return refusal;
  }

  if (revoking) {
    const title = `Revoke ${revoking}`;
    const revoke = () => send(title, { method: "DELETE", path: apiPath("admin", "users", revoking) });
    return (
      <Dialog key="revoke" title={title} close={() => setRevoking(undefined)} submit={revoke}>
        <p>Their access ends at once, and their scheduled takes are cancelled. Their locks stay.</p>
      </Dialog>
    );
  }
  if (adding) {
    return (
      <Dialog key="enrol" title="Enrol" close={() => setAdding(false)} submit={enrol}>
        <input name="name" aria-label="Name" placeholder="Name, with no space" required />
        <select name="rank" aria-label="Rank" defaultValue="operator">
          {["viewer", "operator", "admin"].map((rank) => (
            <option key={rank}>{rank}</option>
          ))}
        </select>
        <input name="sources" aria-label="Sources" placeholder="Sources, such as cam*; empty for all" />
        <input name="destinations" aria-label="Destinations" placeholder="Destinations; empty for all" />
        <input
          name="hours"
          type="number"
          min="1"
          max="99999"
          aria-label="Hours"
          placeholder="Hours until it expires; empty for never"
        />
        <label>
          <input type="checkbox" name="override" /> May override locks
        </label>
      </Dialog>
    );
  }
  const actions = (user: User) => (
    <>
      <td>{[user.status, user.panel && `panel at ${user.panel}`].filter(Boolean).join(", ")}</td>
      <td>
        {user.status !== "revoked" && (
          <button type="button" onClick={() => setRevoking(user.name)}>
            Revoke
          </button>
        )}
      </td>
    </>
  );
  return (
    <Dialog key="list" title="Users" close={close}>
      <button type="button" onClick={() => setAdding(true)}>
        Enrol a person
      </button>
      {made && (
        <p className="warn">
          Give {made.name} this token. It is shown only now: <code className="token">{made.token}</code>
        </p>
      )}
      {list.last?.length ? (
        <UserTable users={list.last} more={actions} />
      ) : (
        <p>{list.emptyText("Nobody is enrolled.")}</p>
      )}
    </Dialog>
  );
}
