// A source that takes a registered sender must not play whoever else comes to send to that sender's port.
#pragma once

#include "base/media/stream_tag.h"
#include "node/edge/leg.h"

namespace fabric::edge {

// What the registry shows of an input's port.
enum class PortVerdict : std::uint8_t {
  own,        // its sender is registered for it, and no other is
  unclaimed,  // none is, so only the first sender heard may be taken for its own
  contested,
  unread,  // another may be, but its SDP or registration has yet to come
};

// A sender that has played, and the stream that it was last taken for.
struct Admission {
  Identity sender;
  StreamTag stream = kUntagged;

  bool operator==(const Admission&) const = default;
};
using Admissions = std::vector<Admission>;  // oldest first

// A sender that it does not know waits for the verdict of a look-up in the registry.
class SenderCheck {
 public:
  bool admits(PlantTime now, const Identity& sender);

  // Those that no verdict has admitted, and whether one is new, or has waited out its look-up, since the last
  // call.
  std::vector<Identity> strangers() const;
  bool take_news() { return std::exchange(has_news_, false); }

  // One that was refused may be admitted later. Returns whether it has stopped one that played without a
  // verdict.
  bool note_verdict(const Identity& sender, PortVerdict verdict);

  // When the input is bound afresh. A sender that it admitted for one device is not the first of another:
  // a restore can bring back an earlier device on the same port, and empties the registry that would tell.
  void start_again();

  // A stream is `doubted` after a restore or forced recovery. Being the first to be heard then shows nothing.
  void set_stream(StreamTag stream, bool doubted) { stream_ = stream, doubted_ = doubted; }

  // So that the same holds in the node's next run.
  Admissions admissions() const;
  void recall(Admissions admissions) { former_ = std::move(admissions); }

  // For a hand-over. A node that forgot them would take the next stranger for the first to be heard.
  std::vector<Identity> known() const;
  void inherit(const std::vector<Identity>& known);

 private:
  struct Stranger {
    Identity sender;
    PlantTime since;
    bool refused = false;
    bool awaits_sdp = false;
  };

  bool is_anothers(const Identity& sender) const;
  bool is_in_doubt(const Identity& sender) const;
  std::vector<Identity> heard_as_own() const;

  StreamTag stream_ = kUntagged;
  bool doubted_ = false;
  std::vector<Identity> known_;  // oldest first, as below
  std::vector<Stranger> strangers_;
  Admissions former_;
  bool has_news_ = false;
};

}  // namespace fabric::edge
