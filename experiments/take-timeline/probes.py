#!/usr/bin/env python3
"""Puts probes into the source along a salvo's path (`add`), or takes them out again (`remove`)."""

import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
MARK = "  // PROBE"

# The file, "<" or ">" for before or after the first line that has the text, the text, and the probe.
PROBES = [
    ("lab/drill/clients.cpp", ">", "void Clients::operate(",
     'probe::begin("lab"); if (request.body.size() > 5000) probe::note("due", (harness_.now() - due) / '
     "1us);"),
    ("lab/drill/clients.cpp", ">", "void Clients::ask(",
     'probe::begin("lab"); if (request.body.size() > 5000) probe::note("due", (harness_.now() - due) / '
     "1us);"),
    ("lab/judge/time_takes.cpp", ">", "const TakeOnFloor& take =",
     'if (Salvo moved = salvo; getenv("FABRIC_PLANS")) { fprintf(stderr, "TAKE %s %zu %.2f %.2f %.2f '
     '%ld", take.id.c_str(), take.routes, take.take_ms, take.floor_ms, take.frame_ms, '
     "epoch_ns(salvo.due) / 1000); for (const ProcessId id : hearing.plant.replicas) { moved.sent_from ="
     ' id; fprintf(stderr, " %u:%.2f", id, to_ms(floors.of(moved))); } fputs("\\n", stderr); }'),
    ("src/registry/planning/cut_scheduler.cpp", ">", "const auto [cut, last_cut] =",
     'if (PlantTime ready{}, order{}; getenv("FABRIC_PLANS")) { for (const auto& [node, party] : '
     "parties) { ready = std::max(ready, party.ready); order = std::max(order, party.in_order); } "
     'fprintf(stderr, "PLAN %s %zu %u %u", request.id.c_str(), parties.size(), hinted.by, '
     "context_.self); for (const PlantTime at : {hinted.at, context_.time(), steps.entry, steps.media, "
     'steps.held_back, order, ready, cut, last_cut}) fprintf(stderr, " %ld", '
     'epoch_ns(context_.io.true_time(context_.now) + (at - context_.time())) / 1000); fputs("\\n", '
     "stderr); }"),
    ("src/app/launch/process.cpp", ">", "start_log(options.name",
     "probe::begin(options.name);"),
    ("src/web/http/session.cpp", ">", "buffer_.commit(size);",
     'if (size > 5000) probe::note("first bytes");'),
    ("src/web/api/handlers.cpp", "<", "= read_salvo(call",
     'if (call.request.body.size() > 5000) probe::note("read");'),
    ("src/web/api/handlers.cpp", ">", "= read_salvo(call",
     'if (request.routes.size() > 100) probe::note("resolved");'),
    ("src/web/api/handlers.cpp", "<", "io_.post([&taker = taker_, request",
     'if (request.routes.size() > 100) probe::note("posted");'),
    ("src/registry/core/request_tracker.cpp", ">", "void RequestTracker::submit(",
     'if (request.routes.size() > 100) probe::note("at the desk");'),
    ("src/registry/core/request_tracker.cpp", ">", "context_.channel.send(leader, message)",
     'if (request.routes.size() > 100) probe::note("forwarded");'),
    ("src/registry/planning/publisher.cpp", "<", "  send_head_starts(",
     'if (request.routes.size() > 100) probe::note("starts begun");'),
    ("src/registry/planning/publisher.cpp", ">", "  send_head_starts(",
     'if (request.routes.size() > 100) probe::note("starts sent");'),
    ("src/registry/core/leader.cpp", "<", "Plan plan = planner_.plan(",
     'if (errand.request->routes.size() > 100) probe::note("planning");'),
    ("src/registry/planning/cut_scheduler.cpp", ">", "Hinted hinted = earlier",
     'if (request.routes.size() > 100) probe::note("checked");'),
    ("src/registry/planning/cut_scheduler.cpp", "<",
     "const FrameNumber frame = request.frame.value_or(earliest)",
     'for (const auto& [what, at, margin] : {std::tuple("entry forecast", steps.entry, '
     'steps.entry_margin.safe), {"media forecast", steps.media, steps.media_margin.safe}}) if '
     "(request.routes.size() > 100) probe::note(what, (at - context_.time()) / 1us, margin / 1us);"),
    ("src/registry/planning/cut_scheduler.cpp", "<", "found.typical = std::max(found.typical, 0ns)",
     'probe::note(probe::name(steps.routes, step, " m").c_str(), '
     "context_.lateness.of_salvos(context_.steady(), step, steps.routes).safe / 1us, "
     "margin_for_stalls(stalls, frame) / 1us);"),
    ("src/registry/evidence/lateness.cpp", "<", "const Slowness slowness = of_node(now, node);",
     'probe::note(probe::name(routes, step, "").c_str(), late / 1us, epoch_ns(forecast) / 1000 % '
     "1000000000);"),
    ("src/registry/core/leader.cpp", "<", "propose_salvo(errand, std::move(plan), false)",
     'if (errand.request->routes.size() > 100) probe::note("planned");'),
    ("src/registry/core/leader.cpp", "<", "return context_.log->propose(",
     'if (entry.salvo().flows_size() > 100) probe::note("proposed");'),
    ("src/registry/log/local_log.cpp", "<", "storage.write(job->batch)",
     "if (!job->batch.entries.empty() && job->batch.entries.back().data->size() > 1500) "
     'probe::note("writing");'),
    ("src/registry/log/local_log.cpp", ">", "storage.write(job->batch)",
     "if (!job->batch.entries.empty() && job->batch.entries.back().data->size() > 1500) "
     'probe::note("synced");'),
    ("src/registry/core/replica_log.cpp", ">", "if (!entry.parse(",
     'if (entry->salvo().flows_size() > 100) probe::note("applying");'),
    ("src/registry/core/replica_log.cpp", "<", "publisher_.push(",
     'if (entry->salvo().flows_size() > 100) probe::note("applied");'),
    ("src/registry/core/replica_log.cpp", ">", "publisher_.push(",
     'if (entry->salvo().flows_size() > 100) probe::note("pushed");'),
    ("src/node/agent/agent.cpp", ">", "void Agent::on_hint(",
     'if (hint.destinations_size() > 4) probe::note("hint");'),
    ("src/node/agent/agent.cpp", ">", "void Agent::on_push(",
     'if (push.forecast().routes() > 100) probe::note("push");'),
    ("src/app/roles/head_starts.cpp", ">", "void HeadStarts::on_word(",
     'probe::note("head start", start.ByteSizeLong());'),
    ("src/mesh/forwarder.cpp", ">", "void Forwarder::on_message(",
     'if (message.wants_size() > 0) probe::note("joins", message.wants_size(), port);'),
    ("src/app/roles/router_role.cpp", ">", "Run> runs, bool live) {",
     'if (!live) probe::note("backfill", runs.size(), port);'),
    ("src/app/roles/node_role.cpp", ">", "[&](std::span<const Run> runs, bool live) {",
     'if (!live) probe::note("backfill", runs.size(), port);'),
    ("src/node/agent/arrivals.cpp", ">", "watch.fetched = now;",
     "if (watch.awaited.empty() && watch.forecast && watch.forecast->routes() > 100) "
     'probe::note("fetched");'),
    ("src/host/runtime/lull.h", ">", "void note(",
     'if (getenv("FABRIC_TRY")) length_ = std::array<Nanos, 3>{600us, 250us, 0us}[probe::turn(3)];'),
    ("src/host/runtime/loop.cpp", "<", "if (!running_) return later;",
     'if (const Nanos took = true_now() - woke; took > 300us) probe::note("long step", took / 1us);'),
]


def rewrite(name: str, add: bool) -> None:
    path = ROOT / name
    before = path.read_text()
    lines = [line for line in before.splitlines() if not line.endswith(MARK)]
    for file, side, text, probe in PROBES if add else []:
        found = [at for at, line in enumerate(lines) if text in line and not line.endswith(MARK)]
        if file == name and found:
            lines.insert(found[0] + (side == ">"), probe + MARK)
        elif file == name:
            print(f"{name} no longer has: {text}")
    if add:
        lines.insert(0, f'#include "{HERE / "probe.h"}"{MARK}')
    if (after := "\n".join(lines) + "\n") != before:
        path.write_text(after)


if __name__ == "__main__":
    for each in {probe[0] for probe in PROBES}:
        rewrite(each, sys.argv[1] == "add")
