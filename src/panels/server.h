// A replica's panels and tally, on a thread of their own, so that no client can hold up a take or the API.
#pragma once

#include "base/io/counters.h"
#include "host/runtime/layout.h"
#include "routing/service.h"

namespace fabric::panels {

class Server {
 public:
  // Throws if it cannot have one of the ports. The machine must have stopped before this is destroyed.
  Server(const routing::Service& service, const std::string& address, const runtime::PanelPorts& ports);
  ~Server();

  void count(const CounterSink& sink) const;  // for any thread

 private:
  class Sockets;
  std::unique_ptr<Sockets> sockets_;
};

}  // namespace fabric::panels
