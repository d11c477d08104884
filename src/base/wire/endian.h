// Big-endian fields, at any alignment. Callers check lengths first.
#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>

namespace fabric::wire {

inline std::uint16_t get16(const std::uint8_t* at) { return boost::endian::load_big_u16(at); }
inline std::uint32_t get32(const std::uint8_t* at) { return boost::endian::load_big_u32(at); }
inline void put16(std::uint8_t* at, std::uint16_t value) { boost::endian::store_big_u16(at, value); }
inline void put32(std::uint8_t* at, std::uint32_t value) { boost::endian::store_big_u32(at, value); }

}  // namespace fabric::wire
