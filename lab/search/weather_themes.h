// Themes of hosts and networks that are worse than the plant file says.
#pragma once

#include "lab/search/pen.h"

namespace fabric::lab {

void write_host_stalls(Pen& pen);
void write_burst_loss(Pen& pen);
void write_narrow_link(Pen& pen);

}  // namespace fabric::lab
