// PTP on one port: the exchange of stamps, what they measure, and what the other end last announced.
#pragma once

#include <utility>

#include "base/io/io.h"
#include "clock/exchange.h"
#include "clock/link_filter.h"
#include "clock/ptp.h"
#include "clock/ranking.h"
#include "clock/step_detector.h"

namespace fabric::clock {

// A link that has agreed on nothing for this long is measured afresh.
inline constexpr Nanos kLinkTimeout = 1s;

// How a process keeps time. A leaf asks, and its router answers at once, so both share each exchange.
enum class Duty : std::uint8_t { router, source, listener };
Duty duty_of(const Process& process);

bool may_join_sources(const Plant& plant, const Ranking& ranking, ProcessId process);

// Whether the link is checked so often that it can vouch for the clocks of two source nodes in time.
bool joins_sources(const Plant& plant, const Ranking& ranking, const Link& link);

class Neighbour {
 public:
  Neighbour(const Plant& plant, const Assumptions& assumed, ProcessId self, PortId port, Io& io);

  // A link that this removes goes on as it was until it is closed, since media takes a while to leave it.
  void take_edition(const Plant& plant);
  void close();  // it says and hears no more

  // Returns what the link's filter made of the exchange that this message completes, if any.
  std::optional<LinkFilter::Verdict> on_message(LocalTime now, const ptp::Message& message,
                                                LocalTime arrived);
  void on_sent(std::uint32_t token, LocalTime left);

  bool closed() const { return closed_; }
  bool answers() const { return answers_; }
  bool responsive() const { return asked_ - heard_ < answer_time_; }
  LocalTime asked() const { return asked_; }
  void set_watched(bool on) { next_sync_.watches = on; }
  bool peer_watches() const { return peer_watches_; }  // it may not have this edition yet
  bool followed_up() const { return followed_up_; }    // its latest Sync

  // When a Sync left is otherwise told by the next, as is when a near parent's answer did.
  enum class Haste : std::uint8_t { none, follow_up, prompt_answer };
  void send_sync(LocalTime now, Haste haste = Haste::none);

  // Unless it is `urgent`, it goes with the next Sync.
  void announce(Advert advert, Objection objection, bool urgent);
  bool holds_advert() const { return next_sync_.advert.has_value(); }

  void recall(const FirstTrip& own) { link_.recall(own); }

  // Why the link's round trip cannot now be taken for its first, or nothing.
  std::string_view why_not_to_measure(LocalTime now) const;
  void measure_afresh() { link_.measure_afresh(); }

  void testify(const Testimonies& testimonies);
  std::uint64_t bytes_sent() const { return bytes_sent_; }

  // Its latest Sync showed that what was sent to it after this time may have been lost. Given out once.
  std::optional<LocalTime> take_loss() { return std::exchange(lost_after_, std::nullopt); }

  // Lately its messages had a gap, and those to it were lost. So neither end may have seen a blip.
  bool missed_both_ways(LocalTime now) const;

  // Lately it could not have shown even a long blip. While either end asked seldom, no proof rested on it.
  bool had_long_gap(LocalTime now) const;

  // Starts measuring afresh.
  void restart();
  void restart_after_jump(LocalTime now) {
    step_detector_.on_jump(now);
    restart();
  }

  // Whether the two oscillators stand within `margin` of where the measurement before that left them, and
  // that ended by `since`.
  bool kept_step(LocalTime since, LocalTime now, Nanos margin) const;

  // Its exchanges come, and agree.
  bool agrees(LocalTime now) const;

  // The two clocks were in step until this reading, whatever has happened since.
  LocalTime in_step_until() const { return link_.agreed_at() - answer_time_ / 2 - growth(); }

  // How much longer each way than the plant file says the link has been measured to be, and its latest
  // exchange was.
  Nanos growth() const { return link_.ready() ? beyond_plan(to_nanos(link_.one_way())) : 0ns; }
  Nanos latest_growth() const { return beyond_plan(latest_trip_ / 2); }

  bool only_listens() const { return peer_duty_ == Duty::listener; }
  bool is_source() const { return peer_duty_ == Duty::source; }
  ProcessId peer() const { return peer_; }
  bool is_router() const { return peer_duty_ == Duty::router; }
  bool is_remote() const { return remote_; }  // across a tie line
  const LinkFilter& link() const { return link_; }
  const StepDetector& step_detector() const { return step_detector_; }
  void on_comparison(LocalTime now, bool accord) { step_detector_.on_comparison(now, accord); }
  bool carries(Plane plane) const { return planes_.has(plane); }
  Objection returned_objection() const { return advert_.returned_objection; }
  std::optional<Exchange> take_exchange() { return std::exchange(exchange_, std::nullopt); }
  std::optional<SyncArrival> take_sync() { return std::exchange(sync_, std::nullopt); }

  // How early an inward message was that completed no exchange. Each is given out once.
  std::optional<Nanos> take_early() { return std::exchange(early_, std::nullopt); }

  // When an inward message came that was plainly late, and by how much. Each is given out once.
  std::optional<std::pair<LocalTime, double>> take_late();

  // It confirms nothing of that time.
  void note_outage(LocalTime from, LocalTime now);

