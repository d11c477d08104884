// Any PATCH of /staged is either refused with a cause, or can be activated and shown.
#include <boost/json.hpp>

#include "plant/load.h"
#include "web/api/json_text.h"
#include "web/api/router.h"
#include "web/nmos_node/staging.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  static const Plant plant = parse_plant(R"(
    registry = [{ name = "r" }]
    node = [{ name = "n" }]
    source = [{ name = "s", node = "n", audio = true }]
    destination = [{ name = "d", node = "n", video = { width = 16, height = 8 }, audio = true, data = true }])");
  static nmos_node::Mirror mirror({plant, [](ProcessId) { return "http://127.0.0.1:80"; }}, 1);
  for (const nmos_node::End& end : mirror.ends()) {
    try {
      const boost::json::value patch = api::parse_json({reinterpret_cast<const char*>(data), size});
      nmos_node::End changed = end;
      changed.active.connection = resolve(mirror, end, apply_patch(mirror, end, patch));
      nmos_node::check_networks(plant, changed.active.connection);
      boost::json::serialize(active_json(mirror, changed));
    } catch (const api::BadRequest&) {
      continue;
    }
  }
  return 0;
}
