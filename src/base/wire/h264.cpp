#include "base/wire/h264.h"

#include <algorithm>
#include <cstring>

#include "base/wire/endian.h"

namespace fabric::wire::h264 {
namespace {

// H.264 table 7-1, and RFC 6184 table 1.
constexpr int kIdrSlice = 5;  // those below it are slices of other pictures
constexpr int kSps = 7;
constexpr int kPps = 8;
constexpr int kDelimiter = 9;
constexpr int kAggregate = 24;
constexpr int kPart = 28;
constexpr std::uint8_t kFirstPart = 0x80;
constexpr std::uint8_t kLastPart = 0x40;

// Each unit leaves in a packet of its own, so a frame of tiny ones would multiply an output's work. This
// allows a slice for each row of macroblocks, or for each 200 bytes.
std::size_t most_units(const Format& format) {
  return 32 + format.height / 16 + format.max_frame_bytes() / 200;
}

int type_of(Bytes unit) { return unit[0] & 0x1F; }
bool is_unit(Bytes unit) {
  return !unit.empty() && unit[0] < 0x80 && type_of(unit) != 0 && type_of(unit) < kAggregate;
}

// The fields after a NAL unit's first byte. Past the end they read as 0, and it has failed.
class BitReader {
 public:
  explicit BitReader(Bytes unit) : rest_(unit.subspan(1)) {}

  bool failed() const { return failed_; }

  std::uint32_t bits(int count) {
    std::uint32_t value = 0;
    while (count-- > 0) value = value << 1 | (flag() ? 1 : 0);
    return value;
  }

  bool flag() {
    if (left_ == 0) next_byte();
    return (byte_ >> --left_ & 1) != 0;
  }

  // ue(v) and se(v), of clause 9.1.
  std::uint32_t number() {
    int zeros = 0;
    while (!flag() && !failed_) failed_ = ++zeros == 32;
    return failed_ ? 0 : (1U << zeros) - 1 + bits(zeros);
  }
  std::int64_t signed_number() {
    const std::int64_t code = number();
    return code % 2 != 0 ? (code + 1) / 2 : -code / 2;
  }

 private:
  void next_byte() {
    if (zeros_ >= 2 && !rest_.empty() && rest_[0] == 3) {
      rest_ = rest_.subspan(1);
      zeros_ = 0;
    }
    failed_ |= rest_.empty();
    byte_ = rest_.empty() ? 0 : rest_[0];
    rest_ = rest_.subspan(rest_.empty() ? 0 : 1);
    zeros_ = byte_ == 0 ? zeros_ + 1 : 0;
    left_ = 8;
  }

