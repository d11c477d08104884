// Themes of scheduled and saved salvos, and of what the history says of them meanwhile.
#pragma once

#include "lab/search/pen.h"

namespace fabric::lab {

void write_running_order(Pen& pen);
void write_saved(Pen& pen);
void write_readings(Pen& pen);

}  // namespace fabric::lab
