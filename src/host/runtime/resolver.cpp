#include "host/runtime/resolver.h"

#include <netdb.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/io/lending_mutex.h"
#include "host/runtime/priority.h"
#include "plant/networks.h"
#include "plant/units.h"

namespace fabric::runtime {

struct Resolver::Findings {
  void look_up(const DialAddress& hub) {
    const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
    addrinfo* found = nullptr;
    const int error = getaddrinfo(hub.name.c_str(), std::to_string(hub.port).c_str(), &wanted, &found);
    const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> release(found, freeaddrinfo);
    std::vector<Address> all;
    for (const addrinfo* each = found; each != nullptr; each = each->ai_next)
      all.emplace_back(*reinterpret_cast<const sockaddr_in*>(each->ai_addr));
    const std::lock_guard lock(mutex);
    failure = error != 0 ? gai_strerror(error) : "";
    if (!all.empty()) address = all[looks++ % all.size()];  // the last has not answered
  }

  std::atomic<bool> looking = false;
  LendingMutex mutex;
  std::optional<Address> address;
  std::string failure;
  std::size_t looks = 0;
};

Resolver::Resolver(std::string dial) : dial_(std::move(dial)), findings_(std::make_shared<Findings>()) {
  look_again();
}

// Nothing waits for the thread, so a name server that hangs cannot keep a process from stopping.
void Resolver::look_again() {
  const DialAddress hub = parse_dial(dial_);
  if (is_ipv4(hub.name)) {
    findings_->address = Address(hub.name, hub.port);
  } else if (!findings_->looking.exchange(true)) {
    std::thread([findings = findings_, hub] {
      run_in_turn();
      findings->look_up(hub);
      findings->looking = false;
    }).detach();
  }
}

std::optional<Address> Resolver::address() const {
  const std::lock_guard lock(findings_->mutex);
  return findings_->address;
}

std::string Resolver::failure() const {
  const std::lock_guard lock(findings_->mutex);
  return findings_->failure;
}

}  // namespace fabric::runtime
