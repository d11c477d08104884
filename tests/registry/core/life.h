// The rig, with what befalls a take.
#pragma once

#include "tests/registry/core/operations.h"

namespace fabric::test {

class Life : public Operations {
 protected:
  void cut_off(const std::string& node) {
    tap = [id = process(node)](ProcessId from, ProcessId to, std::string_view) {
      return from != id && to != id;
    };
  }
  // It still says that it is ready for a salvo, as if it were cut off just after that.
  void cut_off_but_for_arming(const std::string& node) {
    tap = [id = process(node)](ProcessId from, ProcessId to, std::string_view bytes) {
      return (from != id && to != id) || is_of_arming(bytes);
    };
  }
  void heal() {
    tap = {};
    run(1500ms);
  }
  void lose(const std::string& source, Nanos length = 700ms) {
    Fault loss{.kind = FaultKind::essence_loss, .start = sim.now(), .targets = {process("in")}};
    loss.flows = route("mon1", source).flows;
    loss.end = sim.now() + length;
    sim.inject(loss);
    run(60ms);  // so that the loss has reached the frames being output, and has not yet been reported
  }
  std::string take(const std::string& source, std::optional<Nanos> in = {}, const std::string& user = "ada") {
    SalvoRequest request = by(user, {route("mon1", source)});
    if (in) request.frame = frame_in(*in);
    EXPECT_EQ(submit(request)->outcome, Outcome::accepted);
    return request.id;
  }
  // Without waiting for its answer.
  void post(const SalvoRequest& request, std::optional<ProcessId> via = {}) {
    const ProcessId replica = via ? *via : leader();
    on(replica, [=, this](LocalTime now) { registry(replica).submit(now, request, [](const Answer&) {}); });
  }
  TakeState state(const std::string& id, std::size_t route = 0) { return lookup(id)->routes.at(route).state; }

  // Such as "cam1>cam2" for each level, in brackets unless it aired.
  std::vector<std::string> as_run(const std::string& id) {
    const Answer answer = lookup(id);
    std::vector<std::string> levels;
    for (const LevelChange& change : answer->routes.at(0).levels) {
      const std::string text = (change.from == kKeepFlow ? "?" : plant.source_of(change.from).name) + ">" +
                               plant.source_of(change.to).name;
      levels.push_back(change.aired ? text : "(" + text + ")");
    }
    return levels;
  }
  // One every 10 ms, to the leader, without waiting for their answers.
  void keep_sending(Nanos length, const std::function<SalvoRequest()>& next) {
    for (const TrueTime end = sim.now() + length; sim.now() < end; run(10ms))
      on(leader(), [this, via = leader(), request = next()](LocalTime now) {
        registry(via).submit(now, request, [](auto) {});
      });
  }
  std::uint64_t fired() { return counter(process("out1"), "takes_fired"); }
};

class SavedSalvo : public Life {
 protected:
  SalvoRequest fire(const std::string& first) {
    submit(by("ada", {}, ask::Save{.name = "wall", .routes = "[]"}));
    run(20ms);
    SalvoRequest request = by("ada", {route("mon1", first), route("mon2", "cam2")},
                              ask::Fire{"wall", registry(leader()).library()->find("wall")->revision()});
    request.require_all = true;
    return request;
  }
};

}  // namespace fabric::test
