// The multicast groups, or else the ports, that "auto" gives to senders.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/connection.pb.h"
#include "plant/plant.h"

namespace fabric::nmos_node {

inline constexpr std::string_view kGroupJustTaken =
    "another sender has just been given the group or port that this node chose; send it again";

// Each flow has a group of its own on each leg. Another plant file numbers the flows differently, while
// senders keep the groups that they were given. So a sender whose own group another has kept takes that
// sender's own in exchange.
class KeptGroups {
 public:
  using Keepers = std::map<std::string, std::set<FlowId>>;  // by group

  void add(const std::string& group, FlowId flow) { keepers_[group].insert(flow); }
  void add(const pb::Connection& connection, FlowId flow);
  void add_ports(const pb::Connection& connection, FlowId flow);  // and none of its groups

  bool is_anothers(FlowId flow, const std::string& group) const;

  // Empty if none is free. `held` is the leg's address now, if it was activated.
  std::string choose(const Plant& plant, FlowId flow, std::size_t leg, const std::string& held) const;

  // Whether "auto" gave that group only because its node had yet to hear of another sender on it.
  bool is_outdated(const Plant& plant, FlowId flow, std::size_t leg, const std::string& group) const;

  // Adds those that one of the node's senders keeps beside another.
  void find_shared(const Plant& plant, ProcessId node, Keepers& out) const;

  // Adds those that `choose` has to pass over.
  void find_in_the_way(const Plant& plant, FlowId flow, std::size_t leg, Keepers& out) const;

  // Whether only other senders of its essence send there by unicast. No receiver could tell them from it.
  bool is_anothers_port(const Plant& plant, FlowId flow, const pb::Connection::Leg& leg) const;

  // Adds the ports of that host which senders keep, each in a group's place.
  void find_ports(const std::string& host, Keepers& out) const;

  // Likewise the ports that nodes have chosen at other hosts, to which a sender of any node may be pointed.
  void find_chosen_ports(Keepers& out) const;
  bool is_chosen(const pb::Connection::Leg& leg) const;

  bool empty() const { return keepers_.empty(); }
  bool operator==(const KeptGroups&) const = default;

 private:
  std::vector<std::string> tried(const Plant& plant, FlowId flow, std::size_t leg) const;

  Keepers keepers_;
  std::set<std::string> chosen_;
};

}  // namespace fabric::nmos_node
