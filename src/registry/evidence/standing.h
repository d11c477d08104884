// Whether a replica's log has all that a node holds: its routes, locks, scheduled takes and settings. Nothing
// may be judged by the log, copied from it or called absent from it, for a node that is not `known`.
#pragma once

#include <string_view>

#include "control/timeline.h"

namespace fabric::registry {

enum class Standing : std::uint8_t {
  known,
  unconfirmed,  // no quorum says that the log is current
  estranged,    // the node has had changes that the log has lost, and takes no others
  unadopted,    // it may have, and has been away since a forced recovery
};

// The quorum comes first: a replica that has yet to apply its log would take every node for estranged.
constexpr Standing standing_of(bool confirmed, Era node, Era registry, bool unadopted) {
  if (!confirmed) return Standing::unconfirmed;
  if (shuns(node, registry)) return Standing::estranged;
  return unadopted ? Standing::unadopted : Standing::known;
}

// The reasons that are given for a destination of such a node.
inline constexpr std::string_view kEstranged =
    "its node plays routes that this registry has lost; see `fabric recover`";
inline constexpr std::string_view kUnadopted =
    "its node has not been heard since a forced recovery, so its route is not known";

// And for a whole request.
inline constexpr const char* kRoutesAreLost =
    "nodes play routes that this registry has lost; see `fabric recover`";
inline std::string describe_unadopted(const Process& node, std::string_view doubt) {
  return '"' + node.name + "\" has not been heard since a forced recovery, and " + std::string(doubt) +
         "; bring it back, or remove it with `fabric apply --force`";
}

}  // namespace fabric::registry
