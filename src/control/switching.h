// The two halves of a node as they see each other: the media that it holds, and the choice of what plays.
#pragma once

#include "base/media/input_trouble.h"
#include "base/media/output.h"
#include "base/media/stream_tag.h"
#include "plant/plant.h"
#include "plant/strain.h"

namespace fabric {

namespace pb {
class Report;
}

// Playout writes a frame once it is complete and its route is settled, but no sooner than this before it is
// due. So a take is certain of its frame if the entry, or a hint of it, reaches the node by then. A node
// that stalls writes further ahead.
inline constexpr Nanos kWriteAhead = 8ms;

// A node's media, as the switching logic uses it.
class MediaAccess {
 public:
  virtual ~MediaAccess() = default;

  // Joins a flow for a destination, with backfill from that destination's frame `from`. Holds are counted,
  // and each needs one release. The joins leave when the node next polls.
  virtual void hold(DestinationId destination, FlowId flow, FrameNumber from) = 0;
  virtual void release(DestinationId destination, FlowId flow) = 0;

  // Whether all of a held flow's part in that frame is here.
  virtual bool complete(DestinationId destination, FlowId flow, FrameNumber frame) const = 0;

  // Whether some of that part is from another stream than the one named.
  virtual bool has_other_stream(DestinationId, FlowId, FrameNumber, StreamTag /*named*/) const {
    return false;
  }

  // Whether the first packet of that part is here.
  virtual bool begun(DestinationId destination, FlowId flow, FrameNumber frame) const {
    return complete(destination, flow, frame);
  }

  // Whether that part is here, and so are those of the next frames that a repair could not mend in time.
  virtual bool is_secure(DestinationId destination, FlowId flow, FrameNumber frame) const {
    return complete(destination, flow, frame);
  }

  // Whether any of a held flow has come that is as late as that frame.
  virtual bool has_reached(DestinationId destination, FlowId flow, FrameNumber frame) const {
    return begun(destination, flow, frame);
  }

  // Whether a held flow's packets are behind their timetable. Nothing if that cannot be told.
  virtual std::optional<bool> is_overdue(FlowId /*flow*/) const { return std::nullopt; }

  // The destination's next frame to be written.
  virtual FrameNumber next_frame(DestinationId destination) const = 0;

  // The frame after its last that was written: before next_frame(), if a stall has left some out.
  virtual FrameNumber unwritten_from(DestinationId destination) const { return next_frame(destination); }

  // Of a held flow, by which planes have lately delivered all of it in time.
  virtual Protection protection(DestinationId destination, FlowId flow) const = 0;

  // How often a held flow's path in that plane has lost packets, within timing::kSpellWindow.
  virtual std::size_t loss_spells(FlowId /*flow*/, Plane /*plane*/) const { return 0; }

  // The planes that are not known to lose or delay a held flow.
  virtual PlaneSet carriers(DestinationId /*destination*/, FlowId /*flow*/) const { return {}; }

  // Whether the paths bring the whole route within the link offset on one plane only.
  virtual bool has_unfit_plane(DestinationId, std::span<const FlowId>) const { return false; }

  // Of its plain RTP: `none` if a level is not leaving the host, and `single` if one of two legs is not.
  virtual Protection legs_sent(DestinationId /*destination*/) const { return Protection::both; }

  // How long before it is due a frame may be written, from now until well after the next report.
  virtual Nanos write_ahead() const { return kWriteAhead; }
  virtual Strain own_strain() const { return Strain::none; }
  virtual double cpu_share() const { return 0; }  // of its host, as a rule

  // Whether a flow captured on this node has had content lately.
  virtual bool capturing(FlowId flow) const = 0;

  // Adds what is seen and heard in such flows.
  virtual void report_contents(pb::Report& /*report*/) {}

  // Of such a flow that is a foreign stream.
  virtual InputTrouble input_trouble(FlowId /*flow*/) const { return {}; }

  // Whether such a flow comes in on two legs, and has lost the use of one.
  virtual bool input_unprotected(FlowId /*flow*/) const { return false; }
};

struct RouteChoice {
  const Route* route = nullptr;  // all held; null until the registry has given this destination its route
  bool wait = false;             // ask again: a hinted entry or a take's media may still come
  std::uint8_t fallback = 0;     // as in an OutputFrame
};

// The switching logic, as playout uses it. choose() and played() are on the path of every frame.
class Switcher {
 public:
  virtual ~Switcher() = default;

  // Asked for frames in order, from kWriteAhead before each is due, and perhaps several times for one frame.
  // With `last_chance` it must not say wait. A node that stalls skips frames.
  virtual RouteChoice choose(DestinationId destination, FrameNumber frame, bool last_chance) = 0;

  // The stream that the route last chosen for that frame names. It is asked only of packets that bear a tag.
  virtual StreamTag stream_named(DestinationId destination, FrameNumber frame, std::size_t level) const = 0;

  // Whether a take would cut on this frame, which is due, but for media or an entry that should be about to
  // come.
  virtual bool awaits_take(DestinationId /*destination*/, FrameNumber /*frame*/) { return false; }

  // Likewise, but for media alone.
  virtual bool lacks_media(DestinationId /*destination*/, FrameNumber /*frame*/) { return false; }

  // Whether a replica with a quorum has been heard to keep the same date as this node. Until it first has,
  // the node has no routes.
  virtual bool shares_time() const = 0;

  // The frame is in the ring, with the route last chosen.
  virtual void played(LocalTime now, const OutputFrame& frame) = 0;
};

}  // namespace fabric
