// Whether a stream's two legs bring the same packets, and how they number, stamp and delay them.
#pragma once

#include <array>
#include <deque>

#include "node/edge/arrival.h"
#include "node/edge/times.h"

namespace fabric::edge {

// One packet that both legs have brought gives a match: how far apart their numbers and timestamps are. Every
// packet that both bring is then checked against it. They are twins from when it has held for a whole frame
// until it fails.
class Twins {
 public:
  explicit Twins(const Flow& flow) : flow_(&flow) {}

  struct Offset {
    std::int64_t numbers = 0;
    std::uint32_t ticks = 0;
  };

  enum class Verdict : std::uint8_t { none, same, restamped, different };  // beside the other leg's copy
  struct Comparison {
    Verdict verdict = Verdict::none;
    Nanos later{0};     // than that copy
    bool used = false;  // that copy was
  };

  // Whether a gap in that leg's numbers is no loss: its twin has brought the packet under a number in the
  // gap. Ask before comparing.
  bool has_skipped(std::size_t leg, std::int64_t number, const Arrival& arrival);

  // After a verdict against the match, the caller must part the legs.
  Comparison compare(std::size_t leg, std::int64_t number, const Arrival& arrival);
  void use(std::size_t leg, std::int64_t number);

  void part(bool differ);
  void forget(std::size_t leg);  // its packets so far
  void forget_parting() { differences_ = 0; }

  bool matched() const { return match_.has_value(); }
  bool proven() const { return match_ && match_->proven; }

  // Their payloads have differed, and have not been proven since. One packet may only have been damaged.
  bool parted() const { return differences_ > 1; }

  // What to add to that leg's to get the other's. They must be matched.
  Offset to_other(std::size_t leg) const;

  // The highest number of that leg that has been used, as the other numbers it.
  std::optional<std::int64_t> used_to(std::size_t leg) const;

  std::optional<std::uint32_t> last_used(std::size_t leg) const;  // that packet's timestamp

  // The timestamp of that leg's first packet to be used since the two last agreed.
  std::optional<std::uint32_t> first_unchecked(std::size_t leg) const;

 private:
  struct Copy {
    PlantTime arrived;
    std::uint32_t timestamp = 0;
    std::uint32_t digest = 0;
    bool came = false;
    bool used = false;
  };
  struct History {
    std::int64_t first = 0;  // the number of the oldest
    std::deque<Copy> copies;
    std::deque<std::int64_t> beginnings;  // the numbers at which the timestamp changed
    std::optional<std::int64_t> used_to;
    std::uint32_t ssrc = 0;
    PlantTime searched;
    std::int64_t gap = 0;  // how many numbers it last left out
    int looks_left = 0;    // for packets after that gap, among the other leg's

    const Copy* find(std::int64_t number) const;
    bool add(std::int64_t number, const Copy& copy);  // returns whether it is a beginning
  };
  struct Match {
    Offset offset;               // from the first leg to the second
    std::int64_t agreed_to = 0;  // as the first numbers it
    std::optional<PlantTime> agreed_since;
    bool proven = false;
  };

  void try_one_numbering(std::size_t leg, std::int64_t number, const Copy& copy);
  void search(std::size_t leg, std::int64_t number, const Copy& copy);
  Match& match(std::size_t leg, std::int64_t number, Offset to_other);
  void agree(Match& match, const Copy& copy);

  const Flow* flow_;
  std::array<History, 2> histories_;  // by leg
  std::optional<Match> match_;
  std::int64_t differences_ = 0;  // packets, since they were last proven
};

}  // namespace fabric::edge
