#include "registry/state/history.h"

#include "control/timing.h"
#include "registry/admission/prefetch.h"

namespace fabric::registry {

bool has_partly_aired(const SalvoResult& salvo) {
  return std::ranges::any_of(salvo.routes, [](const RouteResult& route) {
    return is_over(route.state) && route.state != TakeState::replaced;
  });
}

bool is_handed_over(const SalvoResult& salvo, PlantTime now) {
  return now + 2 * timing::kRelayLead > salvo.time &&
         std::ranges::count(salvo.routes, TakeState::relayed, &RouteResult::state) > 0;
}
namespace {

constexpr int kMaxSparedAtOnce = 8;

}  // namespace

std::optional<std::size_t> History::Index::find(SalvoKey key) const {
  const auto& part = parts_[key % parts_.size()];
  const auto found = part.find(key);
  return found == part.end() ? std::nullopt : std::optional(found->second);
}

std::shared_ptr<const Record> History::record(SalvoKey key) const {
  const auto at = record_index_.find(key);
  return at ? records_[*at] : nullptr;
}

const Stub* History::stub(SalvoKey key) const {
  const auto at = stub_index_.find(key);
  return at ? &stubs_[*at] : nullptr;
}

std::shared_ptr<const Record> History::last_of(std::string_view user) const {
  const auto last = last_by_user_.find(user);
  return last == last_by_user_.end() ? nullptr : record(last->second.second);
}

// In passes, since each reads what the one before has fetched.
void History::expect(std::span<const std::pair<SalvoKey, std::uint32_t>> routes) const {
  std::vector<std::pair<const std::shared_ptr<const Record>*, std::uint32_t>> found;
  found.reserve(routes.size());
  for (const auto& [key, route] : routes) {
    if (const auto at = record_index_.find(key)) prefetch(*found.emplace_back(&records_[*at], route).first);
  }
  for (const auto& [record, route] : found) {
    prefetch(**record);
  }
  for (const auto& [record, route] : found) {
    if (route < (*record)->result.routes.size()) prefetch((*record)->result.routes[route]);
  }
}

Record* History::edit(SalvoKey key) {
  const auto at = record_index_.find(key);
  return at ? &records_.edit(*at) : nullptr;
}

void History::put(Record record) {
  auto shared = std::make_shared<Record>(std::move(record));
  if (const auto at = record_index_.find(shared->key)) return records_.set(*at, std::move(shared));
  routes_ += shared->result.routes.size();
  const SalvoResult& result = shared->result;
  if (result.outcome == Outcome::accepted && !is_edit(result.verb) && !result.routes.empty()) {
    auto& last = last_by_user_[std::string(user_of(result.who))];
    last = std::max(last, {shared->entry, shared->key});
  }
  append(std::move(shared));
}

void History::append(std::shared_ptr<const Record> record) {
  record_index_.part(record->key)[record->key] = records_.end();
  records_.push_back(std::move(record));
}

void History::add(const Stub& stub) {
  stub_index_.part(stub.key)[stub.key] = stubs_.end();
  stubs_.push_back(stub);
  if (stubs_.size() <= limits_.stubs) return;
  const SalvoKey oldest = stubs_[stubs_.first()].key;
  stub_index_.part(oldest).erase(oldest);
  stubs_.pop_front();
}

void History::trim(const std::function<bool(const Record&)>& pending) {
  int spared = 0;
  while ((records_.size() > limits_.records || routes_ > limits_.routes) && spared < kMaxSparedAtOnce) {
    auto oldest = records_[records_.first()];
    records_.pop_front();
    if (pending(*oldest)) {
      append(std::move(oldest));
      ++spared;
      continue;
    }
    record_index_.part(oldest->key).erase(oldest->key);
    const auto last = last_by_user_.find(user_of(oldest->result.who));
    if (last != last_by_user_.end() && last->second.second == oldest->key) last_by_user_.erase(last);
    routes_ -= oldest->result.routes.size();
    add({oldest->key, oldest->content, oldest->result.frame, oldest->result.outcome == Outcome::accepted});
  }
}

}  // namespace fabric::registry
