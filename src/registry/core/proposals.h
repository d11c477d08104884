// The entries that this leader has proposed and not yet applied. Every entry enters the log through here.
#pragma once

#include "registry/planning/cut_scheduler.h"

namespace fabric::registry {

class Proposals {
 public:
  Proposals(Context& context, CutScheduler& frames) : context_(context), frames_(frames) {}

  // Calls `settled` once the entry is applied or the lead is lost, however long that takes: so whatever is
  // planned is planned on every entry before it. False if it was refused. A request whose entry is too large,
  // or would not apply, is recorded as rejected.
  bool propose(pb::Entry& entry, std::function<void()> settled);

  // The same for a request's entry, whose plan is kept until then. It calls `settled` even if it is refused.
  bool propose(pb::Entry& entry, std::shared_ptr<const Plan> plan, std::function<void()> settled);

  void on_deposed();

  // Set while a take's entry still needs this thread: followers commit it only once they hear that it is
  // synced.
  std::optional<SteadyTime> departing_until() const {
    return departing_ ? std::optional(departing_->until) : std::nullopt;
  }
  void end_turn();

  const Plan* plan_of(SalvoKey key) const;  // or null
  bool has_plans() const { return !plans_.empty(); }
  bool has_adoption() const { return unsettled_.contains(last_adoption_); }
  bool any_plan(std::predicate<const Plan&> auto holds) const {
    return std::ranges::any_of(plans_, [&](const auto& each) { return holds(*each.second); });
  }
  void for_each_plan(std::invocable<const Plan&> auto visit) const {
    for (const auto& [key, plan] : plans_) visit(*plan);
  }

 private:
  void date(pb::Entry& entry);

  struct Departing {
    log::Index index = 0;
    SteadyTime until;
  };

  Context& context_;
  CutScheduler& frames_;
  std::map<std::uint64_t, std::function<void()>> unsettled_;  // in the order of proposing
  std::uint64_t proposals_ = 0;
  std::uint64_t last_adoption_ = 0;
  std::optional<Departing> departing_;
  std::map<SalvoKey, std::shared_ptr<const Plan>> plans_;
  std::optional<Nanos> lead_;  // of the plant's time over the steady clock, at the last entry
};

}  // namespace fabric::registry