  std::optional<Nanos> take_waver() { return step_detector_.take_waver(); }
  std::optional<StepDetector::LateRun> take_late_run() { return step_detector_.take_late_run(); }

  LocalTime heard() const { return heard_; }
  bool has_time(LocalTime now) const;

  // As it was when the neighbour last announced it. The link need not be measured.
  const Timescale* timescale(LocalTime now) const { return has_time(now) ? &advert_.timescale : nullptr; }

  // The best clock that this neighbour knows of, and the hops to it from here.
  std::pair<Grade, unsigned> best_known(LocalTime now) const;

  // The latest advert, if it is fresh and is about the same oscillator as the link's measurements.
  const Advert* advert(LocalTime now) const;

  // For a hand-over. A successor's own Syncs go nowhere, and must not count as having asked.
  std::uint16_t sync_sequence() const { return sync_sequence_; }
  void inherit_sync(std::uint16_t sequence, LocalTime sent) {
    sync_sequence_ = sequence;
    asked_ = sent;
  }

 private:
  Nanos beyond_plan(Nanos one_way) const { return std::clamp(one_way - answer_time_ / 2, 0ns, kLongestLink); }
  std::optional<LinkFilter::Verdict> on_sync(LocalTime now, const ptp::Message& message, LocalTime arrived);
  std::optional<LinkFilter::Verdict> measure(const std::optional<Crossing>& in);
  std::optional<Crossing> take_inward(LocalTime now, const ptp::Stamped& sent);
  void on_advert(const Advert& advert, LocalTime arrived);
  void look_for_loss(const ptp::Sync& sync, LocalTime arrived);
  void look_for_outage(LocalTime now, const ptp::Sync& sync, bool follows_loss);
  void look_beside_cut(LocalTime now, const ptp::Sync& sync, bool follows_loss);
  void look_at_late_message(LocalTime now, const ptp::Sync& sync, bool follows_loss);
  void on_receipt(LocalTime now, const ptp::Stamped& received);
  void send(std::uint16_t sequence, const decltype(ptp::Message::body)& body, std::uint32_t token);

  // The stamps of recent Syncs, by sequence number.
  class Recent {
   public:
    explicit Recent(std::size_t size) : slots_(size) {}

    void put(const ptp::Stamped& stamped) { slots_[stamped.sequence & (slots_.size() - 1)] = stamped; }
    void clear() { std::ranges::fill(slots_, std::nullopt); }

    std::size_t size() const { return slots_.size(); }

    std::optional<LocalTime> find(std::uint16_t sequence) const {
      const std::optional<ptp::Stamped>& slot = slots_[sequence & (slots_.size() - 1)];
      return slot && slot->sequence == sequence ? std::optional(slot->time) : std::nullopt;
    }

    // Each is given out once, so a repeated message measures nothing.
    std::optional<LocalTime> take(std::uint16_t sequence) {
      const std::optional<LocalTime> time = find(sequence);
      if (time) slots_[sequence & (slots_.size() - 1)].reset();
      return time;
    }

   private:
    std::vector<std::optional<ptp::Stamped>> slots_;  // a power of two
  };

  Io& io_;
  ProcessId self_;
  PortId port_;
  ProcessId peer_;
  Duty peer_duty_;
  bool answers_;
  bool captures_;
  double drift_;
  Nanos patience_;
  LinkFilter link_;
  StepDetector step_detector_;
  PlaneSet planes_;  // of its media
  std::optional<Estimate<LocalTime>> former_;
  Nanos answer_time_;
  Nanos spread_{0};
  bool near_ = false;
  bool promptly_ = true;
  bool closed_ = false;
  bool needs_testimony_ = false;
  bool remote_ = false;
  bool followed_up_ = false;
  bool peer_watches_ = false;

  std::uint64_t bytes_sent_ = 0;
  std::uint16_t sync_sequence_;
  std::uint16_t announce_sequence_ = 0;
  ptp::Sync next_sync_;
  Recent departures_;
  Recent arrivals_{8};
  Crossing out_;
  int out_uses_left_ = 0;
  std::optional<Exchange> exchange_;
  std::optional<SyncArrival> sync_;
  Nanos held_{0};  // the correction in its latest Sync
  std::optional<Nanos> early_;
  Nanos latest_trip_{0};
  bool unanswered_ = false;  // a Sync that should have reached it has not
  std::optional<LocalTime> lost_after_;
  LocalTime loss_seen_;

  LocalTime asked_;
  LocalTime resumed_;  // the end of the latest gap in this end's Syncs
  LocalTime paused_;   // and its start
  Crossing late_;      // the latest inward one that a blip may have made late
  bool late_is_news_ = false;
  LocalTime heard_;
  LocalTime sync_heard_;
  LocalTime unheard_at_;      // when a Sync last showed that this end's had been lost
  LocalTime unwatched_at_;    // when a Sync last came while either end asked seldom
  StepDetector::Outage gap_;  // the latest between its Syncs that could hide a blip
  bool followed_loss_ = false;
  LocalTime deaf_until_;  // the end of the latest loss of its Syncs that could hide a blip
  Advert advert_;
  Objection kept_objection_;  // from its last advert with the time
  LocalTime advert_arrived_;
};

}  // namespace fabric::clock
