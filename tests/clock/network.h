// A plant's clocks alone, in seeded virtual time, measured against true time.
#pragma once

#include <deque>
#include <map>

#include "clock/clock.h"
#include "host/faults/dice.h"
#include "host/oscillator/oscillator.h"
#include "plant/paths.h"
#include "tests/base/io/silent_io.h"

namespace fabric::test {

inline constexpr TrueTime kStart{1'800'000'000s};

// One process. It is its clock's Io, and wakes once a tick.
class Host : public SilentIo {
  std::shared_ptr<const Plant> plant_;  // first, to outlive the clock

 public:
  struct Way {  // out of one port
    Impairment impairment;
    bool ptp_aware = true;
    bool cut = false;
    Host* to = nullptr;
    PortId port = 0;
    double sluggish = 0;  // the share of messages that take 3 to 4.5 us longer, as through cold caches
  };

  Host(const Plant& plant, ProcessId self, std::uint64_t seed);

  void start(TrueTime now);
  void wake(TrueTime now);

  // It is applied only once it is due, or a step back would take readings from before it for later ones.
  void step(TrueTime at, Nanos by) { step_ = {at, by}; }

  LocalTime local() const { return oscillator.read(now_); }
  bool playing() const {
    return clock && clock->locked() && !clock->may_be_far_ahead() && now_ >= paused_until;
  }
  std::uint64_t counter(std::string_view name) const;

  void send_clock(PortId port, Bytes message, std::uint32_t token) override;
  HostTime host_time() override { return host; }
  std::uint64_t random() override { return dice_.next(); }

  Oscillator oscillator;
  HostTime host{.disciplined = true};
  std::optional<Clock> clock;  // none: dead
  std::string disk;            // its file of first round trips
  TrueTime paused_until;
  std::vector<Way> ways;
  std::uint64_t datagrams = 0;
  std::function<void(Bytes)> tap;

 private:
  struct Arrival {
    TrueTime at;
    std::vector<std::uint8_t> message;
  };
  struct Departure {
    PortId port;
    std::uint32_t token;
    TrueTime at;
  };

  Nanos stamp_noise();

  ProcessId self_;
  Dice dice_;
  TrueTime now_;
  std::pair<TrueTime, Nanos> step_{TrueTime::max(), 0ns};
  std::vector<std::deque<Arrival>> inboxes_;
  std::vector<Departure> departures_;
};

// What became of the frames of every pair of source nodes.
struct Tally {
  std::uint64_t proven = 0;
  std::uint64_t muted = 0;
  std::uint64_t leaked = 0;        // proven, and more than a sample apart
  std::uint64_t out_of_bound = 0;  // further apart than their two bounds
  Nanos muted_for{0};              // frames in which any pair was
  Nanos worst_apart{0};            // of the proven
  Nanos worst_bounds{0};           // the largest sum of two
};

class Network {
 public:
  // Frames are judged this long after they end, unless a test says otherwise.
  static constexpr Nanos kAllowance = 8ms;

  explicit Network(Plant plant, std::uint64_t seed = 1);

  Tally run(Nanos span);
  Nanos run_until_locked();

  TrueTime now() const { return now_; }
  const Plant& plant() const { return plant_; }
  ProcessId id(const std::string& name) const { return plant_.process_ids.at(name); }
  Host& operator[](ProcessId process) { return hosts_[process]; }
  Host& operator[](const std::string& name) { return hosts_[id(name)]; }
  Host::Way& way(const std::string& from, const std::string& to);
  void cut(const std::string& a, const std::string& b, bool cut = true);
  void isolate(const std::string& name, bool cut = true);

  ClockState state(const std::string& name);
  Nanos plant_offset(const std::string& name);  // from true time
  std::uint64_t total(std::string_view counter) const;

  Nanos allowance = kAllowance;
  int wakes_a_beat = 1;  // a hurried route has 2
  std::optional<ProcessId>
      observer;  // where testimony and confirmation are heard; by default, beside the sources

 private:
  struct Capture {
    StampSpan span;
    std::optional<std::array<TrueTime, 2>> ends;  // when the frame's first and last instants were captured
    Nanos bound{0};
  };

  void keep_to_beats();
  void send_media(ProcessId node);
  void send_confirmation(ProcessId node, ClockStamp stamp, Plane plane);
  void judge(FrameNumber frame, const std::map<ProcessId, Capture>& captures, Tally& tally) const;

  Plant plant_;
  Paths paths_{plant_};
  std::deque<Host> hosts_;
  std::vector<std::pair<Nanos, ProcessId>> phases_;
  TrueTime now_ = kStart;
  ClockLedger ledger_;
  std::map<FrameNumber, std::map<ProcessId, Capture>> frames_;
  std::map<FrameNumber, TrueTime> deadlines_;
  FrameNumber judged_;
};

}  // namespace fabric::test
