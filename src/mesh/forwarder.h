// Sends each stream to the neighbours that have joined it, and answers their requests from the backlog.
#pragma once

#include <bit>
#include <map>

#include "mesh/backlog.h"
#include "mesh/confirmations.h"
#include "mesh/kernel_flows.h"
#include "mesh/recent_rate.h"
#include "mesh/stream_table.h"
#include "plant/backfill.h"

namespace fabric {

class Forwarder {
 public:
  Forwarder(const Plant& plant, ProcessId self, const Paths& paths, Trunks& trunks, Joins& joins,
            LocalTime now);

  void take_edition(LocalTime now, const Plant& plant);

  // Names the buffer that a node's next runs lie in.
  void keep(LocalTime now, const BufferHold& hold) { backlog_.keep(now, hold); }

  // Likewise for what a router has received. Returns whether its live runs are to be kept.
  bool take_in(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) {
    const bool live = !datagrams.bytes.empty() && wire::is_live(wire::TrunkKind{datagrams.bytes.front()});
    const bool kept = keepers_.keeps(port, live ? datagrams.bytes.size() : 0) || any_behind_;
    if (kept) backlog_.keep(now, hold);
    return kept;
  }

  void prefetch_for(StreamId stream) const { prefetch<true>(&fanouts_[stream], sizeof(Fanout)); }

  [[gnu::always_inline]] void forward_live(const Run& run, PortMask sent_by = 0) {
    Fanout& fanout = fanouts_[run.stream];
    backlog_.add(fanout.chain, run, true);
    send_live(fanout.ports & ~sent_by & ~fanout.behind, run);
    if (fanout.behind != 0) [[unlikely]]
      queue_live(fanout.behind, run);
  }

  // Without keeping it.
  [[gnu::always_inline]] void pass_live(LocalTime now, const Run& run, PortMask sent_by = 0) {
    Fanout& fanout = fanouts_[run.stream];
    fanout.passed_to = run.end();
    fanout.passed_at = coarse(now);
    send_live(fanout.ports & ~sent_by, run);
  }

  // An answer from upstream goes only to those who asked.
  void forward_backlog(LocalTime now, const Run& run, const BufferHold& hold);

  // For the streams that a kernel forwards, here or upstream.
  KernelFlows& kernel() { return kernel_; }
  const KernelFlows& kernel() const { return kernel_; }
  void forward_confirmation(LocalTime now, const Run& newest) {
    confirmations_.send(now, newest, fanouts_[newest.stream].ports);
  }
  void flush_confirmations() { confirmations_.flush(); }

  // For a node's own destinations.
  std::span<const Run> recall(StreamId stream, PacketRange range) {
    return backlog_.find(fanouts_[stream].chain, range).runs;
  }

  void on_message(LocalTime now, PortId port, const wire::TrunkMessage& message);
  void drop_subscriptions(PortId port);
  Bytes joined_by(PortId port) const { return downstreams_[port].joined.bytes(); }

  // A router joins a stream ahead of its neighbours, or keeps one that it has, for as long as they may take.
  void join_early(LocalTime now, StreamId stream, std::uint32_t first);

  // Sends a stream to a neighbour whose join has a long way to come, as if it had. Its hellos and leaves,
  // which are as far behind, do not stop the stream for a while.
  void offer(LocalTime now, PortId port, StreamId stream, std::uint32_t first);

  // A router keeps these joined, and no others, whether or not a neighbour wants them.
  void stand_by(std::vector<StreamId> streams);

  Nanos retention() const { return retention_; }

  // Where a stream that has moved to another path should take up again.
  std::optional<std::uint32_t> resume(LocalTime now, StreamId stream);

  // Answers requests as far as each link's spare capacity allows. True if some still wait.
  bool serve(LocalTime now);

  // At each tick, with the count of all that the port's link has been sent but media.
  void note_overhead(LocalTime now, PortId port, std::uint64_t bytes) {
    downstreams_[port].overhead.note(now, bytes);
  }

  // Only while no big runs wait, since they point into what is kept.
  void expire(LocalTime now);

  void count(const CounterSink& sink) const;

 private:
  struct Fanout {
    PortMask ports = 0;
    PortMask behind = 0;  // those of them that are catching up
    Backlog::Chain chain;
    std::uint32_t passed_to = 0;  // the end of the latest live run that was not kept
    std::uint32_t passed_at = 0;  // coarse(), or 0 for never
  };

  // The last request that went upstream, and who waits for answers.
  struct Asked {
    PortMask ports = 0;
    LocalTime at;
    std::optional<PacketRange> range;
  };

  struct Request {
    StreamId stream;
    PacketRange range;
    LocalTime at;
    bool whole = true;                         // or it is a part of an answer that has begun
    std::optional<std::uint32_t> pressing_to;  // the packets before this have no time for a repair
    int repeats = 0;                           // how often they have been sent already
  };

  struct Offer {
    LocalTime at;
    bool narrow = false;
  };

  struct CatchUp {
    std::uint32_t first = 0;  // the packet that it was joined from
    LocalTime since;
  };

