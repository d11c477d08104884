// What the runtime gives of the file of a node's journal.
#pragma once

#include <functional>
#include <string>

#include "base/time/instant.h"

namespace fabric {

struct JournalDisk {
  std::string bytes;  // as the process found them

  // Runs `work` where it may block, and then `done` on the node's thread. Unset with no disk.
  std::function<void(std::function<void()> work, std::function<void()> done)> aside;

  // These are for such work. They return whether they did it all.
  std::function<bool(std::string_view bytes, std::size_t room)> replace;  // durably, with zeros to follow
  std::function<bool(std::size_t offset, std::string_view bytes, bool sync)> write;
  std::function<Nanos()> time = [] { return Nanos{0}; };  // by a clock that runs meanwhile
};

}  // namespace fabric
