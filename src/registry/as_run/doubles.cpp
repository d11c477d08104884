#include "registry/as_run/doubles.h"

#include "registry/log/storage.h"

namespace fabric::as_run {
namespace {

// A take plays within this of its salvo's time, whatever its link offset, unless its node was away.
constexpr Second kNearby = 2;

// With its entry, since an id may be used again once the history has forgotten it.
auto take_of(const Item& item) { return std::tuple(item.entry(), item.salvo(), item.destination()); }

}  // namespace

PlayedNearby::Takes PlayedNearby::read(Second second) const try {
  Items items;
  if (const auto found = storage_.find({second, second, true, terms_})) {
    for (const std::string& block : found->blocks) unpack(block, items);
  }
  Takes played;
  for (const Item& item : items) {
    if (item.kind() == Item::TAKE && has_played(item)) played.emplace(item.salvo(), item.destination());
  }
  return played;
} catch (const log::StorageError&) {
  return {};  // the question's own search tells of that
}

bool PlayedNearby::has(const Item& take) {
  const Second own = second_of(time_of(take));
  std::erase_if(seconds_, [&](const auto& each) { return std::abs(each.first - own) > 2 * kNearby; });
  for (Second second = std::max<Second>(own - kNearby, 0); second <= own + kNearby; ++second) {
    const auto [played, is_new] = seconds_.try_emplace(second);
    if (is_new) played->second = read(second);
    if (played->second.contains({take.salvo(), take.destination()})) return true;
  }
  return false;
}

void drop_doubles(Items& items) {
  std::map<decltype(take_of(Item())), std::size_t> best;
  for (std::size_t at = 0; at < items.size(); ++at) {
    if (!has_played(items[at])) best.emplace(take_of(items[at]), at);
  }
  if (best.empty()) return;
  for (std::size_t at = 0; at < items.size(); ++at) {
    const auto other = best.find(take_of(items[at]));
    if (other != best.end() && supersedes(items[at], items[other->second])) other->second = at;
  }
  Items kept;
  for (std::size_t at = 0; at < items.size(); ++at) {
    if (has_played(items[at]) || best.at(take_of(items[at])) == at) kept.push_back(std::move(items[at]));
  }
  items = std::move(kept);
}

}  // namespace fabric::as_run
