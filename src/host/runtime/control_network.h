// Keeps a connection between each replica and every other process, on a thread of its own.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/io/counters.h"
#include "host/runtime/layout.h"
#include "host/security/tls.h"

namespace fabric::runtime {

class ControlDetour;

class ControlNetwork {
 public:
  // Called on the network's thread. `sent` is by the sender's true clock. An empty message tells one
  // replica that its connection to another has closed.
  using Receiver = std::function<void(ProcessId from, TrueTime sent, std::string message)>;

  // Throws if the port cannot be had.
  ControlNetwork(const Plant& plant, ProcessId self, const PortLayout& layout, security::Tls tls,
                 Receiver receiver, ControlDetour* detour = nullptr);
  ~ControlNetwork();

  void take_edition(const Plant& plant, PortLayout layout);

  // For any thread. The message is dropped if there is no connection, or the peer is too far behind. Unless
  // it is `detoured` already, the detour gets a copy if the connection is missing or has stalled.
  void send(ProcessId to, std::string message, bool detoured = false);

  void post(std::function<void()> task);  // to its thread

  // While it is off, no connection is made to a replica, which would drop that of the node's other process.
  // It starts off in a process that is off air.
  void set_dialling(bool on);

  void count(const CounterSink& sink) const;

 private:
  class Exchange;
  std::unique_ptr<Exchange> exchange_;
};

}  // namespace fabric::runtime
