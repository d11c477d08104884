// Who the plant takes this page's operator for.
import { useEffect, useState } from "react";
import { changed } from "../model/changes";
import { apiPath } from "../model/salvos";
import type { Me } from "../model/users";
import { Users, UserTable } from "../views/Users";
import { Dialog } from "./Dialog";
import { usePoll, useSession } from "./hooks";

function signOut(): undefined {
  sessionStorage.removeItem("token");
  location.reload();
}

export function Identity(): React.JSX.Element {
  const { replicas, catalog } = useSession();
  const { operator } = replicas;
  const [shown, setShown] = useState<"me" | "users">();
  const me = usePoll<Me>(catalog.rank ? apiPath("me") : "", 2000).last;
  useEffect(() => {
    operator.me = me?.own_token ? me : undefined;
    changed();
  }, [operator, me]);
  const close = () => setShown(undefined);
  return (
    <>
      {catalog.rank === "admin" && <button onClick={() => setShown("users")}>Users</button>}
      {operator.me ? (
        <button className="me" title="Your limits" onClick={() => setShown("me")}>
          {operator.name}
        </button>
      ) : (
        <input
          aria-label="Your name"
          placeholder="Your name"
          onKeyDown={(event) => event.key === "Enter" && event.currentTarget.blur()}
          title={`On record as ${operator.name}`}
          value={operator.typed}
          onChange={(event) => {
            operator.typed = event.target.value;
            changed();
          }}
        />
      )}
      {shown === "users" && <Users close={close} />}
      {shown === "me" && operator.me && (
        <Dialog title="Sign out" close={close} submit={signOut}>
          <UserTable users={[operator.me]} />
        </Dialog>
      )}
    </>
  );
}
