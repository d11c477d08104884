// Where the streams of bench/peers.py enter and leave a relay. Output j carries input j modulo the inputs.
#pragma once

#include "host/runtime/address.h"

namespace fabric::bench {

// Odd ports are left for RTCP.
inline runtime::Address input_address(std::size_t input) {
  return {"127.0.0.1", static_cast<std::uint16_t>(2'000 + 2 * input)};
}
inline runtime::Address output_address(std::size_t output) {
  return {"127.0.0.1", static_cast<std::uint16_t>(10'000 + 2 * output)};
}

}  // namespace fabric::bench
