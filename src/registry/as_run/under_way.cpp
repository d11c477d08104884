#include "registry/as_run/under_way.h"

#include "registry/as_run/timing.h"

namespace fabric::as_run {
namespace {

constexpr Nanos kLookBack = timing::kRunReminder + kToldWithin;

Second read_from(std::int64_t time) { return second_of(PlantTime{Nanos{time}} - kLookBack); }

}  // namespace

UnderWay::UnderWay(PlantTime at, const Accounts& accounts, const Spans& rests)
    : at_(epoch_ns(at)), listened_(at_) {
  if (const auto rest = rests.find(at_); rest != rests.end()) listened_ = rest->lower();
  for (const auto& [node, account] : accounts) {
    std::int64_t last_word = 0;
    for (const Stretch& stretch : account.stretches()) {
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
    for (const auto& [destination, item] : *latest) {
      const auto unheard = last_words_.find(item.node());
      if (unheard == last_words_.end() || !is_under_way(item)) continue;
      search.first = std::min(search.first, unheard->second / kNanosPerSecond);
      search.terms.push_back(destination_term(destination));
    }
  }
  search.first = std::max(search.first, first);
  return !search.terms.empty() && search.first <= search.last ? std::optional(std::move(search))
                                                              : std::nullopt;
}

void UnderWay::add(Item item) {
  const auto keep_latest = [&](std::map<std::string, Item>& latest) {
    if (Item& held = latest[item.destination()]; is_before(held, item)) held = item;
  };
  if (item.node().empty()) return;
  if ((item.kind() == Item::STARTED || item.kind() == Item::HEARD) && item.time() < at_) keep_latest(starts_);
  const auto unheard = last_words_.find(item.node());
  const std::int64_t last_word = unheard == last_words_.end() ? at_ : unheard->second;
  // One that is earlier shares a block with what was sought, and its sequel may not be read.
  if (item.time() < std::min(last_word, listened_) - kLookBack.count()) return;
  if (item.began() != 0) item.set_time(item.began());
  item.clear_began();
  if (item.time() >= at_) return;
  if (item.kind() != Item::UNHEARD && item.kind() != Item::HEARD) keep_latest(runs_);
  if (item.kind() == Item::REMOVED || (item.kind() == Item::UNHEARD && item.time() == last_word))
    keep_latest(silences_);
}

bool UnderWay::is_under_way(const Item& item) const {
  if (item.kind() != Item::MARKED && item.kind() != Item::SKIPPED && item.kind() != Item::UNHEARD)
    return false;
  const auto start = starts_.find(item.destination());
  return start == starts_.end() || start->second.node() == item.node() || start->second.time() <= item.time();
}

Items UnderWay::first_items() const {
  Items items;
  for (const auto* latest : {&runs_, &silences_}) {
    for (const auto& [destination, item] : *latest) {
      if (is_under_way(item)) items.push_back(item);
    }
  }
  put_in_output_order(items);
  std::ranges::reverse(items);
  return items;
}

}  // namespace fabric::as_run
