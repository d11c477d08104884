// The console's page, script and styles, which are built into the binary.
#pragma once

#include <vector>

#include "base/io/web.h"

namespace fabric::console {

// They hold nothing of the plant, so they need no token. The page may call only itself and `origins`.
web::Handler with_files(const std::vector<std::string>& origins, web::Handler next);

}  // namespace fabric::console
