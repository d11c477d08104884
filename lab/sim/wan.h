// A wide-area network between a plant's processes, which they can only measure. The simulator and the real
// harness both ask it what becomes of each datagram.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/io/ids.h"
#include "host/faults/dice.h"

namespace fabric::lab {

struct Wan {
  static constexpr int kNoSide = -1;

  // What shares a line, with its queue and its bursts. A line goes one way.
  enum class Lines : std::uint8_t { by_processes, by_sides, by_receiving_side };

  std::vector<int> sides;  // by process. It carries what passes from one side to another
  Lines lines = Lines::by_processes;
  Nanos delay{0};
  Nanos jitter{0};
  double loss = 0;  // a share of the datagrams, or with `burst` of the time
  Nanos burst{0};   // the mean length of a time in which all is lost
  std::optional<double> bits_per_s;
  Nanos queue = 50ms;  // what would wait longer for its turn is dropped
  Nanos reroute_every{0};
  Nanos reroute{0};  // the most that a route is longer than `delay`; alike both ways

  bool parts(ProcessId a, ProcessId b) const;

  // Whether each datagram of a batch needs a fate of its own. A delay or an outage takes them all alike.
  bool splits_batches() const { return bits_per_s || (loss > 0 && burst == 0ns); }
};

class WanLines {
 public:
  explicit WanLines(std::uint64_t seed) : dice_(seed, 6) {}

  void add(const Wan& wan, TrueTime until);

  // For the simulator, which also draws jitter for each datagram. A split batch costs its receiver a read for
  // each, as on a network whose datagrams GRO cannot merge.
  bool splits_batches(ProcessId from, ProcessId to, TrueTime sent) const;

  Nanos delay(ProcessId from, ProcessId to, TrueTime sent) const;  // with no queue or jitter

  // When it arrives, unless it is lost. A line keeps order.
  std::optional<TrueTime> pass(ProcessId from, ProcessId to, TrueTime sent, std::size_t bytes);

  // For the simulator, which has no TCP: a loss costs a round trip, and a full queue only its wait.
  TrueTime pass_reliably(ProcessId from, ProcessId to, TrueTime sent, std::size_t bytes);

 private:
  using Ends = std::pair<std::uint64_t, std::uint64_t>;

  struct Line {
    TrueTime burst_from;
    TrueTime burst_until;
    TrueTime busy_until;
    TrueTime last_arrival;
  };

  struct Network {
    Wan wan;
    TrueTime until;
    std::uint64_t seed = 0;
    std::map<Ends, Line> lines;

    std::optional<Ends> ends_of(ProcessId from, ProcessId to, TrueTime sent) const;
    Nanos delay(Ends ends, TrueTime sent) const;
  };

  bool loses(const Wan& wan, Line& line, TrueTime sent);
  TrueTime carry(Network& network, Ends ends, TrueTime sent, std::size_t bytes);

  Dice dice_;
  std::vector<Network> networks_;
};

// The wait for something that is as likely at any moment as at another.
Nanos draw_wait(Dice& dice, std::chrono::duration<double, std::nano> mean);

}  // namespace fabric::lab
