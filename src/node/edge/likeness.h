// Whether a stream's two legs carry the same content, as they may not if one is patched to another sender.
#pragma once

#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "base/io/format.h"
#include "base/time/instant.h"
#include "base/wire/rtp.h"

namespace fabric::edge {

// A little of each leg is kept until the other brings the same place, so their packets need not be cut alike.
class Likeness {
 public:
  // `ticks` is the packet's first sample, or its picture. What the other leg has passed, or has not brought
  // in `patience`, is given up.
  void compare(PlantTime now, Nanos patience, std::size_t leg, const Format& format, std::int64_t ticks,
               Bytes payload);

  bool differ() const { return differ_; }
  bool is_weighed() const { return weighed_; }
  bool agree() const { return weighed_ && doubt_ == 0; }
  void take_as_differing();  // on the word of another process

 private:
  struct Kept {
    PlantTime at;
    std::int64_t picture = 0;
    std::int64_t first = 0;  // byte
    std::vector<std::uint8_t> bytes;
    bool flat = false;  // one colour, as in the bars of any letterbox
  };

  using Watch = std::array<Kept, 2>;  // by leg

  struct Part;  // of a packet

  // Whether the other leg had the same here, if it had anything.
  enum class Verdict : std::uint8_t { none, silent, same, different };
  Verdict look(Watch& watch, const Part& part) const;

  Watch whole_;
  std::vector<Watch> bands_;  // of rows, since `whole_` sees only the top of a picture that comes in a burst
  std::optional<std::int64_t> blamed_;  // the last picture that differed
  std::array<std::optional<std::pair<std::int64_t, std::int64_t>>, 2> reached_;  // picture and byte
  int doubt_ = 0;
  bool differ_ = false;
  bool weighed_ = false;
};

}  // namespace fabric::edge
