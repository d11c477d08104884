"""The statements that are checked, and the count of cases for and against each."""

from collections import Counter, defaultdict
from collections.abc import Callable

# These hold however slow the machine is.
ALWAYS = {
    "P1 remembered": "after an acknowledgement, no look-up or resend denies the salvo",
    "P1 same_answer": "all answers about one id agree on its outcome, its frame and its rejected routes",
    "P1 looked_up": "after a timeout or `unknown`, a look-up gives the outcome",
    "P1 id_reuse": "an id on record is refused with other contents",
    "P1 applied": "an accepted route plays on the frame last named, unless a later take replaced it",
    "P1 wanted": "a confirmed read shows every change that was acknowledged and due before it",
    "P1 cut_once": "a salvo cuts a destination once, however often it is sent",
    "P2 named_cut": "every change of source is on a frame named for a take that asked for it",
    "P2 whole": "a take switches all its essences on one frame",
    "P2 in_order": "a take never replaces a later one",
    "P2 naming": "the salvo's frame is the one asked for, and each route's is the first due from then",
    "P2 intact": "frames go forward, and hold the named source's bytes, or blanks under a mark",
    "P2 require": "a bad route is rejected alone, or with all the others under `require: all`",
    "P2 cause": "a route rejected as unknown, drained, past, out of reach or for another's sake was so",
    "P2 past": "a frame that is past is rejected",
    "P2 withdrawn": "with its node in reach, a take that failed or was cancelled 1 s ahead never fires",
    "P2 put_back": "a withdrawn take that fired is put back on a frame that the history names",
    "P2 has_media": "a take that is not forced never cuts to a level of which nothing came",
    "P2 forced": "a forced take never ends as `failed`",
    "P2 settles": "in the end every destination plays its last accepted take",
    "P3 aligned": "unmarked essences are within one sample in true capture time",
    "P3 two_clocks": "the same, where they come from two clocks",
    "P3 stepped": "the same, around a clock's blip or a step of several together",
    "P3 marks": "a clock mark is never on the picture, nor on a route with one clock unless it jumped",
    "P3 plays": "routes with two clocks are not muted throughout",
    "P4 live": "`live` means that the wanted sources were output, unmarked, within 3 s",
    "P4 quorum": "a replica that is cut off, or whose read is unconfirmed, shows nothing `live`",
    "P4 stale": "a node dead for 12 s is `stale`, and so are its destinations",
    "P4 stale_soon": "a process is `stale` after 4 s of silence, and a destination after 2 s",
    "P4 listed": "every process and destination is in every list",
    "P4 recovers": "after the faults every replica shows every destination `live`, on both planes",
    "P4 failed": "a destination whose last take failed is `failed`",
    "P4 cleared": "it is so only then, and until another take or an acknowledgement",
    "P4 degraded": "a destination whose ring keeps losing frames is not `live`",
    "P4 is04": "IS-04 lists no node that has been dead for 12 s, nor its receivers",
    "P4 is04_back": "in the end it lists them all again",
    "P4 dated": "no confirmed tick, and no salvo, is dated after its own arrival",
    "P4 history": "in the end the history agrees with the look-up, and what it says never cut never did",
    "P5 rejects": "a route to a node that has been cut off for 1 s is not accepted",
    "P5 never_fires": "a rejected take or a dry run never fires",
    "P5 keeps_routes": "a node drops its routes only when it restarts",
    "P6 shown": "protection is not `both` once a plane has had no path for 3 s",
    "P6 lossy": "nor once a plane has lost packets for 2 s, however new the route",
    "P6 late": "nor once a plane has been too late for the link offset for 3 s",
    "as-run true": "a line that says a take played has the ring's from, to and frame",
    "as-run meanwhile": "a line that is read during the run is as true of the ring",
    "as-run whole": "every cut in a ring has its line",
    "as-run asked": "a look-up names the source of each level that a take sets, even while it waits",
    "undo played": "an undo goes back to what the ring had before that salvo",
    "cancel no_frame": "a take is given no new frame after its cancel",
    "cancel cut_off": "at a node that is cut off it is `cancelled`, even past its frame, and `unconfirmed`",
    "cancel stops": "a take said to be cancelled, and not `unconfirmed` or `fired`, never cuts",
    "cancel answer": "200 leaves no route standing or `fired`, nor `unconfirmed` past its frame",
    "cancel lasts": "a route that was `cancelled`, or `fired`, stays so",
    "cancel fired": "a take is `fired` only if it cut",
    "cancel settles": "in the end a route is `unconfirmed` only if its node restarted",
    "shed when_full": "a replica with a quorum answers 503 only while 64 requests may be waiting",
    "shed spares": "it still takes cancels and look-ups",
    "shed no_trace": "a request that got 503 spent no id",
    "drain in_use": "a node is never both drained and needed by an accepted take",
    "drain known": "no replica denies an added process that is to be drained",
    "drain enough": "two replicas, or both planes' cores, are never drained together",
    "edit same_answer": "resends and look-ups of a change, lock or drain agree with its first verdict",
    "edit listed": "a confirmed read lists just what the accepted changes have added and not removed",
    "edit plays": "an added destination plays its first route, in a ring of its own",
    "edit ids": "an id never comes to mean another source or destination",
    "edit in_use": "no change removes a source that is routed or being taken, or a locked destination",
    "edit taken_up": "in the end there is one edition for each accepted change, and no process is behind",
    "edit voters": "a replica that replaces another comes to vote, and the other ceases to",
    "edit stops": "a removed process ends",
    "lock rejects": "a route to a locked destination is rejected, unless it overrides",
    "lock holds": "no take that stands changes a destination that has been locked for 1 s",
    "lock lifts": "a route meets a lock only while there is one",
    "lock cancels": "a lock cancels the destination's takes that are over 1 s ahead",
    "lock withdraws": "and those at a node that is cut off; none that missed cuts long after it",
    "wall clock": "a timecode names the frame at which a clock on the wall, in UTC, reads so",
    "warns black": "a take that removes the picture is warned of it",
    "hostile refused": "a hostile request gets an answer, and is not accepted",
    "hostile survived": "after them the replicas start again, and take a salvo",
    "old refuses": "a registry whose disks all went back takes nothing for a node that knows more",
    "old recovers": "it names `fabric recover`, after which it takes salvos again",
    "no crash": "no process ends by itself, or refuses a documented fault",
}
# These also need every process to get a core when it wants one.
TIMELY = {
    "P1 prompt": "a take that missed fires or is replaced within 2 s, or 3 s after a fault",
    "P2 accepts": "a route is rejected for any other cause only near a fault that may explain it",
    "P2 one_frame": "a salvo cuts at one instant everywhere, with no fault or one replica's",
    "P2 cancel": "a take cancelled at shorter notice never fires, if its node was in reach",
    "lock whole": "a lock or cancel before its frame stops all of a salvo that requires all, or none",
    "P3 clean": "with no fault, every frame is clean: there, unmarked and on time",
    "P3 unmutes": "a clock's mute ends within 2 s of the last fault of a clock, router or its nodes",
    "P5 plays_on": "every frame is clean while the registry is down or out of reach",
    "P5 held_fire": "a take that a node held before it was cut off fires on its frame",
    "P6 hitless": "every frame is clean while one router or link is lost",
    "edit hitless": "every frame is clean while the plant is changed",
}


