// Shows that the replicas' memory stops growing once their history is full. It simulates a small plant under
// 2,000 salvos a second, and prints the whole heap, which holds all three replicas and their disks.
#include <fmt/format.h>
#include <malloc.h>

#include <cmath>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

constexpr int kPrintEvery = 100'000;

double heap_mib() {
  const auto heap = mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd) / (1U << 20U);
}

void run(int salvos) {
  Rig rig(R"(source = [{ name = "cam{1..4}" }]
             destination = [{ name = "mon{1..16}", node = "out1", route = "cam1" }])");
  rig.start();
  int accepted = 0;
  double least = INFINITY;
  fmt::print("{:>9} {:>9} {:>15}\n", "salvos", "accepted", "least heap MiB");
  for (int sent = 0; sent <= salvos; ++sent) {
    // The log grows and is cut back at each snapshot, so single readings would rise and fall.
    if (sent % 500 == 0) least = std::min(least, heap_mib());
    if (sent % kPrintEvery == 0)
      fmt::print("{:>9} {:>9} {:>15.1f}\n", sent, accepted, std::exchange(least, INFINITY));
    const ProcessId via = rig.plant.replicas[sent % rig.plant.replicas.size()];
    const auto route =
        rig.route(fmt::format("mon{}", 1 + sent % 16), fmt::format("cam{}", 1 + sent / 16 % 4));
    rig.on(via, [&rig, &accepted, via, route, sent](LocalTime now) {
      const SalvoRequest request{
          .id = std::to_string(sent), .who = fmt::format("user{}", sent / 10), .routes = {route}};
      rig.registry(via).submit(now, request, [&](const Answer& answer) {
        accepted += answer->outcome == Outcome::accepted ? 1 : 0;
      });
      if (sent % 1'000 == 0) rig.registry(via).read_status(now, [](const auto&) {});
    });
    rig.run(500us);
  }
}

}  // namespace
}  // namespace fabric::test

int main(int argc, char** argv) { fabric::test::run(argc > 1 ? std::stoi(argv[1]) : 1'000'000); }
