// Link offsets that change on air.
#pragma once

#include "lab/search/pen.h"

namespace fabric::lab {

void write_offset_changes(Pen& pen);

}  // namespace fabric::lab
