#include "node/edge/sender_check.h"

#include <algorithm>

namespace fabric::edge {
namespace {

constexpr std::size_t kMostSenders = 4;  // two legs, each before and after a restart

// The newest SDPs are fetched first, and a fetch ends within 2 s. The rest of a large plant's are not waited
// for.
constexpr Nanos kLongestFetch = 2200ms;

template <class Item>
void keep(std::vector<Item>& items, Item item) {
  if (items.size() == kMostSenders) items.erase(items.begin());
  items.push_back(std::move(item));
}

}  // namespace

// No media may depend on the registry, so with no verdict the same host plays, or any if none is known.
bool SenderCheck::admits(PlantTime now, const Identity& sender) {
  if (std::ranges::count(known_, sender) != 0) return true;
  const auto stranger = std::ranges::find(strangers_, sender, &Stranger::sender);
  if (stranger == strangers_.end()) {
    keep(strangers_, {sender, now});
    has_news_ = true;
    return false;
  }
  if (stranger->refused || is_anothers(sender) || is_in_doubt(sender) ||
      abs(now - stranger->since) < (stranger->awaits_sdp ? kLongestFetch : kLongestLookUp))
    return false;
  const std::vector<Identity> own = heard_as_own();
  const auto is_same_host = [&](const Identity& each) { return host_of(each.peer) == host_of(sender.peer); };
  if (!own.empty() && std::ranges::none_of(own, is_same_host)) return false;
  keep(known_, sender);  // but it stays a stranger, so that a verdict can stop it
  has_news_ = true;
  return true;
}

// Those that have played since the input last played another device, in this run of the node or an earlier
// one.
std::vector<Identity> SenderCheck::heard_as_own() const {
  std::vector<Identity> own = known_;
  for (auto each = former_.rbegin(); each != former_.rend() && each->stream == stream_; ++each)
    own.push_back(each->sender);
  return own;
}

std::vector<Identity> SenderCheck::strangers() const {
  std::vector<Identity> senders;
  std::ranges::transform(strangers_, std::back_inserter(senders), &Stranger::sender);
  return senders;
}

bool SenderCheck::note_verdict(const Identity& sender, PortVerdict verdict) {
  const auto stranger = std::ranges::find(strangers_, sender, &Stranger::sender);
  if (stranger == strangers_.end()) return false;
  stranger->awaits_sdp = verdict == PortVerdict::unread;
  stranger->refused = stranger->refused || !stranger->awaits_sdp;
  const bool was_playing = std::erase(known_, sender) != 0;
  // A rival's registration does not mute the sender that played before the node restarted.
  const std::vector<Identity> own = heard_as_own();
  const bool is_admitted =
      verdict == PortVerdict::own || std::ranges::count(own, sender) != 0 ||
      (verdict == PortVerdict::unclaimed && own.empty() && !is_anothers(sender) && !is_in_doubt(sender));
  if (is_admitted) strangers_.erase(stranger);
  const bool plays = is_admitted || (was_playing && verdict != PortVerdict::contested);
  if (plays) keep(known_, sender);
  return was_playing && !plays;
}

void SenderCheck::start_again() {
  former_ = admissions();
  // Nothing tells a named source's devices apart, and one that had its last port may now be a rival.
  std::erase_if(former_, [](const Admission& each) { return each.stream == kUntagged; });
  known_.clear();
  strangers_.clear();
}

Admissions SenderCheck::admissions() const {
  Admissions all = former_;
  for (const Identity& sender : known()) {
    std::erase_if(all, [&](const Admission& each) { return each.sender == sender; });
    keep(all, {sender, stream_});
  }
  return all;
}

bool SenderCheck::is_anothers(const Identity& sender) const {
  return std::ranges::any_of(former_, [&](const Admission& each) {
    return each.sender == sender && is_other_stream(stream_, each.stream);
  });
}

// Until a sender plays, neither its host nor its being first shows that it is a doubted stream's.
bool SenderCheck::is_in_doubt(const Identity& sender) const {
  return doubted_ && known_.empty() && std::ranges::count(former_, Admission{sender, stream_}) == 0;
}

std::vector<Identity> SenderCheck::known() const {
  std::vector<Identity> admitted = known_;
  for (const Stranger& each : strangers_) std::erase(admitted, each.sender);
  return admitted;
}

void SenderCheck::inherit(const std::vector<Identity>& known) {
  if (known.empty()) return;
  known_ = known;
  std::erase_if(strangers_,
                [&](const Stranger& each) { return std::ranges::count(known, each.sender) != 0; });
}

}  // namespace fabric::edge
