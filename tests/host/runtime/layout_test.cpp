#include <set>

#include "tests/host/runtime/bench.h"

namespace fabric::runtime {
namespace {

// Nothing listens on them, so only the claims keep them apart.
TEST_F(Bench, NoPortIsGivenOutTwice) {
  std::set<std::size_t> given;
  for (int i = 0; i < 80; ++i) {
    const std::size_t base = find_base_port(plant);
    for (std::size_t port = base; port < base + layout.port_count(); ++port)
      ASSERT_TRUE(given.insert(port).second) << port;
  }
}

}  // namespace
}  // namespace fabric::runtime
