#include "control/codec.h"

#include "control/digest.h"
#include "control/span.pb.h"

namespace fabric {
namespace {

constexpr std::uint32_t encode_destination(DestinationId destination) { return destination + 1; }
constexpr DestinationId decode_destination(std::uint32_t wire) { return wire - 1; }

Take decode(const pb::Take& take) {
  const FrameNumber place = decode_frame(take.place());
  return {.key = take.key(),
          .entry = take.entry(),
          .place = place,
          .frame = place + decode_frame(take.delay()).value,
          .named_by = take.entry() + take.named_by(),
          .flows = decode_flows(take.flows()),
          .force = take.force(),
          .repair = take.repair(),
          .immediate = take.immediate(),
          .reschedules = static_cast<std::uint8_t>(take.reschedules()),
          .closing = take.closing(),
          .aired = take.aired(),
          .yields = take.yields(),
          .press = take.press(),
          .late = take.late(),
          .notice = static_cast<std::uint16_t>(take.notice()),
          .awaited = take.awaited() & kAllLevels,
          .route = take.route(),
          .tags = fabric::decode(take.tags()),
          .opens = decode_time(take.opens()),
          .instant = decode_time(take.instant()),
          .alone = take.alone(),
          .early = take.early()};
}

using Numbers = google::protobuf::RepeatedField<std::uint32_t>;

void encode_levels(const std::vector<LevelChange>& levels, Numbers& numbers) {
  for (const auto& [level, from, to, aired] : levels) {
    for (const std::uint32_t number : {level, encode_flow(from), encode_flow(to), aired ? 1U : 0U})
      numbers.Add(number);
  }
}

std::vector<LevelChange> decode_levels(const Numbers& numbers) {
  std::vector<LevelChange> levels;
  levels.reserve(numbers.size() / 4);
  for (int i = 0; i + 3 < numbers.size(); i += 4)
    levels.push_back(
        {numbers[i], decode_flow(numbers[i + 1]), decode_flow(numbers[i + 2]), numbers[i + 3] != 0});
  return levels;
}

void encode(const RouteResult& route, pb::Note& note) {
  note.set_state(static_cast<std::uint32_t>(route.state));
  if (!route.name.empty()) note.set_name(route.name);
  if (!route.reason.empty()) note.set_reason(route.reason);
  note.set_rescheduled(route.rescheduled);
  note.set_locked(route.locked);
  note.set_transient(route.transient);
  encode_levels(route.levels, *note.mutable_levels());
  encode_levels(route.cancelled, *note.mutable_cancelled());
  if (has_aired(route.state)) note.set_aired_after(route.aired_from - route.frame);
  note.set_aired_at(epoch_ns(route.aired_at));
  if (!route.ended_fallback.empty()) note.set_ended_fallback(route.ended_fallback);
}

void decode(const pb::Note& note, RouteResult& route) {
  route.state = decode_enum(note.state(), kLastTakeState);
  route.name = note.name();
  route.reason = note.reason();
  route.rescheduled = note.rescheduled();
  route.locked = note.locked();
  route.transient = note.transient();
  route.levels = decode_levels(note.levels());
  route.cancelled = decode_levels(note.cancelled());
  if (has_aired(route.state)) route.aired_from = route.frame + decode_frame(note.aired_after()).value;
  route.aired_at = decode_time(note.aired_at());
  route.ended_fallback = note.ended_fallback();
}

}  // namespace

Flows decode_flows(std::span<const std::uint32_t> wire) {
  Flows flows(wire.size());
  std::ranges::transform(wire, flows.begin(), decode_flow);
  return flows;
}

void append_tags(google::protobuf::RepeatedPtrField<pb::RouteTags>& out, std::size_t route,
                 const StreamTags& tags) {
  if (tags.empty()) return;
  pb::RouteTags& added = *out.Add();
  added.set_route(route);
  encode(tags, *added.mutable_tags());
}

void encode(const Standin& standin, pb::Standin& out) {
  append_flows(*out.mutable_flows(), standin.flows);
  out.set_rank(standin.rank);
  out.set_cause(static_cast<std::uint32_t>(standin.cause));
  out.set_level(standin.level);
  out.set_returning(standin.returning);
}

Standin decode(const pb::Standin& standin) {
  return {decode_flows(standin.flows()), static_cast<std::uint8_t>(standin.rank()),
          decode_enum(standin.cause(), kLastMark), static_cast<std::uint8_t>(standin.level()),
          standin.returning()};
}

void encode(const Era& era, pb::Era& out) {
  out.set_lineage(era.lineage);
  out.set_epoch(era.epoch);
}

Era decode(const pb::Era& era) { return {era.lineage(), era.epoch()}; }

void encode(const SettingChange& change, pb::SettingChange& out) {
  out.set_node(change.node);
  out.set_key(change.key);
  out.set_value(change.value);
  if (change.route) out.set_route(*change.route);
}

std::shared_ptr<const SalvoResult> untimely_result(const SalvoRequest& request, PlantTime now) {
  SalvoResult result = *bare_result(request.id, Outcome::rejected, Refusal::unavailable, kNotSentJustNow);
  result.who = request.who;
  result.asked = now;
  return std::make_shared<const SalvoResult>(std::move(result));
}

namespace {

std::shared_ptr<const pb::Span> span_in(const auto& message) {
  if (!message.has_span()) return nullptr;
  const auto span = std::make_shared<pb::Span>();
  return span->ParseFromString(message.span()) ? span : nullptr;
}

}  // namespace

void encode(const SalvoRequest& request, pb::Request& out) {
  if (request.span) out.set_span(request.span->SerializeAsString());
  pb::Intent& intent = *out.mutable_intent();
  encode(request.intent, intent);
  intent.set_override_locks(request.override_locks);
  intent.mutable_seen_locks()->Add(request.seen_locks.begin(), request.seen_locks.end());
  if (request.timecode) intent.set_timecode(*request.timecode);
  intent.set_fingerprint(request.fingerprint);
  intent.set_former_fingerprint(request.former_fingerprint);
  if (request.edition) out.set_edition(*request.edition);
  if (request.epoch) out.set_epoch(*request.epoch);
  if (request.patience.age) out.set_life(request.patience.left().count());
  if (request.patience.until) out.set_until(epoch_ns(*request.patience.until));
  if (const Patience& patience = request.patience; patience.senders_time)
    out.set_sent(epoch_ns(patience.senders_time() + patience.left() - timing::kRequestLife));
  for (const SettingChange& change : request.settings) encode(change, *out.add_settings());
  out.set_id(request.id);
  out.set_who(request.who);
  if (!request.caller.token_hash.empty()) out.set_token_hash(request.caller.token_hash);
  if (request.caller.panel) out.set_panel(*request.caller.panel);
  if (request.frame) out.set_frame(request.frame->value);
  out.set_require_all(request.require_all);
  out.set_force(request.force);
  out.set_forces_only_spares(request.forces_only_spares);
  out.set_playable(epoch_ns(request.not_before));
  out.set_dry_run(request.dry_run);
  for (const RouteRequest& route : request.routes) {
    if (!route.refusal.empty()) {
      pb::Note& note = *out.add_refusals();
      note.set_route(out.destinations_size());
      note.set_name(route.name);
      note.set_reason(route.refusal);
      note.set_asked(route.asked);
    }
    append_tags(*out.mutable_tags(), out.destinations_size(), route.tags);
    out.add_destinations(encode_destination(route.destination));
    out.add_levels(route.flows.size());
    append_flows(*out.mutable_flows(), route.flows);
  }
}

std::optional<SalvoRequest> decode(const pb::Request& request) {
  if (request.levels_size() != request.destinations_size()) return std::nullopt;
  SalvoRequest out{.id = request.id(),
                   .require_all = request.require_all(),
                   .force = request.force(),
                   .dry_run = request.dry_run(),
                   .who = request.who(),
                   .intent = decode(request.intent()),
                   .override_locks = request.intent().override_locks(),
                   .fingerprint = request.intent().fingerprint(),
                   .former_fingerprint = request.intent().former_fingerprint()};
  out.span = span_in(request);
  out.caller.token_hash = request.token_hash();
  if (request.has_panel()) out.caller.panel = request.panel();
  out.forces_only_spares = request.forces_only_spares();
  out.not_before = decode_time(request.playable());
  if (request.has_edition()) out.edition = request.edition();
  if (request.has_epoch()) out.epoch = request.epoch();
  if (request.has_until()) out.patience.until = decode_time(request.until());
  out.seen_locks.assign(request.intent().seen_locks().begin(), request.intent().seen_locks().end());
  if (request.intent().has_timecode()) out.timecode = std::max<std::int64_t>(request.intent().timecode(), 0);
  if (request.has_frame()) out.frame = FrameNumber{request.frame()};

  std::span<const std::uint32_t> flows(request.flows().data(), request.flows_size());
  out.routes.resize(request.destinations_size());
  for (int i = 0; i < request.destinations_size(); ++i) {
    const std::size_t levels = request.levels(i);
    if (levels > flows.size()) return std::nullopt;
    out.routes[i].destination = decode_destination(request.destinations(i));
    out.routes[i].flows.resize(levels);
    std::ranges::transform(flows.first(levels), out.routes[i].flows.begin(), decode_flow);
    flows = flows.subspan(levels);
  }
  for (const pb::Note& note : request.refusals()) {
    if (note.route() >= out.routes.size()) return std::nullopt;
    out.routes[note.route()].name = note.name();
    out.routes[note.route()].refusal = note.reason();
    out.routes[note.route()].asked = note.asked();
  }
  for (const pb::RouteTags& each : request.tags()) {
    if (each.route() >= out.routes.size()) return std::nullopt;
    out.routes[each.route()].tags = decode(each.tags());
  }
  for (const pb::SettingChange& change : request.settings()) {
    if (change.has_route() && change.route() >= out.routes.size()) return std::nullopt;
    out.settings.push_back({change.node(), change.key(), change.value()});
    if (change.has_route()) out.settings.back().route = change.route();
  }
  return out;
}

void encode(const SalvoResult& result, pb::Result& out) {
  out.set_id(result.id);
  out.set_outcome(static_cast<std::uint32_t>(result.outcome));
  out.set_refusal(static_cast<std::uint32_t>(result.refusal));
  out.set_reason(result.reason);
  out.set_frame(result.frame.value);
  out.set_time(epoch_ns(result.time));
  out.set_dry_run(result.dry_run);
  out.set_resent(result.resent);
  out.set_who(result.who);
  out.set_asked(epoch_ns(result.asked));
  out.set_verb(static_cast<std::uint32_t>(result.verb));
  out.set_subject(result.subject);
  out.set_require_all(result.require_all);
  if (result.span) out.set_span(result.span->SerializeAsString());
  FrameNumber before;
  for (const RouteResult& route : result.routes) {
    if (route.state != TakeState::accepted || route.rescheduled || !route.reason.empty() ||
        !route.name.empty() || !route.cancelled.empty() || (result.dry_run && !route.levels.empty())) {
      pb::Note& note = *out.add_notes();
      note.set_route(out.destinations_size());
      encode(route, note);
    }
    out.add_destinations(encode_destination(route.destination));
    out.add_frames(route.frame - before);
    before = route.frame;
  }
  for (const Stoppage& stoppage : result.stopped) {
    pb::Stoppage& each = *out.add_stopped();
    each.set_route(stoppage.route);
    each.set_salvo(stoppage.salvo);
    each.set_who(stoppage.who);
    each.set_place(stoppage.place);
    each.set_whole(stoppage.whole);
    each.set_state(static_cast<std::uint32_t>(stoppage.state));
  }
  out.mutable_former()->Add(result.former.begin(), result.former.end());
  for (const auto& [key, reason] : result.called_off) {
    pb::Result::CalledOff& each = *out.add_called_off();
    each.set_key(key);
    each.set_reason(reason);
  }
}

SalvoResult decode(const pb::Result& result) {
  SalvoResult out{.id = result.id(),
                  .outcome = decode_enum(result.outcome(), Outcome::not_found),
                  .refusal = decode_enum(result.refusal(), Refusal::unavailable),
                  .reason = result.reason(),
                  .frame = decode_frame(result.frame()),
                  .time = decode_time(result.time()),
                  .dry_run = result.dry_run(),
                  .resent = result.resent(),
                  .who = result.who(),
                  .asked = decode_time(result.asked()),
                  .verb = decode_enum(result.verb(), kLastVerb),
                  .subject = result.subject(),
                  .require_all = result.require_all()};
  out.span = span_in(result);
  for (int i = 0; out.span && i < out.span->parts_size(); ++i)
    out.routes_elsewhere += out.span->parts(i).routes_size();
  out.routes.resize(std::min(result.destinations_size(), result.frames_size()));
  FrameNumber frame;
  for (std::size_t i = 0; i < out.routes.size(); ++i) {
    frame = decode_frame(frame.value + decode_frame(result.frames(i)).value);
    out.routes[i].destination = decode_destination(result.destinations(i));
    out.routes[i].frame = frame;
  }
  for (const pb::Note& note : result.notes()) {
    if (note.route() < out.routes.size()) decode(note, out.routes[note.route()]);
  }
  for (const pb::Stoppage& each : result.stopped())
    out.stopped.push_back({each.route(), each.salvo(), digest(each.salvo()), each.who(), each.place(),
                           each.whole(), decode_enum(each.state(), kLastTakeState)});
  out.former.assign(result.former().begin(), result.former().end());
  for (const auto& each : result.called_off()) out.called_off.push_back({each.key(), each.reason()});
  return out;
}

void encode(const Take& take, pb::Take& out) {
  out.set_key(take.key);
  out.set_entry(take.entry);
  out.set_place(take.place.value);
  out.set_delay(take.frame - take.place);
  out.set_named_by(take.named_by - take.entry);
  append_flows(*out.mutable_flows(), take.flows);
  out.set_force(take.force);
  out.set_repair(take.repair);
  out.set_immediate(take.immediate);
  out.set_reschedules(take.reschedules);
  out.set_closing(take.closing);
  out.set_aired(take.aired);
  out.set_yields(take.yields);
  out.set_press(take.press);
  out.set_route(take.route);
  out.set_notice(take.notice);
  out.set_awaited(take.awaited);
  encode(take.tags, *out.mutable_tags());
  out.set_opens(epoch_ns(take.opens));
  out.set_instant(epoch_ns(take.instant));
  out.set_alone(take.alone);
  out.set_early(take.early);
}

void encode(const Withdrawal& withdrawal, pb::Withdrawal& out) {
  out.set_key(withdrawal.key);
  out.set_due(epoch_ns(withdrawal.due));
  out.set_entry(withdrawal.entry);
  append_flows(*out.mutable_flows(), withdrawal.flows);
  out.set_new_frame(withdrawal.new_frame.value);
}

void encode_base(DestinationId destination, const Timeline& timeline, pb::Timeline& out) {
  out.set_destination(destination);
  out.set_revision(timeline.revision);
  append_flows(*out.mutable_base(), timeline.base);
  encode(timeline.tags, *out.mutable_tags());
  out.set_failed(timeline.failed);
  out.set_node_behind(timeline.node_behind);
  if (timeline.lock) *out.mutable_lock() = *timeline.lock;
  out.set_cut(epoch_ns(timeline.cut));
  for (std::size_t level = 0; level < timeline.level_cuts.size(); ++level) {
    out.add_level_cuts((timeline.level_cuts[level].due - timeline.cut).count());
    out.add_level_salvos(timeline.level_cuts[level].salvo);
  }
}

void encode(DestinationId destination, const Timeline& timeline, pb::Timeline& out) {
  encode_base(destination, timeline, out);
  out.set_term(timeline.term);
  for (const Take& take : timeline.takes) encode(take, *out.add_takes());
  for (const Withdrawal& withdrawal : timeline.withdrawn) encode(withdrawal, *out.add_withdrawn());
}

Timeline decode(const pb::Timeline& timeline) {
  Timeline out{.revision = timeline.revision(),
               .base = decode_flows(timeline.base()),
               .failed = timeline.failed(),
               .node_behind = timeline.node_behind(),
               .cut = decode_time(timeline.cut()),
               .tags = decode(timeline.tags())};
  out.term = timeline.term();
  if (timeline.has_lock()) out.lock = std::make_shared<const pb::Lock>(timeline.lock());
  out.level_cuts = LevelCuts({out.cut});
  out.level_cuts.assign(std::min(timeline.level_cuts_size(), timeline.level_salvos_size()), [&](int level) {
    return LevelCut{out.cut + decode_time(timeline.level_cuts(level)).time_since_epoch(),
                    timeline.level_salvos(level)};
  });
  out.takes.reserve(timeline.takes_size());
  for (const pb::Take& take : timeline.takes()) out.takes.push_back(decode(take));
  for (const pb::Withdrawal& each : timeline.withdrawn())
    out.withdrawn.push_back({each.key(), decode_time(each.due()), each.entry(), decode_flows(each.flows()),
                             decode_frame(each.new_frame())});
  return out;
}

std::shared_ptr<const SalvoResult> bare_result(std::string id, Outcome outcome, Refusal refusal,
                                               std::string reason) {
  return std::make_shared<const SalvoResult>(
      SalvoResult{.id = std::move(id), .outcome = outcome, .refusal = refusal, .reason = std::move(reason)});
}

}  // namespace fabric
