// Themes about what the replicas store, and so about the as-run log.
#pragma once

#include "lab/search/pen.h"

namespace fabric::lab {

void write_bad_disks(Pen& pen);
void write_power_cuts(Pen& pen);
void write_long_history(Pen& pen);
void write_full_restore(Pen& pen);

}  // namespace fabric::lab
