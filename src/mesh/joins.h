// The streams that a process has asked its neighbours for.
#pragma once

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
  bool comes_from(StreamId stream, PortId port) const { return port_of_[stream] == port; }

  // Joins toward the stream's source, or as soon as there is a path. `from` asks for backfill too.
  void join(StreamId stream, std::optional<std::uint32_t> from);
  void leave(StreamId stream);

  // Asks again for packets of a joined stream.
  void request(StreamId stream, PacketRange range);

  // Moves the joins whose path has changed. `resume` says where a moved stream should take up again.
  void follow_paths(const std::function<std::optional<std::uint32_t>(StreamId)>& resume);

  // Sends the joins and requests made since the last call. Leaves wait for one of those, or for a hello.
  void flush(LocalTime now);

  // A stream that was left keeps coming for a round trip, and then has a hole until a new join takes effect.
  // A take must not cut to that tail, so it is removed here. Returns the end of the runs that remain.
  Run* drop_tails(LocalTime now, PortId port, std::span<Run> runs);

  // The neighbour sends the stream unasked, so no hole will follow.
  void on_offer(PortId port, StreamId stream);

  // The neighbour has acted on the joins in that message, so their holes have passed.
  void on_rejoined(PortId port, std::uint32_t rejoin);

  // Whether the joins on a port have changed since they were last restated in full.
  bool has_news(PortId port) const { return upstreams_[port].unrestated > 0; }

  // Restates the next part of the joins on a port, which repairs whatever its neighbour has lost.
  void restate(PortId port, wire::Hello& hello);

  bool empty() const {
    return std::ranges::all_of(port_of_, [](std::uint8_t port) { return port == kNotJoined; });
  }

 private:
  static constexpr std::uint8_t kNotJoined = 0xFF;
  static constexpr std::uint8_t kNoPath = 0xFE;

  struct Tail {
    std::optional<LocalTime> until;  // at the latest; the next flush sets it
    std::uint32_t rejoin = 0;        // the message that joined the stream again
  };
  using Tails = std::unordered_map<StreamId, Tail>;

  struct Upstream {
    StreamSet joined;
    Tails left;
    Tails rejoined;
    wire::TrunkMessage unsent;
    std::size_t restated_to = 0;
    std::size_t unrestated = 0;  // bytes of `joined`
  };

  std::uint8_t port_toward(StreamId stream) const;
  Nanos round_trip_of(PortId port) const;
  void add_join(StreamId stream, std::optional<std::uint32_t> from);
  wire::TrunkMessage& message_with_room(PortId port);
  void send(PortId port);

  const Plant* plant_ = nullptr;
  ProcessId self_;
  Streams streams_;
  const Paths& paths_;
  Trunks& trunks_;
  std::uint64_t paths_version_;
  std::uint32_t next_rejoin_ = 1;
  PortMask stirred_ = 0;  // those with something unsent, or a tail
  Table<std::uint8_t> port_of_;
  std::vector<Upstream> upstreams_;
};

}  // namespace fabric
