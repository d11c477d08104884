#include "registry/as_run/silences.h"

#include "registry/as_run/timing.h"

namespace fabric::as_run {

Silences::Silences(const Accounts& accounts, const Spans& watched) {
  // A node is not silent for want of a listener. The log has a gap there.
  const auto was_missed = [&](std::int64_t from, std::int64_t until) {
    return std::cmp_greater(boost::icl::length(watched & Span(from, until)), kLongestSilence.count());
  };
  for (const auto& [node, account] : accounts) {
    Edges& edges = nodes_[node];
    edges.account = account;
    edges.inexact += Span(0, account.exact_from() + 1);
    std::optional<Stretch> last;
    for (const Stretch& next : account.by_time()) {
      edges.inexact -= Span(next.from + 1, next.through);
      if (last && next.run == Stretch::kNeverHeard) continue;
      if (last) {
        const Return how = last->run == next.run               ? Return::same_process
                           : last->run == Stretch::kNeverHeard ? Return::first_word
                                                               : Return::restart;
        if (how == Return::restart || was_missed(last->through, next.from)) {
          edges.unheard.insert(last->through);
          edges.heard.emplace(next.from, how);
        }
      }
      last = next;
    }
    if (last && was_missed(last->through, kForever)) edges.unheard.insert(last->through);
  }
}

// Those that 0.7.0 stored name no node, and stand as they are.
bool Silences::shows(const Item& item) const {
  if (item.node().empty()) return true;
  const auto found = nodes_.find(item.node());
  if (item.edition() != 0)
    return found == nodes_.end() || !found->second.account.saw_change(item.time(), item.edition());
  if (item.kind() != Item::UNHEARD && item.kind() != Item::HEARD) return true;
  if (found == nodes_.end()) return false;
  const Edges& edges = found->second;
  if (boost::icl::contains(edges.inexact, item.time())) return !item.with_start();
  if (item.kind() == Item::UNHEARD) return edges.unheard.contains(item.time());
  const auto back = edges.heard.find(item.time());
  return back != edges.heard.end() && (back->second == Return::same_process || !item.with_start());
}

void Silences::explain(Item& item) const {
  if (item.kind() != Item::HEARD || !nodes_.contains(item.node())) return;
  const auto& heard = nodes_.at(item.node()).heard;
  if (const auto back = heard.find(item.time()); back != heard.end() && back->second == Return::restart)
    item.set_reason("its node had been started again" + (item.reason().empty() ? "" : "; " + item.reason()));
}

}  // namespace fabric::as_run
