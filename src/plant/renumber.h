// Moves a plant file's things to the rows that a running plant has for them.
#pragma once

#include "plant/record.h"

namespace fabric {

// A removed link keeps its ends, so that the ports after it keep their numbers.
using RemovedLinks = std::map<LinkId, std::pair<ProcessId, ProcessId>>;

// The rows that the numbering leaves out are blank, and harmless to code that does not skip them.
// Throws PlantError if a process runs out of ports.
Plant renumber(Plant file, const Numbering& ids, const RemovedLinks& removed);

// Whether each thing's id is its place in the file, and none is removed.
bool are_positions(const Numbering::Ids& ids);

}  // namespace fabric
