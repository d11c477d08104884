"""Shows that the checker can fail: each forgery of a real record must break the statement it aims at."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from . import payload
from .checker import check
from .doctor_cancels import forged_cancels, forged_dates, forged_drains, forged_overload
from .doctor_edits import Forgery, concerned, forged_changes, forged_cuts, forged_locks
from .doctor_truth import forged_as_run, forged_epilogue, forged_health, forged_withdrawals
from .history import Salvo, Take, salvos_of, takes_of
from .record import SECOND, STARTING, Call, Fault, Listing, Record, Run
from .verdict import Verdict


def with_runs(record: Record, name: str, index: int, *runs: Run) -> Record:
    """The record with these runs in place of as many of one destination's."""
    old = record.outputs[name]
    return replace(
        record, outputs=record.outputs | {name: old[:index] + list(runs) + old[index + len(runs):]}
    )


def playing(run: Run, labels: list[str | None]) -> Run:
    return run._replace(labels=labels, payloads=labels)


def with_fault(record: Record, kind: str, targets: list[str]) -> Record:
    """The record with a fault that never happened, which the plant therefore seems to have ignored."""
    fault = Fault(kind, targets, record.began, record.began, record.ended, record.ended)
    return replace(record, faults=[*record.faults, fault])


def with_calls(record: Record, salvo: str, change: Callable[[Call], Call]) -> Record:
    return replace(record, calls=[change(call) if call.id == salvo else call for call in record.calls])


def with_rows(record: Record, name: str, change: Callable[[list[Any]], list[Any]]) -> Record:
    def changed(listing: Listing) -> Listing:
        return listing._replace(rows=listing.rows | {name: change(listing.rows[name])})

    return replace(
        record, listings=[changed(each) if name in each.rows else each for each in record.listings]
    )


def plain_cuts(record: Record, salvos: dict[str, Salvo]) -> Iterator[tuple[str, int, Take]]:
    """Clean, scheduled cuts of every level that were their destination's last, with the new run's index."""
    for name, takes in takes_of(record, salvos).items():
        runs = record.outputs[name]
        for index, (old, new) in enumerate(zip(runs, runs[1:]), 1):
            if (
                old.first < old.last == new.first - 1
                and new.last > new.first + 2
                and not any(old.marks + new.marks)
                and not set(old.labels) & set(new.labels)
                and len(set(new.labels)) == 1
            ):
                yield from (
                    (name, index, take)
                    for take in takes
                    if take.named == {new.first}
                    and take.state == "accepted"
                    and record.destinations[name].due(new.first) > take.acknowledged + 2 * SECOND
                    and list(take.levels.values()) == new.labels
                    and not any(other.place >= take.place for other in takes if other is not take)
                )


def forged_outputs(record: Record, name: str, index: int, take: Take) -> Iterator[Forgery]:
    runs = record.outputs[name]
    old, new = runs[index - 1:index + 1]
    yield "P2 named_cut", with_runs(
        record, name, index - 1, old._replace(last=old.last - 1), new._replace(first=old.last)
    )
    yield "P2 whole", with_runs(record, name, index, playing(new, new.labels[:2] + old.labels[2:]))
    lost = with_runs(record, name, index, *(playing(run, old.labels) for run in runs[index:]))
    yield "P1 applied", lost
    yield "P1 prompt", lost
    yield "P2 settles", lost
    cut = take.acknowledged + SECOND // 5
    cut_off = Fault("cut_control", [record.destinations[name].node], cut, cut, record.ended, record.ended)
    yield "P5 held_fire", replace(lost, faults=[cut_off])
    bounce = with_runs(
        record,
        name,
        index,
        new._replace(last=new.first),
        playing(new._replace(first=new.first + 1, last=new.first + 1), old.labels),
        new._replace(first=new.first + 2),
        *runs[index + 1:],
    )
    yield "P1 cut_once", bounce
    yield "P2 in_order", bounce
    yield "P2 intact", with_runs(record, name, index, new._replace(payloads=["slipped", *new.payloads[1:]]))
    yield "P3 marks", with_runs(record, name, index, new._replace(marks=[6, 0, 0]))
    yield "P5 keeps_routes", with_runs(record, name, index, new._replace(marks=[STARTING] * 3))
    skewed = replace(
        record,
        outputs={
            key: [run._replace(skew=20_900, skew_at_start=20_900) for run in runs]
            for key, runs in record.outputs.items()
        },
    )
    yield "P3 aligned", skewed
    yield "P3 two_clocks", skewed
    yield "P3 stepped", with_fault(skewed, "joint_step", record.named("node"))
    muted = replace(
        record,
        outputs={
            key: [run._replace(marks=[0, 6, 0], payloads=[run.payloads[0], "blank", "blank"]) for run in runs]
            for key, runs in record.outputs.items()
        },
    )
    for statement in ("P3 plays", "P4 live", "P3 clean", "P5 plays_on", "P6 hitless"):
        yield statement, muted
    yield "P3 unmutes", replace(muted, faults=[])


