// The input is a byte that chooses the format, and then RTP payloads, each behind its flags and its length.
// Whatever frame is let in must come back unchanged from being sent out and taken in again.
#include <algorithm>
#include <cstdlib>

#include "node/edge/coded_buffer.h"

namespace {

using namespace fabric;

void send_and_take_back(const Format& format, Bytes frame) {
  const wire::CodecOperations& codec = wire::operations_of(format);
  std::vector<wire::Fragment> fragments;
  codec.cut(format, {}, frame, fragments);
  std::vector<wire::CodedFrame> packets;
  for (const wire::Fragment& fragment : fragments) {
    packets.emplace_back(fragment.header.begin(), fragment.header.begin() + fragment.header_bytes);
    packets.back().insert(packets.back().end(), fragment.body.begin(), fragment.body.end());
    if (wire::kRtpHeaderBytes + packets.back().size() > kMaxRtpBytes) std::abort();
  }
  wire::CodedFrame back;
  if (!codec.join(std::vector<Bytes>(packets.begin(), packets.end()), back) ||
      codec.complete(format, {}, back).fault != wire::FrameFault::none)
    std::abort();
  // H.264 may lose the zeros between its units, so it is the payloads that are compared.
  std::vector<wire::Fragment> again;
  codec.cut(format, {}, back, again);
  if (!std::ranges::equal(fragments, again, std::ranges::equal, &wire::Fragment::body, &wire::Fragment::body))
    std::abort();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  const Format format{.rate = {50, 1},
                      .width = 64,
                      .height = 36,
                      .interlaced = (data[0] & 2) != 0,
                      .codec = (data[0] & 1) != 0 ? Codec::h264 : Codec::jpeg_xs,
                      .max_bit_rate = 400'000};
  const Bytes input(data + 1, size - 1);
  if (wire::CodedFrame file(input.begin(), input.end());  // as a black frame
      wire::admit_frame(format, {}, file).fault == wire::FrameFault::none)
    send_and_take_back(format, file);

  edge::CodedBuffer buffer(format, 40ms);
  wire::CodedFrame out(format.max_frame_bytes());
  wire::RtpHeader header;
  std::int64_t index = 0;
  for (Bytes rest = input; rest.size() >= 2 && rest.size() >= 2U + rest[1];
       rest = rest.subspan(2 + rest[1])) {
    header.marker = (rest[0] & 1) != 0;
    header.sequence += 1 + static_cast<std::int8_t>(rest[0]) / 16;
    const wire::CodedFrame payload(rest.begin() + 2, rest.begin() + 2 + rest[1]);
    buffer.store(1800 * index, {header, payload});
    if (const std::size_t bytes = buffer.fetch(index, out))
      send_and_take_back(format, Bytes(out).first(bytes));
    index += rest[0] >> 1 & 1;
  }
  return 0;
}
