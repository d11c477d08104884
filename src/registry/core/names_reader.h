// Where the registry's entries and snapshots name the plant's processes.
#pragma once

#include "registry/log/log.h"

namespace fabric::registry {

log::NamesReader names_reader();

}  // namespace fabric::registry
