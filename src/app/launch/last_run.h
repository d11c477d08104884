// A note of the edition that a process runs, which only a clean stop removes. After a crash or a power cut
// nobody chose to start the process, so what its file says by then must not count.
#pragma once

#include "app/launch/process.h"

namespace fabric::launch {

// What to run in place of the file. Null after a clean stop, or if the file has not been edited.
std::shared_ptr<Plant> edition_before_crash(const ProcessOptions& options);

void note_run(const ProcessOptions& options, const Plant& plant);

// Once the process has given up its name. It leaves the note to a successor.
void note_clean_stop(const ProcessOptions& options);

}  // namespace fabric::launch
