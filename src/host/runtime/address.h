// IPv4 socket addresses.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <string>

namespace fabric::runtime {

class Address {
 public:
  Address() = default;
  Address(const std::string& host, std::uint16_t port);  // throws unless `host` is a dotted quad
  explicit Address(const sockaddr_in& raw) : raw_(raw) {}

  const sockaddr_in& raw() const { return raw_; }
  const sockaddr* generic() const { return reinterpret_cast<const sockaddr*>(&raw_); }

  // Equal only for equal addresses.
  std::uint64_t key() const { return std::uint64_t{raw_.sin_addr.s_addr} << 16 | raw_.sin_port; }

  std::uint32_t host() const { return raw_.sin_addr.s_addr; }
  std::string host_text() const;

  bool loopback() const { return ntohl(raw_.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET; }
  bool multicast() const { return IN_MULTICAST(ntohl(raw_.sin_addr.s_addr)); }
  std::string text() const;

 private:
  sockaddr_in raw_{};
};

}  // namespace fabric::runtime