  Bytes rest_;
  std::uint8_t byte_ = 0;
  int left_ = 0;
  int zeros_ = 0;
  bool failed_ = false;
};

// Clause 7.3.2.1.1.1.
void skip_scaling_lists(BitReader& in, int lists) {
  for (int list = 0; list < lists; ++list) {
    if (!in.flag()) continue;
    std::int64_t scale = 8;
    for (int entry = 0; entry < (list < 6 ? 16 : 64) && scale != 0; ++entry)
      scale = (scale + in.signed_number()) & 0xFF;
  }
}

// Returns chroma_format_idc. The three first profiles have only 4:2:0, and none of these fields.
std::uint32_t read_sampling(BitReader& in, std::uint32_t profile) {
  if (profile == 66 || profile == 77 || profile == 88) return 1;
  const std::uint32_t chroma = in.number();
  if (chroma == 3) in.flag();  // separate_colour_plane_flag
  in.number();                 // bit_depth_luma_minus8
  in.number();                 // bit_depth_chroma_minus8
  in.flag();                   // qpprime_y_zero_transform_bypass_flag
  if (in.flag()) skip_scaling_lists(in, chroma == 3 ? 12 : 8);
  return chroma;
}

void skip_picture_order(BitReader& in) {
  in.number();  // log2_max_frame_num_minus4
  const std::uint32_t type = in.number();
  if (type == 0) in.number();
  if (type != 1) return;
  in.flag();
  in.number();
  in.number();
  for (std::uint32_t left = in.number(); left > 0 && !in.failed(); --left) in.number();
}

std::optional<ParameterSets::key_type> key_of(Bytes unit) {
  const int type = type_of(unit);
  if (type != kSps && type != kPps) return std::nullopt;
  BitReader in(unit);
  if (type == kSps) in.bits(24);  // profile and level
  const std::uint32_t id = in.number();
  if (in.failed() || id > (type == kSps ? 31U : 255U)) return std::nullopt;
  return std::pair(type, id);
}

// Of a payload that is not a part. False if it stopped at one that is not sound.
bool each_unit_in_payload(Bytes payload, const auto& visit) {
  if (type_of(payload) != kAggregate) {
    if (is_unit(payload)) visit(payload);
    return is_unit(payload);
  }
  for (Bytes rest = payload.subspan(1); !rest.empty();) {
    if (rest.size() < 2 || get16(rest.data()) > rest.size() - 2) return false;
    const Bytes unit = rest.subspan(2, get16(rest.data()));
    if (!is_unit(unit)) return false;
    visit(unit);
    rest = rest.subspan(2 + unit.size());
  }
  return payload.size() > 1;
}

// Where the bytes after the next 00 00 01 begin.
std::optional<std::size_t> after_start_code(Bytes frame, std::size_t from) {
  for (std::size_t at = from + 2; at < frame.size(); ++at) {
    const void* one = std::memchr(&frame[at], 1, frame.size() - at);
    if (one == nullptr) break;
    at = static_cast<const std::uint8_t*>(one) - frame.data();
    if (frame[at - 1] == 0 && frame[at - 2] == 0) return at + 1;
  }
  return std::nullopt;
}

std::vector<Bytes> units_of(Bytes frame) {
  std::vector<Bytes> units;
  for (std::optional<std::size_t> start = after_start_code(frame, 0); start;) {
    const std::optional<std::size_t> next = after_start_code(frame, *start);
    Bytes unit = frame.subspan(*start, (next ? *next - 3 : frame.size()) - *start);
    while (!unit.empty() && unit.back() == 0) unit = unit.first(unit.size() - 1);  // no unit ends with one
    if (!unit.empty()) units.push_back(unit);
    start = next;
  }
  return units;
}

void append_unit(CodedFrame& frame, Bytes unit) {
  frame.insert(frame.end(), kStartCode.begin(), kStartCode.end());
  frame.insert(frame.end(), unit.begin(), unit.end());
}

std::optional<PayloadFacts> read_payload(Bytes payload) {
  if (payload.empty() || payload[0] >= 0x80) return std::nullopt;
  PayloadFacts facts{.has_picture = false};
  // A slice that starts at the first macroblock has 1 for its first bit.
  const auto note = [&](Bytes unit, bool from_start = true) {
    const int type = type_of(unit);
    const bool opens = type <= kIdrSlice ? unit.size() > 1 && unit[1] >= 0x80 : type <= kDelimiter;
    facts.begins_field |= from_start && opens;
    facts.dependent |= type < kIdrSlice;
    facts.has_picture |= type <= kIdrSlice;
    facts.has_parameter_sets |= type == kSps || type == kPps;
    facts.may_end_field = type <= kIdrSlice || type > kDelimiter;
  };
  if (type_of(payload) != kPart)
    return each_unit_in_payload(payload, note) ? std::optional(facts) : std::nullopt;
  const Bytes part = payload.subspan(1);
  if (part.empty() || type_of(part) == 0 || type_of(part) >= kAggregate) return std::nullopt;
  note(part, (part[0] & kFirstPart) != 0);
  facts.may_end_field &= (part[0] & kLastPart) != 0;
  return facts;
}

// Each is read as it would be in a frame. Otherwise one could hide other units behind a start code, and put
// them unchecked into later frames.
void remember(Bytes payload, ParameterSets& sets) {
  CodedFrame units;
  if (!payload.empty()) each_unit_in_payload(payload, [&](Bytes unit) { append_unit(units, unit); });
  for (const Bytes unit : units_of(units)) {
    if (const auto key = key_of(unit); key && is_unit(unit)) sets[*key].assign(unit.begin(), unit.end());
  }
}

bool join(std::span<const Bytes> payloads, CodedFrame& frame) {
  bool in_unit = false;
  for (const Bytes payload : payloads) {
    if (!read_payload(payload)) return false;
    const bool is_part = type_of(payload) == kPart;
    if (in_unit != (is_part && (payload[1] & kFirstPart) == 0)) return false;
    if (!is_part) {
      each_unit_in_payload(payload, [&](Bytes unit) { append_unit(frame, unit); });
      continue;
    }
    const std::uint8_t header = (payload[0] & 0xE0) | (payload[1] & 0x1F);
    if (!in_unit) append_unit(frame, {&header, 1});
    frame.insert(frame.end(), payload.begin() + 2, payload.end());
    in_unit = (payload[1] & kLastPart) == 0;
  }
  return !in_unit;
}

// Finds the parameter sets that a frame's slices name: its own, or else the stream's.
class SetFinder {
 public:
  explicit SetFinder(const ParameterSets& known) : known_(known) {}

  void add_own(Bytes unit) {
    if (const auto key = key_of(unit)) found_[*key] = unit;
  }

  // Empty if there is none.
  Bytes find(int type, std::uint32_t id) {
    Bytes& unit = found_[{type, id}];
    if (const auto kept = known_.find({type, id}); unit.empty() && kept != known_.end())
      append_unit(type == kSps ? lacked_sps : lacked_pps, unit = kept->second);
    return unit;
  }

  CodedFrame lacked_sps;
  CodedFrame lacked_pps;

