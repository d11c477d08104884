#include "web/nmos_registry/subscriptions.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>

#include "web/api/field.h"
#include "web/api/json_text.h"
#include "web/api/router.h"
#include "web/nmos_registry/timing.h"

namespace fabric::nmos {
namespace {

using api::Field;

constexpr std::size_t kMaxSubscriptions = 1024;
constexpr std::size_t kMaxSockets = 128;
constexpr std::size_t kMaxTermsBytes = 16 << 10;
constexpr std::size_t kLargestGrain = 32 << 20;         // within what common WebSocket clients accept
constexpr std::size_t kBytesInLargeGrains = 128 << 20;  // of all sockets together
constexpr std::int64_t kLongestPeriodMs = 3'600'000;

}  // namespace

void Subscriber::note(const ItemPtr& before, const ItemPtr& after) {
  const std::string_view id = (after ? after : before)->id();
  const auto known = by_id_.find(id);
  if (known == by_id_.end()) {
    const auto change = changes_.insert(changes_.end(), {std::string(id), before, after});
    by_id_.emplace(change->id, change);
    return;
  }
  const auto change = known->second;
  if (change->before == change->after) change->before = after;  // the client has yet to see it at all
  change->after = after;
  if (change->before || change->after) return;
  by_id_.erase(known);
  changes_.erase(change);
}

void Subscriber::size_grains(Ticks::time_point now, std::size_t most) {
  if (!full_sent_ || !sent_.expired()) return;
  grain_bytes_ = now > *full_sent_ + timing::kQuickGrain
                     ? kGrainBytes
                     : std::min(grain_bytes_ * (now < next_ ? 2 : 1), most);
  full_sent_.reset();
}

void Subscriber::send(std::string grain, Minor minor, Ticks::time_point now, Ticks::duration period) {
  constexpr std::size_t kUsualChangeBytes = 2048;
  grain.reserve(std::min(grain_bytes_, changes_.size() * kUsualChangeBytes) + 2 * kUsualChangeBytes);
  for (; !changes_.empty() && grain.size() < grain_bytes_; changes_.pop_front()) {
    const Change& change = changes_.front();
    grain.append(R"({"path":")").append(change.id) += '"';
    if (change.before) change.before->append_to(grain += R"(,"pre":)", minor);
    if (change.after) change.after->append_to(grain += R"(,"post":)", minor);
    grain += "},";
    by_id_.erase(change.id);
  }
  grain.pop_back();
  const auto message = std::make_shared<const std::string>(std::move(grain += "]}}"));
  sent_ = message;
  next_ = now + period;
  full_sent_ = waiting() ? std::optional(now) : std::nullopt;
  if (!waiting()) grain_bytes_ = kGrainBytes;
  if (!stream_->send(message)) stream_.reset();
}

Terms read_terms(std::string_view body, Minor minor, bool secure) {
  if (body.size() > kMaxTermsBytes) throw api::BadRequest("a subscription may have 16 KiB at most", 413);
  const boost::json::value parsed = api::parse_json(body);
  const Field root(parsed, "the body");
  const std::string_view path = root["resource_path"].text();
  const auto kind = path.starts_with('/') ? kind_of_plural(path.substr(1)) : std::nullopt;
  root["resource_path"].require(kind.has_value(), "such as /receivers");
  const std::int64_t period = root["max_update_rate_ms"].integer();
  root["max_update_rate_ms"].require(period >= 0 && period <= kLongestPeriodMs, "from 0 to an hour");
  if (const auto asked = root.find("secure"))
    asked->require(asked->flag() == secure, "as secure as this API is");
  if (const auto asked = root.find("authorization")) asked->require(!asked->flag(), "false");
  const bool persist = root["persist"].flag();
  return {.query = read_params(kind.value_or(Kind::node), minor, root["params"].object()),
          .asked = {{"resource_path", path},
                    {"params", root["params"].object()},
                    {"persist", persist},
                    {"max_update_rate_ms", period}},
          .period = std::chrono::milliseconds(period),
          .persist = persist};
}

stored::Subscription to_keep(const Terms& terms) {
  stored::Subscription kept;
  kept.set_minor(terms.query.minor);
  kept.set_terms(boost::json::serialize(terms.asked));
  kept.set_id(name_uuid(fmt::format("subscription {} {}", kept.minor(), kept.terms())));
  kept.set_address(terms.holder.address);
  kept.set_viewer(terms.holder.viewer);
  return kept;
}

std::pair<const Subscriptions::Entry*, bool> Subscriptions::add(Terms terms, Ticks::time_point now) {
  for (Entry& entry : entries_) {
    if (entry.terms.query.minor != terms.query.minor || entry.terms.asked != terms.asked) continue;
    entry.wanted = now;
    // Or it could be displaced as a viewer's, because a viewer had asked first.
    if (entry.terms.holder.viewer && !terms.holder.viewer) entry.terms.holder = terms.holder;
    return {&entry, false};
  }
  if (!make_room(terms.holder)) return {nullptr, false};
  entries_.push_back({name_uuid(source_id_ + std::to_string(++made_)), std::move(terms), now});
  return {&entries_.back(), true};
}

// Of those of the client that gives way, the oldest with the fewest sockets goes.
bool Subscriptions::make_room(const http::Holder& newcomer) {
  std::vector<http::Holder> holders;
  for (const Entry& entry : entries_) {
    if (!entry.kept) holders.push_back(entry.terms.holder);
  }
  if (holders.size() < kMaxSubscriptions) return true;
  const auto loser = http::who_gives_way(holders, newcomer);
  if (!loser) return false;
  entries_.erase(std::ranges::min_element(entries_, {}, [&](const Entry& entry) {
    return std::pair(entry.kept || entry.terms.holder != *loser, entry.subscribers.size());
  }));
  return true;
}

void Subscriptions::keep(const KeptSubscriptions& kept) {
  KeptSubscriptions::ById fresh = kept.all();
  entries_.remove_if([&](const Entry& entry) { return entry.kept && fresh.erase(entry.id) == 0; });
  for (const auto& [id, each] : fresh) {
    try {
      entries_.push_back({.id = id, .terms = read_terms(each->terms(), each->minor(), false), .kept = true});
    } catch (const api::BadRequest& error) {
      spdlog::error("the stored subscription {} cannot be read: {}", id, error.what());
    }
  }
}

const Subscriptions::Entry* Subscriptions::find(const std::string& id, Minor minor) const {
  const auto found = std::ranges::find(entries_, id, &Entry::id);
  return found == entries_.end() || found->terms.query.minor != minor ? nullptr : &*found;
}

std::vector<http::Holder> Subscriptions::socket_holders() const {
  std::vector<http::Holder> holders;
  for (const Entry& entry : entries_) {
    for (const Subscriber& subscriber : entry.subscribers) holders.push_back(subscriber.holder());
  }
  return holders;
}

bool Subscriptions::has_room_for_socket(const http::Holder& holder) const {
  const std::vector<http::Holder> holders = socket_holders();
  return holders.size() < kMaxSockets || http::who_gives_way(holders, holder);
}

bool Subscriptions::make_room_for_socket(const http::Holder& newcomer) {
  const std::vector<http::Holder> holders = socket_holders();
  if (holders.size() < kMaxSockets) return true;
  const auto loser = http::who_gives_way(holders, newcomer);
  for (Entry& entry : entries_) {
    const auto socket = std::ranges::find_if(entry.subscribers,
                                             [&](const Subscriber& each) { return each.holder() == loser; });
    if (socket == entry.subscribers.end()) continue;
    entry.subscribers.erase(socket);
    return true;
  }
  return false;
}

void Subscriptions::connect(const std::string& id, Subscriber subscriber, const Index& index) {
  const auto entry = std::ranges::find(entries_, id, &Entry::id);
  if (entry == entries_.end() || !make_room_for_socket(subscriber.holder())) return;
  Subscriber& added = entry->subscribers.emplace_back(std::move(subscriber));
  for (const auto& [stamp, item] : index.all(entry->terms.query.kind)) {
    if (item->fits(entry->terms.query)) added.note(item, item);
  }
}

void Subscriptions::hang_up() {
  for (Entry& entry : entries_) entry.subscribers.clear();
}

// Entering or leaving a filter looks like being added or removed.
void Subscriptions::on_change(const ItemPtr& before, const ItemPtr& after) {
  for (Entry& entry : entries_) {
    const Query& query = entry.terms.query;
    if (entry.subscribers.empty() || query.kind != (after ? after : before)->place.kind) continue;
    const ItemPtr was = before && before->fits(query) ? before : nullptr;
    const ItemPtr is = after && after->fits(query) ? after : nullptr;
    if (!was && !is) continue;
    for (Subscriber& subscriber : entry.subscribers) subscriber.note(was, is);
  }
}

std::optional<Ticks::time_point> Subscriptions::flush(Ticks::time_point now, Stamp clock) {
  std::size_t sockets = 1;
  for (const Entry& entry : entries_)
    sockets += std::ranges::count_if(entry.subscribers, &Subscriber::is_busy);
  const std::size_t most = std::clamp(kBytesInLargeGrains / sockets, kGrainBytes, kLargestGrain);
  bool waiting = false;
  for (Entry& entry : entries_) {
    if (!entry.subscribers.empty()) entry.wanted = now;
    entry.subscribers.remove_if([](const Subscriber& subscriber) { return subscriber.closed(); });
    for (Subscriber& subscriber : entry.subscribers) {
      subscriber.size_grains(now, most);
      if (subscriber.ready(now))
        subscriber.send(open_grain(entry, clock), entry.terms.query.minor, now, entry.terms.period);
      waiting = waiting || subscriber.waiting();
    }
  }
  entries_.remove_if(
      [now](const Entry& entry) { return !entry.terms.persist && now - entry.wanted > timing::kUnusedLife; });
  if (entries_.empty()) return std::nullopt;
  return now + (waiting ? timing::kSubscribersLook : 1000ms);
}

std::string Subscriptions::open_grain(const Entry& entry, Stamp clock) const {
  return fmt::format(
      R"({{"grain_type":"event","source_id":"{0}","flow_id":"{1}","origin_timestamp":"{2}","sync_timestamp":"{2}",)"
      R"("creation_timestamp":"{2}","rate":{{"numerator":0,"denominator":1}},"duration":{{"numerator":0,"denominator":1}},)"
      R"("grain":{{"type":"urn:x-nmos:format:data.event","topic":"/{3}/","data":[)",
      source_id_, entry.id, tai_text(PlantTime{Nanos{clock}}), plural(entry.terms.query.kind));
}

}  // namespace fabric::nmos
