// How link offsets pass from one edition to the next, and how they are stored in its record.
#pragma once

#include "plant/record.h"

namespace fabric {

namespace pb {
class EditionRecord;
}

// What "auto" gives a destination whose reach needs so much.
Nanos auto_offset_for(Nanos need);

// Gives each "auto" destination of a file the offset that it has until the plant has been measured.
void start_auto_offsets(Plant& file);

// From when an edition is made until its offsets begin to move.
Nanos offset_notice(const Plant& plant);

// A destination that stays keeps its offset, unless it is `asked` to have another, or `file` states another
// than the running file did.
void write_offsets(const Plant& running, const Plant& file, const Numbering& numbering,
                   const AskedOffsets& asked, pb::EditionRecord& record);
bool read_offsets(const pb::EditionRecord& record, Plant& plant);  // false if they are damaged

// The destinations whose offsets `next` changes.
std::vector<DestinationId> retimed(const Plant& running, const Plant& next);

}  // namespace fabric
