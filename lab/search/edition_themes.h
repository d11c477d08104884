// Themes in which a process misses a change to the plant.
#pragma once

#include "lab/search/pen.h"

namespace fabric::lab {

void write_missed_apply(Pen& pen);
void write_kept_editions(Pen& pen);
void write_recovery(Pen& pen);
void write_locked_recovery(Pen& pen);
void write_removal(Pen& pen);

}  // namespace fabric::lab
