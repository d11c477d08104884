#include "registry/evidence/evidence.h"

#include "base/io/sabotage.h"
#include "control/codec.h"
#include "control/timing.h"
#include "plant/region.h"

namespace fabric::registry {
namespace {

std::shared_ptr<const std::vector<FlowId>> sorted_or_null(
    const google::protobuf::RepeatedField<FlowId>& listed) {
  if (listed.empty()) return nullptr;
  std::vector<FlowId> flows(listed.begin(), listed.end());
  std::ranges::sort(flows);
  return std::make_shared<const std::vector<FlowId>>(std::move(flows));
}

}  // namespace

bool fits(const Plant& plant, const Destination& destination, const Observation& seen) {
  const auto exists = [&](FlowId flow) { return flow == kNoFlow || plant.has_flow(flow); };
  return seen.active.size() == destination.levels.size() &&
         std::max(seen.marked_level, seen.losses.level) < seen.active.size() &&
         std::ranges::all_of(seen.active, exists) && seen.on_air().size() == seen.active.size() &&
         seen.standin.level < seen.active.size() && std::ranges::all_of(seen.standin.flows, exists);
}

bool outweighs(const TwinWord& one, const TwinWord& other) {
  if (std::max(one.age, other.age) > timing::kContact) return one.age < other.age;
  const bool differ = one.seen.active != other.seen.active;
  const auto weight = [&](const TwinWord& word) {
    return std::tuple(word.seen.mark == Mark::none, !word.seen.unsent, word.seen.losses.frames == 0,
                      differ ? word.report.decided_through : PlantTime{}, word.seen.protection);
  };
  return weight(one) > weight(other);
}

ProcessId Evidence::speaker(DestinationId id) const {
  const Destination& destination = plant_.destinations[id];
  const auto word = [&](ProcessId node) { return TwinWord{*observation(id, node), of(node), age(node)}; };
  return destination.twin && outweighs(word(*destination.twin), word(destination.node)) ? *destination.twin
                                                                                        : destination.node;
}

Evidence::Evidence(const Plant& plant, std::uint64_t run, LocalTime now)
    : plant_(plant), clock_(run, now), listening_since_(clock_.now()) {
  take_edition();
}

// A node that was first to take up the edition has reported things unknown here, so it must say all again.
void Evidence::take_edition() {
  threads_.resize(plant_.processes.size());
  testimony_.resize(plant_.processes.size());
  for (ProcessId id = 0; id < threads_.size(); ++id) {
    if (testimony_[id].edition > edition_) threads_[id].number = 0;
    if (plant_.processes[id].removed) testimony_[id] = {};
  }
  edition_ = plant_.edition.number();
  borders_ = present(plant_.processes);
  std::erase_if(borders_, [&](ProcessId id) { return !is_border(plant_, id); });
  takes_.forget_removed(plant_);
  const auto nothing = std::make_shared<const Observation>();
  for (Observations* table : {&observations_, &twins_observations_}) {
    while (table->size() < plant_.destinations.size()) table->push_back(nothing);
    for (DestinationId id = 0; id < table->size(); ++id) {
      if (plant_.destinations[id].removed) table->set(id, nothing);
    }
  }
}

bool Evidence::is_absent(FlowId flow) const {
  const auto says_so = [&](ProcessId id) {
    return age(id) <= timing::kEvidenceAge && of(id).reports_absent(flow);
  };
  const ProcessId node = plant_.flows[flow].node;
  return plant_.processes[node].remote ? std::ranges::any_of(borders_, says_so) : says_so(node);
}

void Evidence::list_absent_exports(pb::Grant& grant) const {
  for (ProcessId id = 0; id < testimony_.size(); ++id) {
    if (!of(id).absent || plant_.processes[id].role != Role::node || age(id) > timing::kEvidenceAge) continue;
    for (const FlowId flow : *of(id).absent) {
      if (flow < plant_.flows.size() && !plant_.flows[flow].spare) grant.add_absent_exports(flow);
    }
  }
}

bool Evidence::hear(ProcessId from, const pb::Report& report, pb::Grant& grant) {
  const bool trusting = SABOTAGED("trust-arrival-time");
  const auto proved = trusting ? clock_.now() : clock_.redeem(report.echo());
  const bool news = proved && (trusting || is_news(from, report, *proved));
  if (news) take_in(from, report, *proved);

  clock_.issue(*grant.mutable_sent());
  *grant.mutable_echo() = report.sent();
  if (report.sent().run() == threads_[from].run) grant.set_number(threads_[from].number);
  return news;
}

bool Evidence::is_news(ProcessId from, const pb::Report& report, SteadyTime proved) const {
  const Thread& thread = threads_[from];
  // A later run holds a later ticket than any of the run before it.
  if (report.sent().run() != thread.run) return proved > testimony_[from].proved && report.since() == 0;
  return proved >= testimony_[from].proved && report.since() <= thread.number &&
         std::pair(report.sent().time(), report.number()) > std::pair(thread.sent, thread.number);
}

void Evidence::take_in(ProcessId from, const pb::Report& report, SteadyTime proved) {
  LatestReport& latest = testimony_[from];
  const SteadyTime behind_since =
      latest.lag && threads_[from].run == report.sent().run() ? latest.lag->since : clock_.now();
  threads_[from] = {report.sent().run(), report.sent().time(), report.number()};
  latest = {.proved = proved,
            .answered_through = proved - std::clamp<Nanos>(Nanos{report.open_for()}, 0s, 1min),
            .judging = report.judging(),
            .locked = report.locked(),
            .emptied = report.emptied(),
            .stored = report.has_stored() ? std::optional(report.stored()) : std::nullopt,
            .edition = report.edition(),
            .links = report.links(),
            .flows = report.flows(),
            .era = decode(report.era()),
            .revision = report.revision(),
            .sitting = report.sitting(),
            .decided_through = decode_time(report.decided_through()),
            .clock_bound = std::clamp<Nanos>(Nanos{report.clock_bound()}, 0s, 1h),
            .absent = sorted_or_null(report.absent_flows()),
            .unprotected = sorted_or_null(report.unprotected_flows()),
            .version = report.version(),
            .cpu_share = report.cpu_percent() / 100.0};
  for (int plane = 0; plane < std::min<int>(report.plane_bounds_size(), std::size(kPlanes)); ++plane)
    latest.plane_bounds[plane] = std::clamp<Nanos>(Nanos{report.plane_bounds(plane)}, 0s, 1h);
  if (!report.gateways().empty())
    latest.gateways =
        std::make_shared<std::vector<pb::GatewayReport>>(report.gateways().begin(), report.gateways().end());
  if (!report.contents().empty())
    latest.contents =
        std::make_shared<std::vector<pb::Content>>(report.contents().begin(), report.contents().end());
  latest.unanswering.assign(report.unanswering().begin(), report.unanswering().end());
  latest.unheard.assign(report.unheard().begin(), report.unheard().end());
  latest.silent.assign(report.silent().begin(), report.silent().end());
  latest.faint.assign(report.faint().begin(), report.faint().end());
  latest.lapsed.assign(report.lapsed().begin(), report.lapsed().end());
  if (report.edition() < edition_) latest.lag = {behind_since, report.flows(), report.destinations()};
  for (const pb::Observation& observation : report.observations()) observe(from, observation);
  takes_.hear(plant_, from, report);
}

void Evidence::observe(ProcessId from, const pb::Observation& observation) {
  if (observation.destination() >= plant_.destinations.size()) return;
  const Destination& destination = plant_.destinations[observation.destination()];
  if (!destination.plays_on(from)) return;

  Observation seen{.active = decode_flows(observation.active()),
                   .mark = decode_enum(observation.mark(), kLastMark),
                   .marked_level = static_cast<std::uint8_t>(observation.marked_level()),
                   .alignment = decode_enum(observation.alignment(), Alignment::unaligned),
                   .protection = decode_enum(observation.protection(), Protection::both),
                   .losses = {.frames = observation.lost_frames(),
                              .mark = decode_enum(observation.lost_mark(), kLastMark),
                              .level = static_cast<std::uint8_t>(observation.lost_level()),
                              .unbroken = observation.lost_unbroken()},
                   .carriers = {!observation.red_fails(), !observation.blue_fails()},
                   .unsent = observation.unsent(),
                   .within_us = observation.within_us(),
                   .loss_spells = {static_cast<std::uint8_t>(observation.red_loss_spells()),
                                   static_cast<std::uint8_t>(observation.blue_loss_spells())}};
  if (observation.has_standin()) seen.standin = decode(observation.standin());
  if (!fits(plant_, destination, seen)) seen = {};
  Observations& table = from == destination.twin ? twins_observations_ : observations_;
  table.set(observation.destination(), std::make_shared<const Observation>(std::move(seen)));
}

}  // namespace fabric::registry
