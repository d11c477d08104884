// How late the steps of takes have been, and how slow each process is, as they report it. Every replica keeps
// this, so a new leader starts with it.
#pragma once

#include <boost/circular_buffer.hpp>

#include "control/steady.h"
#include "control/switching.h"
#include "registry/evidence/flood_margin.h"
#include "registry/evidence/margin.h"

namespace fabric::registry {

enum class Step : std::uint8_t { entry, media, hint };

// What one node needs, beyond what all do.
struct Slowness {
  Nanos delay{0};    // by which its round trips to this replica outlast the plant file's
  Nanos stalled{0};  // the margin for its stalls alone
  Nanos lag{0};      // by which its last takes were later than is typical, if that is much
  Nanos write_ahead = kWriteAhead;

  Nanos own() const { return delay + stalled; }  // nothing else can have caused this
  Nanos usual() const { return delay + stalled / 2; }
};

class Lateness {
 public:
  explicit Lateness(const Plant& plant) : plant_(plant) {}

  // `round_trip` is the longest that the plant file allows.
  void hear(SteadyTime now, ProcessId from, const pb::Report& report, Nanos round_trip);
  void hear_stalls(SteadyTime now, ProcessId from, std::vector<Nanos> stalls);
  void set_round_trip(SteadyTime now, ProcessId node,
                      Nanos round_trip);  // as soon as links are measured anew

  Nanos of_flood(SteadyTime now) { return flood_.at(now, frame()); }
  Margin of_salvos(SteadyTime now, Step step, std::size_t routes);
  Slowness of_node(SteadyTime now, ProcessId node) const;
  Nanos stalled(SteadyTime now, ProcessId node) const;  // as in Slowness
  std::span<const Nanos> stalls(SteadyTime now, ProcessId process) const;

  // Adds the lengths of the recent hold-ups of that node's round trips to this replica.
  void add_hold_ups(SteadyTime now, ProcessId node, std::vector<Nanos>& lengths) const;

  // By how much that node's last round trips to this replica were quicker than the plant file allows.
  Nanos in_hand(ProcessId node) const;

  // The share of that node's recent round trips to this replica that were held up by between these times.
  double share_held_up(ProcessId node, Nanos least, Nanos most) const;

 private:
  static constexpr std::array<std::size_t, 5> kSizes{1, 15, 127, 1'000, 10'000};  // the most routes in each

  struct Sample {
    PlantTime forecast;
    Nanos late{0};
    SteadyTime heard;
  };

  // The newest first.
  struct Series {
    explicit Series(std::size_t length) : samples(length) {}
    void add(Sample sample, Nanos frame);

    boost::circular_buffer<Sample> samples;
  };

  // Its lateness is scaled to the largest salvo of its size.
  struct Size {
    Series series{64};
    Margin margin;
    SteadyTime worked_out;
  };

  struct HoldUp {
    SteadyTime heard;
    Nanos length{0};
  };

  struct OfProcess {
    SteadyTime heard;
    std::vector<Nanos> stalls;
    Nanos stalled{0};
    std::optional<Nanos> round_trip;  // by its links
    SteadyTime outdated_until;        // its reports may be of salvos that were planned for a shorter one
    std::array<Nanos, 3> delays{};    // beyond that, in its last reports
    Nanos write_ahead = kWriteAhead;
    boost::circular_buffer<HoldUp> hold_ups{16};
    std::array<Nanos, 3> last_trips{};         // whole
    boost::circular_buffer<Nanos> trips{150};  // by how much each was held up: half a minute's
    std::array<Series, 3> lags{Series(3), Series(3), Series(3)};  // by step
  };

  void note(SteadyTime now, ProcessId node, Step step, std::size_t routes, PlantTime forecast, Nanos late);
  static std::size_t size_of(std::size_t routes);
  Nanos frame() const { return frame_period(plant_.house_rate); }

  const Plant& plant_;
  std::array<std::array<Size, kSizes.size()>, 3> sizes_;  // by step
  std::vector<OfProcess> processes_;
  FloodMargin flood_;
};

}  // namespace fabric::registry
