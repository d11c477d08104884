#include "host/runtime/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <stdexcept>

namespace fabric::runtime {

Address::Address(const std::string& host, std::uint16_t port) {
  raw_.sin_family = AF_INET;
  raw_.sin_port = htons(port);
  if (inet_pton(AF_INET, host.c_str(), &raw_.sin_addr) != 1) {
    throw std::invalid_argument(fmt::format("'{}' is not an IPv4 address", host));
  }
}

std::string Address::host_text() const {
  char host[INET_ADDRSTRLEN];
  return inet_ntop(AF_INET, &raw_.sin_addr, host, sizeof host);
}

std::string Address::text() const { return fmt::format("{}:{}", host_text(), ntohs(raw_.sin_port)); }

}  // namespace fabric::runtime
