#include "registry/core/proposals.h"

#include <spdlog/spdlog.h>

#include <cassert>

#include "control/digest.h"
#include "registry/core/timing.h"
#include "registry/state/soundness.h"

namespace fabric::registry {

void Proposals::date(pb::Entry& entry) {
  entry.set_made(epoch_ns(context_.time()));
  if (context_.clock.founded() != context_.sittings.reached().present().founded)
    entry.set_period(epoch_ns(context_.clock.founded()));
  const Nanos lead = context_.time().time_since_epoch() - context_.steady().time_since_epoch();
  entry.set_leapt(lead_ && abs(lead - *lead_) > timing::kLeastJump);
  lead_ = lead;
}

bool Proposals::propose(pb::Entry& entry, std::function<void()> settled) {
  entry.set_format(kStoredFormat);
  if (context_.clock.locked()) date(entry);
  if (const auto& files = context_.plant.edition.digests;
      files.size() == 1 && files[0] != context_.state.naming().file()) {
    entry.mutable_naming()->set_file(files[0]);
    entry.mutable_naming()->set_name(context_.plant.name);
  }
  const bool holds_catalog = entry.salvo().intent().verb() == static_cast<std::uint32_t>(Verb::new_edition);
  if (const std::string_view flaw = flaw_in(entry, context_.state); !flaw.empty()) {
    if (context_.counts.unsound_entries++ == 0) spdlog::error("an entry was kept out of the log: {}", flaw);
    if (!entry.has_salvo()) return false;
    make_void(entry, flaw);
  } else if (entry.has_salvo() && !holds_catalog && entry.ByteSizeLong() > log::kMaxEntryBytes) {
    make_void(entry, "the salvo, with the reasons for its rejected routes, is too large to record");
  }
  const SteadyTime start = context_.steady() + context_.io.worked_since(context_.now);
  auto on_fate = [this, start, number = ++proposals_](LocalTime, log::Fate fate) {
    const auto unsettled = unsettled_.extract(number);
    if (!unsettled) return;
    if (fate == log::Fate::committed) frames_.note_commit(start);
    unsettled.mapped()();
  };
  const auto index = context_.log->propose(context_.now, entry.SerializeAsString(), std::move(on_fate));
  if (!index) return false;
  if (entry.has_forecast()) departing_ = {*index, start + timing::kTimeToDepart};
  if (entry.has_adopt()) last_adoption_ = proposals_;
  unsettled_.emplace(proposals_, std::move(settled));
  return true;
}

bool Proposals::propose(pb::Entry& entry, std::shared_ptr<const Plan> plan, std::function<void()> settled) {
  const SalvoKey key = digest(plan->result.id);
  [[maybe_unused]] const bool is_only = plans_.emplace(key, std::move(plan)).second;
  assert(is_only);  // a resend never cuts twice
  const auto finish = [this, key, settled = std::move(settled)] {
    plans_.erase(key);
    settled();
  };
  if (propose(entry, finish)) return true;
  finish();
  return false;
}

// The log tells the followers of a sync when it is next polled, which is after this.
void Proposals::end_turn() {
  if (departing_ && (context_.log->synced() >= departing_->index || context_.steady() >= departing_->until))
    departing_.reset();
}

// It leads again only once it has applied all that came before, so it needs these guards no longer.
void Proposals::on_deposed() {
  for (const auto& [number, settled] : std::exchange(unsettled_, {})) settled();
  assert(plans_.empty());
  lead_.reset();
}

const Plan* Proposals::plan_of(SalvoKey key) const {
  const auto found = plans_.find(key);
  return found == plans_.end() ? nullptr : found->second.get();
}

}  // namespace fabric::registry
