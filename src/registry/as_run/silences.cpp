#include "registry/as_run/silences.h"

#include "registry/as_run/timing.h"

namespace fabric::as_run {
namespace {

// Whether a node had been heard before a restart, and was not as the others started. One that never was has
// lines of its own.
bool was_left_behind(const Account& account, std::int64_t restart) {
  const auto is_before = [&](const Stretch& each) { return each.from < restart; };
  const auto is_with_it = [&](const Stretch& each) {
    return each.through >= restart && each.from < restart + kToldWithin.count();
  };
  return std::ranges::any_of(account.stretches(), is_before) &&
         std::ranges::none_of(account.stretches(), is_with_it);
}

}  // namespace

Silences::Silences(const Accounts& accounts, const Spans& watched) {
  for (const auto& [node, account] : accounts) nodes_[node] = edges_of(account, watched);
}

Silences::Edges Silences::edges_of(const Account& account, const Spans& watched) {
  const std::vector<Stretch>& all = account.stretches();
  // A node is not silent for want of a listener, since the log has a gap there. Nor is it for a time that its
  // clock passed over and came back to.
  const auto was_missed = [&](const Stretch& last, std::int64_t until) {
    Spans missed;
    boost::icl::add_intersection(missed, watched, Span(last.through, until));
    for (auto later = std::ranges::upper_bound(all, last.run, {}, &Stretch::run);
         later != all.end() && is_later_pass(later->run, last.run); ++later)
      missed -= Span(later->from, later->through);
    // Or that its clock alone went back over, and then caught up.
    const auto own = std::ranges::lower_bound(all, last.run, {}, &Stretch::run);
    if (own != all.begin() && is_later_pass(last.run, own[-1].run) && until != kForever &&
        until >= own[-1].through)
      missed -= Span(last.through, last.through + (own[-1].through - own->from));
    return std::cmp_greater(boost::icl::length(missed), kLongestSilence.count());
  };
  Edges edges{account};
  edges.inexact += Span(0, account.exact_from() + 1);
  std::optional<Stretch> last;
  std::map<std::uint64_t, Stretch> last_of_run;  // since runs overlap once the time has gone back
  for (const Stretch& next : account.by_time()) {
    edges.inexact -= Span(next.from + 1, next.through);
    if (last && next.run == Stretch::kNeverHeard) continue;
    if (last_of_run.contains(next.run)) last = last_of_run.at(next.run);
    if (last) {
      const Return how = last->run == next.run               ? Return::same_process
                         : last->run == Stretch::kNeverHeard ? Return::first_word
                                                             : Return::restart;
      if (how == Return::restart || was_missed(*last, next.from)) {
        edges.unheard.insert(last->through);
        edges.heard.emplace(next.from, how);
      }
    }
    last = last_of_run[next.run] = next;
  }
  if (last_of_run.size() > 1) last_of_run.erase(Stretch::kNeverHeard);
  for (const auto& [run, end] : last_of_run) {
    if (was_missed(end, kForever)) edges.unheard.insert(end.through);
  }
  for (std::size_t at = 1; at < all.size(); ++at) {
    if (!is_later_pass(all[at].run, all[at - 1].run)) continue;
    const std::int64_t left = all[at - 1].through;
    const auto tells_of_it = [&](const Stretch& other) {
      return other.run != all[at - 1].run && other.through + kLongestSilence.count() >= left &&
             (other.from <= left || is_later_pass(other.run, all[at - 1].run));
    };
    if (!boost::icl::contains(watched, left) || std::ranges::any_of(all, tells_of_it))
      edges.unheard.erase(left);
    edges.heard.erase(all[at].from);
  }
  return edges;
}

// Whether the other twin has given an account of that time, or is about to. Twins that start together both
// say so.
bool Silences::twin_speaks(const Item& item) const {
  const auto twin = nodes_.find(item.twin());
  if (twin == nodes_.end()) return false;
  std::int64_t since = item.time();
  if ((item.kind() == Item::STARTED || item.kind() == Item::HEARD) && nodes_.contains(item.node())) {
    if (item.kind() == Item::STARTED) since -= timing::kContact.count();  // its account may begin later
    for (const Stretch& own : nodes_.at(item.node()).account.by_time()) {
      if (own.from <= item.time()) since = own.from - timing::kContact.count();
    }
  }
  return std::ranges::any_of(twin->second.account.stretches(), [&](const Stretch& stretch) {
    const Nanos coming = stretch.endings.empty() && item.kind() != Item::UNHEARD ? kLongestSilence : 0ns;
    return stretch.run != Stretch::kNeverHeard && stretch.from <= since &&
           item.time() < stretch.through + coming.count();
  });
}

// Those that 0.7.0 stored name no node, and stand as they are.
bool Silences::shows(const Item& item) const {
  if (item.node().empty()) return true;
  if (!item.twin().empty() && twin_speaks(item)) return false;
  const auto found = nodes_.find(item.node());
  if (item.edition() != 0)
    return found == nodes_.end() || !found->second.account.saw_change(item.time(), item.edition());
  if (item.kind() != Item::UNHEARD && item.kind() != Item::HEARD) return true;
  if (found == nodes_.end()) return false;
  const Edges& edges = found->second;
  if (item.by_restart()) return was_left_behind(edges.account, item.time());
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