  struct Downstream {
    StreamSet joined;
    StreamSet deferred;     // their backfill is waiting here, so to ask for it again would only send it twice
    PlaneSet planes;        // that its link carries, even while a removed one is still emptying
    std::int64_t capacity;  // bits a second
    std::uint64_t sequence = 0;              // of its latest joins or leaves
    std::deque<Request> requests;            // not yet answered
    std::multimap<StreamId, Request> paced;  // the rests of answers, each with the time of its last step
    LocalTime stepped_at;
    std::deque<Request> repeats;                              // each with its time
    std::deque<std::pair<LocalTime, std::uint32_t>> numbers;  // of its latest messages, which it may repeat
    std::uint64_t sent = 0;                                   // bytes, as of the last poll
    std::uint64_t drained = 0;    // how many of them a link of that capacity has carried
    std::uint64_t allowance = 0;  // backfill may go while the count of bytes sent is under this
    LocalTime drained_at;
    std::int64_t load = 0;  // the bit rate of all that is joined
    RecentRate overhead;    // of clocks and control
    std::map<StreamId, CatchUp> behind;
    std::deque<Request> repairs;  // that it has asked for lately, if its link is narrow
    wire::TrunkMessage offers;    // that it has not been told of
  };

  static constexpr std::size_t kMaxRequests = 1 << 16;  // waiting on one port
  static constexpr int kCoarseShift = 20;
  static std::uint32_t coarse(LocalTime time) { return (epoch_ns(time) >> kCoarseShift) | 1; }

  [[gnu::always_inline]] void send_live(PortMask ports, const Run& run) {
    for (; ports != 0; ports &= ports - 1) trunks_.live(std::countr_zero(ports)).add(run);
  }

  std::optional<std::uint32_t> passed_to(LocalTime now, StreamId stream) const;  // within the backlog time
  bool may_carry(StreamId stream, PortId port) const;
  void on_want(LocalTime now, PortId port, const wire::Want& want);
  void on_restatement(PortId port, const wire::Hello& hello);
  void await_resumed(LocalTime now, StreamId stream);
  void announce_if_full(PortId port);
  void announce_offers(PortId port);
  void make_room_for(StreamId stream);
  void set_ports(StreamId stream, PortMask ports);
  void subscribe(PortId port, StreamId stream);
  void unsubscribe(PortId port, StreamId stream);
  void join_upstream(LocalTime now, StreamId stream, std::optional<PacketRange> past, PortMask waiting);
  void leave_if_unwanted(StreamId stream);
  void lengthen_backlog();
  void set_quota(StreamId stream, std::uint32_t packets);
  static bool is_repeat(LocalTime now, Downstream& downstream, std::uint32_t number);

  // In forwarder_catch_up.cpp.
  void begin_catching_up(LocalTime now, PortId port, StreamId stream, std::uint32_t first);
  bool comes_in_order(PortId port, StreamId stream) const;
  bool is_on_offer(PortId port, StreamId stream) const;
  void enqueue(Downstream& downstream, Request request) const;
  void queue_live(PortMask ports, const Run& run);
  bool trim_repair(LocalTime now, PortId port, StreamId stream, PacketRange& range);
  void ask_while_behind(PortId port, Request request);
  void end_catching_up(LocalTime now, PortId port);
  std::int64_t bit_rate(StreamId stream) const;

  // In forwarder_backfill.cpp.
  std::int64_t rate_of(PortId port) const;  // at which it may be sent media
  void answer(LocalTime now, PortId port, Request request);
  void send_part(LocalTime now, PortId port, const Request& part, std::span<const Run> runs);
  static void pace(Downstream& downstream, const Request& rest, PacketRange whole);
  void step(LocalTime now, Downstream& downstream);
  void plan_repeat(LocalTime now, PortId port, Request sent);
  void serve_requests(LocalTime now, PortId port);
  void serve_repeats(LocalTime now, PortId port);
  std::uint32_t packets_in(StreamId stream, Nanos time) const;
  std::optional<std::uint32_t> pressing_to(PortId port, StreamId stream, std::uint32_t first) const;
  const Port& port_of(PortId port) const { return plant_->processes[self_].ports[port]; }
  void defer(Downstream& downstream, const Request& part);
  bool has_room(PortId port) const;
  void ask_upstream(LocalTime now, PortMask waiting, StreamId stream, PacketRange range);
  void await(LocalTime now, StreamId stream, PortMask ports);
  bool is_queued(PortId port, StreamId stream, PacketRange repair) const;
  bool may_yet_come(LocalTime now, StreamId stream) const;  // an answer to what was last asked

  // No route is admitted that takes the backlog time one way.
  Nanos longest_round_trip() const { return 2 * retention_; }

  StreamTable<Fanout> fanouts_;
  Backlog backlog_;
  Keepers keepers_;
  const Paths& paths_;
  Trunks& trunks_;
  Joins& joins_;
  KernelFlows kernel_{trunks_.io(), trunks_, joins_, keepers_};
  Confirmations confirmations_{trunks_};
  const Plant* plant_;
  ProcessId self_;
  bool relays_;  // a router; any other process sends only its own flows
  Streams streams_;
  Nanos retention_{0};
  bool any_behind_ = false;
  StreamTable<Asked> asked_;
  std::vector<Downstream> downstreams_;
  std::deque<std::pair<LocalTime, StreamId>> joined_early_;
  StreamTable<std::uint32_t> expected_;  // how often each is among those
  std::map<std::pair<PortId, StreamId>, Offer> offered_;
  std::vector<StreamId> standby_;      // sorted
  StreamTable<std::uint32_t> quotas_;  // the packets in each joined stream's backlog time
  std::uint64_t quota_ = 0;            // their sum
  std::uint64_t largest_quota_ = 0;    // ever, so that streams which leave do not evict those that stay
  std::uint64_t requests_answered_ = 0;
  std::uint64_t requests_expired_ = 0;
  std::uint64_t packets_repeated_ = 0;
  std::uint64_t wants_refused_ = 0;
  std::uint64_t early_joins_ = 0;
};

}  // namespace fabric
