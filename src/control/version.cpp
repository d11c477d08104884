#include "control/version.h"

namespace fabric {

const std::string& program_version() {
  static const std::string kVersion = FABRIC_VERSION;
  return kVersion;
}

}  // namespace fabric
