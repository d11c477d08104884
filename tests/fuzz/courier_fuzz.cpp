// Parcels at a replica that has messages of its own on their way.
#include "mesh/courier.h"
#include "plant/load.h"
#include "tests/base/io/silent_io.h"

// The input is a series of parcels, each behind a byte for its size and a byte of flags.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  static const Plant plant = parse_plant(R"(
    registry = [{ name = "reg" }]
    router = [{ name = "hub" }]
    node = [{ name = "in" }]
    link = [{ a = "{in,reg}", b = "hub" }])");
  const ProcessId self = plant.process_ids.at("reg");
  const ProcessId node = plant.process_ids.at("in");
  test::SilentIo io;
  LocalTime now{1'800'000'000s};
  const Paths paths(plant);
  Trunks trunks(plant, self, io, now);
  Courier courier(plant, self, paths, trunks, now);
  const std::string route = ControlRoutes(plant, node, paths).to(self)[0].ports;
  for (Bytes rest(data, size); rest.size() > 2; now += 20ms) {
    const Bytes bytes = rest.subspan(2, std::min<std::size_t>(rest[0], rest.size() - 2));
    if ((rest[1] & 1) != 0) courier.carry(node, Delivery::reliable, std::string(rest[1] * 40, 'x'));
    if (wire::Parcel parcel; parcel.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      if ((rest[1] & 2) != 0) {
        parcel.set_origin(node);
        parcel.set_route(route);
      }
      courier.on_parcel(now, 0, parcel);
    }
    courier.poll(now);
    rest = rest.subspan(2 + bytes.size());
  }
  return 0;
}
