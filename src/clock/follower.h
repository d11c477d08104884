// Keeps one clock's timescale: taken from the best neighbour, held over, or defined here as the root.
#pragma once

#include <span>
#include <vector>

#include "clock/disputes.h"
#include "clock/election.h"
#include "clock/flywheel.h"
#include "clock/host_watch.h"
#include "clock/neighbour.h"

namespace fabric::clock {

// Each neighbour's interval holds the root's time by whatever way it came, so there is no tree to agree on.
class Follower {
 public:
  Follower(const Plant& plant, ProcessId self, const Assumptions& assumed, Io& io);

  void take_edition(const Plant& plant);

  // `confirmed` is the latest time through which some link shows that this oscillator has not stepped.
  // `since` grades what it may have done since the time was last measured.
  void update(LocalTime now, std::span<const Neighbour> neighbours, LocalTime confirmed, Grade since);

  // This oscillator has stepped, or has lost every link that could show it. The timescale is only held over.
  void distrust(LocalTime now);

  LocalTime trusted_since() const { return trusted_since_; }

  // Testimony shows that it has stepped away from most of the plant, so it must not become the root.
  void set_astray(bool astray) { astray_ = astray; }

  // It has stepped with the root. The nodes around it may have too, so for a while only routers give it the
  // time.
  void stand_down(LocalTime now) { stood_down_ = now; }
  bool stands_down(LocalTime now) const;

  // For a hand-over: a successor that starts behind a queue has no course of its own to keep.
  const Flywheel& flywheel() const { return flywheel_; }
  Flywheel& flywheel() { return flywheel_; }

  // At each wake-up. Returns whether this clock has just stopped keeping its host's time.
  bool watch_host(LocalTime now);

  bool has_time() const { return has_time_; }
  bool trusted() const { return trusted_; }
  bool is_root() const { return trusted_ && timescale_.tenure.root == ranking_.number_of(self_) && rooted_; }
  bool on_host() const { return on_host_; }
  const HostWatch& host() const { return host_; }
  std::uint64_t host_refusals() const { return host_refusals_; }
  bool fresh(LocalTime now) const { return trusted_ && live(timescale_, now); }
  const Timescale& timescale() const { return timescale_; }
  std::optional<PortId> parent() const { return parent_; }
  std::optional<PortId> checker() const { return checker_; }
  const Ranking& ranking() const { return ranking_; }
  const Disputes& disputes() const { return disputes_; }
  Election& election() { return election_; }
  const Election& election() const { return election_; }

  // Plant time as best known. Its error counts the slews that may have been missed.
  Estimate<PlantTime> target(LocalTime now) const;

  // The error of the best interval that a link of that plane offers. Zero if it has no need of one, or none
  // does.
  double error_by(LocalTime now, std::span<const Neighbour> neighbours, Plane plane) const;

  // The most that this tenure differs from the previous.
  double bridge(LocalTime now) const;

  // More error, for comparing this clock with another.
  double lurch() const { return lurch_; }

  // The same interval, widened about the time that the clock had best show.
  Estimate<PlantTime> aim(LocalTime now) const;

  // How far that may be out, beyond what media can bear. It is nothing, unless the clock started behind a
  // queue or has been behind one for long.
  struct Guesswork {
    Nanos ahead;
    Nanos behind;
  };
  Guesswork guesswork(LocalTime now) const;

  // Whether that neighbour's plant time and this clock's can both be right, doubts apart. None if either has
  // none.
  std::optional<bool> accords(LocalTime now, const Neighbour& neighbour) const;

  bool awaits_check(LocalTime now, std::span<const Neighbour> neighbours) const;
  Advert advert(LocalTime now, std::span<const Neighbour> neighbours) const;

 private:
  struct Offer {
    PortId port = 0;
    Timescale timescale;
    bool direct = false;  // from a router, or straight from a host clock
    std::uint16_t hops = 0;
    double cost = 0;
  };

  bool live(const Timescale& timescale, LocalTime now) const;
  double base_error(const Timescale& timescale, LocalTime now) const;
  double cost(const Timescale& timescale, LocalTime now) const;
  double error_within(LocalTime now, std::span<const Neighbour> neighbours, Plane plane) const;
  bool host_is_refuted(const Estimate<BaseTime>& host, LocalTime now) const;
  void consider_host(LocalTime now, LocalTime confirmed);
  void keep_host_time(const Estimate<BaseTime>& host, LocalTime confirmed);
  void turn_flywheel(LocalTime now);
  void gather(LocalTime now, std::span<const Neighbour> neighbours);
  void compare_grades(LocalTime now, std::span<const Neighbour> neighbours, Grade since);
  std::optional<Tenure> best_tenure(LocalTime now) const;
  void follow(LocalTime now, const Tenure& tenure);
  void cross_check(LocalTime now, const Offer& chosen);
  void check_continuity(LocalTime now, const Timescale& next);
  void consider_rooting(LocalTime now, std::span<const Neighbour> neighbours, bool tenure_live);
  void begin_tenure(LocalTime now, std::int32_t generations);
  void beat(LocalTime now, LocalTime confirmed);

  ProcessId self_;
  bool router_;
  const Assumptions& assumed_;
  Io& io_;
  Ranking ranking_;
  Election election_;
  HostWatch host_;
  Disputes disputes_;

  bool has_time_ = false;
  bool trusted_ = false;
  bool rooted_ = false;  // this tenure began here, since this process started
  bool on_host_ = false;
  std::uint64_t host_refusals_ = 0;
  Timescale timescale_;
  Flywheel flywheel_;
  double lurch_ = 0;  // how far the time that it follows has lately moved under this clock
  LocalTime lurched_;
  double old_doubt_ = 0;               // of the tenure that it left for this one
  std::optional<Timescale> previous_;  // at the root: the tenure before, held over
  std::optional<PortId> parent_;
  std::optional<PortId> checker_;
  std::uint16_t hops_ = 0;
  Grade grade_ = kBareOscillator;
  std::pair<Grade, unsigned> best_known_;  // while it is not trusted: of this clock or another, with its hops
  LocalTime trusted_since_;
  LocalTime joined_;                  // this tenure
  std::optional<LocalTime> waiting_;  // since when no tenure has been live
  std::optional<LocalTime> stood_down_;
  bool astray_ = false;
  std::vector<Offer> offers_;
};

}  // namespace fabric::clock
