#include "web/nmos_registry/index.h"

namespace fabric::nmos {
namespace {

// Takes the first `limit` that fit, and returns the stamp of the next one, if there is one.
template <class Iterator, class Fits>
std::optional<Stamp> gather(Iterator at, Iterator end, const Fits& fits, std::size_t limit,
                            std::vector<const Item*>& items) {
  for (; at != end; ++at) {
    if (!fits(*at->second)) continue;
    if (items.size() == limit) return at->first;
    items.push_back(at->second.get());
  }
  return std::nullopt;
}

}  // namespace

// Stamps mostly grow, so each is tried at the end first.
void Index::put(const ItemPtr& item) {
  const Item::Place& place = item->place;
  const ItemPtr before = find(item->id());
  if (before && before->place.updated == place.updated) return;
  if (before) take(item->id());
  Table& table = tables_[static_cast<std::size_t>(place.kind)];
  table.by_creation.insert_or_assign(table.by_creation.end(), place.created, item);
  table.by_update.insert_or_assign(table.by_update.end(), place.updated, item);
  by_id_.emplace(item->id(), item);
  if (before && before->place.kind != place.kind) {
    on_change_(before, nullptr);
    on_change_(nullptr, item);
  } else {
    on_change_(before, item);
  }
}

void Index::replace(const std::vector<ItemPtr>& items) {
  by_id_.reserve(items.size());
  for (const ItemPtr& item : items) put(item);
  if (by_id_.size() == items.size()) return;
  auto left_over = by_id_;
  for (const ItemPtr& item : items) left_over.erase(item->id());
  for (const auto& [id, item] : left_over) remove(id);
}

void Index::remove(std::string_view id) {
  if (const ItemPtr before = take(id)) on_change_(before, nullptr);
}

ItemPtr Index::take(std::string_view id) {
  ItemPtr item = find(id);
  if (!item) return nullptr;
  Table& table = tables_[static_cast<std::size_t>(item->place.kind)];
  table.by_creation.erase(item->place.created);
  table.by_update.erase(item->place.updated);
  by_id_.erase(id);
  return item;
}

ItemPtr Index::find(std::string_view id) const {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

// With `since`, a page starts there and goes toward the present. Otherwise it ends at `until`.
Page Index::page(const Query& query) const {
  const Paging& paging = query.paging;
  Page page{.since = paging.since.value_or(0)};
  page.until = std::max(page.since, std::min(paging.until.value_or(clock_), clock_));
  if (paging.limit == 0) {
    page.since = page.until = paging.since.value_or(page.until);
    return page;
  }
  const std::set<std::string> family = relatives(query);
  const auto fits = [&](const Item& item) {
    return (query.ancestry.id.empty() || family.contains(std::string(item.id()))) && item.fits(query);
  };
  const Table& table = tables_[static_cast<std::size_t>(query.kind)];
  const Ordered& order = paging.by_creation ? table.by_creation : table.by_update;
  const auto first = order.upper_bound(page.since);
  const auto end = order.upper_bound(page.until);
  if (!paging.since) {
    page.since =
        gather(std::reverse_iterator(end), std::reverse_iterator(first), fits, paging.limit, page.items)
            .value_or(0);
    return page;
  }
  if (gather(first, end, fits, paging.limit, page.items)) {
    const Item::Place& last = page.items.back()->place;
    page.until = paging.by_creation ? last.created : last.updated;
  }
  std::ranges::reverse(page.items);
  return page;
}

std::set<std::string> Index::relatives(const Query& query) const {
  if (query.ancestry.id.empty()) return {};
  const PathKey parents = path_key("parents");
  std::multimap<std::string, std::string> steps;
  for (const auto& [stamp, item] : all(query.kind)) {
    const std::string_view child = item->id();
    item->leaves().any_at(parents, [&](std::string_view parent, Leaves::Type) {
      query.ancestry.type == "children" ? steps.emplace(parent, child) : steps.emplace(child, parent);
      return false;
    });
  }
  std::set<std::string> found;
  std::vector<std::string> generation{query.ancestry.id};
  for (std::size_t depth = 0; depth < query.ancestry.generations && !generation.empty(); ++depth) {
    for (const std::string& id : std::exchange(generation, {})) {
      for (auto [step, end] = steps.equal_range(id); step != end; ++step) {
        if (found.insert(step->second).second) generation.push_back(step->second);
      }
    }
  }
  return found;
}

}  // namespace fabric::nmos
