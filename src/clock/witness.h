// Turns what one clock's links show into its testimony.
#pragma once

#include <span>
#include <vector>

#include "clock/neighbour.h"
#include "clock/testimony.h"

namespace fabric::clock {

// It says nothing while no link in the plant has slipped.
class Witness {
 public:
  Witness(ProcessId self, const Assumptions& assumed, Io& io) : assumed_(assumed), io_(io), self_(self) {}

  // The link's clocks were last known to be in step at `from`.
  // One that is not `plain` may be noise, and counts only if other links bear it out.
  void on_slip(LocalTime now, PortId port, PlantTime from, Nanos size, bool plain = true);

  // That link's slip has proved to be a step.
  void on_step(PortId port);

  // No change of path explains that link's slip, even one of its size.
  void allow_no_excuse(PortId port);

  // It was the path that changed, and no clock. A measurement clears no slip from before it began, and none
  // of another size than the shift.
  void excuse(PortId port, const LinkFilter& link, bool whatever_its_size);

  struct Charge {
    std::uint64_t watched;          // the ports that join sources
    std::uint64_t borders;          // of those, which guard a site
    bool asked;                     // some link in the plant has slipped
    std::optional<Nanos> unproved;  // the least such slip, if all of them may be noise
    bool gross_only;                // a link need not be sharp enough to show one sample
  };

  // Returns the testimony if it is time to send it.
  std::optional<Testimony> review(LocalTime now, PlantTime time, std::span<const Neighbour> neighbours,
                                  const Charge& charge);

  bool busy() const { return testimony_ || unsure_ || !slips_.empty(); }

 private:
  struct Slip {
    PortId port;
    LocalTime first_seen;
    LocalTime seen;  // most lately
    PlantTime from;
    Nanos size;
    Nanos least;
    std::optional<LocalTime> plain_since;
    bool stepped = false;
    bool over = false;
  };

  // A closed testimony whose one slip may have been noise.
  struct Unsure {
    Testimony testimony;
    PortId port;
    LocalTime from;
    LocalTime closed;
    bool acquits;  // the link was called blind for those messages alone
  };

  std::optional<Testimony> withdraw(LocalTime now, std::span<const Neighbour> neighbours);
  bool sees(LocalTime now, const Neighbour& neighbour) const;
  bool is_blind(LocalTime now, const Neighbour& neighbour, bool border, bool gross_only) const;

  // Puts them in `next`. Returns the links that were called so, and have proved not to have been.
  std::uint64_t find_blind(LocalTime now, std::span<const Neighbour> neighbours, const Charge& charge,
                           Testimony& next);

  const Assumptions& assumed_;
  Io& io_;
  ProcessId self_;
  std::vector<Slip> slips_;
  std::optional<Testimony> testimony_;  // as last sent
  std::uint64_t only_doubted_ = 0;      // its blind links that have had a late message, and no other fault
  std::uint64_t once_blind_ = 0;        // those that truly were in this episode, and can see again
  Repeats repeats_;
  std::optional<Unsure> unsure_;
};

}  // namespace fabric::clock
