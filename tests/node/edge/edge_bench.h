// A node's edges, with sockets that only record.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "node/edge/edges.h"
#include "plant/load.h"
#include "plant/seeded.h"

namespace fabric {

using Packet = std::vector<std::uint8_t>;

// A socket's number is its port.
class RecordingIo final : public Io {
 public:
  std::map<std::uint16_t, std::vector<Packet>> sent;  // by the port sent to
  std::size_t calls = 0;
  std::set<EdgeSocket> left;
  std::function<void(EdgeSocket)> on_read;

  EdgeSocket open_edge(const std::string& /*address*/, std::uint16_t port) override { return port; }
  void send_edge(EdgeSocket /*socket*/, const EdgeAddress& to, Datagrams datagrams) override {
    ++calls;
    for (Bytes rest = datagrams.bytes; !rest.empty();) {
      const Bytes packet = rest.first(std::min(rest.size(), datagrams.segment));
      sent[to.port].emplace_back(packet.begin(), packet.end());
      rest = rest.subspan(packet.size());
    }
  }
  void leave_edge(EdgeSocket socket, bool leave) override {
    EXPECT_TRUE(leave ? left.insert(socket).second : left.erase(socket) == 1);
  }
  void read_edge(EdgeSocket socket) override { on_read(socket); }
  std::uint64_t random() override { return random_.next(); }

  void send_trunk(PortId, Lane, Datagrams) override {}
  void send_clock(PortId, Bytes, std::uint32_t) override {}
  void send_control(ProcessId, std::string) override {}
  MutableBytes map_ring(std::size_t) override { return {}; }
  void offload(std::function<void()>, std::function<void(LocalTime)>) override {}
  void post(std::function<void(LocalTime)>) override {}
  TrueTime true_time(LocalTime) const override { return {}; }

 private:
  SeededDraws random_{1};
};

// Video, audio and data come in on ports 10, 20 and 30 as flows 0, 1 and 2, and go out to the same ports.
struct EdgeBench {
  static constexpr EdgeSocket kVideo = 10, kAudio = 20, kData = 30;

  explicit EdgeBench(const std::string& rate = "25", const std::string& picture = "",
                     const std::string& source = "")
      : plant(parse_plant("house_rate = " + rate +
                          "\nformats.v = { width = 16, height = 8, packets_per_frame = 2" + picture + R"( }
registry = [{ name = "r" }]
node = [{ name = "n" }]
source = [{ name = "s", node = "n", video = { format = "v", input = 10 }, audio.input = 20, data.input = 30)" +
                          source + R"( }]
destination = [{ name = "d", node = "n", video = { format = "v", output = 10 }, audio.output = 20, data.output = 30 }])")) {
  }

  std::uint64_t count(std::string_view wanted) const {
    std::uint64_t found = 0;
    edges.count([&](std::string_view name, std::uint64_t value) { found += name == wanted ? value : 0; });
    return found;
  }

  Plant plant;
  RecordingIo io;
  Edges edges{plant, 1, io};
};

}  // namespace fabric
