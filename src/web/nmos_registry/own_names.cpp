#include "web/nmos_registry/own_names.h"

namespace fabric::nmos {
namespace {

template <class FindSource>
std::optional<FlowId> find_flow(const Plant& plant, const std::string& name, const std::string& essence,
                                const FindSource& find_source) {
  const std::size_t colon = find_source(name) ? std::string::npos : name.rfind(':');
  const std::optional<SourceId> source =
      find_source(colon == std::string::npos
                      ? name
                      : std::string(api::without_colons(plant, std::string_view(name).substr(0, colon))));
  if (!source) return std::nullopt;
  for (const FlowId flow : plant.sources[*source].flows) {
    const std::string& level = plant.flows[flow].level;
    if (level.starts_with(essence) && (colon == std::string::npos || level == name.substr(colon + 1)))
      return flow;
  }
  return kNoFlow;
}

}  // namespace

std::optional<FlowId> OwnNames::flow(const std::string& name, const std::string& essence) const {
  return find_flow(plant(), name, essence, [&ids = plant().source_ids](const std::string& source) {
    return ids.contains(source) ? std::optional(ids.at(source)) : std::nullopt;
  });
}

std::optional<FlowId> OwnNames::flow_in_any_case(const std::string& name, const std::string& essence) const {
  return find_flow(plant(), name, essence,
                   [this](const std::string& source) { return sources_.find(source); });
}

std::string OwnNames::name_of(FlowId id, const std::string& essence) const {
  const std::string& source = plant().source_of(id).name;
  return flow(source, essence) == id ? source : api::name_with_level(plant(), id);
}

FlowId OwnNames::flow_of_sender(const std::string& id) const {
  if (!resources_.owns(id)) return kNoFlow;
  std::call_once(senders_made_, [this] {
    for (const FlowId each : present(plant().flows)) senders_[resources_.sender_id(each)] = each;
  });
  const auto found = senders_.find(id);
  return found == senders_.end() ? kNoFlow : found->second;
}

}  // namespace fabric::nmos
