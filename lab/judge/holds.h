// What clients' requests and answers prove about locks and drains.
#pragma once

#include <boost/json/fwd.hpp>

#include "lab/judge/evidence.h"

namespace fabric::lab {

// One destination's lock, or one process's drain.
class Hold {
 public:
  // It took effect at one instant from `sent` to `done`, or perhaps never if it has no answer.
  struct Change {
    std::string id;
    bool on = false;
    TrueTime sent = TrueTime::max();
    TrueTime done = TrueTime::max();
    bool refused = true;  // every time that it was sent
  };
  enum class Answer : std::uint8_t { done, refused, unknown };

  void record(std::string_view id, bool on, const Exchange& exchange, Answer answer);
  const std::vector<Change>& changes() const { return changes_; }

  bool surely_on(Window window) const;  // all through it
  bool may_be_on(Window window) const;  // at some time in it
  bool may_be_changing(Window window) const;

 private:
  std::vector<Change> changes_;
};

class Holds {
 public:
  explicit Holds(const Plant& plant) : plant_(plant) {}

  // Returns the destinations that the request may have locked.
  std::vector<DestinationId> record(const Exchange& exchange, const boost::json::value& reply);

  const Hold& lock(DestinationId id) const { return locks_.contains(id) ? locks_.at(id) : none_; }
  const Hold& drain(ProcessId id) const { return drains_.contains(id) ? drains_.at(id) : none_; }
  bool any_drain(Window window) const;

 private:
  const Plant& plant_;
  std::map<DestinationId, Hold> locks_;
  std::map<ProcessId, Hold> drains_;
  Hold none_;
};

}  // namespace fabric::lab
