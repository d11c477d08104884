// PATCHes of /staged, one or many, from the request to the answer.
#pragma once

#include "web/nmos_node/service.h"

namespace fabric::nmos_node {

inline constexpr std::string_view kChangeOnItsWay = "another change is on its way to it";

struct Patch {
  std::string id;
  boost::json::value params;
};

struct PatchOutcome {
  int code = 200;
  std::string error;
  const End* end = nullptr;
  std::optional<Record> played;  // the activation, if it has been in force already
};

// Activations for one instant become one salvo, and those of one destination fire together or not at all. A
// patch that fails changes nothing. `done` is given one outcome for each patch, in order.
void patch_ends(Service& service, nmos::Kind kind, const std::vector<Patch>& patches, const std::string& who,
                const std::function<void(const std::vector<PatchOutcome>&)>& done);

}  // namespace fabric::nmos_node
