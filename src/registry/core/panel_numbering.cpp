#include "registry/core/panel_numbering.h"

namespace fabric::registry {

void PanelNumbering::poll() {
  if (proposed_ || !numbers() || numbers()->is_complete() || !leader_.active()) return;
  pb::Entry entry;
  entry.set_number_names(true);
  proposed_ = leader_.propose(entry, [this] { proposed_ = false; });
}

const std::shared_ptr<const PanelNumbers>& PanelNumbering::numbers() {
  if (context_.plant.panels && (names_ != context_.state.numbered() || catalog_ != context_.catalog)) {
    names_ = context_.state.numbered();
    catalog_ = context_.catalog;
    numbers_ = std::make_shared<const PanelNumbers>(*names_, context_.plant);
  }
  return numbers_;
}

}  // namespace fabric::registry
