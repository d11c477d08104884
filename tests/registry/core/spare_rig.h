// A plant whose spare inputs hear foreign sound. Every sample of a stream is that stream's number, so the
// rings show which one a destination played, whatever the product believes.
#pragma once

#include "base/media/ring_layout.h"
#include "control/connection.pb.h"
#include "tests/registry/core/rig.h"

namespace fabric::test {

class SpareRig : public Rig {
 public:
  explicit SpareRig(std::string_view ends) : Rig(ends) {
    sim.on_ring = [this](ProcessId node, Bytes ring) { rings_[node] = ring; };
    sim.on_output = [this](ProcessId node) { read_ring(node); };
    send_sound();
  }

  // What each destination has output from a spare input, by its name.
  struct Heard {
    std::set<int> streams;  // unmarked
    int last = 0;           // the stream of its last frame, or 0 if that was marked or from no spare
    int other_stream = 0;   // frames with that mark
    int marked = 0;         // with any
  };
  std::map<std::string, Heard> heard;

  FlowId sound_of(const std::string& source) const {
    return plant.sources[plant.source_ids.at(source)].flows.back();
  }

  // A route of sound alone, which is its destination's last level.
  RouteRequest sound(const std::string& destination, const std::string& source) const {
    const DestinationId id = plant.destination_ids.at(destination);
    RouteRequest to{id, Route(plant.destinations[id].levels.size(), kKeepFlow)};
    to.flows.back() = sound_of(source);
    return to;
  }

  static pb::Connection connection_to(int stream) {
    pb::Connection connection;
    connection.set_enabled(true);
    connection.set_payload_type(kPayloadType);
    connection.add_legs()->set_enabled(true);
    connection.mutable_legs(0)->set_port(port_of(stream));
    return connection;
  }

  SettingChange input(const std::string& spare, const pb::Connection& connection) {
    streams_ =
        std::max<int>(streams_, connection.legs().empty() ? 0 : (connection.legs(0).port() - kPorts) / 2);
    const FlowId flow = sound_of(spare);
    return {plant.processes[plant.flows[flow].node].name, input_key(plant, flow),
            connection.SerializeAsString()};
  }

  // What IS-05 asks for, but with no thought for whether the spare is free.
  SalvoRequest activation(const std::string& destination, const std::string& spare, int stream) {
    SalvoRequest request{.id = "connect " + std::to_string(++activations_),
                         .force = true,
                         .routes = {sound(destination, spare)},
                         .settings = {input(spare, connection_to(stream))}};
    request.settings[0].route = 0;
    return request;
  }

  void cut_off(ProcessId node) {
    tap = [node](ProcessId from, ProcessId to, std::string_view) { return from != node && to != node; };
  }

  Answer lock(const std::string& destination, const Intent& intent = ask::Lock{}) {
    return submit({.id = "lock " + std::to_string(++activations_),
                   .routes = {{plant.destination_ids.at(destination)}},
                   .intent = intent});
  }

  registry::Restored backup() {
    registry::Restored backup{.settings = std::vector<pb::Setting>()};
    on(leader(), [&, id = leader()](LocalTime now) {
      const registry::Salvaged held = registry(id).held_routes(now);
      backup.routes = held.routes;
      for (const SettingPtr& setting : held.settings) {
        if (!setting->values().empty()) backup.settings->push_back(*setting);
      }
    });
    run(5ms);
    return backup;
  }

  void restore(const registry::Restored& backup) {
    on(leader(),
       [this, backup, id = leader()](LocalTime now) { registry(id).start_epoch(now, &backup, [](bool) {}); });
    run(5ms);
  }

 private:
  static constexpr std::uint8_t kPayloadType = 97;
  static constexpr int kPorts = 6000;
  static constexpr int kSamples = 48;  // in a packet

  static std::uint16_t port_of(int stream) { return kPorts + 2 * stream; }

  void send_sound() {
    ++packets_;
    for (int stream = 1; stream <= streams_; ++stream) {
      std::vector<std::uint8_t> packet(wire::kRtpHeaderBytes + 2 * kSamples, stream);
      wire::write_rtp_header(packet.data(), {.payload_type = kPayloadType,
                                             .sequence = static_cast<std::uint16_t>(packets_),
                                             .timestamp = packets_ * kSamples,
                                             .ssrc = static_cast<std::uint32_t>(stream)});
      send_rtp(port_of(stream), packet);
    }
    sim.at(sim.now() + 1ms, [this] { send_sound(); });
  }

  template <class Field>
  static Field field_at(Bytes ring, std::size_t offset) {
    Field field;
    std::memcpy(&field, &ring[offset], sizeof field);
    return field;
  }

  void read_ring(ProcessId node) {
    const Bytes ring = rings_.at(node);
    const auto header = field_at<RingHeader>(ring, 0);
    for (std::size_t i = 0; i < header.destination_count; ++i) {
      const auto entry = field_at<RingEntry>(ring, header.entries_offset + i * sizeof(RingEntry));
      const auto head = field_at<std::uint64_t>(ring, header.heads_offset + i * sizeof(std::uint64_t));
      for (std::uint64_t& next = read_[entry.destination]; next < head; ++next) {
        const Bytes slot = ring.subspan(entry.slots_offset + next % entry.slot_count * entry.slot_bytes);
        note(heard[entry.name], slot,
             field_at<SlotLevel>(slot, sizeof(SlotHeader) + (entry.level_count - 1) * sizeof(SlotLevel)));
      }
    }
  }

  void note(Heard& output, Bytes slot, const SlotLevel& level) const {
    output.last = 0;
    if (level.source == kNoSource || !plant.flows[plant.sources[level.source].flows.back()].spare) return;
    output.other_stream += Mark{level.mark} == Mark::other_stream ? 1 : 0;
    output.marked += Mark{level.mark} != Mark::none ? 1 : 0;
    if (Mark{level.mark} != Mark::none) return;
    for (const std::uint8_t byte : slot.subspan(level.offset, level.size)) {
      if (byte != 0 && byte != output.last) output.streams.insert(output.last = byte);
    }
  }

  std::map<ProcessId, Bytes> rings_;
  std::map<DestinationId, std::uint64_t> read_;
  int streams_ = 0;
  int activations_ = 0;
  std::uint32_t packets_ = 0;
};

}  // namespace fabric::test
