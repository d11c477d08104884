// PTP messages and clock stamps. Two clocks lock to each other, and then the input alters what one sends.
#include <cassert>
#include <deque>

#include "clock/clock.h"
#include "clock/ptp.h"
#include "tests/base/io/silent_io.h"

namespace fabric {
namespace {

using Message = std::vector<std::uint8_t>;

struct Side final : test::SilentIo {
  Side(const Plant& plant, ProcessId self, LocalTime now) : clock(plant, self, *this, now) {}

  void send_clock(PortId, Bytes message, std::uint32_t token) override {
    sent.emplace_back(Message(message.begin(), message.end()), token);
  }

  std::deque<std::pair<Message, std::uint32_t>> sent;
  Clock clock;
};

Plant two_routers() {
  return {.processes = {{.ports = {{.peer = 1}}}, {.ports = {{.peer = 0}}}}, .links = {{.a = 0, .b = 1}}};
}

// Each three bytes of `edits` are a message length, an offset, and a value for every such message.
void carry(Side& from, Side& to, LocalTime now, Bytes edits) {
  for (; !from.sent.empty(); from.sent.pop_front()) {
    auto& [message, token] = from.sent.front();
    if (token != 0) from.clock.on_sent(0, token, now);
    for (Bytes rest = edits; rest.size() >= 3; rest = rest.subspan(3)) {
      if (rest[0] == message.size() && rest[1] < message.size()) message[rest[1]] = rest[2];
    }
    to.clock.on_message(now + 1us, 0, message, now + 1us);
  }
}

void try_stamps(const Plant& plant, Bytes input, PlantTime now) {
  ClockLedger ledger(plant);
  ledger.advance(now);
  std::array spans{StampSpan(0), StampSpan(1)};
  for (; input.size() >= ClockStamp::kBytes; input = input.subspan(ClockStamp::kBytes)) {
    ClockStamp stamp;
    std::copy_n(input.begin(), ClockStamp::kBytes, stamp.bytes.begin());
    const ProcessId node = stamp.bytes[1] % 4;
    ledger.note(node, stamp, kPlanes[stamp.bytes.back() % 2]);
    spans[node % 2].add(stamp);
    assert(ledger.judge(spans[0], spans[1], now, now) == ledger.judge(spans[1], spans[0], now, now));
  }
}

}  // namespace
}  // namespace fabric

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  static const Plant plant = two_routers();
  const Bytes input(data, size);
  LocalTime now{1'800'000'000s};
  clock::ptp::parse(input);
  try_stamps(plant, input, PlantTime{now.time_since_epoch()});

  Side root(plant, 0, now);
  Side child(plant, 1, now);
  for (int step = 0; step < 260; ++step) {
    const bool altered = step >= 100 && step < 220;
    now += 16ms;
    root.clock.poll(now);
    child.clock.poll(now);
    carry(root, child, now, altered ? input : Bytes{});
    carry(child, root, now, {});
    assert(step != 99 || child.clock.locked());
    child.clock.stamp(now);
    child.clock.state(now);
    child.clock.local_time(child.clock.plant_time(now));
  }
  return 0;
}
