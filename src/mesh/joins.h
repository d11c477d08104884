// The streams that a process has asked its neighbours for.
#pragma once

#include <deque>
#include <functional>
#include <unordered_map>

#include "mesh/trunks.h"
#include "plant/paths.h"

namespace fabric {

class Joins {
 public:
  Joins(const Plant& plant, ProcessId self, const Paths& paths, Trunks& trunks);

  void take_edition(const Plant& plant);  // after the trunks

  bool joined(StreamId stream) const { return port_of_[stream] != kNotJoined; }
  void prefetch_for(StreamId stream) const { prefetch(&port_of_[stream], 1); }
  bool comes_from(StreamId stream, PortId port) const {
    return port_of_[stream] == port || old_port(stream) == port;
  }

  // The port that it comes by, unless a tail of it is still being dropped.
  std::optional<PortId> steady_port(StreamId stream) const;

  // Joins toward the stream's source, or as soon as there is a path. `from` asks for backfill too.
  void join(StreamId stream, std::optional<std::uint32_t> from, std::uint16_t trip_ms = 0);
  void leave(StreamId stream);

  // Asks again for packets of a joined stream.
  void request(StreamId stream, PacketRange range);

  // Moves the joins whose path has changed. `resume` says where a moved stream should take up again. An old
  // way that still works is kept until the new one delivers, which may take longer than a link offset spares.
  void follow_paths(const std::function<std::optional<std::uint32_t>(StreamId)>& resume);

  // Sends the joins and requests made since the last call. Leaves wait for one of those, or for a hello.
  void flush(LocalTime now);

  // A stream that was left keeps coming for a round trip, and then has a hole until a new join takes effect.
  // A take must not cut to that tail, so it is removed here. Returns the end of the runs that remain. A
  // stream among those that has moved to this port leaves its old one.
  Run* drop_tails(PortId port, std::span<Run> runs);

  // The neighbour sends the stream unasked, so no hole will follow.
  void on_offer(PortId port, StreamId stream);

  // The neighbour has acted on that message, so the tails and holes of all up to it have passed.
  void on_answer(PortId port, std::uint32_t number);

  Nanos round_trip_of(PortId port) const;

  // Whether the joins on a port have changed since they were last restated in full.
  bool has_news(PortId port) const { return upstreams_[port].unrestated > 0; }

  // Restates the next part of the joins on a port, which repairs whatever its neighbour has lost.
  void restate(PortId port, wire::Hello& hello);

  // For a hand-over. A successor's messages go nowhere while it rehearses, so no answer would end a tail of
  // its own. It takes over the running node's, which are written as wants.
  void set_rehearsing(bool on) { rehearsing_ = on; }
  void write_tails(PortId port, wire::TrunkMessage& out) const;
  void take_tails(PortId port, wire::TrunkMessage& old);

  bool empty() const {
    return std::ranges::all_of(port_of_, [](std::uint8_t port) { return port == kNotJoined; });
  }

 private:
  static constexpr std::uint8_t kNotJoined = 0xFF;
  static constexpr std::uint8_t kNoPath = 0xFE;

  // For each stream, the number of the message that left it, or that joined it again, until that is answered.
  using Tails = std::unordered_map<StreamId, std::uint32_t>;

  struct Repeat {
    wire::TrunkMessage message;
    std::optional<LocalTime> sent;  // the next flush sets it
    int left = 0;
  };

  struct Upstream {
    StreamSet joined;
    Tails left;
    Tails rejoined;
    std::optional<LocalTime> asked_at;  // for the answer that those wait for
    std::optional<LocalTime> first_wanted;
    std::optional<LocalTime> fetched_at;  // when a join last asked for a flow's past
    std::deque<Repeat> repeats;
    wire::TrunkMessage unsent;
    std::size_t restated_to = 0;
    std::size_t unrestated = 0;  // bytes of `joined`
  };

  std::uint8_t port_toward(StreamId stream) const;
  std::uint8_t old_port(StreamId stream) const;
  bool is_a_way(StreamId stream, std::uint8_t port) const;
  void move_off(StreamId stream);
  void finish_moves(PortId port, std::span<const Run> runs);
  void leave_old_port(StreamId stream);
  void leave_port(StreamId stream, std::uint8_t port);
  std::uint32_t number_of(wire::TrunkMessage& message);
  void send_wants(LocalTime now, PortId port);
  void send_repeats(LocalTime now, PortId port);
  void ask_again(LocalTime now, PortId port);
  void add_join(StreamId stream, std::optional<std::uint32_t> from, std::uint16_t trip_ms = 0);
  wire::TrunkMessage& message_with_room(PortId port);
  void send(PortId port, int least_repeats = 0);

  const Plant* plant_ = nullptr;
  ProcessId self_;
  Streams streams_;
  const Paths& paths_;
  Trunks& trunks_;
  std::uint64_t paths_version_;
  std::uint32_t last_number_ = 0;
  bool rehearsing_ = false;
  PortMask stirred_ = 0;  // those with something to send, or a tail to drop
  Table<std::uint8_t> port_of_;
  std::unordered_map<StreamId, std::uint8_t> old_ports_;  // of moved streams that have yet to come by the new
  std::vector<Upstream> upstreams_;
};

}  // namespace fabric
