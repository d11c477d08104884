#include "registry/state/state.h"

#include "base/io/sabotage.h"
#include "control/codec.h"
#include "control/digest.h"
#include "control/input_stream.h"
#include "control/timing.h"
#include "registry/state/translation.h"

namespace fabric::registry {
namespace {

// The frame from which cues are moved by a change of link offset that the log has lost. Translation goes by
// when their old frames were due, which is up to a frame after their instants, and so can be one frame late.
// No log of a format before 5 has such a change.
std::optional<FrameNumber> first_retimed(const Timeline& timeline, const OutputTimes& was,
                                         const OutputTimes& is) {
  const auto lost = std::ranges::find_if(
      is.changes, [&](const OffsetChange& change) { return std::ranges::count(was.changes, change) == 0; });
  if (lost == is.changes.end()) return std::nullopt;
  FrameNumber first = lost->frame;
  for (const Take& take : timeline.takes) {
    const bool waits = !take.immediate && !take.repair && !take.aired && take.reschedules == 0;
    if (!waits) first = std::max(first, take.place + 1);
  }
  return first;
}

}  // namespace

std::vector<DestinationId> State::apply(const pb::Entry& entry) {
  if (!is_live_format(entry.format())) throw FormatError();
  history_.forget_touched();
  if (entry.has_annex() || entry.has_lamps() || entry.has_vote()) return {};
  ++revision_;
  format_ = entry.format();
  if (entry.has_naming()) naming_ = entry.naming();
  switch (entry.kind_case()) {
    case pb::Entry::kCatalog:
      return apply_catalog(entry.catalog(), decode_time(entry.made()));
    case pb::Entry::kSalvo:
      return apply_salvo(entry.salvo());
    case pb::Entry::kCancel:
      keep_for_unadopted(entry.cancel());
      return takes().cancel(entry.cancel());
    case pb::Entry::kAmend:
      return takes().amend(entry.amend());
    case pb::Entry::kSettle:
      return takes().settle(entry.settle());
    case pb::Entry::kAdopt:
      return apply_adoption(entry.adopt(), decode_time(entry.made()));
    case pb::Entry::kNumberNames:
      set_numbered(with_new_names(*numbered_, catalog()));
      return {};
    case pb::Entry::kBooking:
      set_bookings(with_booking(*bookings_, entry.booking()));
      return {};
    case pb::Entry::kAnnex:
    case pb::Entry::kLamps:
    case pb::Entry::kVote:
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
  const Translation translation(*before, *next.catalog(), entry.thorough(), entry.keeps_frames());
  const std::vector<DestinationId> removed = translation.removed_destinations();
  if (entry.splits_no_cue()) takes().stop_rest_of_cues(removed, made);
  takes().abandon_removed(removed, made == PlantTime{} ? PlantTime::max() : made + timing::kContact);
  if (entry.stops_cues()) takes().stop_sourceless(translation, made);

  const Schedule old = std::exchange(schedule_, std::move(next));
  if (entry.thorough()) {
    clear_settings(*before, nullptr, made == PlantTime{} ? PlantTime::max() : made);
    forget_drains();
  }
  Changed changed;
  Retimed retimed;
  for (int id = 0; id < catalog().destinations_size(); ++id) {
    const DestinationId was = translation.old_destination(id);
    Timeline timeline = was == kNoDestination
                            ? Timeline{.base = decode_flows(catalog().destinations(id).flows())}
                            : translation.translate(old[was], id);
    if (was != kNoDestination) {
      if (const auto frame = first_retimed(timeline, before->times_of(was), catalog().times_of(id)))
        retimed.emplace_back(id, *frame);
    }
    timeline.revision = revision_;
    schedule_.append(std::move(timeline));
    changed.push_back(id);
  }
  for (std::size_t at = history_.records().first(); at < history_.records().end(); ++at) {
    Record record = *history_.records()[at];
    translation.translate(record);
    history_.put(std::move(record));
  }
  Changed listed_already;
  keep_instants(retimed, listed_already);
  for (auto& [name, node] : unadopted_) translation.translate(node);
  tag_routes(input_tags(), changed);
  return changed;
}

Changed State::apply_salvo(const pb::SalvoEntry& entry) {
  Record record{digest(entry.result().id()), entry.content(), revision_, decode(entry.result())};
  if (history_.knows(record.key) && !SABOTAGED("resend-cuts-again")) return {};
  Changed changed = is_edit(record.result.verb) ? apply_edit(entry, record.result) : add_takes(entry, record);
  const PlantTime asked = record.result.asked;
  const SalvoKey key = record.key;
  const auto still_waits = [&](const Record& each) { return waits(each, asked); };
  record.aside = !entry.immediate() && !is_edit(record.result.verb) && still_waits(record);
  history_.put(std::move(record));
  history_.release_some(key, still_waits);
  history_.trim(still_waits);
  return changed;
}

// Whether it may yet be changed, or cancelled.
bool State::waits(const Record& record, PlantTime now) const {
  const SalvoResult& salvo = record.result;
  if (salvo.routes.empty()) return salvo.time > now;  // it has only settings
  return std::any_of(salvo.routes.rbegin(), salvo.routes.rend(), [&](const RouteResult& route) {
    if (route.state == TakeState::relayed) return salvo.time > now;
    if (route.state == TakeState::withdrawn) return true;
    return is_pending(route.state) && schedule_.find(route, record.entry) != nullptr;
  });
}

// A slower destination has one frame for several instants, and must end as a quicker one does. But takes that
// were asked for at once keep their order, whichever instants the leader chose for them.
void State::insert_in_order(Timeline& timeline, Take take, PlantTime named) const {
  const auto first = std::ranges::lower_bound(timeline.takes, take.place, {}, &Take::place);
  auto before = std::ranges::upper_bound(timeline.takes, take.place, {}, &Take::place);
  for (auto other = before; !take.repair && other != first;) {
    --other;
    if (other->repair || (other->immediate && take.immediate)) break;
    const auto salvo = history_.record(other->key);
    if (salvo && salvo->result.time > named) before = other;
  }
  const auto added = timeline.takes.insert(before, std::move(take));
  if (format_ != kFirstFormatOfPicks) return;
  // Its picks are ordered against the cues on their frame by these instants.
  if (!added->immediate && !added->repair &&
      std::any_of(added, timeline.takes.end(), std::mem_fn(&Take::is_open)))
    added->instant = named;
  for (auto cue = timeline.takes.begin(); added->is_open() && cue != added; ++cue) {
    if (const auto salvo = cue->immediate || cue->repair ? nullptr : history_.record(cue->key))
      cue->instant = salvo->result.time;
  }
}

std::uint16_t State::notice_of(const pb::SalvoEntry& entry, DestinationId destination,
                               FrameNumber place) const {
  if (entry.joins_from() == 0) return 0;
  const std::int64_t frames = place - schedule_.first_due(destination, decode_time(entry.joins_from())) - 1;
  return std::clamp<std::int64_t>(frames, 1, std::numeric_limits<std::uint16_t>::max());
}

Changed State::add_takes(const pb::SalvoEntry& entry, Record& record) {
  Changed changed;
  changed.reserve(record.result.routes.size());
  std::span<const std::uint32_t> flows(entry.flows().data(), entry.flows_size());
  auto tagged = entry.tags().begin();
  for (const RouteResult& route : record.result.routes) prefetch_for(route.destination);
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
        route.rescheduled ? schedule_.first_due(route.destination, record.result.time) : route.frame;
    Take take{.key = record.key,
              .entry = revision_,
              .place = place,
              .frame = route.frame,
              .named_by = revision_,
              .flows = decode_flows(flows.first(levels)),
              .force = entry.force() && !std::ranges::binary_search(entry.unforced(), changed.size()),
              .repair = entry.repair(),
              .immediate = entry.immediate(),
              .yields = timeline.lock && !route.locked && record.result.verb == Verb::fire,
              .press = entry.press(),
              .notice = notice_of(entry, route.destination, place),
              .awaited = awaited & kAllLevels,
              .route = static_cast<std::uint32_t>(&route - record.result.routes.data()),
              .opens = decode_time(entry.opens()),
              .alone = entry.alone()};
    flows = flows.subspan(levels);
    if (tagged != entry.tags().end() && tagged->route() == take.route) take.tags = decode(tagged++->tags());
    schedule_.edit(route.destination, [&](Timeline& added_to) {
      insert_in_order(added_to, std::move(take), record.result.time);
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
  TagsByKey inputs;
  for (const auto& change : entry.settings()) {
    if (is_input(change.key())) {
      const StreamTag had = tag_of(find_setting(settings_.of(change.node()).by_key, change.key()));
      inputs[change.key()] = had != kUntagged ? had : tag_of(change.value());
    }
    settings_.change(change, record.key, record.result, revision_, entry.immediate());
  }
  tag_routes(inputs, changed);
  return changed;
}

}  // namespace fabric::registry
