// One process's view of plant time: PTP on every port, the election, and the error bound.
#pragma once

#include <vector>

#include "base/io/counters.h"
#include "base/io/io.h"
#include "clock/asker.h"
#include "clock/blips.h"
#include "clock/clock_log.h"
#include "clock/clock_partitions.h"
#include "clock/custody.h"
#include "clock/follower.h"
#include "clock/hand_over_state.h"
#include "clock/leaps.h"
#include "clock/lookout.h"
#include "clock/peak_hold.h"
#include "clock/round_trip_file.h"
#include "clock/slewed_clock.h"
#include "clock/stalls.h"
#include "clock/stamp.h"
#include "clock/witness.h"

namespace fabric {

// For status and the console. Until `locked`, nothing else is set.
struct ClockState {
  bool locked = false;
  ProcessId leader = 0;            // whose time and rate the plant keeps
  ProcessId root = 0;              // from which the bounds count
  std::vector<ProcessId> parents;  // the one that is followed, then the one that checks it
  Nanos bound{0};
  bool holdover = false;     // the root is not heard
  bool confirmed = false;    // recent exchanges show that the oscillator has not stepped
  bool host_unused = false;  // it should keep its host's time, and cannot
  double slew_ppm = 0;       // the change of rate that is announced and has not begun
};

class Clock {
 public:
  Clock(const Plant& plant, ProcessId self, Io& io, LocalTime now);
  Clock(const Clock&) = delete;
  Clock& operator=(const Clock&) = delete;

  // A link that this removes confirms the media on it until it is closed.
  void take_edition(const Plant& plant);
  void close(PortId port);

  clock::RoundTripFile& round_trip_file() { return round_trip_file_; }
  const clock::Neighbour& neighbour(PortId port) const { return neighbours_.at(port); }
  void measure_afresh(PortId port) { neighbours_.at(port).measure_afresh(); }

  void on_message(LocalTime now, PortId port, Bytes message, LocalTime arrived);
  void on_sent(PortId port, std::uint32_t token, LocalTime left);

  // The port's latest. Each is given out once.
  std::optional<clock::Exchange> take_exchange(PortId port) { return neighbours_[port].take_exchange(); }
  std::optional<clock::SyncArrival> take_sync(PortId port) { return neighbours_[port].take_sync(); }
  clock::Bearing bearing(LocalTime now) const;  // once it is locked

  // With `insist`, this clock as leader moves the plant to its own time and rate, by an announced slew.
  void set_rank(LocalTime now, std::uint8_t priority, bool insist);

  // Called at every wake-up.
  void poll(LocalTime now);

  // Until it must be polled again, if two-clock routes may depend on it or it is in doubt. Otherwise it makes
  // do with wake-ups that are 40 ms apart.
  std::optional<Nanos> until_due(LocalTime now, PlantTime time) const;
  void plan_sleep(Nanos sleep) { leaps_.plan_sleep(sleep); }

  // Whether testimony has gone out since the last call. It should not wait for the neighbours' next wake-ups.
  bool take_alarm() { return std::exchange(alarm_, false); }

  // A router on a hurried two-clock route wakes then too.
  Nanos until_frame_end(PlantTime time) const { return asker_.until_frame_end(time); }

  // What a stamp would say now.
  PlantTime confirmed_through(LocalTime now) const;

  // Likewise in every plane whose link is sound.
  PlantTime confirmed_in_all_planes(LocalTime now) const;

  // A router's stamps pass the gate of the link that they came in by, and a source's that of its own in each
  // plane.
  ClockStamp::Gate gate_in(LocalTime now, PortId port) const;
  ClockStamp::Gate gate_out(LocalTime now, Plane plane) const;

  // The ports by which a router hurries two-clock routes.
  void set_tight(std::uint64_t ports) { asker_.set_tight(ports); }

  // Whether a source hurries any.
  void await_middles(bool on) { asker_.await_middles(on); }

