// A network interface that hands each packet back to the kernel later, or loses it.
#pragma once

#include <functional>
#include <optional>
#include <thread>
#include <vector>

#include "base/io/bytes.h"
#include "host/runtime/system.h"

namespace fabric::lab {

class Tunnel {
 public:
  // When an IPv4 packet arrives, unless it is lost. Each thread calls it.
  using Fate = std::function<std::optional<TrueTime>(Bytes packet)>;

  Tunnel(const std::string& name, std::size_t threads, Fate fate);

  // Whether a batch of datagrams passes as one packet, which costs a tenth as much. It takes Linux 6.2.
  void pass_batches_whole(bool whole);

 private:
  void relay(const std::stop_token& stop, int queue) const;

  Fate fate_;
  std::vector<runtime::Descriptor> queues_;
  std::vector<std::jthread> threads_;
};

}  // namespace fabric::lab
