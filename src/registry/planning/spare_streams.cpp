#include "registry/planning/spare_streams.h"

#include <fmt/format.h>

#include "control/input_stream.h"
#include "plant/describe.h"
#include "registry/planning/loans.h"
#include "registry/planning/timing.h"

namespace fabric::registry {
namespace {

bool is_spare(const Plant& plant, FlowId flow) { return plant.has_flow(flow) && plant.flows[flow].spare; }

StreamTag stream_after(const Context& context, const SalvoRequest& request, FlowId flow) {
  const SettingChange* change = new_input(context.plant, request, flow);
  return change != nullptr ? tag_of(change->value) : stream_of(context, flow);
}

// A "*" source is saved by its name, whichever device it has.
bool is_saved_otherwise(const Context& context, const pb::Saved* saved, FlowId flow, StreamTag carried) {
  return saved != nullptr && context.plant.is_open_spare(flow) && carried != kUntagged &&
         std::ranges::count(saved->streams(), pairing_of(input_key(context.plant, flow), carried)) == 0;
}

bool is_released(const Context& context, const Source& source) {
  return std::ranges::all_of(source.flows, [&](FlowId flow) {
    const SettingPtr input = input_setting(context, flow);
    return input && !input->values().empty() && input->values(0).content().empty();
  });
}

}  // namespace

StreamTag stream_of(const Context& context, FlowId flow) {
  return is_spare(context.plant, flow) ? tag_of(input_setting(context, flow)) : kUntagged;
}

const SettingChange* new_input(const Plant& plant, const SalvoRequest& request, FlowId flow) {
  if (request.settings.empty() || !is_spare(plant, flow)) return nullptr;
  const auto change = std::ranges::find(request.settings, input_key(plant, flow), &SettingChange::key);
  return change == request.settings.end() ? nullptr : &*change;
}

StreamTags streams_meant(const Context& context, const SalvoRequest& request, const RouteRequest& route) {
  StreamTags tags;
  for (std::size_t level = 0; level < route.flows.size(); ++level) {
    if (const FlowId flow = route.flows[level]; is_spare(context.plant, flow))
      tags.set(level,
               route.tags[level] != kUntagged ? route.tags[level] : stream_after(context, request, flow));
  }
  return tags;
}

std::string check_streams_meant(const Context& context, const SalvoRequest& request,
                                const RouteRequest& route) {
  const Plant& plant = context.plant;
  const auto* fire = std::get_if<ask::Fire>(&request.intent);
  for (std::size_t level = 0; level < route.flows.size(); ++level) {
    const FlowId flow = whole_flow(route.flows[level]);
    if (!is_spare(plant, flow)) continue;
    const StreamTag carried = stream_after(context, request, flow);
    if (fire != nullptr &&
        is_saved_otherwise(context, context.state.library()->find(fire->name), flow, carried))
      return fmt::format(
          "{} has been given another stream since the salvo was saved; save it again unchanged to mean that "
          "one",
          describe_flow(plant, flow));
    const std::string& sender = plant.source_of(flow).sender;
    if (route.tags[level] != kUntagged && route.tags[level] != carried &&
        (sender.empty() || sender == kAnySender))
      return fmt::format("{}{} has been given another stream since",
                         verb_of(request.intent) == Verb::undo ? "skipped: " : "",
                         describe_flow(plant, flow));
  }
  return {};
}

// Playout would mark the new stream wherever the old one is meant, and no third party would notice it at all.
// Whoever is routed to a "*" source that has never had a sender, though, is waiting for one.
std::string check_new_stream(const Context& context, const UnderWay& under_way, FlowId spare,
                             const SettingChange& change, Plan& plan) {
  const Plant& plant = context.plant;
  const Source& source = plant.source_of(spare);
  plan.undecided = plan.undecided || under_way.changes_input(change.key);
  const StreamTag had = stream_of(context, spare);
  if (const StreamTag next = tag_of(change.value); next == kUntagged || next == had) return {};
  const bool released = !source.sender.empty() && is_released(context, source);
  if (!source.sender.empty() && !released && had == kUntagged) return {};

  const SpareUse use =
      use_of(context, released ? std::span(source.flows) : std::span<const FlowId>(&spare, 1));
  if (use == SpareUse::none) return {};
  if (released)
    return fmt::format("\"{}\" was released, and takes no other sender while it is routed", source.name);
  if (use == SpareUse::routed)
    return fmt::format("another destination has just taken {}; ask again", describe_flow(plant, spare));
  plan.settling = true;
  return fmt::format("a destination may yet play {}, or be put back on it; ask again",
                     describe_flow(plant, spare));
}

std::string check_new_streams(const Context& context, const UnderWay& under_way, const SalvoRequest& request,
                              Plan& plan) {
  const Plant& plant = context.plant;
  for (const SettingChange& change : request.settings) {
    const auto source = plant.source_ids.find(std::string(setting_key::owner(change.key)));
    if (change.route || source == plant.source_ids.end()) continue;
    for (const FlowId flow : plant.sources[source->second].flows) {
      if (!plant.flows[flow].spare || change.key != input_key(plant, flow)) continue;
      plan.undecided = plan.undecided || (request.routes.empty() && under_way.takes_spare(flow));
      if (std::string cause = check_new_stream(context, under_way, flow, change, plan); !cause.empty())
        return cause;
    }
  }
  return {};
}

// A node allows for all this when it names a frame for a new stream, but its request may since have waited.
PlantTime rid_of_last_stream(const Context& context, const SalvoRequest& request, FlowId flow,
                             const Destination& destination) {
  const StreamTag had = stream_of(context, flow);
  if (had == kUntagged) return {};
  const Nanos to_pass = 2 * frame_period(destination.rate) + destination.times().longest_from(context.time());
  if (is_other_stream(had, stream_after(context, request, flow)))
    return context.time() + (request.frame ? 0ns : timing::kTimeToBindSpare) + time_to_fill(context, flow) +
           to_pass;
  const PlantTime given{Nanos{input_setting(context, flow)->values(0).asked()}};
  return given > context.time() + timing::kFarAhead
             ? PlantTime{}
             : given + timing::kTimeToBindSpare + to_pass;  // unless the time has gone back
}

}  // namespace fabric::registry
