// One plane's copy of one flow: what it has failed to bring. Merging hides that until the other plane fails.
#pragma once

#include "node/core/drop_record.h"
#include "node/core/feed.h"

namespace fabric {

// A plane that skips packet numbers has not always lost them: they may come out of order, or as backfill
// after a join has moved, or the source may never have sent them. So a gap is a loss only if it is still open
// when its packets are past use, and the feed has had one of them some other way.
//
// Runs that come in order need not be told to it. `latest` is the highest live packet that the plane has
// brought, or zero before the first.
class Leg {
 public:
  static constexpr Nanos kSilence = 100ms;

  struct Range {
    PacketNumber first;
    PacketNumber end;
  };

  struct Loss {
    PacketNumber first;
    Nanos length{0};
  };

  // For a run that does not follow `latest`. Returns the latest now.
  PacketNumber note_live(const Packing& packing, PacketNumber latest, Range run);
  void note_backfill(PacketNumber latest, Range run);

  // Judges the gaps that are past use. Returns how many packets were lost. The tail of a flow that was
  // left may still come after it is joined again, so a gap that ends by `joined_by` is of this node's making.
  std::uint64_t settle(const Feed& feed, PacketNumber useful_from, PacketNumber joined_by = {},
                       DropRecord* drops = nullptr);
  const Loss& latest_loss() const { return latest_loss_; }
  bool unsettled() const { return !gaps_.empty() || !backfilled_.empty(); }

  // Whether it has yet to bring a packet before `end` that the feed has had some other way.
  bool lacks(const Feed& feed, PacketNumber end) const;

  Nanos longest_open_gap(const Packing& packing) const;  // from its first packet to its last

  // How much media it has brought with nothing missing. Time in which it brought nothing proves nothing.
  Nanos whole_for(const Packing& packing, PacketNumber latest) const;

  // Whether it has had an outage that is not forgiven, or seems about to prove so.
  bool blemished(const Packing& packing, PacketNumber latest) const;

  // What it has brought so far says nothing of what is to come.
  void start_again(PacketNumber latest) { whole_from_ = std::max(whole_from_, latest); }
  void forgive() { interrupted_ = false; }

 private:
  void close(Range range);

  std::vector<Range> gaps_;        // in order
  std::vector<Range> backfilled_;  // ahead of live packets, so the jump that skips them is yet to come
  PacketNumber whole_from_;
  Loss latest_loss_;
  bool interrupted_ = false;
};

}  // namespace fabric
