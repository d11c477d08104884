// Buttons that break a plant which allows it. Every fault ends by itself.
import { useState } from "react";
import { linkName, processName, present } from "../model/plant";
import type { Session } from "../model/session";
import { steady } from "../model/time";
import { useSession } from "./hooks";

interface Fault {
  path: string;
  url?: string;
  promise: string; // what the operator should see
}

export function cutLink({ plant }: Session, id: number): Fault | undefined {
  const link = plant.links[id];
  return (
    link && {
      path: `cut?link=${id}`,
      promise: `Cut ${linkName(plant, link)}. Outputs on two planes lose no frame, and show that they are down to one.`,
    }
  );
}

export function stepClock({ plant }: Session, id: number): Fault | undefined {
  if (id < 0) return undefined;
  return {
    path: `step?process=${id}`,
    promise: `Stepped the clock of ${processName(plant, id)} by 1 ms. Audio from two clocks is muted until it is proven again, never misaligned.`,
  };
}

function killLeader({ plant, feed }: Session): Fault | undefined {
  const leader = plant.replicas.find(({ process }) => feed.snapshot?.reply.leader.includes(process));
  return (
    leader && {
      path: "kill",
      url: leader.url,
      promise: `Killed ${processName(plant, leader.process)}. Pictures play on, another replica leads, and takes still work.`,
    }
  );
}

function busiestLink({ plant, network }: Session): number {
  const rates = plant.links.map((_, id) => network.link(id).rate);
  return rates.indexOf(Math.max(...present(rates)));
}

export function FaultButton({
  text,
  choose,
}: {
  text: string;
  choose: () => Fault | undefined;
}): React.JSX.Element | null {
  const session = useSession();
  const [until, setUntil] = useState(0);
  const left = Math.ceil((until - steady()) / 1e3);

  async function inject(): Promise<void> {
    const fault = choose();
    if (!fault) {
      session.tell("There is nothing to break just now.");
      return;
    }
    const options = { method: "POST", url: fault.url, timeout: 4000 };
    const answer = await session.replicas.ask<{ seconds: number }>(`/console/faults/${fault.path}`, options);
    if (answer?.status !== 200) {
      session.tell(`The fault may not have begun: ${answer?.body.error ?? "no answer"}.`);
      return;
    }
    setUntil(steady() + answer.body.seconds * 1e3);
    session.tell(`${fault.promise} It is put right in ${answer.body.seconds} s.`);
  }

  if (!session.mayBreak) return null;
  return (
    <button className="fault" disabled={left > 0} onClick={() => void inject()}>
      {left > 0 ? `Mends in ${left} s` : text}
    </button>
  );
}

export function Faults(): React.JSX.Element {
  const session = useSession();
  return (
    <>
      <FaultButton text="Kill the leader" choose={() => killLeader(session)} />
      <FaultButton text="Cut a link" choose={() => cutLink(session, busiestLink(session))} />
      <FaultButton
        text="Step a clock"
        choose={() => stepClock(session, present(session.plant.flows)[0]?.node ?? -1)}
      />
    </>
  );
}
