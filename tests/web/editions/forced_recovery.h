// A plant whose one surviving replica lacks some of what the nodes hold, in virtual time.
#pragma once

#include "tests/web/editions/apply.h"

namespace fabric::test {

class ForcedRecovery : public Apply {
 protected:
  void lose_survivor() {
    sim.kill(survivor, true);
    run(2s);
  }

  void lose_the_others(bool restart = true) {
    for (const ProcessId id : {first, second}) sim.kill(id, true);
    if (restart) sim.start(survivor);
    run(4s);
  }

  void lose_every_disk() {
    for (const ProcessId id : plant.replicas) {
      sim.kill(id, true);
      sim.disk(id).erase();
    }
    start(5s);
  }

  std::string change(ProcessId via, const Edits& edits, json::object body = {}) {
    std::string said = verdict(await(order(via, edits, std::move(body))));
    run(1s);
    return said;
  }

  void cut(ProcessId via, const char* destination, const char* source) {
    const json::value reply = await(take(via, destination, source));
    ASSERT_EQ(reply.at("outcome"), "accepted") << reply;
    run(1s);
    EXPECT_EQ(seen_by(via, destination), source);
  }

  std::string seen_by(ProcessId via, const std::string& destination) {
    const json::value row = await(send(via, "GET", "/api/v1/destinations/" + destination));
    return row.at("status") == "live" ? row.at("active").at("video").as_string().c_str() : serialize(row);
  }

  json::value preview(ProcessId via) { return await(send(via, "POST", "/api/v1/admin/recover")); }

  // It must say beforehand that no output changes.
  void recover() {
    const json::value plan = preview(survivor);
    ASSERT_EQ(verdict(plan), "\"preview\"");
    EXPECT_EQ(plan.at("differences"), json::array());
    const std::string target = "/api/v1/admin/recover?confirm=" + serialize(plan.at("log").at("epoch"));
    ASSERT_EQ(verdict(await(send(survivor, "POST", target))), "\"accepted\"");
    run(3s);
  }

  std::string setting(const std::string& key) {
    const SettingPtr held = find_setting(agent(process("out1")).settings(), key);
    return held && held->values_size() > 0 ? held->values().rbegin()->content() : "";
  }

  const ProcessId first = process("reg1");
  const ProcessId second = process("reg2");
  const ProcessId survivor = process("reg3");
};

class RecoveryWithoutANode : public ForcedRecovery {
 protected:
  void cut_node_off() {
    tap = [node = process("out1")](ProcessId from, ProcessId to, std::string_view) {
      return from != node && to != node;
    };
  }

  void confirm(const std::string& verb = "recover", const json::object& body = {}) {
    const std::string epoch = std::to_string(registry(survivor).log().epoch());
    const std::string target = "/api/v1/admin/" + verb + "?confirm=" + epoch;
    ASSERT_EQ(verdict(await(send(survivor, "POST", target, body))), "\"accepted\"");
    run(3s);
  }

  void accept(ProcessId via, const std::string& path, const char* body) {
    ASSERT_EQ(verdict(await(send(via, "POST", "/api/v1/" + path, json::parse(body)))), "\"accepted\"");
  }

  void lose_source(const std::string& source, Nanos length) {
    Fault loss{.kind = FaultKind::essence_loss, .start = sim.now(), .targets = {process("in")}};
    loss.flows = route("mon1", source).flows;
    loss.end = sim.now() + length;
    sim.inject(loss);
  }

  void miss_a_take() {
    lose_survivor();
    cut(first, "mon1", "cam2");
    cut_node_off();
    lose_the_others();
  }

  // The survivor goes before the node's word on the latest entry is in the log.
  void lose_survivor_unconfirmed(const std::function<void()>& act) {
    tap = [node = process("out1")](ProcessId from, ProcessId, std::string_view) { return from != node; };
    act();
    run(50ms);
    sim.kill(survivor, true);
    tap = nullptr;
    run(3s);
  }

  void schedule(Nanos time, const RouteRequest& take) {
    ASSERT_EQ(submit({.id = "later", .frame = frame_in(time), .routes = {take}})->outcome, Outcome::accepted);
  }

  void call_off(ProcessId via) {
    on(via, [=, this](LocalTime now) { registry(via).cancel(now, "later", "ada", [](const auto&) {}); });
  }

  void recover_after_missing(const char* source) {
    cut(first, "mon1", source);
    cut_node_off();
    lose_the_others();
    confirm();
  }

  void expect_on_return(const std::string& source) {
    tap = nullptr;
    run(5s);
    EXPECT_EQ(playing("mon1"), source + " " + source);
    EXPECT_EQ(seen_by(survivor, "mon1"), source);
  }
};

}  // namespace fabric::test
