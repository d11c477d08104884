#include "node/signal/coded_signal.h"

#include <zlib.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/wire/endian.h"
#include "base/wire/h264.h"
#include "base/wire/jpeg_xs.h"
#include "plant/timing.h"

namespace fabric {
namespace {

constexpr std::size_t kShortestBlock = 32;
constexpr std::string_view kUserDataId = "fabric test card";

// Copies a NAL unit, with the bytes that keep it from looking like a start code, and returns its end.
std::uint8_t* write_unit(Bytes unit, std::uint8_t* out) {
  out = std::ranges::copy(wire::h264::kStartCode, out).out;
  std::size_t copied = 0;
  for (std::size_t at = 0; at + 2 < unit.size(); ++at) {
    const void* zero = std::memchr(&unit[at], 0, unit.size() - 2 - at);
    if (zero == nullptr) break;
    at = static_cast<const std::uint8_t*>(zero) - unit.data();
    if (unit[at + 1] != 0 || unit[at + 2] > 3) continue;
    out = std::copy(&unit[copied], &unit[at + 2], out);
    *out++ = 3;
    copied = ++at + 1;
  }
  return std::copy(&unit[copied], unit.data() + unit.size(), out);
}

class UnitWriter {
 public:
  explicit UnitWriter(std::uint8_t header) { bits(header, 8); }

  UnitWriter& bits(std::uint32_t value, int count) {
    for (; count > 0; --count, ++used_) {
      if (used_ % 8 == 0) bytes_.push_back(0);
      bytes_.back() |= (value >> (count - 1) & 1) << (7 - used_ % 8);
    }
    return *this;
  }

  // As ue(v).
  UnitWriter& numbers(std::initializer_list<std::uint32_t> values) {
    for (const std::uint32_t value : values)
      bits(value + 1, 2 * static_cast<int>(std::bit_width(value + 1)) - 1);
    return *this;
  }

  void append_to(std::vector<std::uint8_t>& out) {
    bits(1, 1);
    const std::size_t start = out.size();
    out.resize(start + 4 + 2 * bytes_.size());
    out.resize(write_unit(bytes_, &out[start]) - out.data());
  }

