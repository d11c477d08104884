#include "registry/state/soundness.h"

#include <spdlog/spdlog.h>

#include "control/codec.h"

namespace fabric::registry {
namespace {

constexpr std::string_view kUneven = "the entry's lists do not match";
constexpr std::string_view kNotInPlant = "the entry names something that the plant lacks";
constexpr std::string_view kBadCatalog = "the entry's description of the plant is not consistent";

bool all_exist(const WireFlows& flows, const State& state) {
  return std::ranges::all_of(
      flows, [&](FlowId flow) { return !is_flow(flow) || whole_flow(flow) < state.flows(); }, decode_flow);
}

std::string_view flaw_in_takes(const pb::SalvoEntry& entry, const SalvoResult& result, const State& state) {
  std::size_t levels = 0;
  for (const RouteResult& route : result.routes) {
    if (route.state != TakeState::accepted) continue;
    if (route.destination >= state.destinations()) return kNotInPlant;
    levels += state.timeline(route.destination).base.size();
  }
  if (std::cmp_not_equal(levels, entry.flows_size())) return kUneven;
  return all_exist(entry.flows(), state) ? "" : kNotInPlant;
}

std::string_view flaw_in_edit(const pb::SalvoEntry& entry, const SalvoResult& result, const State& state) {
  const auto known = [&](DestinationId id) { return id == kNoDestination || id < state.destinations(); };
  if (!std::ranges::all_of(result.routes, known, &RouteResult::destination)) return kNotInPlant;
  const Intent intent = decode(entry.intent());
  if (verb_of(intent) != result.verb) return kUneven;
  const auto* edition = std::get_if<ask::NewEdition>(&intent);
  if (edition == nullptr || edition->catalog.empty() || !edition->judged.objection.empty() ||
      edition->running != state.catalog_digest())
    return {};
  return state.catalog().next(edition->catalog) ? "" : kBadCatalog;
}

// Nearly all entries are of this kind, which is checked without being decoded.
bool is_plainly_sound(const pb::SalvoEntry& entry, const State& state) {
  const pb::Result& result = entry.result();
  if (result.outcome() != 0 || result.verb() != 0 || !result.notes().empty() ||
      !entry.third_parties().empty() || result.destinations_size() != result.frames_size())
    return false;
  std::size_t levels = 0;
  for (const std::uint32_t wire : result.destinations()) {
    if (wire - 1 >= state.destinations()) return false;
    levels += state.timeline(wire - 1).base.size();
  }
  return std::cmp_equal(levels, entry.flows_size()) && all_exist(entry.flows(), state);
}

std::string_view flaw_in_salvo(const pb::SalvoEntry& entry, const State& state) {
  if (is_plainly_sound(entry, state)) return {};
  const SalvoResult result = decode(entry.result());
  if (result.outcome != Outcome::accepted &&
      entry.orders_size() + entry.settings_size() + entry.flows_size() + entry.third_parties_size() > 0)
    return "the request was refused, but its entry holds changes";
  for (const pb::ThirdPartyTarget& target : entry.third_parties()) {
    if (target.route() >= result.routes.size() || target.salvos_size() != target.names_size()) return kUneven;
  }
  return is_edit(result.verb) ? flaw_in_edit(entry, result, state) : flaw_in_takes(entry, result, state);
}

std::string_view flaw_in_adoption(const pb::AdoptEntry& entry, const State& state) {
  std::set<DestinationId> listed;
  for (const pb::Timeline& timeline : entry.timelines()) {
    const DestinationId id = timeline.destination();
    if (id >= state.destinations() || !listed.insert(id).second ||
        !fits(decode(timeline), state.timeline(id).base.size(), state.flows()))
      return kNotInPlant;
  }
  const auto is_listed = [&](DestinationId id) { return listed.contains(id); };
  if (!std::ranges::all_of(entry.relocked(), is_listed)) return kUneven;
  const auto is_heading = [](const pb::Record& each) { return each.result().destinations().empty(); };
  return std::ranges::all_of(entry.salvos(), is_heading) ? "" : kUneven;
}

}  // namespace

bool fits(const Timeline& timeline, std::size_t levels, std::size_t flow_count) {
  const auto sound = [&](const Flows& flows) {
    return flows.size() == levels && std::ranges::all_of(flows, [&](FlowId flow) {
             return !is_flow(flow) || whole_flow(flow) < flow_count;
           });
  };
  return sound(timeline.base) && (timeline.last_salvo == 0 || sound(timeline.before_last)) &&
         std::ranges::all_of(timeline.takes, sound, &Take::flows) &&
         std::ranges::all_of(timeline.withdrawn,
                             [&](const Withdrawal& each) { return each.flows.empty() || sound(each.flows); });
}

std::string_view flaw_in(const pb::Entry& entry, const State& state) {
  if (entry.format() > kStoredFormat) return {};
  if (entry.has_salvo()) return flaw_in_salvo(entry.salvo(), state);
  if (entry.has_adopt()) return flaw_in_adoption(entry.adopt(), state);
  if (entry.has_catalog()) return Catalog::read(entry.catalog().catalog()) ? "" : kBadCatalog;
  const pb::AmendEntry& amend = entry.amend();
  for (const pb::TakeReport& report : entry.has_amend() ? amend.confirmed() : entry.settle().reports()) {
    if (!all_exist(report.from(), state) || !all_exist(report.to(), state)) return kNotInPlant;
  }
  const bool even = amend.rescheduled_size() == amend.frames_size() &&
                    entry.settle().reported_size() == entry.settle().reports_size() &&
                    entry.settle().destinations_size() == entry.settle().entries_size();
  return even ? "" : kUneven;
}

void make_void(pb::Entry& entry, std::string_view cause) {
  if (!entry.has_salvo()) return entry.mutable_settle()->Clear();
  SalvoResult result = decode(entry.salvo().result());
  if (result.outcome == Outcome::accepted || !result.routes.empty()) {
    result.outcome = Outcome::rejected;
    result.refusal = Refusal::invalid;
    result.reason = cause;
  }
  result.routes.clear();
  result.frame = {};
  result.time = {};
  pb::SalvoEntry refusal;
  encode(result, *refusal.mutable_result());
  refusal.set_content(entry.salvo().content());
  refusal.set_call(entry.salvo().call());
  if (is_edit(result.verb)) refusal.mutable_intent()->set_verb(entry.salvo().result().verb());
  *entry.mutable_salvo() = refusal;
}

void void_if_flawed(pb::Entry& entry, const State& state) {
  const std::string_view flaw = flaw_in(entry, state);
  if (flaw.empty()) return;
  spdlog::warn("the log's entry after revision {} changes nothing: {}", state.revision(), flaw);
  make_void(entry, flaw);
}

}  // namespace fabric::registry
