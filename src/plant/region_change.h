// What a change on air must also respect in a plant with regions, each of which takes it up by itself.
#pragma once

#include "plant/record.h"

namespace fabric {

// The text, to be read for the running plant's region. Throws PlantError if only one of the two has regions.
PlantText for_same_region(const Plant& running, PlantText text);

// Throws PlantError for a link offset that is longer than any in the file, if the region imports sources.
// Their regions keep as much of the past as the file asks for.
void check_offsets_for_imports(const Plant& file, const AskedOffsets& asked);

bool lends_more(const Plant& running, const Plant& next);  // of any link

// Other regions know this one only from the file, so what they find it by must stay as the file has it.
void compare_regions(const Plant& running, const Plant& next, std::vector<std::string>& causes);

}  // namespace fabric