 private:
  const ParameterSets& known_;
  std::map<ParameterSets::key_type, Bytes> found_;
};

FrameVerdict check_slice(const Format& format, Bytes slice, SetFinder& sets) {
  BitReader header(slice);
  header.number();  // first_mb_in_slice
  header.number();  // slice_type
  const std::uint32_t pps_id = header.number();
  if (header.failed()) return {FrameFault::malformed};
  const Bytes pps = sets.find(kPps, pps_id);
  if (pps.empty()) return {FrameFault::no_parameter_sets};
  BitReader ids(pps);
  ids.number();
  const Bytes sps = sets.find(kSps, ids.number());
  if (sps.empty()) return {FrameFault::no_parameter_sets};
  const std::optional<PictureSize> size = picture_size(sps);
  if (!size || ids.failed()) return {FrameFault::malformed};
  if (size->width == format.width && size->height == format.height) return {};
  return {FrameFault::other_picture, size->width, size->height, format.depth, format.interlaced};
}

FrameVerdict complete(const Format& format, const ParameterSets& known, CodedFrame& frame) {
  const std::vector<Bytes> units = units_of(frame);
  if (units.size() > most_units(format) || !std::ranges::all_of(units, is_unit))
    return {FrameFault::malformed};
  const auto end_of = [&](Bytes unit) { return unit.data() + unit.size() - frame.data(); };
  SetFinder sets(known);
  std::ptrdiff_t sps_end = 0;
  int slices = 0;
  int first_slices = 0;
  for (const Bytes unit : units) {
    if (type_of(unit) < kIdrSlice) return {FrameFault::dependent};
    if (type_of(unit) != kIdrSlice) {
      sets.add_own(unit);
      if (slices == 0 && type_of(unit) == kSps) sps_end = end_of(unit);
      continue;
    }
    if (const FrameVerdict verdict = check_slice(format, unit, sets); verdict.fault != FrameFault::none)
      return verdict;
    ++slices;
    first_slices += unit[1] >> 7;
  }
  if (first_slices != 1) return {FrameFault::malformed};  // part of a picture, or several

  // A PPS must follow its SPS, and a delimiter must come first (clause 7.4.1.2.3).
  const std::ptrdiff_t front = type_of(units.front()) == kDelimiter ? end_of(units.front()) : 0;
  frame.insert(frame.begin() + std::max(front, sps_end), sets.lacked_pps.begin(), sets.lacked_pps.end());
  frame.insert(frame.begin() + front, sets.lacked_sps.begin(), sets.lacked_sps.end());
  return {};
}

void cut(const Format& /*format*/, FrameNumber /*number*/, Bytes frame, std::vector<Fragment>& fragments) {
  for (const Bytes unit : units_of(frame)) {
    if (unit.size() <= kFragmentBytes + 1) {  // one part may not be both first and last
      fragments.push_back({.body = unit});
      continue;
    }
    for (std::size_t at = 1; at < unit.size(); at += kFragmentBytes) {
      const Bytes body = unit.subspan(at, std::min(kFragmentBytes, unit.size() - at));
      const int ends = (at == 1 ? kFirstPart : 0) | (at + body.size() == unit.size() ? kLastPart : 0);
      fragments.push_back({.header = {static_cast<std::uint8_t>((unit[0] & 0xE0) | kPart),
                                      static_cast<std::uint8_t>(ends | type_of(unit))},
                           .header_bytes = 2,
                           .body = body});
    }
  }
  if (!fragments.empty()) fragments.back().ends_field = true;
}

}  // namespace

// Clauses 7.3.2.1.1 and 7.4.2.1.1.
std::optional<PictureSize> picture_size(Bytes unit) {
  if (!is_unit(unit) || type_of(unit) != kSps) return std::nullopt;
  BitReader in(unit);
  const std::uint32_t profile = in.bits(24) >> 16;
  in.number();  // its id
  const std::uint32_t chroma = read_sampling(in, profile);
  skip_picture_order(in);
  in.number();  // max_num_ref_frames
  in.flag();    // gaps_in_frame_num_value_allowed_flag
  std::int64_t width = 16 * (in.number() + std::int64_t{1});
  std::int64_t height = 16 * (in.number() + std::int64_t{1});
  const std::int64_t fields = in.flag() ? 1 : 2;
  in.bits(fields == 2 ? 2 : 1);  // mb_adaptive_frame_field_flag, direct_8x8_inference_flag
  if (in.flag()) {
    const auto both_sides = [&] { return std::int64_t{in.number()} + in.number(); };
    width -= both_sides() * (chroma == 1 || chroma == 2 ? 2 : 1);
    height -= both_sides() * (chroma == 1 ? 2 : 1);
  }
  height *= fields;
  if (in.failed() || std::min(width, height) <= 0 || std::max(width, height) > 0xFFFF) return std::nullopt;
  return PictureSize{static_cast<std::uint32_t>(width), static_cast<std::uint32_t>(height)};
}

// The short payloads are a frame's headers, and the end of each of its slices.
const CodecOperations kOperations{read_payload, remember, join, complete, cut, 40};

}  // namespace fabric::wire::h264
