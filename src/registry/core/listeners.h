// Those who wait to hear at once of a cut, a lock or a lamp: panels, tally and the event stream.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

class Listeners {
 public:
  using Task = std::function<void(LocalTime now, bool has_news)>;

  explicit Listeners(Context& context) : context_(context) {}

  void note_news() { ++news_; }
  std::uint64_t news() const { return news_; }

  // Runs the task once the count of news has passed `seen`, or after timing::kNewsPatience.
  void await(std::uint64_t seen, Task task);
  void poll();

  // Nodes report each cut at once only while this holds, so a plant that nobody watches pays nothing.
  bool any() const { return context_.steady() < wanted_until_; }

 private:
  struct Waiting {
    std::uint64_t seen = 0;
    SteadyTime until;
    Task task;
  };

  Context& context_;
  std::uint64_t news_ = 0;
  std::vector<Waiting> waiting_;
  SteadyTime wanted_until_;
};

}  // namespace fabric::registry
