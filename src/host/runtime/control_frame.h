// How control messages lie in a byte stream.
//
//   length of the message (4) | true time of sending (8) | message        big-endian
#pragma once

#include <boost/endian/buffers.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/time/instant.h"

namespace fabric::runtime {

struct FrameHeader {
  boost::endian::big_uint32_buf_t length;
  boost::endian::big_int64_buf_t sent;
};

struct Frame {
  TrueTime sent;
  std::size_t length = 0;
  std::string_view message;  // as much of it as has come

  bool whole() const { return message.size() == length; }
  std::size_t size() const { return sizeof(FrameHeader) + length; }
};

inline void append_frame(std::string& stream, TrueTime sent, std::string_view message) {
  FrameHeader header;
  header.length = message.size();
  header.sent = epoch_ns(sent);
  stream.append(reinterpret_cast<const char*>(&header), sizeof header).append(message);
}

// None until a whole header has come.
inline std::optional<Frame> first_frame(std::string_view stream) {
  FrameHeader header;
  if (stream.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, stream.data(), sizeof header);
  const std::size_t length = header.length.value();
  return Frame{TrueTime{Nanos{header.sent.value()}}, length, stream.substr(sizeof header, length)};
}

}  // namespace fabric::runtime
