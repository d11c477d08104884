#pragma once

#include <string>

namespace fabric {

// Of this program, such as "0.3.0".
const std::string& program_version();

}  // namespace fabric
