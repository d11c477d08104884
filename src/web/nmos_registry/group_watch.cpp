#include "web/nmos_registry/group_watch.h"

#include "control/codec.h"
#include "web/nmos_node/keys.h"

namespace fabric::nmos {

void GroupWatch::tell(ProcessId node, pb::Grant& grant) {
  const Plant& plant = context_.plant;
  if (plant.processes[node].flows.empty()) return;
  if (read_senders() || context_.time() >= kept_until_) gather();
  if (kept_.empty()) return;
  const auto [found, is_new] = in_the_way_.try_emplace(node);
  if (is_new) {
    kept_.find_shared(plant, node, found->second);
    kept_.find_chosen_ports(found->second);
    for (const Plane plane : kPlanes)
      kept_.find_ports(interface_in(plant.processes[node], plane).address, found->second);
    for (const FlowId flow : plant.processes[node].flows) {
      for (std::size_t leg = 0; leg < std::size(kPlanes); ++leg)
        kept_.find_in_the_way(plant, flow, leg, found->second);
    }
  }
  for (const auto& [group, flows] : found->second) {
    for (const FlowId flow : flows) {
      if (plant.flows[flow].node == node) continue;
      pb::Grant::Group& told = *grant.add_others_groups();
      told.set_group(group);
      told.set_flow(flow);
    }
  }
}

bool GroupWatch::has_outdated_group(const SettingChange& change) {
  const Plant& plant = context_.plant;
  pb::Connection connection;
  if (!change.key.starts_with("sender ") || !connection.ParseFromString(change.value)) return false;
  if (read_senders() || context_.time() >= kept_until_) gather();
  const std::size_t space = change.key.find(' ', std::strlen("sender "));
  const auto source = plant.source_ids.find(change.key.substr(space + 1));
  if (source == plant.source_ids.end()) return false;
  for (const FlowId flow : plant.sources[source->second].flows) {
    if (nmos_node::sender_key(plant, flow) != change.key) continue;
    for (int leg = 0; leg < connection.legs_size(); ++leg) {
      const pb::Connection::Leg& asked = connection.legs(leg);
      if (asked.chose_port() && kept_.is_chosen(asked) && kept_.is_anothers_port(plant, flow, asked))
        return true;
      if (!asked.automatic()) continue;
      if (kept_.is_outdated(plant, flow, leg, asked.address())) return true;
      if (connection.enabled() && asked.enabled() && kept_.is_anothers_port(plant, flow, asked)) return true;
    }
  }
  return false;
}

bool GroupWatch::read_senders() {
  const Plant& plant = context_.plant;
  const std::pair<Era, std::size_t> now(context_.era(), plant.edition.number());
  bool changed = std::exchange(as_of_, now) != now;
  if (changed) {
    nodes_.clear();
    in_the_way_.clear();
  }
  for (const auto& [name, settings] : context_.state.settings().nodes()) {
    const auto node = plant.process_ids.find(name);
    if (node == plant.process_ids.end()) continue;
    const auto [known, is_new] = nodes_.try_emplace(node->second);
    if (!is_new && known->second.revision == settings.revision) continue;
    OfNode read{settings.revision};
    for (const FlowId flow : plant.processes[node->second].flows) {
      if (SettingPtr sender = find_setting(settings.by_key, nmos_node::sender_key(plant, flow)))
        read.senders.emplace_back(flow, std::move(sender));
    }
    changed = changed || read.senders != known->second.senders;
    known->second = std::move(read);
  }
  return changed;
}

void GroupWatch::gather() {
  nmos_node::KeptGroups kept;
  kept_until_ = PlantTime::max();
  for (const auto& [node, of_node] : nodes_) {
    for (const auto& [flow, setting] : of_node.senders) {
      for (auto value = setting->values().rbegin(); value != setting->values().rend(); ++value) {
        kept.add(nmos_node::connection_of(*value), flow);
        if (decode_time(value->time()) <= context_.time()) break;
        kept_until_ = std::min(kept_until_, decode_time(value->time()));
      }
    }
  }
  if (kept != kept_) in_the_way_.clear();
  kept_ = std::move(kept);
}

}  // namespace fabric::nmos
