// Binds the node's sources that name a `sender` to the registered senders that match, and follows their SDP.
#pragma once

#include "web/nmos_node/manifests.h"

namespace fabric::nmos_node {

// A source keeps its senders when they leave the registry, so no other device can turn up under its name.
class Adopter {
 public:
  explicit Adopter(Service& service);

  static bool has_work(const Plant& plant, ProcessId self);
  void start() { watch_.start(); }

 private:
  using Group = std::vector<const RegisteredSender*>;

  // What sources have, or ask for by name.
  struct Held {
    std::set<std::string> groups;
    std::set<std::string> senders;
  };

  struct Complaint {
    std::string refusal;  // why a level last declined the sender
    std::string logged;   // the version that the log has been told about
  };

  void on_round(const SenderWatch::Senders& senders);
  void fill(const Source& source, const SenderWatch::Senders& senders, Held& held, Order& order);
  bool take(const Source& source, Group group, Order& order);
  bool has_moved(const RegisteredSender& sender, const pb::Connection& input);
  std::vector<int> rivalled_legs(const Source& source, const pb::Connection& input,
                                 const RegisteredSender& other);
  edge::PortVerdict judge_port(FlowId flow, const SenderWatch::Senders& senders);
  void judge_strangers(const SenderWatch::Senders& senders);
  void close_inherited_legs(const Source& source, FlowId flow, const SenderWatch::Senders& senders,
                            Order& order);
  std::optional<pb::Connection> connection_to(const RegisteredSender& sender, const Format& format);
  void complain(const RegisteredSender& sender, const std::string& cause);
  const pb::Connection& kept_by(const Source& source, FlowId flow);
  std::string group_of(const Source& source);
  bool has(const Source& source, const std::string& sender);
  bool is_released_but_routed(const Source& source);

  Service& service_;
  SenderWatch watch_;
  Manifests manifests_;
  std::map<std::string, Complaint> complaints_;  // by sender
  bool submitting_ = false;
};

}  // namespace fabric::nmos_node
