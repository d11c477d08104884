// Any story on the usual plant, told again with destinations that have fallbacks and sources that fail.
#pragma once

#include "lab/search/pen.h"

namespace fabric::lab {

std::string with_fallbacks(std::string plant, std::uint64_t seed);

// They follow the story, since they aim at its events.
void add_source_failures(Pen& pen);

}  // namespace fabric::lab
