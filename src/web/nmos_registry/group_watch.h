// The multicast groups that the plant's senders keep. A node knows only its own senders', so it is told of
// those that "auto" would otherwise give again.
#pragma once

#include "registry/planning/context.h"
#include "web/nmos_node/groups.h"

namespace fabric::nmos {

class GroupWatch {
 public:
  explicit GroupWatch(const registry::Context& context) : context_(context) {}

  void tell(ProcessId node, pb::Grant& grant);
  bool has_outdated_group(const SettingChange& change);

 private:
  struct OfNode {
    Revision revision = 0;  // of its settings
    std::vector<std::pair<FlowId, SettingPtr>> senders;
  };

  bool read_senders();  // whether any may have changed
  void gather();

  const registry::Context& context_;
  std::pair<Era, std::size_t> as_of_;  // with the plant's edition
  std::map<ProcessId, OfNode> nodes_;
  nmos_node::KeptGroups kept_;
  PlantTime kept_until_;  // when a sender next leaves a value behind
  std::map<ProcessId, nmos_node::KeptGroups::Keepers> in_the_way_;
};

}  // namespace fabric::nmos
