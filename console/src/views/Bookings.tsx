// One day's bookings on a timeline, with a row for each destination.
import { useState } from "react";
import { dayAfter, isOpen, lanesOf, type Booking, type Step } from "../model/bookings";
import { describeRoute } from "../model/preset";
import { apiPath, complaint, type Change } from "../model/salvos";
import { plantTime } from "../model/time";
import { Dialog, type Field } from "../parts/Dialog";
import { classes, usePoll, useSession } from "../parts/hooks";
import "../styles/bookings.css";

const HOUR_MS = 3_600_000;
const percent = (share: number): string => `${share * 100}%`;

type Send = (title: string, change: Change) => Promise<string | undefined>;

function Terms({ booking, day }: { booking?: Booking; day: string }): React.JSX.Element {
  const time = (name: "start" | "end", label: string, usual: string) => (
    <label>
      {label}{" "}
      <input
        name={name}
        type="datetime-local"
        step="1"
        defaultValue={booking?.[`local_${name}`].slice(0, 19) ?? `${day}T${usual}`}
        required
      />
    </label>
  );
  return (
    <>
      {time("start", "Start", "12:00")}
      {time("end", "End", "14:00")}
      <input
        name="then"
        aria-label="Then"
        placeholder="The source that follows; empty to disconnect"
        defaultValue={booking?.then ?? ""}
      />
      <input
        name="description"
        aria-label="Description"
        placeholder="Description"
        defaultValue={booking?.description}
      />
    </>
  );
}

/** A time that was not edited is left out, since the field has neither its fraction nor its offset. */
function termsIn(field: Field, old?: Booking): Record<string, unknown> {
  const edited = (name: "start" | "end") =>
    old?.[`local_${name}`].slice(0, 19) === field(name).padEnd(19, ":00") ? undefined : field(name);
  return {
    start: edited("start"),
    end: edited("end"),
    then: field("then") || null,
    description: field("description"),
  };
}

function NewBooking({ day, send, close }: { day: string; send: Send; close: () => void }): React.JSX.Element {
  const routes = [...useSession().preset.routes.values()];
  const book = (field: Field) =>
    send(`Book ${field("name")}`, {
      method: "PUT",
      path: apiPath("bookings", field("name")),
      body: { ...termsIn(field), routes, new: true },
    });
  if (routes.length === 0) {
    return (
      <Dialog title="Book" close={close}>
        <p>First preset its routes on the panel, without taking them.</p>
      </Dialog>
    );
  }
  return (
    <Dialog title="Book" close={close} submit={book}>
      <input name="name" aria-label="Name" placeholder="Name" required />
      <Terms day={day} />
      <p className="booked-routes">
        {routes.map((route) => `${route.destination} ← ${describeRoute(route)}`).join("\n")}
      </p>
    </Dialog>
  );
}

