// A replica's requests to the plant's other processes, so that a browser needs to reach only replicas.
#pragma once

#include "web/console/site.h"

namespace fabric::console {

// For the thread that runs the site's context.
class Peers {
 public:
  using Questions = std::vector<std::pair<ProcessId, web::Request>>;
  using Answers = std::vector<std::optional<std::string>>;  // the bodies of those that succeeded

  explicit Peers(const Site& site) : site_(site) {}

  // A process that failed to answer last time is tried but not waited for, so it cannot slow the others.
  void ask(Questions questions, std::chrono::milliseconds timeout, std::function<void(Answers)> done);

 private:
  struct Peer {
    http::Client client;
    bool silent = false;
    bool trying = false;
  };

  const std::shared_ptr<Peer>& peer(ProcessId process);

  const Site& site_;
  std::map<ProcessId, std::shared_ptr<Peer>>
      peers_;  // an answer may come after the next edition has replaced this
};

}  // namespace fabric::console