class Verdict:
    def __init__(self, claims: dict[str, str] | None = None) -> None:
        """A trial adds claims of its own, which must always hold and must be met."""
        self.claims = claims or {}
        self.always = self.claims | ALWAYS
        self.cases: Counter[str] = Counter()
        self.failures: Counter[str] = Counter()
        self.evidence: defaultdict[str, list[str]] = defaultdict(list)
        self.notes: Counter[str] = Counter()  # things worth knowing that break no promise
        self.summary: list[str] = []

    def expect(self, statement: str, held: object, evidence: Callable[[], str], cases: int = 1) -> None:
        assert statement in self.always or statement in TIMELY, statement
        self.cases[statement] += cases
        if not held and cases:
            self.failures[statement] += cases
            if len(self.evidence[statement]) < 5:
                self.evidence[statement].append(evidence())

    def broken(self, strict: bool) -> bool:
        unmet = any(not self.cases[claim] for claim in self.claims)
        return unmet or any(strict or statement in self.always for statement in self.failures)

    def report(self) -> str:
        lines = []
        parts = ("Must always hold", self.always, "BROKEN"), ("Timing", TIMELY, "missed")
        for title, statements, word in parts:
            lines.append(f"{title:34}    cases")
            for name, text in statements.items():
                if self.claims and name not in self.claims and not self.cases[name]:
                    continue
                result = f"{word} {self.failures[name]}" if self.failures[name] else "held"
                lines.append(
                    f"  {name:18}{result if self.cases[name] else 'NOT CHECKED':14}"
                    f"{self.cases[name]:9}  {text}"
                )
                lines += [f"      {line}" for line in self.evidence[name]]
        lines += [f"{count} {note}" for note, count in self.notes.items() if count]
        return "\n".join(lines + self.summary)
