import { useMemo, useState } from "react";
import { contentAlarms, networkAlarms, outputAlarms, overbookingAlarms } from "./model/alarms";
import { bookingAlarms } from "./model/bookings";
import { changed } from "./model/changes";
import { gatewayAlarms } from "./model/gateways";
import { hostAlarms } from "./model/hosts";
import { EVERY_REGION, regionAlarms, type Lamp } from "./model/regions";
import { apiPath } from "./model/salvos";
import { Boundary } from "./parts/Boundary";
import { Dialog } from "./parts/Dialog";
import { Banners, Counts, HouseClock, Registry, StandingNotice } from "./parts/Header";
import { useKeys, usePoll, useSession } from "./parts/hooks";
import { Identity } from "./parts/Identity";
import { Veil } from "./parts/Veil";
import { AsRun } from "./views/AsRun";
import { Bookings } from "./views/Bookings";
import { Clocks } from "./views/Clocks";
import { MapView } from "./views/MapView";
import { Multiviewer } from "./views/Multiviewer";
import { Panel } from "./views/Panel";
import { Regions } from "./views/Regions";
import { SalvoView } from "./views/SalvoView";
import { Saved } from "./views/Saved";
import { StatusWall } from "./views/StatusWall";

const VIEWS = {
  panel: Panel,
  salvos: SalvoView,
  saved: Saved,
  status: StatusWall,
  multiviewer: Multiviewer,
  map: MapView,
  clocks: Clocks,
  "as-run": AsRun,
  bookings: Bookings,
  regions: Regions,
};
const NAMES = Object.keys(VIEWS) as (keyof typeof VIEWS)[];

const KEYS = {
  "1 to 9, 0": "Change the view",
  "D, S": "Search destinations, or sources",
  Enter: "Pick the one that is plainly meant, and move on",
  "Shift+Enter, Ctrl+A": "Select every destination found",
  "Arrows, Space": "Move in a list; add to the selection",
  "V, A, X": "Switch video, audio or data off and on, for a breakaway",
  "T, C": "Type a time to take at; check the routes",
  "Ctrl+Enter": "Take",
  "N, U": "Save the preset under a name; undo your last salvo",
  "M, L": "Monitor the selected destinations; lock or unlock them",
  K: "In Status, acknowledge the selected destination's failed take",
  L: "On the map, choose a link",
  "Escape, Delete": "Clear the selection; clear the preset",
};

function Help({ close }: { close: () => void }): React.JSX.Element {
  return (
    <Dialog title="Keys" close={close}>
      <dl className="keys">
        {Object.entries(KEYS).map(([key, meaning]) => (
          <div key={key}>
            <dt>{key}</dt>
            <dd>{meaning}</dd>
          </div>
        ))}
      </dl>
    </Dialog>
  );
}

export function App(): React.JSX.Element {
  const { plant, rows, thirdParties, network, notices, catalog } = useSession();
  const [helping, setHelping] = useState(false);
  const names = NAMES.filter((name) => name !== "regions" || plant.regions);
  const silent = usePoll<Lamp[]>(plant.regions ? `${apiPath("nodes")}?status=stale` : "", 1000, EVERY_REGION);
  const shown = names.find((name) => location.hash === `#${name}`) ?? "panel";
  const View = VIEWS[shown];
  const ofOutputs = useMemo(() => outputAlarms(plant, rows, thirdParties), [plant, rows, thirdParties]);
  const ofLinks = overbookingAlarms(useSession().feed.snapshot?.reply.overbooked);
  const ofSources = contentAlarms(useSession().feed.snapshot?.reply.content_alarms);
  const ofGateways = gatewayAlarms(useSession().records.gateways.current);
  const ofNetwork = [...hostAlarms(useSession().records.hosts.current), ...networkAlarms(plant, network)];
  const ofBookings = bookingAlarms(useSession().records.bookings.current);
  const alarms = [
    ...regionAlarms(silent.last),
    ...ofOutputs,
    ...ofSources,
    ...ofBookings,
    ...ofLinks,
    ...ofGateways,
    ...ofNetwork,
  ].sort((a, b) => a.severity.localeCompare(b.severity));
  const show = (name: string) => () => {
    location.hash = name;
    changed();
  };
  useKeys({
    ...Object.fromEntries(names.map((name, index) => [(index + 1) % 10, show(name)])),
    "?": () => setHelping(true),
  });

  return (
    <>
      <header className="top">
        <h1>
          <img src="icon.svg" alt="" />
          <span title={plant.name}>{[plant.name, plant.region].filter(Boolean).join(" · ")}</span>
        </h1>
        <nav>
          {names.map((name) => (
            <a key={name} href={`#${name}`} aria-current={name === shown}>
              {name}
              {name === "status" && alarms[0] && <em className={alarms[0].severity}>{alarms.length}</em>}
            </a>
          ))}
        </nav>
        <Counts />
        <HouseClock />
      </header>
      <Banners />
      <StandingNotice />
      {/* These two hold nothing by number, so a change to the plant need not interrupt typing. */}
      <Boundary key={shown === "panel" || shown === "saved" ? shown : shown + catalog.tag}>
        <View alarms={alarms} />
      </Boundary>
      <footer className="bottom">
        <Registry />
        <p className="notice" role="status" title={notices.passing}>
          {notices.passing}
        </p>
        <Identity />
        <button onClick={() => setHelping(true)}>
          Keys <kbd>?</kbd>
        </button>
      </footer>
      {helping && <Help close={() => setHelping(false)} />}
      <Veil />
    </>
  );
}
