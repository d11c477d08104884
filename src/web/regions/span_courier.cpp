#include "web/regions/span_courier.h"

#include <fmt/format.h>

namespace fabric::regions {
namespace {

constexpr Nanos kCourierPatience = 1s;
constexpr Nanos kCourierRest = 100ms;     // doubled for each round of a region's replicas, up to 1.6 s
constexpr std::size_t kMostErrands = 16;  // under way to one region. Each holds a connection

}  // namespace

void Courier::carry(const std::shared_ptr<const SalvoResult>& record, bool stops) {
  const pb::Span& span = *record->span;
  for (const std::string& region : span.regions()) {
    const RegionNumber to = member_->number_of(region);
    if (to == member_->plant().region->number || to == member_->plant().region->all.size()) continue;
    const Errand errand{record->id, region};
    const auto [at, is_new] = errands_.try_emplace(errand, Message{record->span});
    if (std::exchange(at->second.stops, at->second.stops || stops) != at->second.stops || is_new)
      enqueue(errand);
  }
}

void Courier::enqueue(const Errand& errand) {
  const auto found = errands_.find(errand);
  if (found == errands_.end()) return;
  lanes_[errand.second].waiting.emplace(found->second.stops, found->second.whole->asked(), errand.first);
  dispatch(errand.second);
}

// Stops go first, and then the latest, since the old are mostly repeats of what the region has logged.
void Courier::dispatch(const std::string& region) {
  Lane& lane = lanes_[region];
  while (lane.under_way < kMostErrands && !lane.waiting.empty()) {
    const auto [stops, asked, id] = lane.waiting.extract(std::prev(lane.waiting.end())).value();
    const auto found = errands_.find({id, region});
    if (found == errands_.end() || found->second.stops != stops) continue;
    ++lane.under_way;
    send(found->first, found->second);
  }
}

void Courier::send(const Errand& errand, Message& message) {
  member_->envoy->post([self = shared_from_this(), errand, message] {
    const pb::Span& whole = *message.whole;
    const auto part = std::ranges::find(whole.parts(), errand.second, &pb::Span::Part::region);
    const bool tells = !message.stops && part != whole.parts().end();
    pb::Span sent = tells ? message_for(whole, pb::Span::TELL, &*part) : message_for(whole, pb::Span::STOP);
    sent.set_cancelled(0);  // it has been stopped here, so it is to be stopped wherever it still can be
    sent.set_canceller(fmt::format("the region \"{}\"", self->member_->plant().region->name()));
    const auto done = [self, errand, stopped = message.stops](const http::Result& result) {
      const bool is_logged = result.response && result.response->status < 500;
      self->member_->front.io.post([=](LocalTime now) {
        --self->lanes_[errand.second].under_way;
        self->on_answer(now, errand, stopped, is_logged);
        self->dispatch(errand.second);
      });
    };
    self->member_->envoy->send_to(self->member_->number_of(errand.second), self->place_ + message.tries,
                                  as_request(sent), kCourierPatience, done);
  });
  ++message.tries;
}

void Courier::on_answer(LocalTime now, const Errand& errand, bool stopped, bool is_logged) {
  const auto found = errands_.find(errand);
  if (found == errands_.end() || found->second.stops != stopped) return;  // a later sending has taken over
  const pb::Span& span = *found->second.whole;
  const PlantTime cut = frame_start(decode_frame(span.frame()), member_->plant().house_rate);
  if (is_logged || std::max(cut, decode_time(span.asked())) + timing::kLatePart < member_->time(now))
    return void(errands_.erase(found));
  const std::size_t replicas =
      member_->plant().region->all[member_->number_of(errand.second)].replicas.size();
  const std::size_t tries = found->second.tries;
  if (tries < replicas) return enqueue(errand);
  member_->front.registry.after(now, kCourierRest * (1 << std::min<std::size_t>(tries / replicas - 1, 4)),
                                [self = shared_from_this(), errand](LocalTime) { self->enqueue(errand); });
}

}  // namespace fabric::regions
