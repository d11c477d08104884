// Earlier releases routed to a spare input, and did not say which stream was meant.
#pragma once

#include <span>

#include "registry/state/stored.pb.h"

namespace fabric::registry {

// Routes get the tags of the stored inputs. What an undo or a saved salvo would have been refused, it still
// is.
void name_streams(std::span<pb::Piece> pieces);

}  // namespace fabric::registry
