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

// From the last route, since a big salvo is settled from its first.
bool has_open_take(const SalvoResult& salvo) {
  return std::any_of(salvo.routes.rbegin(), salvo.routes.rend(), [](const RouteResult& route) {
    return is_pending(route.state) || is_one_of(route.state, {TakeState::withdrawn, TakeState::relayed});
  });
}

namespace {

constexpr int kMaxSparedAtOnce = 8;
constexpr int kReviewedAtOnce = 4;

bool was_cancelled(const SalvoResult& salvo) {
  using enum TakeState;
  return std::ranges::all_of(salvo.routes,
                             [](const RouteResult& route) {
                               return is_one_of(route.state, {cancelled, rejected, kept});
                             }) &&
         std::ranges::count(salvo.routes, cancelled, &RouteResult::state) != 0;
}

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
void History::prefetch_for(std::span<const std::pair<SalvoKey, std::uint32_t>> routes) const {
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
  if (!at) return nullptr;
  if (touched_.empty() || touched_.back() != key) touched_.push_back(key);
  return &records_.edit(*at);
}

void History::add_route(Record& edited) {
  ++load_of(edited).routes;
  edited.result.routes.emplace_back();
}

std::set<SalvoKey> History::last_of_each_user() const {
  std::set<SalvoKey> keys;
  for (const auto& [user, last] : last_by_user_) keys.insert(last.second);
  return keys;
}

void History::note_last(const Record& record) {
  const SalvoResult& result = record.result;
  if (result.outcome != Outcome::accepted || is_edit(result.verb) || result.routes.empty()) return;
  auto& last = last_by_user_[std::string(user_of(result.who))];
  last = std::max(last, {record.entry, record.key});
}

void History::put(Record record, bool may_be_last) {
  auto shared = std::make_shared<Record>(std::move(record));
  if (const auto at = record_index_.find(shared->key)) return records_.set(*at, std::move(shared));
  if (shared->turn == 0) shared->turn = last_turn_ + 1;
  touched_.push_back(shared->key);
  count(*shared);
  if (may_be_last) note_last(*shared);
  record_index_.part(shared->key)[shared->key] = records_.end();
  records_.push_back(std::move(shared));
}

void History::count(const Record& record) {
  last_turn_ = std::max(last_turn_, record.turn);
  load_of(record).add(record);
  if (record.aside) {
    aside_.insert(record.key);
  } else {
    (record.cancelled ? cancelled_turns_ : turns_).emplace(record.turn, record.key);
  }
}

void History::release(Record& record) {
  aside_.erase(record.key);
  aside_load_.remove(record);
  record.aside = false;
  record.cancelled = was_cancelled(record.result);
  record.turn = last_turn_ + 1;
  count(record);
}

// Keys are digests, so each is soon come to, and every replica picks the same.
void History::release_some(SalvoKey from, const Waits& waits) {
  for (int i = 0; i < kReviewedAtOnce && !aside_.empty(); ++i) {
    const auto next = aside_.upper_bound(from);
    from = next == aside_.end() ? *aside_.begin() : *next;
    if (!waits(*record(from))) release(*edit(from));
  }
}

void History::add(const Stub& stub) {
  stub_index_.part(stub.key)[stub.key] = stubs_.end();
  stubs_.push_back(stub);
  if (stubs_.size() <= limits_.stubs) return;
  const SalvoKey oldest = stubs_[stubs_.first()].key;
  stub_index_.part(oldest).erase(oldest);
  stubs_.pop_front();
}

void History::trim(const Waits& waits) {
  trim_cancelled(0);
  for (int spared = 0; load_.exceeds(limits_) && spared < kMaxSparedAtOnce;) {
    const auto [turn, key] = turns_.top();
    turns_.pop();
    trim_cancelled(turn);
    load_.remove(*record(key));
    if (!waits(*record(key))) {
      shrink(*record(key));
      continue;
    }
    Record& kept = *edit(key);
    kept.aside = true;
    kept.turn = last_turn_ + 1;
    count(kept);
    ++spared;
  }
  is_behind_ = load_.exceeds(limits_, 2);
}

void History::trim_cancelled(std::uint64_t before) {
  while (!cancelled_turns_.empty() &&
         (cancelled_load_.exceeds(limits_) || cancelled_turns_.top().first < before)) {
    const auto oldest = record(cancelled_turns_.top().second);
    cancelled_turns_.pop();
    cancelled_load_.remove(*oldest);
    shrink(*oldest);
  }
}

// The first record takes its place.
void History::shrink(const Record& record) {
  const std::size_t at = record_index_.part(record.key).at(record.key);
  const auto& first = records_[records_.first()];
  record_index_.part(first->key)[first->key] = at;
  if (at != records_.first()) records_.set(at, first);
  records_.pop_front();
  record_index_.part(record.key).erase(record.key);
  const auto last = last_by_user_.find(user_of(record.result.who));
  if (last != last_by_user_.end() && last->second.second == record.key) last_by_user_.erase(last);
  add({record.key, record.content, record.result.frame, record.result.outcome == Outcome::accepted,
       was_cancelled(record.result)});
}

}  // namespace fabric::registry
