#include "registry/as_run/under_way.h"

#include "registry/as_run/timing.h"

namespace fabric::as_run {
namespace {

constexpr Nanos kLookBack = timing::kRunReminder + kToldWithin;

Second read_from(std::int64_t time) { return second_of(PlantTime{Nanos{time}} - kLookBack); }

// When a node last started or came back, by that time.
std::int64_t latest_return(const Accounts& accounts, std::int64_t by) {
  std::int64_t latest = 0;
  for (const auto& [node, account] : accounts) {
    for (const Stretch& stretch : account.stretches()) {
      if (stretch.from <= by) latest = std::max(latest, stretch.from);
    }
  }
  return latest;
}

}  // namespace

UnderWay::UnderWay(PlantTime at, const Accounts& accounts, const Spans& rests)
    : at_(epoch_ns(at)), listened_(at_) {
  if (const auto rest = rests.find(at_); rest != rests.end()) listened_ = rest->lower();
  for (const auto& [node, account] : accounts) {
    std::int64_t last_word = 0;
    for (const Stretch& stretch : account.by_time()) {
      const bool counts = stretch.run != Stretch::kNeverHeard || last_word == 0;
      if (counts && stretch.from < at_) last_word = std::max(last_word, stretch.through);
    }
    if (last_word != 0 && last_word < at_) last_words_[node] = last_word;
  }
}

std::vector<Search> UnderWay::searches(const std::vector<Term>& terms) const {
  std::vector<Search> all{
      {read_from(listened_), second_of(PlantTime{Nanos{at_}} + kToldWithin), true, terms}};
  for (const auto& [node, last_word] : last_words_) {
    if (last_word < listened_)
      all.push_back({read_from(last_word), read_from(listened_) - 1, true, {node_term(node)}});
  }
  return all;
}

std::optional<Search> UnderWay::search_for_moves(Second first) const {
  Search search{read_from(listened_), read_from(listened_), false};
  for (const auto* latest : {&runs_, &silences_}) {
    for (const auto& [output, item] : *latest) {
      const auto unheard = last_words_.find(item.node());
      if (unheard == last_words_.end() || !is_under_way(item)) continue;
      search.first = std::min(search.first, unheard->second / kNanosPerSecond);
      search.terms.push_back(destination_term(item.destination()));
    }
  }
  search.first = std::max(search.first, first);
  return !search.terms.empty() && search.first <= search.last ? std::optional(std::move(search))
                                                              : std::nullopt;
}

std::optional<Search> UnderWay::search_for_removals(const registry::Catalog& plant, const Accounts& accounts,
                                                    std::int64_t whole_from) {
  const std::int64_t restart = std::max(whole_from, latest_return(accounts, at_));
  const auto is_heard_since = [&](const Stretch& stretch) {
    return stretch.run != Stretch::kNeverHeard && stretch.through >= restart;
  };
  for (const auto* latest : {&runs_, &silences_}) {
    for (const auto& [output, item] : *latest) {
      const auto account = accounts.find(item.node());
      if (is_under_way(item) && item.time() < restart && account != accounts.end() &&
          std::ranges::none_of(account->second.stretches(), is_heard_since))
        gone_.insert(output);
    }
  }
  if (gone_.empty()) return std::nullopt;
  for (const pb::Catalog::Item& destination : plant.destinations()) {
    if (!destination.name().empty())
      gone_.erase({destination.name(), plant.processes(static_cast<int>(destination.node()))});
  }
  std::set<Term> nodes;
  for (const auto& [destination, node] : gone_) nodes.insert(node_term(node));
  if (nodes.empty()) return std::nullopt;
  return Search{at_ / kNanosPerSecond, kForever / kNanosPerSecond, true, {nodes.begin(), nodes.end()}};
}

void UnderWay::add(Item item) {
  const auto keep_latest = [&](Item& held) {
    if (is_before(held, item)) held = item;
  };
  if (item.node().empty()) return;
  const Output output(item.destination(), item.node());
  if (item.kind() == Item::REMOVED && item.time() >= at_) gone_.erase(output);
  if ((item.kind() == Item::STARTED || item.kind() == Item::HEARD) && item.time() < at_)
    keep_latest(starts_[item.destination()]);
  const auto unheard = last_words_.find(item.node());
  const std::int64_t last_word = unheard == last_words_.end() ? at_ : unheard->second;
  // One that is earlier shares a block with what was sought, and its sequel may not be read.
  if (item.time() < std::min(last_word, listened_) - kLookBack.count()) return;
  if (item.began() != 0) item.set_time(item.began());
  item.clear_began();
  if (item.time() >= at_) return;
  if (item.kind() != Item::UNHEARD && item.kind() != Item::HEARD) keep_latest(runs_[output]);
  if (item.kind() == Item::REMOVED ||
      (item.kind() == Item::UNHEARD &&
       (item.time() == last_word || (item.by_restart() && item.time() > last_word))))
    keep_latest(silences_[output]);
}

bool UnderWay::is_under_way(const Item& item) const {
  if (item.kind() != Item::MARKED && item.kind() != Item::FALLBACK && item.kind() != Item::SKIPPED &&
      item.kind() != Item::UNHEARD)
    return false;
  if (gone_.contains({item.destination(), item.node()})) return false;
  const auto start = starts_.find(item.destination());
  return start == starts_.end() || start->second.node() == item.node() || start->second.time() <= item.time();
}

Items UnderWay::first_items() const {
  Items items;
  for (const auto* latest : {&runs_, &silences_}) {
    for (const auto& [output, item] : *latest) {
      if (is_under_way(item)) items.push_back(item);
    }
  }
  put_in_output_order(items);
  std::ranges::reverse(items);
  return items;
}

}  // namespace fabric::as_run
