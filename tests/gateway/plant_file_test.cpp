// Gateways in the plant file.
#include <gmock/gmock.h>

#include "tests/plant/small_plant.h"

namespace fabric::gateway {
namespace {

void load_with_gateway(const std::string& end) {
  small_plant(R"(link = [{ a = "r1", b = ["reg", "in", "in2", "out", "out2", "r{2..6}"] }]
source = [{ name = "s", video.input = 5000, audio.input = 5002 },
          { name = "s2", video.input = 5004, audio.input = 5006 }]
destination = [{ name = "d", video.output = 5008, audio.output = 5010 }]
gateway = [{ name = "first", source = "s", destination = "d" }, { name = "second", listen = 9000, )" +
              end + " }]");
}

TEST(GatewayEntries, ASourceOrDestinationHasOneGateway) {
  EXPECT_NO_THROW(load_with_gateway("source = 's2'"));
  for (const char* end : {"source = 's'", "destination = 'd'"}) {
    EXPECT_THAT([&] { load_with_gateway(end); },
                testing::ThrowsMessage<PlantError>(testing::HasSubstr("one gateway, and has \"first\"")));
  }
}

}  // namespace
}  // namespace fabric::gateway
