// Finds the test signal's block in a compressed frame. Written from docs/judge.md, apart from the product.
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <string>

#include "lab/judge/decode.h"

namespace fabric::lab {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kHeaders = 104;  // of a JPEG XS segment

Bytes bytes_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

std::optional<Reading> decode_h264(std::string_view frame) {
  const std::size_t start = frame.find("\0\0\0\1\6\5"sv);
  const std::size_t end = frame.rfind("\0\0\0\1"sv);
  if (start >= end) return std::nullopt;
  thread_local std::string message;
  message.clear();
  for (std::string_view rest = frame.substr(start + 6, end - start - 6); !rest.empty();) {
    const std::size_t kept = std::min(rest.find("\0\0\3"sv), rest.size()) + 2;
    message += rest.substr(0, kept);
    rest.remove_prefix(std::min(kept + 1, rest.size()));
  }
  const std::size_t last = message.find_first_not_of('\xFF');
  if (last == std::string::npos) return std::nullopt;
  const std::size_t length = 255 * last + static_cast<std::uint8_t>(message[last]);
  const std::string_view data = std::string_view(message).substr(last + 1);
  if (length < 20 || data.size() != length + 1 || !data.starts_with("fabric test card") ||
      data.back() != '\x80')
    return std::nullopt;
  boost::crc_32_type others;
  others.process_bytes(frame.data(), start);
  others.process_bytes(&frame[end], frame.size() - end);
  if (others.checksum() != boost::endian::load_big_u32(&bytes_of(data)[16])) return std::nullopt;
  return decode_picture(bytes_of(data).subspan(20, length - 20));
}

std::optional<Reading> decode_segment(std::string_view segment) {
  if (segment.size() < kHeaders + 4 + 2 || !segment.ends_with("\xFF\x11")) return std::nullopt;
  const Bytes bytes = bytes_of(segment);
  boost::crc_32_type headers;
  headers.process_bytes(bytes.data(), kHeaders);
  if (headers.checksum() != boost::endian::load_big_u32(&bytes[kHeaders]) ||
      boost::endian::load_big_u32(&bytes[70]) != bytes.size() - 60)
    return std::nullopt;
  return decode_picture(bytes.first(bytes.size() - 2).subspan(kHeaders + 4));
}

}  // namespace

std::optional<Reading> decode_coded(Bytes bytes, const Format& format) {
  const std::string_view frame(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  if (format.codec == Codec::h264) return decode_h264(frame);
  if (!format.interlaced) return decode_segment(frame);
  const std::string_view field = frame.substr(0, frame.size() / 2);
  const std::string_view other = frame.substr(field.size());
  const auto first = decode_segment(field);
  const auto second = decode_segment(other);
  const bool is_twin = first && second && other.size() == field.size() &&
                       other.starts_with(field.substr(0, kHeaders)) && second->identity == first->identity &&
                       second->position == first->position && second->captured == TrueTime{};
  return is_twin ? first : std::nullopt;
}

}  // namespace fabric::lab
