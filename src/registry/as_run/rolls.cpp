#include "registry/as_run/rolls.h"

#include "registry/log/storage.h"

namespace fabric::as_run {
namespace {

constexpr std::string_view kFiledUnder = "(roll)";

bool has_or_awaits_source(const Timeline& timeline) {
  const auto has_source = [](const Take& take) { return std::ranges::any_of(take.flows, is_flow); };
  return std::ranges::any_of(timeline.base, is_flow) || std::ranges::any_of(timeline.takes, has_source);
}

}  // namespace

Item roll_of(const registry::State& state, PlantTime time, bool lists) {
  Item roll;
  roll.set_kind(Item::ROLL);
  roll.set_time(epoch_ns(time));
  roll.set_destination(std::string(kFiledUnder));
  roll.set_salvo(std::to_string(state.catalog_digest()));
  const registry::Catalog& catalog = state.catalog();
  for (int id = 0; lists && id < catalog.destinations_size(); ++id) {
    const pb::Catalog::Item& destination = catalog.destinations(id);
    if (destination.name().empty()) continue;
    Item::Line& line = *roll.add_lines();
    line.set_level(destination.name());
    if (has_or_awaits_source(state.timeline(id))) line.set_to("*");
  }
  if (roll.lines().empty()) roll.add_lines();
  return roll;
}

std::optional<Item> Rolls::latest(std::int64_t by, bool listing) const try {
  std::optional<Item> found;
  const auto look_in = [&](const Items& items) {
    for (const Item& item : items) {
      if (item.kind() == Item::ROLL && item.time() <= by && !(listing && item.lines(0).level().empty()) &&
          (!found || found->time() < item.time()))
        found = item;
    }
  };
  Search search{0, by / kNanosPerSecond, true, {destination_term(kFiledUnder)}};
  while (const auto stored = found ? std::nullopt : storage_.find(search)) {
    Items items;
    for (const std::string& block : stored->blocks) unpack(block, items);
    look_in(items);
    search.last = stored->second - 1;
  }
  for (const auto& batch : waiting_) look_in(batch->events);
  return found;
} catch (const log::StorageError&) {
  return std::nullopt;  // the question's own search tells of that
}

// A node that is heard may play on an output that the log takes to be idle, so only a silence ends with that.
void Rolls::drop_ended(Items& outages, std::int64_t at) const {
  const std::optional<Item> roll = outages.empty() ? std::nullopt : latest(at, true);
  if (!roll) return;
  std::map<std::string_view, const Item::Line*> outputs;
  for (const Item::Line& line : roll->lines()) outputs[line.level()] = &line;
  std::erase_if(outages, [&](const Item& item) {
    const auto output = outputs.find(item.destination());
    return item.time() < roll->time() &&
           (output == outputs.end() || (item.kind() == Item::UNHEARD && output->second->to().empty()));
  });
}

bool Rolls::is_repeated(const Item& item) const {
  if (item.kind() != Item::REMOVED || item.edition() != 0) return false;
  const auto [repeats, is_new] = repeats_.try_emplace(item.time());
  if (!is_new) return repeats->second;
  const std::optional<Item> own = latest(item.time(), false);
  const auto before = own && own->time() == item.time() ? latest(item.time() - 1, false) : std::nullopt;
  return repeats->second = before && before->salvo() == own->salvo();
}

}  // namespace fabric::as_run
