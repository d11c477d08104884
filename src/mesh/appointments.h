// The times by which a router must send on the ends of hurried frames.
//
// It keeps each at the last wake-up that comes anyway, and so wakes only for those that have none. Cues tell
// it that the media has come. Only when an appointment closes without that does it listen for arrivals.
#pragma once

#include <vector>

#include "mesh/slots.h"

namespace fabric {

class Appointments {
 public:
  // Any number of streams share one.
  struct Terms {
    PortId to = 0;
    PortId from = 0;
    std::int32_t rate_num = 0;
    std::int32_t rate_den = 0;
    Nanos closes{0};  // from each frame's end
    Nanos lead{0};    // the neighbour's closes this much earlier

    auto operator<=>(const Terms&) const = default;
  };

  explicit Appointments(Nanos slot) : slot_(slot) {}

  // Or renews it.
  void book(const Terms& terms, PlantTime time);

  // Forgets those that have not been renewed since the last call but one.
  void age();

  // A source's answer to a new hurry is expected by one port, and goes on by the other. It is listened for
  // from `start`, and comes sooner if the source had a head start.
  void pass_between(PortId from, PortId to, PlantTime start, PlantTime end);

  void on_cue(PlantTime time, PortId port, wire::Cue cue);

  // Hurries the ports that cannot wait for the wake-up at `anyway`. With `all`, every port is about to send.
  void poll(PlantTime time, PlantTime anyway, bool all, Slots& slots);

  PlantTime next() const { return next_; }
  bool listens() const { return listens_; }
  std::size_t size() const { return booked_.size(); }
  std::uint64_t overdue() const { return overdue_; }

 private:
  struct Booking {
    Terms terms;
    FrameNumber frame;  // the first for which it has not been kept
    PlantTime closes;
    std::uint32_t passed_on = 0;  // the `owings` that it has acted on
    std::uint8_t age = 0;

    void move_to(FrameNumber next);
    void start_after(PlantTime time);
  };

  struct Passage {
    PortId from;
    PortId to;
    PlantTime start;
    PlantTime end;
    std::uint32_t passed_on = 0;
  };

  struct Upstream {
    std::int64_t owed_from = 0;  // in a cue's units
    PlantTime cued_at;
    std::uint32_t owings = 0;  // cues that said so
    bool owing = false;        // the latest did
  };

  bool has_come(const Booking& booking, PlantTime time) const;
  PortMask find_due(PlantTime time, PlantTime anyway);
  PortMask follow_passages(PlantTime time);
  void keep(PlantTime time, PortMask ports, Slots& slots);
  void plan(PlantTime time);

  Nanos slot_;
  std::vector<Booking> booked_;  // in the order of their terms
  std::vector<Passage> passages_;
  std::array<Upstream, kMaxPorts> upstream_;
  std::array<PlantTime, kMaxPorts> awaited_;  // by port, the first closing whose media has not come
  PlantTime planned_at_;
  PlantTime next_ = PlantTime::max();
  PlantTime rests_until_;
  bool alerted_ = false;
  bool listens_ = false;
  std::uint64_t overdue_ = 0;
};

}  // namespace fabric
