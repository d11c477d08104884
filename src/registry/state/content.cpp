#include "registry/state/content.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "plant/channel_map.h"
#include "registry/admission/prefetch.h"

namespace fabric::registry {

namespace {

std::uint64_t digest_by_names(const Plant& plant, const SalvoRequest& request) {
  for (const RouteRequest& route : request.routes) {
    if (route.destination < plant.destinations.size()) prefetch(plant.destinations[route.destination].name);
    for (const FlowId flow : route.flows) {
      if (!plant.has_flow(flow)) continue;
      prefetch(plant.flows[flow].level);
      prefetch(plant.source_of(flow).name);
    }
  }
  std::string text = fmt::format("{} {} {}", request.frame.value_or(FrameNumber{}).value, request.require_all,
                                 request.force);
  for (const RouteRequest& route : request.routes) {
    const bool known = route.destination < plant.destinations.size();
    text.append(1, '\n').append(known ? plant.destinations[route.destination].name
                                      : route.name + route.asked);
    for (FlowId flow : route.flows) {
      text += flow == kKeepFlow ? '\0' : '\t';
      if (plant.has_flow(flow))
        text.append(plant.source_of(flow).name).append(plant.flows[flow].level).append(channels_suffix(flow));
    }
  }
  for (const SettingChange& change : request.settings) text.append(change.key).append(change.value);
  if (request.override_locks) text += "\noverride";
  for (const std::int64_t since : request.seen_locks) text += fmt::format(" {}", since);
  return digest(text);
}

}  // namespace

std::uint64_t content_digest(const Plant& plant, const SalvoRequest& request) {
  return request.fingerprint != 0 ? request.fingerprint : digest_by_names(plant, request);
}

bool has_content(const Plant& plant, const SalvoRequest& request, std::uint64_t stored) {
  return stored == content_digest(plant, request) ||
         stored ==
             (request.former_fingerprint != 0 ? request.former_fingerprint : digest_by_names(plant, request));
}

}  // namespace fabric::registry
