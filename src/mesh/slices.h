// Messages of any size from one process to another, in order, over datagrams that may be lost, repeated or
// overtaken. They are cut into numbered slices, each sent until a receipt covers it.
//
// There is no connection to open. A sender names its run, and its oldest slice that is unanswered, so a
// receiver can begin with any slice. Times are from any start, and never go back.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/time/instant.h"
#include "base/wire/trunk.pb.h"

namespace fabric {

inline constexpr std::size_t kMostSlicesAhead = 64;  // a receipt has a bit for each

// Both are as for a direct connection, and the first has room for a runtime's wrapping.
inline constexpr std::size_t kMaxSlicedBytes = (64 << 20) + 1024;
inline constexpr std::size_t kMaxWaitingBytes = 16 << 20;

class SliceSender {
 public:
  struct Way {
    std::size_t room = 0;  // for a slice's parts
    std::int64_t bits_per_s = 0;
    Nanos round_trip{0};  // until one is measured
  };

  explicit SliceSender(std::uint64_t run) : run_(run) {}

  bool add(std::string message);  // false if it is too long, or too much is waiting
  void on_receipt(Nanos now, const wire::Receipt& receipt);

  // Returns when to call again, unless a receipt comes first.
  Nanos poll(Nanos now, const Way& way, const std::function<void(const wire::Slice&)>& send);

  bool is_idle() const { return waiting_.empty() && unanswered_.empty(); }

  // Whether it has got no further for so long that what it holds is stale. Ask at each poll.
  bool is_stuck(Nanos now);

  std::uint64_t resent() const { return resent_; }

 private:
  struct Sent {
    wire::Slice slice;
    int resends = 0;
    bool held = false;  // by the receiver, which lacks an earlier one
  };

  wire::Slice cut(std::size_t room);
  void time_round_trip(Nanos sample);

  std::uint64_t run_;
  std::deque<std::string> waiting_;
  std::size_t waiting_bytes_ = 0;
  std::size_t cut_from_first_ = 0;
  std::deque<Sent> unanswered_;
  std::uint64_t oldest_ = 0;  // the number of the first of those
  std::optional<Nanos> progressed_;
  std::optional<Nanos> round_trip_;
  Nanos variation_{0};
  double window_ = 16;  // slices on their way
  std::optional<Nanos> narrowed_;
  Nanos paid_to_{0};
  std::uint64_t resent_ = 0;
};

class SliceReceiver {
 public:
  void on_slice(const wire::Slice& slice, const std::function<void(std::string_view)>& deliver);

  std::optional<wire::Receipt> take_receipt();  // if one is owed

 private:
  void join(const wire::Slice& slice, const std::function<void(std::string_view)>& deliver);

  std::optional<std::uint64_t> run_;
  std::optional<std::uint64_t> former_run_;
  std::uint64_t next_ = 0;
  std::map<std::uint64_t, wire::Slice> ahead_;
  std::optional<std::string> begun_;  // a message whose end has yet to come
  std::int64_t latest_sent_ = 0;
  bool owes_receipt_ = false;
};

}  // namespace fabric
