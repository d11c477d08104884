#include "node/agent/arrivals.h"

#include "control/codec.h"
#include "control/timing.h"

namespace fabric {
namespace {

constexpr std::size_t kMostWatches = 64;
constexpr Nanos kWatchLife = 2 * timing::kHintLife;
constexpr Nanos kOtherPushes = 25ms;  // a replica that is farther off may have done better by the other nodes

}  // namespace

Arrivals::Watch* Arrivals::find(SalvoKey key) {
  const auto found = std::ranges::find(watches_.rbegin(), watches_.rend(), key, &Watch::key);
  return found == watches_.rend() ? nullptr : &*found;
}

Arrivals::Watch& Arrivals::begin(PlantTime now, SalvoKey key) {
  if (watches_.size() == kMostWatches) watches_.pop_front();
  return watches_.emplace_back(Watch{.key = key, .began = now});
}

bool Arrivals::on_hint(PlantTime now, SalvoKey key) {
  if (find(key) != nullptr) return false;
  begin(now, key);
  return true;
}

// An entry is in time only if its replica could reach every node of the salvo.
bool Arrivals::on_push(PlantTime now, ProcessId replica, const pb::Push& push, bool is_news) {
  if (!push.has_forecast()) return false;
  Watch* known = find(push.salvo());
  // A late copy of an entry that this node has long had says nothing of how late entries are.
  if (!is_news && (known == nullptr || !known->forecast)) return false;
  Watch& watch = known != nullptr ? *known : begin(now, push.salvo());
  const Nanos behind = decode_time(push.behind()).time_since_epoch();
  const Nanos late = std::max(now - decode_time(push.forecast().entry_at()), behind);
  if (!watch.forecast) {
    watch.forecast = push.forecast();
    watch.pushed = now;
    watch.changed = true;
  } else if (late >= watch.entry_late) {
    return false;
  }
  watch.entry_late = late;
  watch.behind = behind;
  watch.replica = replica;
  return known == nullptr;
}

void Arrivals::await(DestinationId destination, const Flows& flows, FrameNumber from) {
  for (const FlowId flow : whole_flows(flows)) {
    if (is_flow(flow) && !media_.begun(destination, flow, std::max(from, media_.next_frame(destination))))
      watches_.back().awaited.push_back({destination, flow, from});
  }
}

bool Arrivals::look(PlantTime now, bool after_backfill) {
  const auto has_begun = [&](const Awaited& each) {
    return media_.begun(each.destination, each.flow,
                        std::max(each.from, media_.next_frame(each.destination)));
  };
  bool news = false;
  for (Watch& watch : watches_) {
    if (watch.awaited.empty() || std::erase_if(watch.awaited, has_begun) == 0) continue;
    news = news || (watch.missed && watch.awaited.empty());
    if (!after_backfill) continue;
    watch.fetched = now;
    watch.changed = true;
  }
  return news;
}

void Arrivals::forget_flows() {
  for (Watch& watch : watches_) watch.awaited.clear();
}

void Arrivals::survey(PlantTime now, std::uint64_t number) {
  while (!watches_.empty() && abs(now - watches_.front().began) > kWatchLife) watches_.pop_front();
  look(now, false);
  for (Watch& watch : watches_) {
    if (!watch.forecast || now - watch.pushed < kOtherPushes || !std::exchange(watch.changed, false))
      continue;
    watch.reported = number;
  }
}

void Arrivals::report(std::uint64_t since, pb::Report& report) const {
  for (const Watch& watch : watches_) {
    if (watch.reported <= since) continue;
    pb::Arrival& arrival = *report.add_arrivals();
    arrival.set_routes(watch.forecast->routes());
    arrival.set_entry_at(watch.forecast->entry_at());
    arrival.set_entry_late(watch.entry_late.count());
    if (watch.forecast->hint_at() != 0 && watch.began < watch.pushed) {
      arrival.set_hint_at(watch.forecast->hint_at());
      arrival.set_hint_late((watch.began - decode_time(arrival.hint_at())).count());
    }
    if (!watch.fetched || watch.forecast->media_at() == 0) continue;
    arrival.set_media_at(watch.forecast->media_at());
    arrival.set_media_late((*watch.fetched - decode_time(watch.forecast->media_at())).count());
  }
}

void Arrivals::explain(PlantTime now, pb::TakeReport& take) {
  pb::Miss& miss = *take.mutable_miss();
  const PlantTime due = decode_time(miss.due());
  if (miss.step() == pb::Miss::MEDIA) miss.set_by((now - due).count());
  Watch* watch = find(take.key());
  if (watch == nullptr) return;
  watch->missed = true;
  miss.set_replica(watch->replica);
  miss.set_behind(watch->behind.count());
  if (miss.step() == pb::Miss::HINT && watch->forecast)
    miss.set_by(miss.by() - (watch->pushed - watch->began).count());
  miss.set_fetching(std::ranges::count(watch->awaited, take.destination(), &Awaited::destination) > 0);
  if (miss.step() != pb::Miss::MEDIA) return;
  miss.set_came(!miss.fetching() && watch->fetched > due);
  if (miss.came()) miss.set_by((*watch->fetched - due).count());
}

}  // namespace fabric
