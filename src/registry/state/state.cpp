#include "registry/state/state.h"

#include "base/io/sabotage.h"
#include "control/codec.h"
#include "control/digest.h"
#include "control/timing.h"
#include "registry/state/format1.h"
#include "registry/state/translation.h"

namespace fabric::registry {
namespace {

void insert_in_order(Timeline& timeline, Take take) {
  const auto after = std::ranges::upper_bound(timeline.takes, take.place, {}, &Take::place);
  timeline.takes.insert(after, std::move(take));
}

}  // namespace

std::vector<DestinationId> State::apply(const pb::Entry& entry) {
  if (entry.format() == 1) return apply(from_format1(entry));
  if (entry.format() != kStoredFormat) throw FormatError();
  if (entry.has_annex()) return {};
  ++revision_;
  switch (entry.kind_case()) {
    case pb::Entry::kCatalog:
      return apply_catalog(entry.catalog(), decode_time(entry.made()));
    case pb::Entry::kSalvo:
      return apply_salvo(entry.salvo());
    case pb::Entry::kCancel:
      return takes().cancel(entry.cancel());
    case pb::Entry::kAmend:
      return takes().amend(entry.amend());
    case pb::Entry::kSettle:
      return takes().settle(entry.settle());
    case pb::Entry::kAnnex:
    case pb::Entry::KIND_NOT_SET:
      break;
  }
  throw FormatError();
}

Changed State::apply_catalog(const pb::CatalogEntry& entry, PlantTime made) {
  if (lineage_ == 0) lineage_ = entry.lineage();
  Schedule next;
  next.set_catalog(entry.catalog());
  const auto before = schedule_.catalog();
  const Translation translation(*before, *next.catalog(), entry.thorough());
  takes().abandon_removed(translation.removed_destinations(),
                          made == PlantTime{} ? PlantTime::max() : made + timing::kContact);

  const Schedule old = std::exchange(schedule_, std::move(next));
  if (entry.thorough()) {
    clear_settings(*before, false);
    forget_drains();
  }
  Changed changed;
  for (int id = 0; id < catalog().destinations_size(); ++id) {
    const DestinationId was = translation.old_destination(id);
    Timeline timeline = was == kNoDestination
                            ? Timeline{.base = decode_flows(catalog().destinations(id).flows())}
                            : translation.translate(old[was], id);
    timeline.revision = revision_;
    schedule_.append(std::move(timeline));
    changed.push_back(id);
  }
  for (std::size_t at = history_.records().first(); at < history_.records().end(); ++at) {
    Record record = *history_.records()[at];
    translation.translate(record);
    history_.put(std::move(record));
  }
  return changed;
}

Changed State::apply_salvo(const pb::SalvoEntry& entry) {
  Record record{digest(entry.result().id()), entry.content(), revision_, decode(entry.result())};
  if (history_.knows(record.key) && !SABOTAGED("resend-cuts-again")) return {};
  Changed changed = is_edit(record.result.verb) ? apply_edit(entry, record.result) : add_takes(entry, record);
  const PlantTime asked = record.result.asked;
  history_.put(std::move(record));
  history_.trim([&](const Record& old) {
    if (old.result.time > asked &&
        std::ranges::count(old.result.routes, TakeState::relayed, &RouteResult::state) > 0)
      return true;
    if (old.result.routes.empty()) return old.result.time > asked;  // settings that can still be cancelled
    return std::ranges::any_of(old.result.routes, [&](const RouteResult& route) {
      return schedule_.holds(route.destination, old.entry);
    });
  });
  return changed;
}

Changed State::add_takes(const pb::SalvoEntry& entry, const Record& record) {
  Changed changed;
  changed.reserve(record.result.routes.size());
  std::span<const std::uint32_t> flows(entry.flows().data(), entry.flows_size());
  for (const RouteResult& route : record.result.routes) expect(route.destination);
  for (const RouteResult& route : record.result.routes) {
    if (route.state != TakeState::accepted) continue;
    if (route.destination >= schedule_.size()) throw FormatError();
    const Timeline& timeline = schedule_[route.destination];
    if (route.locked && timeline.lock) note_override(record.result, route, *timeline.lock);
    const std::size_t levels = timeline.base.size();
    if (levels > flows.size()) throw FormatError();
    const int accepted = static_cast<int>(changed.size());
    const std::uint32_t awaited = accepted < entry.awaited_size() ? entry.awaited(accepted) : 0;
    // A slow node's later frame does not put its take after those that were asked for since.
    const FrameNumber place =
        route.renamed ? schedule_.first_due(route.destination, record.result.time) : route.frame;
    Take take{.key = record.key,
              .entry = revision_,
              .place = place,
              .frame = route.frame,
              .named_by = revision_,
              .flows = decode_flows(flows.first(levels)),
              .force = entry.force(),
              .repair = entry.repair(),
              .immediate = entry.immediate(),
              .awaited = awaited & kAllLevels,
              .route = static_cast<std::uint32_t>(&route - record.result.routes.data())};
    flows = flows.subspan(levels);
    schedule_.edit(route.destination, [&](Timeline& added_to) {
      insert_in_order(added_to, std::move(take));
      added_to.revision = revision_;
      added_to.failed = added_to.failed && entry.repair();
    });
    changed.push_back(route.destination);
  }
  for (const pb::ThirdPartyTarget& overridden : entry.third_parties()) {
    if (overridden.route() >= record.result.routes.size()) throw FormatError();
    if (const pb::Lock* lock = find_lock(*third_party_locks_, overridden.id()))
      note_override(record.result, record.result.routes[overridden.route()], *lock);
  }
  for (const auto& change : entry.settings()) settings_.change(change, record.key, record.result, revision_);
  return changed;
}

}  // namespace fabric::registry
