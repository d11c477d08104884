#include "host/runtime/chassis.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>

#include "host/runtime/occupancy.h"
#include "host/runtime/timing.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t kLanesAtOneLook = 4;  // each costs a cache miss

void watch_edges(int events, int descriptor, void* about) {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = about}};
  checked(epoll_ctl(events, EPOLL_CTL_ADD, descriptor, &event), "cannot watch a loop");
}

void bring_forward(std::atomic<TrueTime>& due, TrueTime to) {
  for (TrueTime seen = due; to < seen && !due.compare_exchange_weak(seen, to);) {
  }
}

}  // namespace

Chassis::Chassis(std::span<const std::size_t> lane_of)
    : cards_(lane_of.size()), lanes_(lane_of.empty() ? 0 : std::ranges::max(lane_of) + 1) {
  for (std::size_t card = 0; card < cards_.size(); ++card)
    lanes_[lane_of[card]].cards.push_back(&cards_[card]);
  for (Lane& lane : lanes_) {
    lane.dues = std::vector<std::atomic<TrueTime>>(lane.cards.size());
    for (std::size_t at = 0; at < lane.cards.size(); ++at) {
      lane.cards[at]->lane = &lane;
      *(lane.cards[at]->due = &lane.dues[at]) = TrueTime::max();
    }
    lane.events = Descriptor(checked(epoll_create1(EPOLL_CLOEXEC), "cannot open an epoll set"));
    lane.bell = Descriptor(checked(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot open an eventfd"));
    watch_edges(lane.events.get(), lane.bell.get(), nullptr);
  }
  for (Lane& lane : lanes_)
    lane.thread = std::jthread([this, &lane](const std::stop_token& stop) { work(stop, lane); });
}

Chassis::~Chassis() {
  for (Lane& lane : lanes_) {
    lane.thread.request_stop();
    eventfd_write(lane.bell.get(), 1);
  }
  for (Lane& lane : lanes_) lane.thread = {};
}

void Chassis::run(std::size_t number, int descriptor, const Turn& turn) {
  Card& card = cards_[number];
  std::future<void> ended = card.ended.get_future();
  watch_edges(card.lane->events.get(), descriptor, &card);
  card.turn = &turn;
  card.stirred = card.running = true;
  *card.due = true_now();
  card.taken = false;
  eventfd_write(card.lane->bell.get(), 1);
  ended.wait();
  card.running = false;
  epoll_ctl(card.lane->events.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  ended.get();
}

// To read that clock visits every thread, which is too slow for each card to do.
Nanos Chassis::cpu_time(std::size_t card) {
  if (std::none_of(cards_.begin(), cards_.begin() + card,
                   [](const Card& each) { return each.running.load(); })) {
    const Nanos used = process_cpu_time();
    cards_[card].cpu_time += std::max(used - cpu_time_charged_.exchange(used), 0ns);
  }
  return cards_[card].cpu_time;
}

// Of those that nobody has taken.
std::pair<Chassis::Card*, TrueTime> Chassis::earliest(const Lane& lane) {
  std::pair<Card*, TrueTime> first{nullptr, TrueTime::max()};
  for (std::size_t at = 0; at < lane.cards.size(); ++at) {
    const TrueTime due = lane.dues[at].load(std::memory_order_relaxed);
    if (due < first.second && !lane.cards[at]->taken) first = {lane.cards[at], due};
  }
  return first;
}

void Chassis::listen(Lane& lane, Nanos longest) {
  std::array<epoll_event, 32> events;  // any more are reported by the next call
  const timespec timeout = to_timespec(longest);
  const int ready = epoll_pwait2(lane.events.get(), events.data(), events.size(), &timeout, nullptr);
  if (ready <= 0) return;
  const TrueTime now = true_now();
  for (const epoll_event& event : std::span(events).first(ready)) {
    auto* card = static_cast<Card*>(event.data.ptr);
    if (card == nullptr) continue;  // the bell, which is heard by its edges and so need not be read
    card->stirred = true;
    if (!card->deaf) bring_forward(*card->due, now);
  }
}

// Another lane's card is always stirred, since that lane has not been listening.
void Chassis::take_turn(Card& card, bool own) {
  if (card.taken.exchange(true)) return;
  card.turns_by_others += own ? 0 : 1;
  try {
    const Rest rest = (*card.turn)(card.stirred.exchange(false) || !own);
    if (rest.for_good) return card.ended.set_value();
    card.deaf = rest.deaf;
    *card.due = rest.until;
    if (!rest.deaf && card.stirred) bring_forward(*card.due, true_now());  // during the turn
  } catch (...) {
    return card.ended.set_exception(std::current_exception());
  }
  card.taken = false;
  if (!own) eventfd_write(card.lane->bell.get(), 1);  // it may have planned a sleep without this card
}

bool Chassis::help(Lane& lane, TrueTime now) {
  const TrueTime overdue = now - timing::kLanePatience;
  for (std::size_t looks = std::min(kLanesAtOneLook, lanes_.size()); looks > 0; --looks) {
    const Lane& other = lanes_[lane.looked_to];
    if (other.due.load(std::memory_order_relaxed) < overdue) {
      if (const auto [card, due] = earliest(other); due < overdue) {
        take_turn(*card, &other == &lane);
        return true;
      }
    }
    lane.looked_to = (lane.looked_to + 1) % lanes_.size();
  }
  return false;
}

void Chassis::work(const std::stop_token& stop, Lane& lane) {
  pthread_setname_np(pthread_self(), "lane");
  prctl(PR_SET_TIMERSLACK, 1);
  TrueTime listened;
  while (!stop.stop_requested()) {
    const TrueTime now = true_now();
    if (now > listened + timing::kLaneDeafness) {
      listen(lane, 0ns);
      listened = now;
    }
    const auto [card, due] = earliest(lane);
    lane.due.store(due, std::memory_order_relaxed);
    if (due <= now) {
      take_turn(*card, true);
    } else if (!help(lane, now)) {
      // Those that fall due a moment later share the wake-up.
      const TrueTime soonest = std::min(due, now + timing::kLongestLaneSleep);
      TrueTime until = soonest;
      for (const std::atomic<TrueTime>& each : lane.dues) {
        if (const TrueTime next = each; next <= soonest + timing::kLaneSlack) until = std::max(until, next);
      }
      listen(lane, std::max(until - true_now(), 0ns));
      listened = true_now();
    }
  }
}

}  // namespace fabric::runtime
