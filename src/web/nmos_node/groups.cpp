#include "web/nmos_node/groups.h"

#include <fmt/format.h>

#include <algorithm>

#include "plant/networks.h"
#include "plant/units.h"

namespace fabric::nmos_node {
namespace {

constexpr unsigned kBlocks = 8;  // of 65,536 groups, for each leg

unsigned first_block(std::size_t leg) { return 192 + kBlocks * leg; }

// Each file counts from a group of its own, as far as the allowed networks leave room. Empty if they leave
// none.
std::string own_group(const Plant& plant, FlowId flow, std::size_t leg) {
  for (const std::uint64_t room : {0x7'FFFF, 0xFFFF, 0}) {
    const std::uint64_t number = (plant.edition.digests.front() & room) + flow;
    std::string group = fmt::format("239.{}.{}.{}", first_block(leg) + (number >> 16U) % kBlocks,
                                    number >> 8U & 0xFFU, number & 0xFFU);
    if (may_reach(plant, group)) return group;
  }
  return "";
}

bool is_of_leg(const std::string& group, std::size_t leg) {
  for (unsigned block = 0; block < kBlocks; ++block) {
    if (group.starts_with(fmt::format("239.{}.", first_block(leg) + block))) return true;
  }
  return false;
}

std::string place_of(const pb::Connection::Leg& leg) {
  return fmt::format("{}:{}", leg.address(), leg.port());
}

}  // namespace

void KeptGroups::add(const pb::Connection& connection, FlowId flow) {
  for (const pb::Connection::Leg& leg : connection.legs()) {
    if (is_multicast(leg.address())) add(leg.address(), flow);
  }
  add_ports(connection, flow);
}

void KeptGroups::add_ports(const pb::Connection& connection, FlowId flow) {
  for (const pb::Connection::Leg& leg : connection.legs()) {
    if (!leg.enabled() || is_multicast(leg.address())) continue;
    if (connection.enabled() || leg.chose_port()) add(place_of(leg), flow);
    if (leg.chose_port()) chosen_.insert(place_of(leg));
  }
}

bool KeptGroups::is_anothers_port(const Plant& plant, FlowId flow, const pb::Connection::Leg& leg) const {
  const auto kept = keepers_.find(place_of(leg));
  return kept != keepers_.end() && !kept->second.contains(flow) &&
         std::ranges::any_of(kept->second, [&](FlowId other) {
           return other < plant.flows.size() &&
                  plant.flows[other].format.essence == plant.flows[flow].format.essence;
         });
}

void KeptGroups::find_ports(const std::string& host, Keepers& out) const {
  out.insert(keepers_.lower_bound(host + ":0"), keepers_.upper_bound(host + ":99999"));
}

void KeptGroups::find_chosen_ports(Keepers& out) const {
  for (const std::string& place : chosen_) out.insert(*keepers_.find(place));
}

bool KeptGroups::is_chosen(const pb::Connection::Leg& leg) const { return chosen_.contains(place_of(leg)); }

bool KeptGroups::is_anothers(FlowId flow, const std::string& group) const {
  const auto kept = keepers_.find(group);
  return kept != keepers_.end() && !kept->second.contains(flow);
}

// Only the last can be free. One that shares the group that it is due goes past those of all the flows, since
// the other sender may be on its way home.
std::vector<std::string> KeptGroups::tried(const Plant& plant, FlowId flow, std::size_t leg) const {
  std::vector groups{own_group(plant, flow, leg)};
  const auto exchange = [&] {
    while (groups.size() <= keepers_.size() && is_anothers(flow, groups.back()))
      groups.push_back(own_group(plant, *keepers_.at(groups.back()).begin(), leg));
  };
  exchange();
  const auto last = keepers_.find(groups.back());
  if (last != keepers_.end() && last->second.size() > 1 && last->second.contains(flow)) {
    std::string beyond = own_group(plant, flow + plant.flows.size(), leg);
    if (!beyond.empty()) groups.push_back(std::move(beyond));
    exchange();
  }
  return groups;
}

// A sender stays where it is alone, since its own group may be on its way to another in exchange.
std::string KeptGroups::choose(const Plant& plant, FlowId flow, std::size_t leg,
                               const std::string& held) const {
  const auto kept = keepers_.find(held);
  if (kept != keepers_.end() && kept->second == std::set{flow} && is_of_leg(held, leg) &&
      may_reach(plant, held))
    return held;
  const std::string group = tried(plant, flow, leg).back();
  return is_anothers(flow, group) ? "" : group;
}

bool KeptGroups::is_outdated(const Plant& plant, FlowId flow, std::size_t leg,
                             const std::string& group) const {
  const auto kept = keepers_.find(group);
  return kept != keepers_.end() && kept->second != std::set{flow} && choose(plant, flow, leg, group) != group;
}

void KeptGroups::find_shared(const Plant& plant, ProcessId node, Keepers& out) const {
  const auto is_its = [&](FlowId flow) { return plant.flows[flow].node == node; };
  for (const auto& kept : keepers_) {
    if (kept.second.size() > 1 && std::ranges::any_of(kept.second, is_its)) out.insert(kept);
  }
}

void KeptGroups::find_in_the_way(const Plant& plant, FlowId flow, std::size_t leg, Keepers& out) const {
  for (const std::string& group : tried(plant, flow, leg)) {
    if (is_anothers(flow, group)) out.insert(*keepers_.find(group));
  }
}

}  // namespace fabric::nmos_node
