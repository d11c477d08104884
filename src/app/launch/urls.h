// The web address of every process that the plant has had. For any thread.
#pragma once

#include <mutex>

#include "host/runtime/layout.h"

namespace fabric::launch {

class Urls {
 public:
  Urls(const Plant& plant, std::uint16_t base_port, bool tls) : base_port_(base_port), tls_(tls) {
    add(plant);
  }

  void add(const Plant& edition) {
    const runtime::PortLayout layout(edition, base_port_);
    const std::lock_guard lock(mutex_);
    while (urls_.size() < edition.processes.size()) urls_.push_back(layout.url(edition, urls_.size(), tls_));
  }

  std::string of(ProcessId process) const {
    const std::lock_guard lock(mutex_);
    return urls_.at(process);
  }

 private:
  std::uint16_t base_port_;
  bool tls_;
  mutable std::mutex mutex_;
  std::vector<std::string> urls_;
};

}  // namespace fabric::launch