def forged_answers(record: Record, salvo: Salvo) -> Iterator[Forgery]:
    name, last = salvo.body["id"], salvo.calls[-1]

    def lastly(**fields: Any) -> Record:
        return with_calls(record, name, lambda call: call._replace(**fields) if call is last else call)

    def asked(**fields: Any) -> Record:
        return with_calls(record, name, lambda call: call._replace(body=call.body and call.body | fields))

    yield "P1 remembered", lastly(status=404)
    yield "P1 same_answer", lastly(reply=last.reply | {"frame": 1})
    yield "P1 id_reuse", lastly(body=salvo.body | {"force": "other"})
    yield "P1 looked_up", with_calls(record, name, lambda call: call._replace(status=504))
    yield "P5 never_fires", with_calls(
        record, name, lambda call: call._replace(status=503) if call.body else call
    )
    yield "P2 naming", asked(frame=1)
    yield "P2 past", asked(frame=1)
    yield "P2 require", asked(routes=[route | {"data": "no-such-source"} for route in salvo.body["routes"]])
    for statement, state in (("P2 withdrawn", "failed"), ("P2 cancel", "cancelled")):
        routes = [route | {"state": state} for route in last.reply["routes"]]
        yield statement, replace(lastly(reply=last.reply | {"routes": routes}), faults=[])
    for statement, reason in (
        ("P2 cause", 'unknown source "forged"'),
        ("P2 cause", 'its node, "forged", is drained'),
        ("P2 cause", "all routes were required, and another was rejected"),
        ("P2 cause", "frame 1 is past"),
        ("P2 accepts", "the registry has no contact with its node"),
    ):
        routes = [route | {"state": "rejected", "reason": reason} for route in last.reply["routes"]]
        refused = with_calls(record, name, lambda call: call._replace(reply=call.reply | {"routes": routes}))
        yield statement, replace(refused, faults=[])
    split = [*last.reply["routes"], last.reply["routes"][0] | {"frame": 1}]
    yield "P2 one_frame", replace(lastly(reply=last.reply | {"routes": split}), faults=[])


def forged_status(record: Record, name: str) -> Iterator[Forgery]:
    first = record.outputs[name][0].labels
    yield "P1 wanted", with_rows(record, name, lambda row: [*row[:2], *("nothing" for _ in first)])
    yield "P4 recovers", with_rows(record, name, lambda row: ["pending", *row[1:]])
    yield "P4 listed", replace(
        record, listings=[listing._replace(rows={}) for listing in record.listings[:1]]
    )
    yield "P4 quorum", with_fault(record, "isolate", record.named("registry")[:1])
    dead = with_fault(record, "kill", [record.destinations[name].node])
    for statement in ("P4 stale", "P4 stale_soon", "P5 rejects"):
        yield statement, dead
    yield "P6 shown", with_fault(record, "kill", ["core-red"])
    yield "no crash", replace(record, crashes=["a forged crash"])


def damage_unseen(record: Record) -> list[str]:
    """The decoder must refuse a real frame with one bit changed, or with a block of sound repeated."""
    video, audio, data = map(bytes.fromhex, record.sample)
    damaged = [
        (level, good[:at] + bytes([good[at] ^ 1]) + good[at + 1:])
        for level, good in enumerate((video, audio))
        for at in range(0, len(good), 7)
    ]
    damaged += [(1, audio[:96] + audio[:-96]), (2, data[:50] + bytes([data[50] ^ 1]) + data[51:])]
    return ["damaged bytes"] if any(payload.decode(level, bad) for level, bad in damaged) else []


def narrowed(record: Record, chosen: set[str]) -> Record:
    """The part that concerns these destinations and some never switched. It is quick to check."""
    switched = {route["destination"] for call in record.calls for route in call.body.get("routes", [])}
    names = {*chosen, *sorted(set(record.outputs) - switched)[::3]}
    ids = {
        call.id
        for call in record.calls
        if any(route["destination"] in chosen for route in call.body.get("routes", []))
    }
    others = set(record.outputs) - names
    listings = [
        each._replace(rows={key: row for key, row in each.rows.items() if key not in others})
        for each in record.listings
    ]
    return replace(
        record,
        calls=[call for call in record.calls if call.id in ids],
        listings=listings,
        outputs={key: record.outputs[key] for key in names},
        as_run={key: lines for key, lines in record.as_run.items() if key in names},
        results={key: row for key, row in record.results.items() if key in ids},
    )


def unnoticed(whole: Record) -> tuple[int, list[str]]:
    """How many forgeries were tried, and those that the checker let pass."""
    salvos = salvos_of(whole)
    name, index, take = next(plain_cuts(whole, salvos))
    record = narrowed(whole, {name} | concerned(whole))
    honest = check(record)
    forgeries = [
        *forged_outputs(record, name, index, take),
        *forged_answers(record, salvos[take.salvo]),
        *forged_status(record, name),
        *forged_changes(record),
        *forged_locks(record, name, salvos[take.salvo].verdicts[0]),
        *forged_cuts(record),
        *forged_cancels(record, salvos[take.salvo], name),
        *forged_dates(record),
        *forged_overload(record, salvos[take.salvo]),
        *forged_drains(record),
        *forged_withdrawals(record, salvos[take.salvo], name),
        *forged_as_run(record, take.salvo, name),
        *forged_health(record, name),
        *forged_epilogue(record),
    ]
    verdicts: dict[int, Verdict] = {}
    missed = damage_unseen(record)
    for statement, forged in forgeries:
        if id(forged) not in verdicts:
            verdicts[id(forged)] = check(forged)
        if verdicts[id(forged)].failures[statement] <= honest.failures[statement]:
            missed.append(statement)
    return len(forgeries) + 1, missed
