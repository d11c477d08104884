// PATCHes of /staged, one or many, and changes to channel maps, from the request to the answer.
#pragma once

#include "web/api/salvo_json.h"
#include "web/nmos_node/service.h"

namespace fabric::nmos_node {

inline constexpr std::string_view kChangeOnItsWay = "another change is on its way to it";
inline constexpr std::string_view kMayBeScheduled =
    "an activation may be scheduled; cancel it first, with an activation mode of null";

struct Patch {
  std::string id;
  boost::json::value params;
};

struct PatchOutcome {
  int code = 200;
  std::string error;
  const End* end = nullptr;
  std::optional<Record> played;  // the activation, if it has been in force already
  Record accepted;               // as it stood while it waited
};

// Activations for one instant become one salvo, and those of one destination fire together or not at all. A
// patch that fails changes nothing. `done` is given one outcome for each patch, in order.
void patch_ends(Service& service, nmos::Kind kind, const std::vector<Patch>& patches, const api::Asker& who,
                const std::function<void(const std::vector<PatchOutcome>&)>& done);

// Both are done whole or not at all, so they have one outcome. The second throws BadRequest if no such map is
// scheduled.
struct MapChange;
using OnOutcome = std::function<void(const PatchOutcome&)>;
void activate_map(Service& service, MapChange change, api::Asker who, OnOutcome done);
void cancel_map(Service& service, const std::string& id, api::Asker who, OnOutcome done);

}  // namespace fabric::nmos_node
