// The rig, with what operators do to it.
#pragma once

#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {

class Operations : public testing::Test, public Rig {
 protected:
  void SetUp() override { start(); }

  SalvoRequest by(const std::string& user, std::vector<RouteRequest> routes, Intent intent = {}) {
    return {.id = "s" + std::to_string(++ids_),
            .who = user + " at 127.0.0.1",
            .routes = std::move(routes),
            .intent = std::move(intent)};
  }
  SalvoRequest lock(const std::string& user, const std::string& destination, Verb verb = Verb::lock) {
    return by(user, {{plant.destination_ids.at(destination)}},
              verb == Verb::lock ? Intent(ask::Lock{"on air"}) : ask::Unlock{});
  }
  SalvoRequest later(SalvoRequest request) const {
    request.frame = frame_in(2s);
    return request;
  }
  static SalvoRequest overriding(SalvoRequest request) {
    request.override_locks = true;
    return request;
  }
  Answer undo(const std::string& user) { return submit(by(user, {}, ask::Undo{})); }

  // Returns a replica that survives.
  ProcessId fail_over() {
    const ProcessId survivor = follower();
    sim.kill(leader(), true);
    run(2s);
    return survivor;
  }

  Progress progress(const std::string& id) {
    const auto now = status(follower());
    const auto& records = now->contents().records;
    for (std::size_t at = records.first(); at < records.end(); ++at) {
      if (records[at]->result.id == id) return now->progress(*records[at], records[at]->result.routes.at(0));
    }
    throw std::runtime_error("not on record");
  }

 private:
  int ids_ = 0;
};

}  // namespace fabric::test
