// Any body is a BadRequest, or a request that fits the plant. Whatever is said back is valid UTF-8.
#include <cassert>

#include "tests/web/api/studio.h"
#include "web/api/json_text.h"
#include "web/api/router.h"
#include "web/api/salvo_json.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  const Plant& plant = test::studio();
  static const api::Names names(plant);
  try {
    const SalvoRequest request = api::read_salvo({reinterpret_cast<const char*>(data), size}, names);
    for (const RouteRequest& route : request.routes) {
      assert(api::is_utf8(route.refusal));
      if (!route.refusal.empty()) continue;
      assert(route.flows.size() == plant.destinations.at(route.destination).levels.size());
      for (const FlowId flow : route.flows)
        assert(flow == kKeepFlow || flow == kNoFlow || flow < plant.flows.size());
    }
  } catch (const api::BadRequest& error) {
    assert(api::is_utf8(error.what()));
  }
  return 0;
}
