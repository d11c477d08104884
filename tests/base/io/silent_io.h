// An Io that does nothing, for tests that need few of its calls or none.
#pragma once

#include "base/io/io.h"

namespace fabric::test {

class SilentIo : public Io {
 public:
  void send_trunk(PortId, Lane, Datagrams) override {}
  void send_clock(PortId, Bytes, std::uint32_t) override {}
  void send_control(ProcessId, std::string) override {}
  EdgeSocket open_edge(const std::string&, std::uint16_t) override { return 0; }
  void send_edge(EdgeSocket, const EdgeAddress&, Datagrams) override {}
  MutableBytes map_ring(std::size_t) override { return {}; }
  void offload(std::function<void()>, std::function<void(LocalTime)>) override {}
  void post(std::function<void(LocalTime)>) override {}
  std::uint64_t random() override { return 0; }
  TrueTime true_time(LocalTime) const override { return {}; }
};

}  // namespace fabric::test