  // Whether plant time is known. Once true it stays true, and the bound tells how good the time is.
  bool locked() const { return slewed_clock_.set(); }

  // When the time that it shows was founded. Parts of a plant that started apart differ in this until they
  // meet.
  PlantTime founded() const { return founded_; }

  // The oscillator has just leapt far, and no link has yet told a stall from a step. What cannot be taken
  // back, such as sending or writing a frame, should wait.
  bool may_be_far_ahead() const;

  // The latest reading that media may be captured up to. After a shorter leap it lags `now`, as if that was a
  // step, for the few milliseconds that the links take to tell.
  LocalTime surely_passed(LocalTime now) const;

  // Whether some link's testimony shows that two source nodes' clocks may have been out of step in that time.
  bool parted(ProcessId a, ProcessId b, PlantTime start, PlantTime end) const {
    return partitions_.astray(a, start, end) || partitions_.astray(b, start, end);
  }

  // Whether both are in this node's site, and no link could have shown that it stepped whole in that frame.
  bool unguarded(ProcessId a, ProcessId b, PlantTime start, PlantTime end) const {
    return beside_[a] && beside_[b] && partitions_.fell_silent_around(a, start, end, assumed_.root_timeout());
  }

  // Whether confirmation has come, since that frame began, that a link on the way from either had slipped by
  // its end.
  bool suspects(ProcessId a, ProcessId b, PlantTime start, PlantTime end) const {
    return !partitions_.empty() && (partitions_.heard_lately_from(a, local_time(start), end) ||
                                    partitions_.heard_lately_from(b, local_time(start), end));
  }

  // Whether testimony about that frame may still be on its way: it is too soon for any, or a link has just
  // slipped. Unless it is `doubly` confirmed, there must be time for that of late messages too.
  bool awaits_testimony(ProcessId a, ProcessId b, PlantTime end, bool doubly) const;

  // Until when it is too soon for any.
  PlantTime told_by(ProcessId a, ProcessId b, PlantTime end) const {
    return told_by(a, b, end, assumed_.showing_after_frame());
  }

  // A node that has only guessed the time must neither capture early nor output late. If it has sources it
  // shows the earliest time that it may be, and its outputs go this much ahead. If not, it shows the latest.
  Nanos output_lead() const { return output_lead_; }
  clock::Follower::Guesswork guesswork(LocalTime now) const { return follower_.guesswork(now); }

  // How far ahead plant_time(at) may be, if a gap before that recent reading was a step and not a stall. A
  // link tells which in about 20 ms. With no link left to ask, it is taken for a stall.
  Nanos leap(LocalTime at) const;

  // The oscillator has plainly gone back or leapt ahead, and the time has not been measured since.
  bool has_lost_time(LocalTime now) const;

  // These go back only if the oscillator does, or to undo a fault of more than 10 ms.
  PlantTime plant_time(LocalTime local) const { return slewed_clock_.plant_time(local); }
  LocalTime local_time(PlantTime time) const { return slewed_clock_.local_time(time); }

  // From the root's time. It is 4 s where nothing is known, as after a step.
  Nanos bound(LocalTime now) const;

  // What it would be at least, with only the parents in that plane.
  Nanos bound_by(LocalTime now, Plane plane) const {
    return clock::to_nanos(follower_.error_by(now, neighbours_, plane));
  }

  // Like bound(), but a step that did not lose the time is too small to count as unknown.
  Nanos rough_bound(LocalTime now) const;

  // For the packets sent now.
  ClockStamp stamp(LocalTime now) const;

  // For a hand-over. Once it is locked, the successor shows the old clock's time and takes its numbers.
  // Returns whether those were its own already, and its stamps prove as much as the old clock's.
  void ask_often(bool on) { asks_often_ = on; }  // so that a successor locks as soon as a new process would
  clock::HandOverState handed(LocalTime now) const;
  bool inherit(LocalTime now, const clock::HandOverState& old);

