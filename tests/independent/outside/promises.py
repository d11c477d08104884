"""Holds the record to the manual, and counts the cases of each statement."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict

from ..record import FRAME, MS, SECOND, Json, instant_of
from .frames import Frame
from .senders import NAMES, SAMPLES

UNROUTED = 2  # the mark of a node that has just started
REPORTS = 5500 * MS  # ffmpeg sends them 5 s apart
SETTLING = 3 * SECOND  # for a restarted node or sender to play again
# A stall of the host, or of its disk, breaks these too.
TIMING = (
    "P5 no frame is lost while its own node and source are well",
    "P6 a router's loss costs no frame",
    "merged twins lose no frame",
    "a fallback plays only for a failed route",
    "the as-run log has a cut that a kill followed",
    "the check read every frame",
)


class Promises:
    def __init__(self, record: dict[str, list[Json]], outputs: dict[str, list[Frame]]) -> None:
        self.record, self.outputs = record, outputs
        self.cases: Counter[str] = Counter()
        self.broken: dict[str, list[str]] = defaultdict(list)
        self.began = record["began"][0]["time"]
        self.rings: dict[str, list[list[Frame]]] = defaultdict(list)
        for name, frames in outputs.items():
            self.rings[name.partition("@")[0]].append(frames)
            self.contents(name, frames)
            self.losses(name, frames)
        for check in (self.salvos, self.activations, self.bookings, self.status, self.twins, self.as_run):
            check()
        self.expect("no process ends by itself", not record["ended"], self.began, record["ended"])

    def expect(self, statement: str, holds: object, when: int, *detail: object) -> None:
        self.cases[statement] += 1
        if not holds:
            self.broken[statement].append(f"{(when - self.began) / SECOND:.2f} s: {detail}")

    def between(self, destination: str, start: int, end: int) -> list[Frame]:
        return [
            frame
            for ring in self.rings[destination]
            for frame in ring[bisect_left(ring, start, key=due_of):bisect_right(ring, end, key=due_of)]
        ]

    def struck(self, start: int, end: int, *parts: str, but: str = "") -> bool:
        """Whether a fault had a target with one of these in its name, then or shortly before."""
        return any(
            fault["start"] - 200 * MS <= end and start <= fault["healthy"] + SETTLING and fault["kind"] != but
            for fault in self.record["faults"]
            if any(part in target for target in fault["targets"] for part in parts)
        )

    def origin(self, frame: Frame) -> list[str]:
        """The processes that its media comes from."""
        label = frame.labels[0]
        if "cam" in label:
            return [f"{label[:6]}-node{1 + (label[-1] > '2')}"]
        if "spare" in label:
            return [f"gst-{label[:5]}"]
        return [label, "venue1-node1" if label == "ffmpeg-feed" else "venue1-node2"]

    def contents(self, name: str, frames: list[Frame]) -> None:
        for last, frame in zip(frames, frames[1:]):
            here = frame.due, name, frame
            self.expect("frame numbers only grow", frame.number > last.number, *here)
            for label, mark, content, place in zip(frame.labels, frame.marks, frame.contents, frame.places):
                if mark:
                    self.expect("P3 a marked level is blank", content == "blank", *here)
                elif "cam" in label:
                    right = (content, place) == (label, frame.number)
                    self.expect("P2 a camera's level is that frame of it", right, *here)
                else:
                    right = content == label or "spare" in label and content in NAMES[2:]
                    self.expect("a foreign level is its sender's, bit for bit", right, *here)
            if not frame.is_clean():
                continue
            self.expect("P2 both levels are of one source", len(set(frame.contents)) == 1, *here)
            if frame.contents[0] in NAMES:
                limit = 144 if frame.contents[0].startswith("ffmpeg") else 1  # by reports; by timestamps
                apart = abs(frame.places[0] - frame.places[1])
                self.expect("P3 foreign sound is in step with its picture", apart <= limit, *here)
                self.expect("P3 a foreign frame says assumed", frame.alignment == 2, *here)
                if last.is_clean() and last.contents == frame.contents and last.number + 1 == frame.number:
                    steps = [new - old for new, old in zip(frame.places, last.places)]
                    self.expect("no foreign sample is lost or repeated", steps == [SAMPLES] * 2, *here, last)

    def losses(self, name: str, frames: list[Frame]) -> None:
        node, lost, waiting_until = name.partition("@")[2], 0, 0
        for last, frame in zip(frames, frames[1:]):
            here = frame.due, name, frame
            lost = lost + 1 if frame.marks[0] else 0
            if frame.labels != last.labels or frame.marks[0]:
                waiting_until = frame.due + REPORTS
            elif frame.is_clean():
                waiting_until = 0
            if self.struck(frame.due, frame.due, node, but="cut_control"):
                continue
            self.expect("the check read every frame", not frame.after_unread, *here)
            whole = frame.number == last.number + 1 and frame.is_clean()
            if "-tx" in name:
                self.expect("a fallback plays after three lost frames", lost <= 3, *here)
                route = self.origin(frames[0])
                if frame.fallback:
                    self.expect("a fallback is the one named", frame.labels == ["venue2-cam4"] * 2, *here)
                    failed = self.struck(frame.due - 9 * SECOND, frame.due, *route)  # its longest wait is 8 s
                    self.expect("a fallback plays only for a failed route", failed, *here)
            if self.struck(frame.due, frame.due, *self.origin(frame)):
                continue
            if frame.contents[0].startswith("ffmpeg") and frame.due < waiting_until:
                # An input that has just begun to listen mutes sound until its sender's first reports.
                if "spare" in frame.labels[0] or self.struck(frame.due - REPORTS, frame.due, "venue1-node1"):
                    whole = frame.number == last.number + 1
            if self.struck(frame.due, frame.due, "-red", "-blue"):
                self.expect("P6 a router's loss costs no frame", whole, *here)
            else:
                self.expect("P5 no frame is lost while its own node and source are well", whole, *here)

    def salvos(self) -> None:
        takes: dict[str, list[tuple[int, str]]] = defaultdict(list)
        for call in self.record["salvos"]:
            reply, final = call["reply"], call["final"]
            same = final.get("outcome") == reply["outcome"]
            self.expect("P1 an answer outlasts every crash", same, call["sent"], reply, final)
            for asked, first, last in zip(call["body"]["routes"], reply["routes"], final.get("routes", [])):
                if first["state"] == "rejected":
                    stays = last["state"] == "rejected"
                    self.expect("P5 a rejected take stays so", stays, call["sent"], last)
                elif last["state"] == "accepted" and not last.get("replaced"):
                    kept = last["frame"] == first["frame"] or last.get("renamed")
                    self.expect("P1 a take keeps its frame, or says not", kept, call["sent"], first, last)
                    takes[asked["destination"]].append((last["frame"], asked["source"]))
        for name, timeline in takes.items():
            timeline.sort(key=lambda take: take[0])
            for ring in self.rings[name]:
                for frame in ring:
                    index = bisect_right(timeline, frame.number, key=lambda take: take[0])
                    take = timeline[index - 1] if index else (0, ring[0].labels[0])
                    # A twin sends nothing of what it marks, and the promises are of the two merged.
                    if UNROUTED not in frame.marks and ("twin" not in name or not frame.marks[0]):
                        right = frame.labels == [take[1]] * 2
                        self.expect("P2 a frame is of its take", right, frame.due, name, take, frame)

    def activations(self) -> None:
        calls: dict[str, list[Json]] = defaultdict(list)
        for call in self.record["activations"]:
            calls[call["destination"]].append(call)
        for desk, mine in calls.items():
            allowed = {"venue2-cam2"}
            for call, until in zip(mine, [each["sent"] for each in mine[1:]] + [1 << 63]):
                sent, code = call["sent"], call["codes"][0]
                alike = (code == 200) == (call["codes"][1] == 200)
                self.expect("IS-05 takes or refuses a whole destination", alike, sent, call)
                if code == 200:
                    allowed = {call["source"]}
                    self.expect("IS-05 /active follows a 200", call.get("active_agrees", True), sent, call)
                elif code in (0, 504):
                    allowed.add(call["source"])
                for frame in self.between(desk, call["answered"] + FRAME, until):
                    right = set(frame.contents) <= allowed | {"blank"}
                    self.expect("IS-05 plays what was answered, and no other", right, frame.due, call, frame)
                for fault in self.record["faults"]:
                    if fault["kind"] == "cut_control" and call["node"] in fault["targets"]:
                        if fault["start"] + SECOND < sent < fault["end"] - 200 * MS:
                            self.expect("P5 a node that is cut off refuses IS-05", code == 503, sent, call)

    def bookings(self) -> None:
        for call in self.record["bookings"]:
            if call["reply"]["outcome"] != "accepted":
                continue
            body, final = call["body"], call["final"]
            self.expect("P1 a booking outlasts every crash", "routes" in final, call["sent"], call)
            name, source = body["routes"][0]["destination"], body["routes"][0]["source"]
            start, end = instant_of(body["start"]), instant_of(body["end"])
            then, node = body["then"], f"{name[:5]}-node2"
            for edge, when, old, new in (("start", start, then, source), ("end", end, source, then)):
                step = final["routes"][0][edge] if "routes" in final else {}
                if step.get("state") == "cut":
                    cut = instant_of(step["time"])
                    if not self.struck(cut, cut, node):
                        seen = [frame.labels[0] for frame in self.between(name, cut - FRAME, cut)]
                        self.expect("a booking cut when it says", seen[-1:] == [new], cut, name, step, seen)
                if not self.struck(start - 3 * SECOND, when, node, "registry", "venue1-node", "feed"):
                    seen = [frame.labels[0] for frame in self.between(name, when - FRAME, when)]
                    self.expect("a booking cuts on its frame", seen == [old, new], when, name, step, seen)

    def status(self) -> None:
        for listing in self.record["listings"]:
            sent, answered = listing["sent"], listing["answered"]
            for row in listing["rows"]:
                if row["status"] == "live":
                    wanted = [row["wanted"]["video"], row["wanted"]["audio"]]
                    recent = self.between(row["name"], sent - 3 * SECOND, answered + FRAME)
                    true = any(frame.is_clean() and frame.labels == wanted for frame in recent)
                    self.expect("P4 live was output within 3 s", true, sent, row)
                    if "cam" not in wanted[0]:
                        self.expect("P4 foreign is never proven", row["alignment"] != "proven", sent, row)
                for fault in self.record["faults"]:
                    long_dead = fault["struck"] + 12 * SECOND < sent < fault["end"]
                    if long_dead and row["node"] in fault["targets"]:
                        self.expect("P4 a dead node's outputs are stale", row["status"] == "stale", sent, row)
        for row in self.record["last_listing"]:
            clean = all(ring[-1].is_clean() for ring in self.rings[row["name"]])
            well = clean and row["status"] in ("live", "failed") and row["protection"] == "both"
            self.expect("every output recovers", well, self.began, row)

    def twins(self) -> None:
        for name, rings in self.rings.items():
            if len(rings) == 2:
                copies = defaultdict(list)
                for frame in rings[0] + rings[1]:
                    copies[frame.number].append(frame)
                for number in range(rings[0][0].number + 2, rings[0][-1].number - 2):
                    clean = [frame for frame in copies[number] if frame.is_clean()]
                    when = rings[0][0].due + (number - rings[0][0].number) * FRAME
                    if len(clean) == 2:
                        same = (clean[0].contents, clean[0].places) == (clean[1].contents, clean[1].places)
                        self.expect("twins play the same", same, when, name, clean)
                    if not self.struck(when - 5 * SECOND, when, "venue1-node", "feed"):
                        self.expect("merged twins lose no frame", clean, when, name, copies[number])

    def as_run(self) -> None:
        lines = {(line["destination"], line["frame"], line["to"]) for line in self.record["as_run"]}
        resumed = [line for line in self.record["as_run"] if line["result"] == "resumed"]
        gaps = [
            (instant_of(line["since"]), instant_of(line["time"]))
            for line in self.record["as_run"]
            if line["result"] == "missing"
        ]
        for name, rings in self.rings.items():
            for ring in rings:
                for last, frame in zip(ring, ring[1:]):
                    changed = last.labels != frame.labels and last.number + 1 == frame.number
                    if not changed or UNROUTED in last.marks + frame.marks:
                        continue
                    if "twin" in name and (last.marks[0] or frame.marks[0]):
                        continue
                    listed = (name, frame.number, frame.labels[0]) in lines
                    if not listed and self.struck(frame.due, frame.due, f"{name[:5]}-node") and any(
                        (line["destination"], line["to"]) == (name, frame.labels[0]) for line in resumed
                    ):
                        self.expect("the as-run log has a cut that a kill followed", False, frame.due, name)
                    elif "-tx" not in name:
                        self.expect("the as-run log has each cut", listed, frame.due, name, frame)
                    elif not any(start <= frame.due <= end for start, end in gaps):
                        self.expect("the as-run log has each fallback", listed, frame.due, name, frame)

    def report(self) -> str:
        lines = []
        for statement, count in sorted(self.cases.items()):
            wrong = self.broken.get(statement, [])
            word = "held" if not wrong else "missed" if statement in TIMING else "BROKEN"
            lines.append(f"{word:6} {len(wrong):5} of {count:7}  {statement}")
            lines += [f"    {each[:500]}" for each in wrong[:2]]
        return "\n".join(lines)


def due_of(frame: Frame) -> int:
    return frame.due
