#include "registry/core/state.h"

#include <map>

#include "base/io/sabotage.h"
#include "control/codec.h"
#include "control/digest.h"
#include "registry/core/translation.h"

namespace fabric::registry {
namespace {

void insert_in_order(Timeline& timeline, Take take) {
  const auto after = std::ranges::upper_bound(timeline.takes, take.place, {}, &Take::place);
  timeline.takes.insert(after, std::move(take));
}

void fail_if_undelivered(const pb::AmendEntry& entry, RouteResult& route) {
  for (const pb::Note& note : entry.undelivered()) {
    if (note.name() != route.name) continue;
    route.state = RouteState::failed;
    route.reason = note.reason();
  }
}

}  // namespace

std::vector<DestinationId> State::apply(const pb::Entry& entry) {
  if (entry.format() != kStoredFormat) throw FormatError();
  if (entry.has_annex()) return {};
  ++revision_;
  switch (entry.kind_case()) {
    case pb::Entry::kCatalog:
      return apply_catalog(entry.catalog());
    case pb::Entry::kSalvo:
      return apply_salvo(entry.salvo(), entry.confirms());
    case pb::Entry::kCancel:
      return apply_cancel(entry.cancel(), entry.confirms());
    case pb::Entry::kAmend:
      return entry.amend().confirmed().empty() ? apply_amend(entry.amend()) : apply_confirmed(entry.amend());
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

State::Changed State::apply_catalog(const pb::CatalogEntry& entry) {
  if (lineage_ == 0) lineage_ = entry.lineage();
  const auto before = catalog_;
  set_catalog(entry.catalog());
  const Translation translation(*before, *catalog_);

  const Timelines old = std::exchange(timelines_, {});
  busy_.clear();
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
    for (RouteResult& route : record.result.routes) translation.translate(route);
    history_.put(std::move(record));
  }
  return changed;
}

State::Changed State::apply_salvo(const pb::SalvoEntry& entry, bool confirms) {
  Record record{digest(entry.result().id()), entry.content(), revision_, decode(entry.result())};
  if (history_.knows(record.key) && !SABOTAGED("resend-cuts-again")) return {};
  Changed changed =
      is_edit(record.result.verb) ? apply_edit(entry, confirms, record.result) : add_takes(entry, record);
  const PlantTime asked = record.result.asked;
  history_.put(std::move(record));
  history_.trim([&](const Record& old) {
    if (old.result.time > asked &&
        std::ranges::count(old.result.routes, RouteState::relayed, &RouteResult::state) > 0)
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
  for (const RouteResult& route : record.result.routes) {
    if (route.state != RouteState::accepted) continue;
    if (route.destination >= timelines_.size()) throw FormatError();
    Timeline timeline = this->timeline(route.destination);
    if (route.locked && timeline.lock) note_override(record.result, route, *timeline.lock);
    const std::size_t levels = timeline.base.size();
    if (levels > flows.size()) throw FormatError();
    const int accepted = static_cast<int>(changed.size());
    const std::uint32_t awaited = accepted < entry.awaited_size() ? entry.awaited(accepted) : 0;
    insert_in_order(timeline, {.key = record.key,
                               .entry = revision_,
                               .place = route.frame,
                               .frame = route.frame,
                               .named_by = revision_,
                               .flows = decode_flows(flows.first(levels)),
                               .force = entry.force(),
                               .put_back = entry.put_back(),
                               .immediate = entry.immediate(),
                               .awaited = awaited & kAllLevels});
    flows = flows.subspan(levels);
    timeline.revision = revision_;
    timeline.failed = timeline.failed && entry.put_back();
    store(route.destination, std::move(timeline));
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

State::Changed State::apply_amend(const pb::AmendEntry& entry) {
  const auto found = history_.record(entry.key());
  if (!found) return {};
  if (entry.renamed_size() != entry.frames_size()) throw FormatError();
  std::map<DestinationId, std::optional<FrameNumber>> frames;  // none: failed
  for (int i = 0; i < entry.renamed_size(); ++i) frames[entry.renamed(i)] = decode_frame(entry.frames(i));
  for (DestinationId destination : entry.failed()) frames[destination] = std::nullopt;

  Record record = *found;
  Changed changed;
  for (RouteResult& route : record.result.routes) {
    if (route.state == RouteState::relayed) fail_if_undelivered(entry, route);
    const auto verdict = frames.find(route.destination);
    if (verdict == frames.end() || route.state != RouteState::accepted) continue;
    const auto amend = [&, frame = verdict->second](Timeline& timeline, auto take) {
      if (!frame) {
        timeline.takes.erase(take);
        timeline.failed = true;
        route.state = RouteState::failed;
        route.reason = "its source was absent for a second, so the old sources play on";
        return;
      }
      route.frame = take->frame = *frame;
      route.renamed = true;
      take->named_by = revision_;
      take->renames += take->renames < std::numeric_limits<std::uint8_t>::max() ? 1 : 0;
      if (SABOTAGED("rename-goes-last")) std::rotate(take, take + 1, timeline.takes.end());
    };
    if (change_take(route.destination, record.entry, amend)) changed.push_back(route.destination);
  }
  history_.put(std::move(record));
  return changed;
}

// What plays does not change, so neither does the timeline's revision, and nodes need not be told.
State::Changed State::apply_settle(const pb::SettleEntry& entry) {
  if (entry.destinations_size() != entry.entries_size()) throw FormatError();
  Changed changed;
  std::map<SalvoKey, std::set<DestinationId>> replaced;
  for (int i = 0; i < entry.destinations_size(); ++i) {
    const DestinationId destination = entry.destinations(i);
    if (!holds(destination, entry.entries(i))) continue;
    Timeline timeline = this->timeline(destination);
    if (timeline.takes.front().entry != entry.entries(i)) continue;
    if (std::ranges::binary_search(entry.replaced(), static_cast<std::uint32_t>(i)))
      replaced[timeline.takes.front().key].insert(destination);
    if (!timeline.takes.front().put_back) {
      timeline.last_salvo = timeline.takes.front().key;
      timeline.before_last = timeline.base;
    }
    overlay(timeline.base, timeline.takes.front().flows);
    timeline.cut = std::max(timeline.cut, due(destination, timeline.takes.front().frame));
    timeline.takes.erase(timeline.takes.begin());
    store(destination, std::move(timeline));
    changed.push_back(destination);
  }
  for (const auto& [key, destinations] : replaced) note_replaced(key, destinations);
  return changed;
}

void State::note_replaced(SalvoKey key, const std::set<DestinationId>& destinations) {
  const auto found = history_.record(key);
  if (!found) return;
  Record record = *found;
  for (RouteResult& route : record.result.routes) {
    if (route.state != RouteState::accepted || !destinations.contains(route.destination)) continue;
    route.replaced = true;
    route.reason = "it missed its frame and never played, since a later take cut first";
  }
  history_.put(std::move(record));
}

void State::rebase(DestinationId destination, Flows flows, FrameNumber frame) {
  Timeline rebased{.revision = timeline(destination).revision,
                   .base = std::move(flows),
                   .cut = due(destination, frame),
                   .lock = timeline(destination).lock};
  std::ranges::copy_if(timeline(destination).takes, std::back_inserter(rebased.takes), [&](const Take& take) {
    return !take.immediate && !take.put_back && take.place > frame;
  });
  store(destination, std::move(rebased));
}

PlantTime State::due(DestinationId destination, FrameNumber frame) const {
  const pb::Catalog::Shape& shape = catalog_->shapes(catalog_->destinations(destination).shape());
  return frame_due(frame, {shape.rate_num(), shape.rate_den()}, Nanos{shape.link_offset()});
}

bool State::holds(DestinationId destination, Revision entry) const {
  return destination < timelines_.size() && timeline(destination).find(entry) != nullptr;
}

void State::store(DestinationId destination, Timeline timeline) {
  if (timeline.takes.empty()) {
    busy_.erase(destination);
  } else {
    busy_.insert(destination);
  }
  if (timeline.withdrawn.empty()) {
    in_doubt_.erase(destination);
  } else {
    in_doubt_.insert(destination);
  }
  timelines_.set(destination, std::make_shared<const Timeline>(std::move(timeline)));
}

void State::append(Timeline timeline) {
  timelines_.push_back(nullptr);
  store(timelines_.size() - 1, std::move(timeline));
}

}  // namespace fabric::registry
