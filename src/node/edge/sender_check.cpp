#include "node/edge/sender_check.h"

#include <algorithm>

namespace fabric::edge {
namespace {

constexpr std::size_t kMostSenders = 4;  // two legs, each before and after a restart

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
  const auto is_same_host = [&](const Identity& each) { return host_of(each.peer) == host_of(sender.peer); };
  if (stranger->refused || is_anothers(sender) || abs(now - stranger->since) < kLongestLookUp ||
      (!known_.empty() && std::ranges::none_of(known_, is_same_host)))
    return false;
  note_verdict(sender, PortVerdict::own);
  has_news_ = true;
  return true;
}

std::vector<Identity> SenderCheck::strangers() const {
  std::vector<Identity> senders;
  std::ranges::transform(strangers_, std::back_inserter(senders), &Stranger::sender);
  return senders;
}

void SenderCheck::note_verdict(const Identity& sender, PortVerdict verdict) {
  const auto stranger = std::ranges::find(strangers_, sender, &Stranger::sender);
  if (stranger == strangers_.end()) return;
  stranger->refused = true;
  if (verdict == PortVerdict::contested ||
      (verdict == PortVerdict::unclaimed && (!known_.empty() || is_anothers(sender))))
    return;
  strangers_.erase(stranger);
  keep(known_, sender);
}

void SenderCheck::start_again() {
  former_ = admissions();
  known_.clear();
  strangers_.clear();
}

Admissions SenderCheck::admissions() const {
  Admissions all = former_;
  for (const Identity& sender : known_) {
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

void SenderCheck::inherit(const std::vector<Identity>& known) {
  if (known.empty()) return;
  known_ = known;
  std::erase_if(strangers_,
                [&](const Stranger& each) { return std::ranges::count(known, each.sender) != 0; });
}

}  // namespace fabric::edge
