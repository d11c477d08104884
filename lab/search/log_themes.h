// Stories of slow commits, a replica that lags, and links that are full.
#pragma once

#include "lab/search/pen.h"

namespace fabric::lab {

void write_slow_commit(Pen& pen);
void write_lagging(Pen& pen);
void write_full_links(Pen& pen);
void write_full_disks(Pen& pen);

}  // namespace fabric::lab
