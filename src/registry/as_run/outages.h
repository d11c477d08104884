// What happens on air other than takes: outputs that start, are marked, or fall silent. Nodes report it to
// every replica, and none of it is in the registry's log, where a flood of it would hold up takes.
#pragma once

#include "registry/as_run/items.h"
#include "registry/evidence/evidence.h"
#include "registry/state/state.h"

namespace fabric::as_run {

class Outages {
 public:
  // Items are added to `out`.
  Outages(const Plant& plant, const registry::Evidence& evidence, const registry::State& state, Items& out)
      : plant_(plant), evidence_(evidence), state_(state), out_(out), nodes_(plant.processes.size()) {}

  void expect_edition(PlantTime now, const Plant& next);  // while the plant is still the one before

  // After the evidence has taken it in. `now` is 0 until the replica knows the time.
  void on_report(PlantTime now, ProcessId from, const pb::Report& report);

  // Only while the replica is in service, which it has been since `watching_from`.
  void poll(PlantTime now, PlantTime watching_from);

 private:
  struct Account {
    std::uint64_t run = 0;
    PlantTime through;
    bool unheard = false;
  };

  Item& add(Item::Kind kind, DestinationId destination, PlantTime time, std::string reason);
  Item& add(Item::Kind kind, DestinationId destination, FrameNumber frame, std::string reason);
  void add_line(Item& item, DestinationId destination, std::size_t level, const std::string& source) const;
  void add_routed(Item& item, DestinationId destination, const std::vector<std::string>& sources) const;

  bool is_sound(ProcessId from, const pb::Blemish& run) const;
  void note_account(PlantTime now, ProcessId node, const pb::Report& report);
  void note_silence(ProcessId node, PlantTime from, const char* reason);
  void note_run(const pb::Blemish& run);

  const Plant& plant_;
  const registry::Evidence& evidence_;
  const registry::State& state_;
  Items& out_;
  std::vector<Account> nodes_;
};

}  // namespace fabric::as_run
