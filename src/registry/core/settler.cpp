#include "registry/core/settler.h"

#include "control/codec.h"
#include "control/timing.h"

namespace fabric::registry {

namespace {

// Every replica applies an entry in one go, and no take should wait behind one for over a millisecond or so.
constexpr std::size_t kDestinationsAtOnce = 256;
constexpr int kTakesAtOnce = 512;

}  // namespace

// A round over the busy destinations takes kSettlePeriod, in as many entries as it needs.
void Settler::settle() {
  const SteadyTime now = context_.steady();
  next_settle_ = now + timing::kSettlePeriod;
  const DestinationSet& busy = context_.state.busy();
  DestinationId id = busy.first_from(settle_from_);
  if (id == kNoDestination || settle_from_ == 0) {
    settle_from_ = 0;
    if (settling_ > 0)
      return void(next_settle_ = now + NodeReports::kProbeRepeat);  // it would list the same takes again
    id = busy.first_from(0);
  }

  std::vector<DestinationId> slice;
  for (; id != kNoDestination && slice.size() < kDestinationsAtOnce; id = busy.first_from(id + 1)) {
    slice.push_back(id);
    context_.state.prefetch_for(id);
  }
  for (const DestinationId each : slice) context_.state.prefetch_takes(each);
  Pooled<pb::Entry> entry;
  pb::SettleEntry& settle = *entry->mutable_settle();
  std::size_t done = 0;
  bool dates = is_date_news();
  for (; done < slice.size() && settle.entries_size() < kTakesAtOnce; ++done) {
    inquire_if_silent(slice[done]);
    dates = dates || has_come_due_unheard(slice[done]);
    const std::span<const Take> finished = finished_takes(slice[done]);
    note_aired(slice[done], finished.size(), settle);
    for (const Take& take : finished) {
      if (const ReportedTake reported = reports_.of(slice[done], take); reported.report != nullptr) {
        settle.add_reported(settle.entries_size());
        pb::TakeReport& report = *settle.add_reports() = *reported.report;
        // A node that resumed a take can say what it cut from only if its journal has the cut.
        if (reported.state == TakeState::resumed && !keeps_all(decode_flows(report.from())))
          report.set_state(static_cast<std::uint32_t>(TakeState::cut));
        settle.set_trusts_from(true);
      }
      settle.add_destinations(slice[done]);
      settle.add_entries(take.entry);
    }
  }
  settle_from_ = done < slice.size() ? slice[done] : id;
  if (done < busy.size()) next_settle_ = now + timing::kSettlePeriod * done / busy.size();
  const bool is_needed = settle.entries_size() + settle.aired_size() > 0 ||
                         (settling_ == 0 && (dates || frames_.wants_commit()));
  if (is_needed && leader_.propose(*entry, [this] { --settling_; })) ++settling_;
}

// An entry's date is all that shows a later leader how far the time had got: see TimeReached.
bool Settler::is_date_news() const {
  const TimeReached& reached = context_.sittings.reached();
  return reached.has_gone_back(context_.time()) || reached.present().founded != context_.clock.founded() ||
         context_.state.settings().has_come_due(reached.latest, context_.time());
}

bool Settler::has_come_due_unheard(DestinationId id) const {
  const Destination& destination = context_.plant.destinations[id];
  return context_.evidence.silent_for(context_.node_for(destination), timing::kContact) &&
         std::ranges::any_of(context_.state.timeline(id).takes, [&](const Take& take) {
           const PlantTime due = due_at(destination, take.frame);
           return due > context_.sittings.reached().latest && due <= context_.time();
         });
}

void Settler::note_aired(DestinationId id, std::size_t finished, pb::SettleEntry& entry) const {
  const Destination& destination = context_.plant.destinations[id];
  const std::span takes(context_.state.timeline(id).takes);
  if (finished == takes.size()) return;
  const PlantTime passed =
      std::max(context_.time(), context_.evidence.takes().passed_by(context_.node_for(destination)));
  for (const Take& take : takes.subspan(finished)) {
    if (due_at(destination, take.place) > passed) return;
    if (take.aired || !stranded_.has_been_due(id, take) || !reports_.has_ever_aired(id, take)) continue;
    pb::TakeReport& aired = *entry.add_aired();
    aired.set_destination(id);
    aired.set_key(take.key);
  }
}

void Settler::inquire_if_silent(DestinationId id) {
  const Destination& destination = context_.plant.destinations[id];
  const auto& takes = context_.state.timeline(id).takes;
  if (!takes.empty() && due_at(destination, takes.front().frame) <= context_.time() &&
      context_.evidence.silent_for(context_.node_for(destination), timing::kContact))
    reports_.hearsay().inquire(context_.node_for(destination), {});
}

// The first takes of a timeline that their node is done with. It may not yet know of a withdrawal, so none
// may be on its way, and a take is finished only together with those that kept any of it off air.
std::span<const Take> Settler::finished_takes(DestinationId id) const {
  const Destination& destination = context_.plant.destinations[id];
  const Timeline& timeline = context_.state.timeline(id);
  const auto& takes = timeline.takes;
  if (under_way_.is_locking(id)) return {takes.data(), 0};
  PlantTime first_withdrawn = PlantTime::max();
  for (const Withdrawal& each : timeline.withdrawn) first_withdrawn = std::min(first_withdrawn, each.due);
  PlantTime first_open = PlantTime::max();  // its pick may put it before any take from then on
  for (const Take& take : takes) {
    if (take.is_open()) first_open = std::min(first_open, take.opens);
  }
  auto end = std::ranges::find_if(takes, [&](const Take& take) {
    return first_open <= due_at(destination, take.place) || !stranded_.has_been_due(id, take) ||
           !can_be_settled(reports_.of(id, take).state) || stops_.may_be_recalled(take.key) ||
           amendments_.has(take.key) || first_withdrawn <= due_at(destination, take.frame);
  });
  for (auto take = end; take != takes.begin();) {
    const ReportedTake reported = reports_.of(id, *--take);
    if (take->yields || (has_aired(reported.state) && reported.report == nullptr)) continue;
    Flows left = take->flows;
    for (std::size_t level = 0; level < left.size(); ++level) {
      if (reported.aired_on(level)) left[level] = kKeepFlow;
    }
    for (auto later = take + 1; later != end && !keeps_all(left); ++later) {
      if (!later->yields) strike_out(left, later->flows);
    }
    const auto had_some = [&](const Take& later) {
      Flows rest = left;
      strike_out(rest, later.flows);
      return rest != left && !later.yields &&
             (reported.state == TakeState::unknown ? due_at(destination, later.place) <= context_.time()
                                                   : has_aired(reports_.of(id, later).state));
    };
    if (!keeps_all(left) &&
        (reported.state == TakeState::replaced || std::any_of(end, takes.end(), had_some)))
      end = take;
  }
  return {takes.data(), static_cast<std::size_t>(end - takes.begin())};
}

}  // namespace fabric::registry
