// What the host's network offers a process: its interfaces and its limit on buffers.
#pragma once

#include "host/runtime/udp_socket.h"
#include "plant/plant.h"

namespace fabric::runtime {

// For a socket at `address`. A plane's own address may come and go with its cable, and the process must
// start on the other plane alone.
SocketOptions options_at(const Process& process, const std::string& address, std::uint32_t dscp);

// Logs each plane whose address the host does not have. Throws if it has the address, but no such interface.
void warn_of_absent_addresses(const Process& process);

// By plane, the number of the process's interface, or 0 while the host lacks it or its address. It changes if
// that is made again.
using InterfaceNumbers = std::array<unsigned, std::size(kPlanes)>;
std::optional<InterfaceNumbers> interface_numbers(const Process& process);  // none on loopback, or if unknown
unsigned interface_number(const Process& process, Plane plane);             // on loopback too

// By plane, whether the process's interface is down, or has no carrier.
using Unplugged = std::array<bool, std::size(kPlanes)>;
Unplugged unplugged_planes(const Process& process);

// Whether either plane's address is beyond loopback.
bool reaches_afar(const Process& process);

// What a socket of this process may hold.
std::size_t buffer_limit();

// Names the cause and its remedy if that is less than kWantedBufferBytes, or is empty.
std::string low_buffer_limit();

// Tells apart, and logs, the overflows for which that limit is to blame.
class BufferWatch {
 public:
  bool limit_is_low() const { return !cause_.empty(); }
  void note(TrueTime now, std::uint64_t overflows);  // all that there have been
  std::uint64_t blamed() const { return blamed_; }

 private:
  std::string cause_ = low_buffer_limit();
  std::uint64_t blamed_ = 0;
  TrueTime quiet_until_;
};

}  // namespace fabric::runtime
