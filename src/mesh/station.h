// What every process has: a clock, trunks to its neighbours, and a view of the plant's links.
#pragma once

#include "base/time/stalls.h"
#include "clock/clock.h"
#include "mesh/courier.h"
#include "mesh/forwarder.h"
#include "mesh/hurries.h"
#include "mesh/link_states.h"
#include "mesh/queue_watch.h"
#include "mesh/size_probes.h"
#include "mesh/slots.h"
#include "mesh/strain_gauge.h"

namespace fabric {

// A role derives from this, and adds what it does with media and control messages.
class Station : public Machine {
 public:
  void on_clock(LocalTime now, PortId port, Bytes message, LocalTime arrived) final;
  void on_clock_sent(PortId port, std::uint32_t token, LocalTime left) final;
  void on_clock_rank_fault(LocalTime now, std::uint8_t priority, bool insist) final;
  void pass_on() final { trunks_.big().hand_off(); }
  Detour* detour() final { return &courier_; }
  LocalTime poll(LocalTime now) final;

  // Moves on to a later edition, which lives until the next.
  virtual void take_edition(LocalTime now, const Plant& plant);

  virtual void count(const CounterSink& sink) const;

  const Clock& clock() const { return clock_; }
  Clock& clock() { return clock_; }
  const Paths& paths() const { return paths_; }
  const Stalls& stalls() const { return stalls_; }
  std::uint64_t bytes_sent(PortId port) const { return trunks_.bytes_sent(port); }

  Strain strain() const { return gauge_.strain(); }  // for any thread

 protected:
  Station(const Plant& plant, ProcessId self, Io& io, LocalTime now);

  // The role's share of a poll. Returns when it must run again at the latest; the next tick comes anyway. At
  // a tick, all that is queued is then sent.
  virtual LocalTime work(LocalTime now, bool tick) = 0;

  // For a stream that is joined by this port. See confirmations.h.
  virtual void on_confirmation(LocalTime /*now*/, PortId /*port*/, Run /*newest*/) {}

  // Acts on control datagrams, and calls media(runs, live) for the rest. Every stream is first shown to
  // `prefetch_for`, so that the tables it needs can be fetched while the other labels are read.
  template <class Prefetch, class Media>
  void receive(LocalTime now, PortId port, Datagrams datagrams, Prefetch prefetch_for, Media media) {
    if (!is_kin(port)) [[unlikely]] {
      return await_kin(now, port, datagrams);
    }
    const bool tied = trunks_.ties().has(port);  // and so takes no pages, whose labels are not translated
    if (tied) [[unlikely]]
      trunks_.ties().relabel(port, datagrams);
    link_states_.heard(now, port);
    TrafficMeter::Tally& tally = meter_.tally(port);
    tally.bytes += datagrams.bytes.size();
    constexpr std::ptrdiff_t kRunsAtOnce = 64;
    const std::size_t longest = datagrams.segment == 0 ? datagrams.bytes.size() : datagrams.segment;
    runs_.resize(std::max(runs_.size(), kRunsAtOnce + wire::most_runs(longest)));
    Run* end = runs_.data();
    bool live = true;
    const auto hand_over = [&] {
      end = joins_.drop_tails(port, {runs_.data(), end});
      if (end != runs_.data() && is_kin(port)) media(std::span(runs_.data(), end), live);
      end = runs_.data();
    };
    while (const std::size_t size = wire::read_train(datagrams, streams_.count(), *end)) {
      live = wire::is_live(wire::TrunkKind{datagrams.bytes.front()});
      if (live) tally.big.note_run(*end);
      ++end;
      hand_over();
      datagrams.bytes = datagrams.bytes.subspan(size);
    }
    wire::for_each_datagram(datagrams, [&](wire::TrunkKind kind, Bytes body) {
      if (wire::is_cue(kind)) on_cue(now, port, wire::Cue::read(kind, body));
      if (wire::is_live(kind) != live || end - runs_.data() >= kRunsAtOnce) hand_over();
      live = wire::is_live(kind);
      const Run* const start = end;
      const bool good = live || kind == wire::TrunkKind::backlog
                            ? (!tied && wire::is_page(body) ? wire::read_page(body, streams_.count(), end)
                                                            : wire::read_runs(body, streams_.count(), end))
                            : kind == wire::TrunkKind::control && on_trunk_control(now, port, body);
      const bool big = end != start && start->big;
      tally.live_datagrams += live && !big ? 1 : 0;
      for (const Run* run = start; live && big && run != end; ++run) tally.big.note_run(*run);
      for (const Run* run = start; run != end; ++run) prefetch_for(run->stream);
      // Each label says where the next is, so without this the walk would wait for every one.
      if (const std::size_t next = body.data() - datagrams.bytes.data() + 2 * longest - wire::kKindBytes;
          next < datagrams.bytes.size())
        prefetch(&datagrams.bytes[next],
                 end - start > 1 ? std::min(longest, datagrams.bytes.size() - next) : 1);
      if (!good) ++datagrams_malformed_;
    });
    hand_over();
  }