  ClockState state(LocalTime now) const;
  void count(const CounterSink& sink) const;

 private:
  void look_around(const Plant& plant);
  void on_exchange(LocalTime now, PortId port, clock::LinkFilter::Verdict verdict);
  bool judges_lateness(const clock::Neighbour& neighbour) const;
  void note_lateness(LocalTime now, PortId port);
  void note_slip(LocalTime now, PortId port, Nanos size, bool plain = true);
  PlantTime told_by(ProcessId a, ProcessId b, PlantTime end, Nanos to_show) const;
  void testify(LocalTime now);
  bool on_hosts() const { return follower_.timescale().tenure.of_hosts(); }
  bool keeps_beat(LocalTime now) const;
  bool is_news(const clock::Advert& advert) const;
  bool gates_nothing() const;
  void compare_times(LocalTime now);
  std::optional<PlantTime> limit_after_gap(LocalTime now) const;
  unsigned flaws_of(LocalTime now, const clock::Neighbour& neighbour) const;
  ClockStamp::Gate gate_from(LocalTime now, const clock::Neighbour& neighbour) const;
  void watch(LocalTime now);
  clock::Grade grade(LocalTime now) const;
  bool is_set_back(LocalTime now) const;
  void on_own_step(bool certain);
  void end_run();
  void update(LocalTime now, bool due);
  void check_links(LocalTime now);
  void heed_testimony(LocalTime now);
  void turn_dial(LocalTime now);
  clock::Estimate<PlantTime> safe_aim(LocalTime now);
  void announce(LocalTime now);
  bool confirmed(LocalTime now) const;
  Nanos held_bound(LocalTime now) const;
  Nanos stamped_bound(LocalTime now) const;

  ProcessId self_;
  Io& io_;
  Nanos tick_;
  bool outputs_;         // it has destinations
  bool hosted_sources_;  // all of the plant's
  clock::Assumptions assumed_;
  std::vector<clock::Neighbour> neighbours_;  // by port
  clock::RoundTripFile round_trip_file_;
  clock::Follower follower_;
  clock::Asker asker_;
  clock::Witness witness_;
  clock::Lookout lookout_;
  clock::ClockPartitions partitions_;
  std::vector<bool> beside_;  // by process: see outskirts.h
  Nanos showing_around_{0};
  // Changes whenever plant time is seen to go back, or is made to jump. The first is drawn, since nothing
  // says that this process keeps the time that the one before it did.
  unsigned pass_;
  clock::Custody custody_;
  clock::Blips blips_;
  clock::Stalls stalls_;
  clock::SlewedClock slewed_clock_;
  clock::Leaps leaps_;
  clock::ClockLog log_;
  clock::PeakHold recent_bounds_;  // packets carry media that was captured a while ago

  PlantTime founded_;
  LocalTime latest_;
  std::pair<LocalTime, LocalTime> gap_;  // the latest long one between wake-ups
  LocalTime updated_;
  Nanos output_lead_{0};
  std::optional<std::pair<LocalTime, Nanos>> leapt_;  // when, and how far
  bool stepped_ = false;                              // and the time has not been measured since
  bool leapt_short_ = false;  // that step was ahead, by too little to hold the media before a link showed it
  bool set_back_ = false;     // that step was plainly back
  bool measured_ = false;     // the slewed clock was turned to a time that was measured in this run
  bool unchecked_ = false;
  bool asks_often_ = false;
  bool news_ = false;
  bool alarm_ = false;
  clock::Advert announced_;
  LocalTime announced_at_;
  LocalTime proclaimed_at_;  // by Announces of their own

  std::uint64_t malformed_ = 0;
  std::uint64_t exchanges_ = 0;
  std::uint64_t discarded_ = 0;
  std::uint64_t jumps_ = 0;
  std::uint64_t testimonies_ = 0;
  std::uint64_t own_steps_ = 0;
};

}  // namespace fabric
