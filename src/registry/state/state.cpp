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
      return apply_cancel(entry.cancel());
    case pb::Entry::kAmend:
      return apply_amend(entry.amend());
    case pb::Entry::kSettle:
      return apply_settle(entry.settle());
    case pb::Entry::kAnnex:
    case pb::Entry::KIND_NOT_SET:
      break;
  }
  throw FormatError();
}

void State::set_catalog(const std::string& bytes) {
  auto catalog = std::make_shared<pb::Catalog>();
  if (!catalog->ParseFromString(bytes) || !is_consistent(*catalog)) throw FormatError();
  catalog_ = std::move(catalog);
  flows_ = 0;
  for (const auto& source : catalog_->sources()) flows_ += source.flows_size();
  catalog_digest_ = bytes.empty() ? 0 : digest(bytes);
}

State::Changed State::apply_catalog(const pb::CatalogEntry& entry, PlantTime made) {
  if (lineage_ == 0) lineage_ = entry.lineage();
  const auto before = catalog_;
  set_catalog(entry.catalog());
  const Translation translation(*before, *catalog_);
  const auto after = std::exchange(catalog_, before);  // what is removed ends by the old one's rates
  abandon_removed(translation.removed_destinations(),
                  made == PlantTime{} ? PlantTime::max() : made + timing::kContact);
  catalog_ = after;

  const Timelines old = std::exchange(timelines_, {});
  busy_ = {};
  in_doubt_.clear();
  Changed changed;
  for (int id = 0; id < catalog_->destinations_size(); ++id) {
    const DestinationId was = translation.old_destination(id);
    Timeline timeline = was == kNoDestination
                            ? Timeline{.base = decode_flows(catalog_->destinations(id).flows())}
                            : translation.translate(*old[was], id);
    timeline.revision = revision_;
    append(std::move(timeline));
    changed.push_back(id);
  }
  for (std::size_t at = history_.records().first(); at < history_.records().end(); ++at) {
    Record record = *history_.records()[at];
    translation.translate(record);
    history_.put(std::move(record));
  }
  return changed;
}

State::Changed State::apply_salvo(const pb::SalvoEntry& entry) {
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
    return std::ranges::any_of(old.result.routes,
                               [&](const RouteResult& route) { return holds(route.destination, old.entry); });
  });
  return changed;
}

State::Changed State::add_takes(const pb::SalvoEntry& entry, const Record& record) {
  Changed changed;
  std::span<const std::uint32_t> flows(entry.flows().data(), entry.flows_size());
  for (const RouteResult& route : record.result.routes) expect(route.destination);
  for (const RouteResult& route : record.result.routes) {
    if (route.state != TakeState::accepted) continue;
    if (route.destination >= timelines_.size()) throw FormatError();
    Timeline& timeline = timelines_.edit(route.destination);
    if (route.locked && timeline.lock) note_override(record.result, route, *timeline.lock);
    const std::size_t levels = timeline.base.size();
    if (levels > flows.size()) throw FormatError();
    const int accepted = static_cast<int>(changed.size());
    const std::uint32_t awaited = accepted < entry.awaited_size() ? entry.awaited(accepted) : 0;
    // A slow node's later frame does not put its take after those that were asked for since.
    const FrameNumber place =
        route.renamed ? first_due_at(route.destination, record.result.time) : route.frame;
    insert_in_order(timeline, {.key = record.key,
                               .entry = revision_,
                               .place = place,
                               .frame = route.frame,
                               .named_by = revision_,
                               .flows = decode_flows(flows.first(levels)),
                               .force = entry.force(),
                               .repair = entry.repair(),
                               .immediate = entry.immediate(),
                               .awaited = awaited & kAllLevels});
    flows = flows.subspan(levels);
    timeline.revision = revision_;
    timeline.failed = timeline.failed && entry.repair();
    busy_.set(route.destination, true);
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

PlantTime State::due(DestinationId destination, FrameNumber frame) const {
  const pb::Catalog::Shape& shape = catalog_->shapes(catalog_->destinations(destination).shape());
  return frame_due(frame, {shape.rate_num(), shape.rate_den()}, Nanos{shape.link_offset()});
}

FrameNumber State::first_due_at(DestinationId destination, PlantTime time) const {
  const pb::Catalog::Shape& shape = catalog_->shapes(catalog_->destinations(destination).shape());
  return first_frame_due(time, {shape.rate_num(), shape.rate_den()}, Nanos{shape.link_offset()});
}

bool State::holds(DestinationId destination, Revision entry) const {
  return destination < timelines_.size() && timeline(destination).find(entry) != nullptr;
}

void State::store(DestinationId destination, Timeline timeline) {
  busy_.set(destination, !timeline.takes.empty());
  if (timeline.withdrawn.empty()) {
    in_doubt_.erase(destination);
  } else {
    in_doubt_.insert(destination);
  }
  timelines_.set(destination, std::make_shared<Timeline>(std::move(timeline)));
}

void State::append(Timeline timeline) {
  timelines_.push_back(nullptr);
  store(timelines_.size() - 1, std::move(timeline));
}

}  // namespace fabric::registry