  bool is_kin(PortId port) const { return trunks_.kinship().is_kin(port); }

  // Lets go of what a burst has pushed out of the backlog, without waiting for the tick.
  void forget_early(LocalTime now);

  // For work(): when the next wake-up comes, whatever that returns.
  LocalTime anyway() const { return anyway_; }
  bool sends() const { return sends_; }  // or that is only a tick, which any wake-up before it stands for

  void await_middles(bool on) { clock_.await_middles(on); }
  // For a hand-over.
  void ask_often(bool on) { clock_.ask_often(on); }
  void flush_live() { trunks_.flush_live(); }
  std::string trunk_state(PortId port) const;
  void inherit_trunk(LocalTime now, PortId port, const std::string& handed);
  bool inherit_clock(LocalTime now, const clock::HandOverState& old) { return clock_.inherit(now, old); }

  const Streams& streams() const { return streams_; }
  const StrainGauge& gauge() const { return gauge_; }
  StrainGauge& gauge() { return gauge_; }
  LinkStates& link_states() { return link_states_; }
  Courier& courier() { return courier_; }
  Hurries& hurries() { return hurries_; }
  TieLines& ties() { return trunks_.ties(); }
  BigRuns& big() { return trunks_.big(); }
  Slots& slots() { return slots_; }
  Joins& joins() { return joins_; }
  Forwarder& forwarder() { return forwarder_; }
  const Forwarder& forwarder() const { return forwarder_; }

 private:
  void await_kin(LocalTime now, PortId port, Datagrams datagrams);
  bool on_trunk_control(LocalTime now, PortId port, Bytes body);
  void on_cue(LocalTime now, PortId port, wire::Cue cue);
  void take_confirmation(LocalTime now, PortId port, const std::optional<Run>& newest);
  void follow_kernel(LocalTime now);
  void set_pace(const Plant& plant);
  LocalTime next_wake(LocalTime now, PlantTime time) const;
  void pass_alarm(LocalTime now);
  void watch_links(LocalTime now);

  Io& io_;
  ProcessId self_;
  Streams streams_;
  Clock clock_;
  Paths paths_;
  Trunks trunks_;
  LinkStates link_states_;
  SizeProbes size_probes_;
  Courier courier_;
  Joins joins_;
  Forwarder forwarder_;
  Slots slots_;
  Appointments appointments_;
  Hurries hurries_;
  StrainGauge gauge_;
  QueueWatch queues_;
  LinkMeter meter_;
  PortMask routers_ = 0;
  bool sends_ = false;  // live media
  Nanos busy_rest_{0};  // the longest between the ticks of a process that only receives
  Nanos idle_rest_{0};
  LocalTime ticked_;
  LocalTime anyway_;
  LocalTime look_again_at_;
  LocalTime alarms_paid_to_;
  LocalTime next_hello_;
  Stalls stalls_;
  wire::TrunkMessage message_;
  Table<Run> runs_;
  std::uint64_t datagrams_malformed_ = 0;
  std::uint64_t from_other_plant_ = 0;
};

}  // namespace fabric
