// The TXT record of a registry that DNS-SD has found, one KEY=VALUE a line. No socket is opened.
#include <cassert>

#include "plant/units.h"
#include "tests/fuzz/tiny_plant.h"
#include "web/nmos/discovery.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  static const Plant plant = parse_plant(test::kTiny);
  static const nmos::Resources resources(plant, [](ProcessId) { return "http://127.0.0.1:80"; });
  dns_sd::Service service{.address = "127.0.0.1", .port = 81};
  for (const std::string_view line : split({reinterpret_cast<const char*>(data), size}, '\n')) {
    if (const std::size_t equals = line.find('='); equals != std::string_view::npos)
      service.text[std::string(line.substr(0, equals))] = line.substr(equals + 1);
  }
  for (const std::string& url : nmos::usable_registries(resources, 0, {service}))
    assert(url == "http://127.0.0.1:81" || url == "https://127.0.0.1:81");
  return 0;
}
