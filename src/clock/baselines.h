// What a process knows of its links' first round trips is left with all of its neighbours, who hand it back.
// So it outlasts a restart of both ends of a link.
#pragma once

#include <boost/container/static_vector.hpp>
#include <map>
#include <optional>

#include "base/io/ids.h"
#include "clock/estimate.h"

namespace fabric::clock {

// The round trips at which a link was as symmetric as declared, as one end measures them.
struct Baseline {
  std::optional<RoundTrip> first;
  std::optional<RoundTrip> home;  // what that was before the path first changed alike both ways
  LocalTime since;                // when either end first measured the link

  // Whether it goes back to an earlier measurement than the other. Each link that a copy crosses makes it
  // look younger, and oscillators drift.
  bool predates(LocalTime other, LocalTime now) const {
    return first && other - since > 1500ms + abs(now - other) / 100;
  }

  // Takes a later copy, but not a later measurement: a process that restarts while it is cut off makes one.
  void update(LocalTime now, const Baseline& copy) {
    if (!copy.first || predates(copy.since, now)) return;
    *this = {copy.first, copy.home, first ? std::min(since, copy.since) : copy.since};
  }
};

// A baseline on its way to another process, which has another oscillator.
struct SentBaseline {
  PortId port = 0;
  std::optional<RoundTrip> first;
  std::optional<RoundTrip> home;
  Nanos age{0};

  Baseline arrived(LocalTime now) const { return {first, home, now - age}; }
};

// One process's, by its ports.
class Baselines {
 public:
  // As many as a message has room for.
  using Batch = boost::container::static_vector<SentBaseline, 7>;

  void put(PortId port, const Baseline& baseline) {
    if (baseline.first) held_[port] = baseline;
  }

  void keep(LocalTime now, const SentBaseline& sent) {
    if (sent.first) held_[sent.port].update(now, sent.arrived(now));
  }

  // Those that come after the port `last`, which is moved on.
  Batch next_batch(LocalTime now, PortId& last) const {
    Batch batch;
    for (auto next = held_.upper_bound(last); batch.size() < std::min(held_.size(), Batch::capacity());) {
      if (next == held_.end()) next = held_.begin();
      const auto& [port, baseline] = *next++;
      last = port;
      batch.push_back({port, baseline.first, baseline.home, now - baseline.since});
    }
    return batch;
  }

 private:
  std::map<PortId, Baseline> held_;
};

}  // namespace fabric::clock
