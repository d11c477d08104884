#!/usr/bin/env python3
"""Puts probes into the source wherever a take may be held up (`add`), or takes them out (`remove`)."""

import os
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
MARK = "  // PROBE"


def span(what: str, least_ms: float) -> str:
    return f'const tracing::Span span_{what}{{"{what}", {least_ms}}};'


# The file, "<" or ">" for before or after the first line that has the text, the text, and the probe.
PROBES = [
    ("lab/drill/clients.cpp", "<", "  for (const ProcessId replica : plant.replicas) {",
     'tracing::begin("lab");'),
    ("lab/drill/clients.cpp", "<", "  attempt(std::make_shared<",
     'tracing::note("due %.2f %.3f %.30s", tracing::ms(harness_.now() - due), to_seconds(due - begin_), '
     "request.body.c_str());"),
    ("src/app/launch/process.cpp", ">", "start_log(options.name", "tracing::begin(options.name);"),
    ("src/host/runtime/loop.cpp", ">", "TrueTime Loop::step(",
     "std::optional<tracing::Span> span; "
     'if (process_.role != Role::router) span.emplace("step", process_.role == Role::node ? 3 : 1.5);'),
    ("src/host/runtime/loop.cpp", "<", "if (woke - from > kShortestSleep)",
     'if (woke - plan.until > 2ms) tracing::note("woke %.1f @%d", tracing::ms(woke - plan.until), '
     "sched_getcpu());"),
    ("src/host/store/store.cpp", ">", "void write(const log::Batch& batch)", span("write", 2)),
    ("src/host/store/store.cpp", "<", 'run("PRAGMA wal_checkpoint")', span("ckpt", 0)),
    ("src/host/store/as_run_store.cpp", "<", "if (!blocks.empty()) check_room();", span("asrun", 0)),
    ("src/registry/core/replica.cpp", ">", "LocalTime Replica::poll()",
     'tracing::begin("replica"); ' + span("poll", 1.5)),
    ("src/registry/core/replica.cpp", ">", "Replica::status(bool", span("status", 1)),
    ("src/registry/core/replica_messages.cpp", ">", "void Replica::on_report(", span("report", 1)),
    ("src/registry/core/replica_log.cpp", ">", "void Replica::apply(", span("apply", 1)),
    ("src/registry/core/request_forwarder.cpp", ">", "void RequestForwarder::forward(", span("fwd", 1)),
    ("src/registry/core/take_proposer.cpp", ">", "using enum Awaits;", span("consider", 1)),
    ("src/registry/planning/checker.cpp", ">", "Plan Checker::skim(", span("skim", 0)),
    ("src/registry/planning/checker.cpp", ">", "Plan Checker::check_routes(", span("check", 0.7)),
    ("src/registry/planning/head_start.cpp", ">", "void send_head_starts(", span("starts", 0.25)),
    ("src/registry/evidence/lateness.cpp", "<", "const Slowness slowness = of_node(now, node);",
     'if (routes == 1 || routes > 100) tracing::note("came %c%c %ld %.1f", routes == 1 ? \'1\' : \'B\', '
     '"emh"[int(step)], epoch_ns(forecast), tracing::ms(late));'),
    ("src/registry/core/arming.cpp", ">", "void Arming::begin(",
     'tracing::note("arm %s", request->id.c_str());'),
    ("src/registry/evidence/doubts.cpp", ">", "void Doubts::extend(",
     'tracing::note("doubt %.0f", tracing::ms(until.time_since_epoch()));'),
    ("src/registry/planning/cut_scheduler.cpp", ">", "const auto [cut, last_cut] =",
     "const auto in = [&](PlantTime at) { return std::max(tracing::ms(at - context_.time()), -9.); }; "
     'tracing::note("plan %s %zu %c e %.1f %.1f m %.1f %.1f h %.1f %.1f s %.1f c %.1f w %.1f", '
     "request.id.c_str(), steps.routes, armed ? 'A' : hinted.by == context_.self ? 'L' : 'F', "
     "in(steps.entry), tracing::ms(steps.entry_margin.safe), in(steps.media), "
     "tracing::ms(steps.media_margin.safe), in(steps.held_back), tracing::ms(steps.hint_margin.safe), "
     "in(steps.seconded), in(cut), tracing::ms(steps.write_ahead));"),
    ("src/registry/planning/publisher.cpp", ">", "heading.set_behind(",
     'tracing::note("push %s %.1f %d", applied.salvo().result().id().c_str(), heading.behind() / 1e6, '
     "int(late_.contains(revision)));"),
    ("src/node/agent/agent.cpp", "<", "const bool late = frame.due < late_before_;",
     "if (const Nanos by = late_before_ + timing::kLateFrame - frame.due; by > 3500us) "
     'tracing::note("late %.1f %d", tracing::ms(by), int(frame.frame >= line.attention));'),
]


def rewrite(name: str, add: bool) -> None:
    path = ROOT / name
    before = path.read_text()
    lines = [line for line in before.splitlines() if not line.endswith(MARK)]
    for _, side, text, probe in (each for each in PROBES if add and each[0] == name):
        if found := [at for at, line in enumerate(lines) if text in line and not line.endswith(MARK)]:
            lines.insert(found[0] + (side == ">"), probe + MARK)
        else:
            print(f"{name} no longer has: {text}")
    if add:
        lines.insert(0, f'#include "{os.path.relpath(HERE / "trace.h", path.parent)}"{MARK}')
    if (after := "\n".join(lines) + "\n") != before:
        path.write_text(after)


if __name__ == "__main__":
    for file in {probe[0] for probe in PROBES}:
        rewrite(file, sys.argv[1] == "add")
