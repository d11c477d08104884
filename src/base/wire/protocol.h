// The version of all that processes say to each other.
#pragma once

#include <cstdint>

namespace fabric::wire {

// Every control message and every trunk's hello states this, and a process takes no media, time or control
// from one that states another. Raise it in any release that changes what a message, a label or a stamp
// means.
inline constexpr std::uint32_t kProtocol = 6;

}  // namespace fabric::wire
