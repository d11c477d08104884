"""Explains every change of source at a destination by a take, and every take by the output."""

from bisect import bisect_left

from .history import Take
from .reach import SLOW_DISKS, aftermath, died_about, harms_media, without_quorum
from .record import ABSENT, CLOCK_SLACK, NEVER, SECOND, STARTING, Record, Run
from .verdict import Verdict

WITHDRAWN = ("cancelled", "failed")
LONGEST_UNMENDED = 7 * SECOND  # from a missed frame to a death that `died_about` ties to it


class Cuts:
    """One destination."""

    def __init__(self, record: Record, name: str, takes: list[Take], verdict: Verdict) -> None:
        self.record, self.name, self.takes, self.verdict = record, name, takes, verdict
        self.destination = record.destinations[name]
        self.runs = [run for run in record.outputs[name] if STARTING not in run.marks]
        self.owners = [[takes[0]] * 3]  # for each run, the take that each level plays

    def where(self, frame: int) -> str:
        return f"{self.name} frame {frame} at {self.record.at(self.destination.due(frame))}"

    def nodes_of(self, take: Take) -> set[str]:
        senders = (self.record.sources.get(source, []) for source in take.levels.values())
        return {self.destination.node}.union(*senders)

    def check(self) -> None:
        for old, new in zip(self.runs, self.runs[1:]):
            self.owners.append(self.explain(old, new))
        for take in self.takes[1:]:
            if take.forced and take.state != "rejected":
                self.verdict.expect("P2 forced", take.state != "failed", lambda: f"{self.name}: {take}")
            if take.state == "accepted":
                self.check_applied(take)
                self.check_held(take)
            elif take.state in WITHDRAWN:
                self.check_withdrawn(take)
            elif take.state == "replaced":
                self.check_taken_over(take)
            else:
                self.verdict.expect(
                    "P5 never_fires", not take.cuts, lambda: f"{self.where(take.cuts[0])}: {take}"
                )
        for level, source in enumerate(self.runs[-1].labels):
            right = {take.levels[level] for take in self.latest(level)}
            self.verdict.expect(
                "P2 settles", source in right, lambda: f"{self.name} plays {source}, not {right}"
            )

    def latest(self, level: int) -> list[Take]:
        takes = [take for take in self.takes if take.state == "accepted" and level in take.levels]
        return [take for take in takes if not any(take.before(other) for other in takes)]

    def restarted(self, old: Run, new: Run) -> bool:
        span = self.destination.due(old.last) - CLOCK_SLACK, self.destination.due(new.first)
        return new.first > old.last + 1 and any(
            fault.kind == "kill" and self.destination.node in fault.targets
            for fault in self.record.during(*span)
        )

    def explain(self, old: Run, new: Run) -> list[Take]:
        before = self.owners[-1]
        owners = [self.attribute(level, old, new) for level in range(3)]
        for level, take in enumerate(owners):
            if take is not before[level] and before[level].state == "accepted":
                self.verdict.expect(
                    "P2 in_order",
                    not take.before(before[level]) or take.state == "rejected",
                    lambda: f"{self.where(new.first)}: {take} replaced {before[level]}",
                )
        for take in {take for take, previous in zip(owners, before) if take is not previous}:
            # A put-back after a withdrawn take, or resuming after a restart, is not a second cut.
            displaced = [was for owner, was in zip(owners, before) if owner is take and was is not take]
            if any(was.state not in WITHDRAWN for was in displaced):
                if not (take.cuts and self.restarted(old, new)):
                    take.cuts.append(new.first)
                    self.verdict.expect(
                        "P1 cut_once",
                        len(take.cuts) == 1,
                        lambda: f"{self.where(new.first)}: {take} cut on {take.cuts}",
                    )
            if new.first == old.last + 1 and take.cuts == [new.first] and not take.forced:
                self.check_media(take, old, new, owners)
            whole = all(
                new.labels[level] == source
                or not owners[level].before(take)
                or self.retaken(take, level, new)
                for level, source in take.levels.items()
            )
            self.verdict.expect(
                "P2 whole", whole, lambda: f"{self.where(new.first)}: {new.labels} after {take}"
            )
        return owners

    def retaken(self, take: Take, level: int, run: Run) -> bool:
        """Whether a later take had this level by then, unseen, since it asked for what was playing."""
        return any(
            other.state == "accepted"
            and not other.replaced
            and take.place < other.place
            and other.frame <= run.first
            and other.levels.get(level) == run.labels[level]
            for other in self.takes
        )

    def check_media(self, take: Take, old: Run, new: Run, owners: list[Take]) -> None:
        # Takes on one frame fire together, so a forced one may bring the others with it.
        if not any(other.forced and new.first in other.named for other in self.takes):
            changed = [n for n in take.levels if owners[n] is take and new.labels[n] != old.labels[n]]
            self.verdict.expect(
                "P2 has_media",
                not any(new.marks[level] == ABSENT for level in changed),
                lambda: f"{self.where(new.first)}: {take} cut to {new}",
            )

    def attribute(self, level: int, old: Run, new: Run) -> Take:
        """The take that put this source on the level."""
        owner, source = self.owners[-1][level], new.labels[level]
        asked = [
            take
            for take in self.takes
            if take.levels.get(level) == source and take.sent < self.destination.due(new.first) + CLOCK_SLACK
        ]
        named = [
            take
            for take in asked
            if take.state != "rejected" and any(old.last < frame <= new.first for frame in take.named)
        ]
        if source == old.labels[level]:  # a take of the source that already plays changes only the owner
            return next(
                (
                    take
                    for take in reversed(named)
                    if take.state == "accepted"
                    and not take.replaced
                    and old.last < take.frame <= new.first
                    and owner.before(take)
                ),
                owner,
            )
        if not named and owner.state in WITHDRAWN and not self.restarted(old, new):
            frames = self.record.put_backs.get(self.name, [])
            self.verdict.expect(
                "P2 put_back",
                any(old.last < frame <= new.first for frame in frames),
                lambda: f"{self.where(new.first)}: {owner} was put back, but the history names {frames}",
            )
        if not named and (owner.state in WITHDRAWN or self.restarted(old, new)):
            named = [take for take in asked if take.state == "accepted" and take.place <= new.first]
        self.verdict.expect(
            "P2 named_cut",
            named,
            lambda: f"{self.where(new.first)}: level {level} went from "
            f"{owner} to {source}, last asked for by {asked[-1] if asked else 'nobody'}",
        )
        # Where several takes of this source fit, the ring cannot tell them apart, so the answers do.
        fitting = [take for take in named if take.state == "accepted" and not take.replaced] or named
        return max(fitting, key=lambda take: take.place) if named else (asked or [owner])[-1]

    def index_at(self, frame: int) -> int:
        """The run that holds the frame, or else the next."""
        return min(bisect_left(self.runs, frame, key=lambda run: run.last), len(self.runs) - 1)

    def index_of_start(self, take: Take) -> int:
        """The run in which it must play: the first after a restart, if its node died with it unmended."""
        index, due = self.index_at(take.frame), self.destination.due(take.frame)
        result = self.record.results.get(take.salvo, {}).get(self.name)
        if (take.cuts and take.cuts[0] <= take.frame) or result not in ("resumed", "unconfirmed"):
            return index
        later = range(max(index, 1), len(self.runs))
        restarts = (each for each in later if self.restarted(self.runs[each - 1], self.runs[each]))
        first = next(restarts, None)
        if first is None or self.destination.due(self.runs[first - 1].last) > due + LONGEST_UNMENDED:
            return index
        return first if died_about(self.record, self.name, due, due) else index

    def check_applied(self, take: Take) -> None:
        index = self.index_of_start(take)
        shown, owners = self.runs[index].labels, self.owners[index]
        missing = [
            level
            for level, source in take.levels.items()
            if shown[level] != source
            and (owners[level].before(take) or owners[level].state != "accepted")
            and not self.plays_by_put_back(take, level, index)
            and not self.is_covered_unread(take, level, index)
        ]
        replaced = self.replaced_at(take, missing)

        def evidence() -> str:
            return f"{self.where(take.frame)} shows {shown}, not {take}"

        # Nearly every take is followed by another in the end, so a late one counts only if a look-up says so.
        prompt = replaced < self.recovered_at(take)
        self.verdict.expect("P1 applied", prompt or (take.replaced and replaced < NEVER), evidence)
        self.verdict.expect("P1 prompt", prompt, evidence)
        if missing and not take.replaced and self.runs[index].first <= take.frame:
            self.verdict.notes["takes were replaced after a miss, yet no look-up says so"] += 1

    def is_covered_unread(self, take: Take, level: int, index: int) -> bool:
        """Its frame was not read, and a later take that was cancelled had fired by the next that was."""
        run, owner = self.runs[index], self.owners[index][level]
        return run.unread_before and take.frame < run.first and owner.fired and not owner.before(take)

    def plays_by_put_back(self, take: Take, level: int, index: int) -> bool:
        """A cancelled take that fired may have won this one's frame. What follows must then be this one."""
        winner = self.owners[index][level]
        following = next((each[level] for each in self.owners[index:] if each[level] is not winner), None)
        return winner.fired and winner.place == take.place and not winner.before(take) and following is take

    def replaced_at(self, take: Take, levels: list[int]) -> int:
        """When later takes had asked for all these levels, after which one that missed need not fire."""
        later = [
            other
            for other in self.takes
            if other is not take and other.state == "accepted" and not other.before(take)
        ]
        return max(
            (
                min((other.sent for other in later if level in other.levels), default=NEVER)
                for level in levels
            ),
            default=0,
        )

    def recovered_at(self, take: Take) -> int:
        """When the plant should have been able to name a new frame for it."""
        recovered, nodes = self.destination.due(take.frame) + 2 * SECOND, self.nodes_of(take)
        for fault in sorted(aftermath(self.record, take.sent, NEVER), key=lambda fault: fault.earliest):
            if fault.earliest >= recovered:
                break
            acting = self.record.during(fault.start, fault.start)
            if harms_media(self.record, fault, nodes) or without_quorum(
                self.record, self.destination.node, acting
            ):
                recovered = max(recovered, fault.latest + 3 * SECOND)
        return recovered

    def out_of_reach(self, start: int, end: int) -> bool:
        faults = aftermath(self.record, start, end)
        return without_quorum(self.record, self.destination.node, faults) or any(
            fault.kind == "delay" for fault in faults
        )

    def surely_absent(self, take: Take) -> bool:
        """Whether its frame was read, and an earlier take's source played on where this one's would show."""
        index = self.index_at(take.frame)
        run, owners = self.runs[index], self.owners[index]
        return run.first <= take.frame and any(
            run.labels[level] != source and owners[level].before(take)
            for level, source in take.levels.items()
        )

    def check_taken_over(self, take: Take) -> None:
        """It never plays, and takes that were under way with it had asked for all its levels."""
        rivals = [
            other
            for other in self.takes
            if other is not take and other.state != "rejected" and take.sent < other.acknowledged
        ]
        asked = {level for other in rivals if other.sent < take.acknowledged for level in other.levels}
        self.verdict.expect(
            "P1 applied", not take.cuts and asked >= set(take.levels), lambda: f"{self.name}: {take}"
        )

    def check_withdrawn(self, take: Take) -> None:
        due = self.destination.due(take.frame)
        if take.fired:
            self.verdict.expect(
                "cancel fired",
                take.cuts or not self.surely_absent(take),
                lambda: f"{self.where(take.frame)}: {take} never cut",
            )
        if not self.out_of_reach(min(take.cancelled, due), due):
            timely = take.state == "failed" or take.cancelled + SECOND < due
            held_up = any(fault.kind in SLOW_DISKS for fault in self.record.during(take.sent, due))
            if timely or not held_up:
                self.verdict.expect(
                    "P2 withdrawn" if timely else "P2 cancel",
                    not take.cuts,
                    lambda: f"{self.where(take.cuts[0])}: {take}",
                )

    def check_held(self, take: Take) -> None:
        due, node = self.destination.due(take.place), self.destination.node
        nodes = self.nodes_of(take)
        if (
            without_quorum(self.record, node, self.record.throughout(due, due))
            and not without_quorum(
                self.record, node, self.record.during(take.sent - SECOND, take.acknowledged + SECOND // 10)
            )
            and not any(harms_media(self.record, fault, nodes) for fault in aftermath(self.record, due, due))
        ):
            index = self.index_at(take.place)
            fired = all(
                self.runs[index].labels[level] == source or self.owners[index][level].place == take.place
                for level, source in take.levels.items()
            )
            self.verdict.expect("P5 held_fire", fired, lambda: f"{self.where(take.place)}: {take}")


def check(record: Record, takes: dict[str, list[Take]], verdict: Verdict) -> None:
    for name, its_takes in takes.items():
        Cuts(record, name, its_takes, verdict).check()
