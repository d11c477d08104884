"""What the recorded faults mean for each process and frame."""

from .record import MS, SECOND, STARTING, Fault, Record

HALTS = ("kill", "old_disk", "pause")
STEPS = ("clock_step", "clock_jump", "clock_blip", "joint_step")
SLOW_DISKS = ("slow_disk", "stalled_disk")
LONGEST_BLIP = 100 * MS
CORES = ["core-red", "core-blue"]
CUTS = ("isolate", "cut_control", "cut_sending")


def without_quorum(record: Record, name: str, faults: list[Fault]) -> bool:
    """Whether these faults, acting together, leave the process with no two-way contact with a quorum."""
    halted = {target for fault in faults if fault.kind in HALTS for target in fault.targets}
    reachable = set(record.named("registry")) - halted
    for fault in faults:
        if fault.kind in CUTS:
            reachable = {other for other in reachable if (other in fault.targets) == (name in fault.targets)}
    return name in halted or 2 * len(reachable) < len(record.named("registry"))


def is_of_registry(record: Record, fault: Fault) -> bool:
    return all(record.roles.get(target) == "registry" for target in fault.targets)


def is_of_one_plane(record: Record, fault: Fault) -> bool:
    return fault.kind not in STEPS and all(record.roles.get(target) == "router" for target in fault.targets)


def harms_media(record: Record, fault: Fault, nodes: set[str]) -> bool:
    """Whether the fault may cost frames on a route that runs between these nodes."""
    if fault.kind == "essence_loss":
        return any(nodes & set(record.sources[target.split("/")[0]]) for target in fault.targets)
    if fault.kind in ("clock_blip", "joint_step"):  # a node whose routers step has only slipped links
        nodes = nodes | {f"{node.split('-')[0]}-{plane}" for node in nodes for plane in ("red", "blue")}
    if fault.kind in ("isolate", "overload"):  # an added node loses its site's routers
        nodes = nodes | {f"{node.split('-')[0]}-red" for node in nodes}
    harmful = (*HALTS, "isolate", "overload", "starve", *STEPS)
    return fault.kind in harmful and bool(nodes & set(fault.targets))


def until_routed(record: Record, fault: Fault) -> Fault:
    """A node that starts with no quorum in reach plays black, so its kill lasts until there is one."""
    node = fault.targets[0]
    if fault.kind != "kill" or all(node != each.node for each in record.destinations.values()):
        return fault
    others = [other for other in record.during(fault.end, fault.latest) if other is not fault]
    if not without_quorum(record, node, others):
        return fault
    barring = [other for other in others if is_of_registry(record, other) or other.kind in CUTS]
    return fault._replace(latest=max(each.latest for each in [fault, *barring]))


def died_about(record: Record, name: str, start: int, end: int) -> bool:
    """Whether the destination's node was killed too soon after this span to report it, or was starting."""
    destination = record.destinations[name]
    node = destination.node
    for run in (run for run in record.outputs[name] if STARTING in run.marks):
        if destination.due(run.first) <= end and start < destination.due(run.last) + SECOND:
            return True
    for fault in (each for each in record.faults if each.targets == [node]):
        if fault.kind == "kill" and start < fault.latest + SECOND:
            unheard = without_quorum(record, node, record.during(end, end + SECOND))
            if fault.earliest < end + (6 if unheard else 1) * SECOND:  # no cut lasts over 5 s
                return True
    return False


def aftermath(record: Record, start: int, end: int) -> list[Fault]:
    """The faults that acted in this span, or so shortly before that the plant may still be recovering."""
    return record.during(start - 3 * SECOND, end)
