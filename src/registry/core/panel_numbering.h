// Keeps a replica's panel numbers in step with its plant and its log. A plant with no panels has none.
#pragma once

#include "registry/core/leader.h"

namespace fabric::registry {

class PanelNumbering {
 public:
  PanelNumbering(const Context& context, Leader& leader) : context_(context), leader_(leader) {}

  // The leader has new names numbered. That takes an entry of its own, since replicas that had each begun
  // from a snapshot with no numbers could otherwise differ.
  void poll();

  const std::shared_ptr<const PanelNumbers>& numbers();

 private:
  const Context& context_;
  Leader& leader_;
  std::shared_ptr<const PanelNumbers> numbers_;
  std::shared_ptr<const NumberedNames> names_;  // that those were made from
  std::uint64_t catalog_ = 0;                   // likewise
  bool proposed_ = false;
};

}  // namespace fabric::registry
