import { flushSync } from "react-dom";
import { createRoot } from "react-dom/client";
import { App } from "./App";
import { changed } from "./model/changes";
import { Desk } from "./model/desk";
import { complete, type Catalog } from "./model/plant";
import { Replicas } from "./model/replicas";
import { Session } from "./model/session";
import { sleep } from "./model/time";
import { ignoreBlindInput } from "./parts/blind";
import { Dialog, type Field } from "./parts/Dialog";
import { ignoreRepeats } from "./parts/gestures";
import { SessionContext } from "./parts/hooks";
import "./styles/base.css";
import "./styles/parts.css";
import "./styles/views.css";
import "./styles/narrow.css";

const root = createRoot(document.getElementById("console") ?? document.body);
const replicas = new Replicas();

function askForToken(): Promise<void> {
  return new Promise((done) => {
    const submit = (field: Field) => void (replicas.token = field("token"));
    root.render(
      <Dialog key={Math.random()} title="Sign in" close={done} submit={submit}>
        <p>
          {replicas.token
            ? "That is not one of this plant's tokens. It may have been revoked."
            : "This plant needs one of its tokens."}
        </p>
        <input name="token" type="password" aria-label="Token" required />
      </Dialog>,
    );
  });
}

/** A page that is already drawn stays as it is meanwhile, with whatever is being typed in it. */
async function readCatalog(drawn: boolean): Promise<Catalog> {
  for (;;) {
    const answer = await replicas.askAny<Catalog>("/console/catalog", { timeout: 10_000 });
    if (answer?.status === 200) return { ...answer.body, plant: complete(answer.body.plant) };
    if (answer?.status === 401) {
      drawn = false;
      await askForToken();
    } else {
      if (!drawn)
        root.render(<p className="empty">Waiting for the plant: {answer?.body.error ?? "no answer"}.</p>);
      await sleep(500);
    }
  }
}

async function main(): Promise<void> {
  const desk = new Desk(replicas);
  // A change of the hash is announced behind waiting keys, which would then act in the view that the operator has left.
  let hash = location.hash;
  const catchUp = () => {
    if (hash !== location.hash) flushSync(changed);
    hash = location.hash;
  };
  addEventListener("hashchange", catchUp);
  addEventListener("keydown", catchUp, { capture: true });
  addEventListener("pointerdown", catchUp, { capture: true });
  ignoreBlindInput((text) => desk.notices.tell(text));
  ignoreRepeats();
  let catalog = await readCatalog(false);
  for (;;) {
    const session = new Session(catalog, desk);
    document.title = `${catalog.plant.name} · fabric`;
    root.render(
      <SessionContext.Provider value={session}>
        <App />
      </SessionContext.Provider>,
    );
    const stop = session.start();
    await session.feed.run();
    catalog = await readCatalog(true);
    stop();
  }
}

void main();