 private:
  std::vector<std::uint8_t> bytes_;
  std::size_t used_ = 0;
};

// Constrained baseline, level 5.2, with every option off (H.264 clauses 7.3.2.1 and 7.3.2.2).
std::vector<std::uint8_t> parameter_sets_for(const Format& format) {
  std::vector<std::uint8_t> sets;
  UnitWriter sps(0x67);
  sps.bits(0x42C034, 24).numbers({0, 0, 2, 1}).bits(0, 1);
  sps.numbers({(format.width - 1) / 16, (format.height - 1) / 16}).bits(0b111, 3);
  sps.numbers({0, -format.width % 16 / 2, 0, -format.height % 16 / 2}).bits(0, 1).append_to(sets);
  UnitWriter pps(0x68);
  pps.numbers({0, 0}).bits(0, 2).numbers({0, 0, 0}).bits(0, 3).numbers({0, 0, 0}).bits(0, 3).append_to(sets);
  return sets;
}

// Each macroblock is predicted as the mean of its neighbours, with nothing added (clauses 7.3.3 and 7.3.5).
std::vector<std::uint8_t> grey_slice(const Format& format, std::uint32_t id) {
  UnitWriter slice(0x65);
  slice.numbers({0, 7, 0}).bits(0, 4).numbers({id}).bits(0, 2).numbers({0});
  for (std::size_t left = format.macroblocks(); left > 0; --left) slice.numbers({3, 0, 0}).bits(1, 1);
  std::vector<std::uint8_t> unit;
  slice.append_to(unit);
  return unit;
}

// Whether a trunk's packet would end inside the capture time and its check, which are the second half of the
// block's header. In a hand-over the next packet may come from another process, whose time differs by a hair.
bool splits_time(const Format& format, std::size_t block_at, std::size_t frame_bytes) {
  constexpr std::size_t kTimeBytes = kShortestBlock / 2;
  const std::size_t packets = packets_per_frame(format);
  const std::size_t packet = (kFrameLengthBytes + frame_bytes + packets - 1) / packets;
  return (kFrameLengthBytes + block_at + kTimeBytes) % packet + kTimeBytes > packet;
}

// The largest block, up to `most` bytes, whose time is not split. If there is none, `most`.
std::size_t fit_block(std::size_t most, std::predicate<std::size_t> auto splits) {
  for (std::size_t block = most; block >= kShortestBlock; --block) {
    if (!splits(block)) return block;
  }
  return most;
}

std::size_t segment_bytes(const Format& format) {
  constexpr std::size_t kBeforeBlock = 108;
  constexpr std::size_t kAroundBlock = kBeforeBlock + 2;
  const std::size_t fields = format.interlaced ? 2 : 1;
  const std::size_t most = std::max(format.rated_frame_bytes() / fields, kAroundBlock + kShortestBlock);
  return kAroundBlock + fit_block(most - kAroundBlock, [&](std::size_t block) {
           return splits_time(format, kBeforeBlock, fields * (kAroundBlock + block));
         });
}

// The boxes, a codestream's headers as far as its components, and a check on them.
std::vector<std::uint8_t> segment_headers(const Format& format) {
  using namespace wire::jpeg_xs;
  const auto boxes = boxes_for(format, 0);
  std::vector<std::uint8_t> out(boxes.begin(), boxes.end());
  const auto add = [&](std::initializer_list<std::uint32_t> words) {
    for (const std::uint32_t word : words) {
      out.push_back(word >> 8);
      out.push_back(word);
    }
  };
  add({kStart, kCapabilities, 2});
  const std::uint32_t length = segment_bytes(format) - boxes.size();
  add({kPictureHeader, 26, length >> 16, length, 0, 0, format.width,
       format.height / (format.interlaced ? 2 : 1), 0, 4, 0x0304, 0, 0, 0});
  add({kComponents, 8, format.depth << 8 | 0x11, format.depth << 8 | 0x21, format.depth << 8 | 0x21});
  const auto check = static_cast<std::uint32_t>(crc32_z(0, out.data(), out.size()));
  add({check >> 16, check});
  return out;
}

}  // namespace

CodedSignal::CodedSignal(const Format& format)
    : format_(format),
      before_(format.codec == Codec::h264 ? parameter_sets_for(format) : segment_headers(format)) {
  if (format.codec == Codec::h264) slices_ = {grey_slice(format, 0), grey_slice(format, 1)};
}

std::size_t CodedSignal::write_segment(const WriteBlock& write_block, MutableBytes out) const {
  const std::size_t around = before_.size() + 2;
  const std::size_t size = segment_bytes(format_);
  std::ranges::copy(before_, out.begin());
  write_block(out.subspan(before_.size(), size - around));
  wire::put16(&out[size - 2], wire::jpeg_xs::kEnd);
  return size;
}

std::size_t CodedSignal::write(FrameNumber frame, std::uint64_t variety, const WriteBlock& write_block,
                               MutableBytes out) {
  if (format_.codec == Codec::jpeg_xs) {
    const std::size_t first = write_segment(write_block, out);
    return format_.interlaced ? first + write_segment(write_block, out.subspan(first)) : first;
  }
  const Buffer& slice = slices_[frame.value & 1];
  // A sixteenth is left for the message's length, and for the bytes that write_unit() adds. Those are few,
  // since a block's words differ by an odd step.
  const std::size_t most = format_.rated_frame_bytes() * 15 / 16;
  const std::size_t around = before_.size() + slice.size();
  const std::size_t drawn = std::max(most - variety % (most * 2 / 5 + 1), around + kShortestBlock) - around;
  const std::size_t label = kUserDataId.size() + 4;
  const std::size_t block = fit_block(drawn, [&](std::size_t size) {
    constexpr std::size_t kMostEscapes = 4;  // that write_unit() adds, for the zeros of identity and position
    const std::size_t unescaped =
        before_.size() + wire::h264::kStartCode.size() + 3 + (label + size) / 255 + label;
    for (std::size_t at = unescaped; at <= unescaped + kMostEscapes; ++at) {
      if (splits_time(format_, at, at + size + 1 + slice.size())) return true;
    }
    return false;
  });
  const std::size_t length = label + block;
  message_.assign({0x06, 5});  // an SEI of unregistered user data
  message_.insert(message_.end(), length / 255, 0xFF);
  message_.push_back(length % 255);
  message_.insert(message_.end(), kUserDataId.begin(), kUserDataId.end());
  message_.resize(message_.size() + 4 + block);
  wire::put32(&message_[message_.size() - block - 4],
              crc32_z(crc32_z(0, before_.data(), before_.size()), slice.data(), slice.size()));
  write_block(MutableBytes(message_).last(block));
  message_.push_back(0x80);
  std::uint8_t* const end = write_unit(message_, std::ranges::copy(before_, out.data()).out);
  return std::copy(slice.begin(), slice.end(), end) - out.data();
}

}  // namespace fabric
