// Only the leader that plans a salvo knows how long its backfill holds each link.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

// For a new leader: books the backfill of the salvos that are about to cut, as if none of it had come yet.
void book_earlier_backfill(Context& context);

}  // namespace fabric::registry
