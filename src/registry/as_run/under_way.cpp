#include "registry/as_run/under_way.h"

#include "registry/as_run/timing.h"

namespace fabric::as_run {
namespace {

constexpr Nanos kLookBack = timing::kRunReminder + kToldWithin;

}  // namespace

UnderWay::UnderWay(PlantTime at, const Accounts& accounts) : at_(epoch_ns(at)) {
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
  const auto from = [](std::int64_t time) { return second_of(PlantTime{Nanos{time}} - kLookBack); };
  std::vector<Search> all{{from(at_), second_of(PlantTime{Nanos{at_}} + kToldWithin), true, terms}};
  for (const auto& [node, last_word] : last_words_)
    all.push_back({from(last_word), from(at_) - 1, true, {node_term(node)}});
  return all;
}

void UnderWay::add(Item item) {
  const auto unheard = last_words_.find(item.node());
  const std::int64_t last_word = unheard == last_words_.end() ? at_ : unheard->second;
  // One that is earlier shares a block with what was sought, and its sequel may not be read.
  if (item.node().empty() || item.time() < last_word - kLookBack.count()) return;
  if (item.began() != 0) item.set_time(item.began());
  item.clear_began();
  if (item.time() >= at_) return;
  const auto keep_latest = [&](std::map<std::string, Item>& latest) {
    if (Item& held = latest[item.destination()]; is_before(held, item)) held = item;
  };
  if (item.kind() != Item::UNHEARD && item.kind() != Item::HEARD) keep_latest(runs_);
  if (item.kind() == Item::REMOVED || (item.kind() == Item::UNHEARD && item.time() == last_word))
    keep_latest(silences_);
}

Items UnderWay::first_items() const {
  Items items;
  for (const auto* latest : {&runs_, &silences_}) {
    for (const auto& [destination, item] : *latest) {
      if (item.kind() == Item::MARKED || item.kind() == Item::SKIPPED || item.kind() == Item::UNHEARD)
        items.push_back(item);
    }
  }
  put_in_output_order(items);
  std::ranges::reverse(items);
  return items;
}

}  // namespace fabric::as_run
