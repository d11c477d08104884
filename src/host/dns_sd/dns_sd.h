// DNS-SD over multicast DNS, through the host's Avahi daemon.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <thread>
#include <vector>

namespace fabric::dns_sd {

struct Service {
  std::string name;  // of the instance
  std::string type;  // such as "_nmos-query._tcp"
  std::string host;  // such as "box.local"
  std::string address;
  std::uint16_t port = 0;
  std::map<std::string, std::string> text;
};

using OnServices = std::function<void(std::vector<Service>)>;

// Each goes on until its thread is dropped, and outlasts restarts of the daemon. Without the library or the
// daemon, the log says so once.

// Only on the interface that has a service's address.
std::jthread advertise(std::vector<Service> services);

// `on_change` is given all that are known, on that thread.
std::jthread browse(std::string type, OnServices on_change);

}  // namespace fabric::dns_sd
