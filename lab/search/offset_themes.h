// Link offsets that change on air.
#pragma once

#include "lab/search/pen.h"

namespace fabric::lab {

// Some monitors are each given an offset of `least_ms` or more.
void add_offset_change(Pen& pen, const std::string& when, int number, int least_ms);

void write_offset_changes(Pen& pen);

}  // namespace fabric::lab
