// What the runtime gives of the file of an AiredNote.
#pragma once

#include <functional>
#include <string>

namespace fabric {

struct AiredDisk {
  std::string bytes;  // as the process found them

  using Done = std::function<void(bool written)>;

  // Over the file's start, without blocking. Unset with no disk.
  std::function<void(std::string bytes, bool sync, Done done)> write;
};

}  // namespace fabric