function Details({ booking, send }: { booking: Booking; send: Send }): React.JSX.Element {
  const { clock } = useSession();
  const [asking, setAsking] = useState<"change" | "cancel">();
  const close = () => setAsking(undefined);
  const path = apiPath("bookings", booking.name);
  const step = ({ state, time, reason }: Step) =>
    [state, time && `at ${clock.timecode(plantTime(time))}`, reason && `(${reason})`]
      .filter(Boolean)
      .join(" ");
  const change = (field: Field) =>
    send(`Change ${booking.name}`, {
      method: "PUT",
      path,
      body: { ...termsIn(field, booking), override: field("override") !== "" },
    });
  const cancel = (field: Field) =>
    send(`Cancel ${booking.name}`, {
      method: "DELETE",
      path: field("override") ? `${path}?override=true` : path,
    });
  const override = (
    <label>
      <input type="checkbox" name="override" /> Override, if you are not {booking.owner}
    </label>
  );
  return (
    <section className="booking-details">
      <header>
        <h2>{booking.name}</h2>
        <small className="grow">
          {booking.status} · {booking.owner} · {clock.dateAndTime(plantTime(booking.start))} to{" "}
          {clock.dateAndTime(plantTime(booking.end))} · then {booking.then ?? "disconnected"}{" "}
          {booking.cancelled_by && `· cancelled by ${booking.cancelled_by}`} {booking.description}
        </small>
        {isOpen(booking) && <button onClick={() => setAsking("change")}>Change</button>}
        {isOpen(booking) && <button onClick={() => setAsking("cancel")}>Cancel booking</button>}
      </header>
      {booking.trouble && <p className="warn">{booking.trouble}</p>}
      <div className="booked-routes">
        <table>
          <tbody>
            {booking.routes.map((route) => (
              <tr key={route.destination}>
                <th>{route.destination}</th>
                <td>{describeRoute({ ...route.levels, destination: route.destination })}</td>
                <td>Start: {step(route.start)}</td>
                <td>End: {step(route.end)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      </div>
      {asking === "change" && (
        <Dialog title={`Change ${booking.name}`} close={close} submit={change}>
          <Terms booking={booking} day="" />
          {override}
        </Dialog>
      )}
      {asking === "cancel" && (
        <Dialog title={`Cancel ${booking.name}`} close={close} submit={cancel}>
          <p>{booking.status === "booked" ? "It gives up its time." : "Its routes go off air at once."}</p>
          {override}
        </Dialog>
      )}
    </section>
  );
}

function Day({
  day,
  now,
  choose,
}: {
  day: string;
  now: number;
  choose: (day?: string) => void;
}): React.JSX.Element {
  const session = useSession();
  const { clock, plant } = session;
  const [from, to] = [clock.startOfDay(day), clock.startOfDay(dayAfter(day, 1))];
  const list = usePoll<Booking[]>(`${apiPath("bookings")}?since=${from / 1e3}&until=${to / 1e3}`, 1000);
  const [shown, setShown] = useState<string>();
  const [adding, setAdding] = useState(false);
  const send: Send = async (title, change) => {
    const verdict = await session.change(title, change);
    if (verdict.outcome === "accepted" && verdict.reason)
      session.notices.insist(`${title}: ${verdict.reason}.`);
    await list.refresh();
    return complaint(verdict);
  };
  const lanes = lanesOf(list.last ?? [], from, to);
  const chosen = list.last?.find(({ name }) => name === shown);
  const at = (time: number) => ({ left: percent((time - from) / (to - from)) });
  const hours = Array.from({ length: Math.ceil((to - from) / HOUR_MS) }, (_, hour) => from + hour * HOUR_MS);
  return (
    <main className="bookings">
      <section>
        <header>
          <h2>Bookings</h2>
          <small className="grow">Times are {plant.time_zone}.</small>
          <button aria-label="The day before" onClick={() => choose(dayAfter(day, -1))}>
            ‹
          </button>
          <input
            type="date"
            aria-label="Day"
            value={day}
            max="2199-12-31"
            onChange={(event) => choose(event.target.value || undefined)}
          />
          <button aria-label="The day after" onClick={() => choose(dayAfter(day, 1))}>
            ›
          </button>
          <button onClick={() => choose()}>Today</button>
          <button className="primary" onClick={() => setAdding(true)}>
            Book the preset
          </button>
        </header>
        <div className="day">
          <div className="lane hours">
            <b />
            <div>
              {hours.map((hour) => (
                <time key={hour} style={at(hour)}>
                  {clock.timecode(hour).slice(0, 2)}
                </time>
              ))}
            </div>
          </div>
          {lanes.map(([destination, bars], place) => (
            <div className="lane" key={place} data-name={destination}>
              <b title={destination}>{destination}</b>
              <div style={{ backgroundSize: `${percent(HOUR_MS / (to - from))} 100%` }}>
                {bars.map(({ booking, left, width }) => (
                  <button
                    key={booking.name}
                    className={classes("bar", `is-${booking.status}`, booking.trouble && "troubled")}
                    style={{ left: percent(left), width: percent(width) }}
                    title={`${booking.name}: ${booking.trouble ?? booking.status}`}
                    aria-pressed={booking === chosen}
                    onClick={() => setShown(booking.name)}
                  >
                    {booking.name}
                  </button>
                ))}
                {from <= now && now < to && <i style={at(now)} />}
              </div>
            </div>
          ))}
          {lanes.length === 0 && (
            <p className="empty">{list.refusal ?? list.emptyText("Nothing is booked on this day.")}</p>
          )}
        </div>
      </section>
      {chosen && <Details key={chosen.name} booking={chosen} send={send} />}
      {adding && <NewBooking day={day} send={send} close={() => setAdding(false)} />}
    </main>
  );
}

export function Bookings(): React.JSX.Element {
  const { clock, feed } = useSession();
  const [chosen, setChosen] = useState<string>();
  const now = feed.reckonedTime;
  const today = now === undefined ? undefined : clock.day(now);
  if (now === undefined || !today) return <p className="empty">The plant&apos;s date is not known.</p>;
  return <Day day={chosen ?? today} now={now} choose={setChosen} />;
}
