#include "base/wire/jpeg_xs.h"

#include <algorithm>
#include <tuple>

#include "base/wire/endian.h"

namespace fabric::wire::jpeg_xs {
namespace {

constexpr std::size_t kPayloadHeaderBytes = 4;
constexpr std::uint32_t kCounterMask = 0x7FF;

struct PayloadHeader {
  bool by_slices;
  bool ends_unit;
  std::uint32_t field;   // 0 progressive, 2 first, 3 second
  std::uint32_t unit;    // from 0: the whole segment, or its headers and then each slice
  std::uint32_t packet;  // in that unit

  // In slice mode the headers have the highest number. Otherwise that counter extends the packet's.
  explicit PayloadHeader(Bytes payload) : PayloadHeader(get32(payload.data())) {}
  explicit PayloadHeader(std::uint32_t word)
      : by_slices((word >> 30 & 1) != 0),
        ends_unit((word >> 29 & 1) != 0),
        field(word >> 27 & 3),
        unit(by_slices ? ((word >> 11) + 1) & kCounterMask : 0),
        packet(word & (by_slices ? kCounterMask : 0x3F'FFFF)) {}
};

struct Segment {
  std::size_t box_bytes = 0;
  std::size_t size = 0;  // with those
  std::uint32_t profile_and_level = 0;
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  std::uint32_t depth = 0;
  bool is_422 = false;
};

// Takes the content of the next marker segment off `rest`. Empty unless it is that marker's.
std::optional<Bytes> take_marker(Bytes& rest, std::uint16_t marker) {
  if (rest.size() < 4 || get16(rest.data()) != marker) return std::nullopt;
  const std::size_t length = get16(&rest[2]);  // it counts itself
  if (length < 2 || 2 + length > rest.size()) return std::nullopt;
  const Bytes content = rest.subspan(4, length - 2);
  rest = rest.subspan(2 + length);
  return content;
}

// The first in `bytes`. A codestream of varying rate may state no length, and then takes all of them.
std::optional<Segment> read_segment(Bytes bytes) {
  Bytes stream = bytes;
  while (stream.size() >= 8 && get16(stream.data()) != kStart) {
    const std::size_t length = get32(stream.data());
    if (length < 8 || length > stream.size()) return std::nullopt;
    stream = stream.subspan(length);
  }
  if (stream.size() < 8) return std::nullopt;
  Bytes rest = stream.subspan(2);
  take_marker(rest, kCapabilities);
  const Bytes header = take_marker(rest, kPictureHeader).value_or(Bytes{});
  const Bytes components = take_marker(rest, kComponents).value_or(Bytes{});
  if (header.size() < 12 || components.size() < 2) return std::nullopt;
  const std::size_t length = get32(header.data()) != 0 ? get32(header.data()) : stream.size();
  if (length > stream.size() || length < stream.size() - rest.size() + 2 ||
      get16(&stream[length - 2]) != kEnd)
    return std::nullopt;
  const std::size_t box_bytes = bytes.size() - stream.size();
  return Segment{box_bytes,
                 box_bytes + length,
                 get32(&header[4]),
                 get16(&header[8]),
                 get16(&header[10]),
                 components[0],
                 components.size() == 6 && components[3] == 0x21};
}

std::optional<PayloadFacts> read_payload(Bytes payload) {
  if (payload.size() <= kPayloadHeaderBytes) return std::nullopt;
  const PayloadHeader header(payload);
  if (header.field == 1) return std::nullopt;
  return PayloadFacts{.begins_field = header.unit == 0 && header.packet == 0,
                      .second_field = header.field == 3,
                      .may_end_field = header.ends_unit};
}

void remember(Bytes /*payload*/, ParameterSets& /*sets*/) {}  // each frame has all of its headers

bool join(std::span<const Bytes> sent, CodedFrame& frame) {
  if (!std::ranges::all_of(sent, [](Bytes payload) { return read_payload(payload).has_value(); }))
    return false;
  const auto place_of = [](Bytes payload) {
    const PayloadHeader header(payload);
    return std::tuple(header.field, header.unit, header.packet);
  };
  std::vector<Bytes> payloads(sent.begin(), sent.end());
  if (!std::ranges::is_sorted(payloads, {}, place_of)) std::ranges::sort(payloads, {}, place_of);
  std::optional<PayloadHeader> last;
  for (const Bytes payload : payloads) {
    const PayloadHeader header(payload);
    const auto expected = !last || last->field != header.field ? std::pair(0U, 0U)
                          : last->ends_unit && last->by_slices ? std::pair(last->unit + 1, 0U)
                                                               : std::pair(last->unit, last->packet + 1);
    if (std::pair(header.unit, header.packet) != expected) return false;
    frame.insert(frame.end(), payload.begin() + kPayloadHeaderBytes, payload.end());
    last = header;
  }
  return true;
}

// A sender may pad each field with zeros, to keep its packets of one size. They are taken out.
void drop_padding(CodedFrame& frame, std::size_t from) {
  const auto start = frame.begin() + static_cast<std::ptrdiff_t>(from);
  auto end = std::find_if(start, frame.end(), [](std::uint8_t byte) { return byte != 0; });
  if (end != frame.end() && *end != 0xFF)
    end -= std::min<std::ptrdiff_t>(3, end - start);  // of a box's length
  frame.erase(start, end);
}

FrameVerdict complete(const Format& format, const ParameterSets& /*sets*/, CodedFrame& frame) {
  std::vector<Segment> fields;
  for (std::size_t at = 0; at < frame.size();) {
    const std::optional<Segment> segment = read_segment(Bytes(frame).subspan(at));
    if (!segment || fields.size() == 2) return {FrameFault::malformed};
    fields.push_back(*segment);
    if (segment->box_bytes == 0) {
      const auto boxes = boxes_for(format, segment->profile_and_level);
      frame.insert(frame.begin() + static_cast<std::ptrdiff_t>(at), boxes.begin(), boxes.end());
      at += boxes.size();
    }
    drop_padding(frame, at += segment->size);
  }
  const auto shape = [](const Segment& field) {
    return std::tuple(field.width, field.height, field.depth, field.is_422);
  };
  if (fields.empty() || shape(fields.front()) != shape(fields.back())) return {FrameFault::malformed};
  const Segment& field = fields.front();
  const bool interlaced = fields.size() == 2;
  const std::uint32_t height = field.height * fields.size();
  if (field.width == format.width && height == format.height && field.depth == format.depth && field.is_422 &&
      interlaced == format.interlaced)
    return {};
  return {FrameFault::other_picture, field.width, height, field.depth, interlaced, !field.is_422};
}

void cut(const Format& format, FrameNumber number, Bytes frame, std::vector<Fragment>& fragments) {
  for (std::uint32_t field = format.interlaced ? 2 : 0; const auto segment = read_segment(frame); field = 3) {
    for (std::size_t at = 0; at < segment->size; at += kFragmentBytes) {
      const bool last = at + kFragmentBytes >= segment->size;
      Fragment& fragment = fragments.emplace_back(
          Fragment{.header_bytes = kPayloadHeaderBytes,
                   .second_field = field == 3,
                   .ends_field = last,
                   .body = frame.subspan(at, std::min(kFragmentBytes, segment->size - at))});
      put32(fragment.header.data(),
            1U << 31 | (last ? 1U << 29 : 0) | field << 27 | (number.value & 31) << 22 | at / kFragmentBytes);
    }
    frame = frame.subspan(segment->size);
  }
}

}  // namespace

// ISO/IEC 21122-3: video support, which holds video information and the profile; and then colour.
std::array<std::uint8_t, 60> boxes_for(const Format& format, std::uint32_t profile_and_level) {
  std::array<std::uint8_t, 60> out{};
  const auto open = [&](std::size_t at, std::uint32_t length, std::string_view type) {
    put32(&out[at], length);
    return std::ranges::copy(type, &out[at + 4]).out;
  };
  open(0, 42, "jpvs");
  std::uint8_t* const video = open(8, 22, "jpvi");
  put32(video, scale_ceil(format.max_bit_rate, 1, 1'000'000));
  put32(video + 4, (format.interlaced ? 1U << 30 : 0) | (format.rate.den == 1 ? 1U : 2U) << 24 |
                       scale_ceil(format.rate.num, 1, format.rate.den));
  put16(video + 8, 0x8000 | (format.depth - 1) << 4);  // 4:2:2. No timecode follows
  put32(open(30, 12, "jxpl"), profile_and_level);
  std::uint8_t* const colour = open(42, 18, "colr");
  colour[0] = 5;                                             // by the code points of H.273
  for (const int code : {3, 5, 7}) put16(colour + code, 1);  // primaries, transfer and matrix
  return out;
}

const CodecOperations kOperations{read_payload, remember, join, complete, cut, 2};

}  // namespace fabric::wire::jpeg_xs
