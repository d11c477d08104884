// The input is a byte that chooses the format, and then RTP payloads, each behind its length.
// Their first bytes also serve a synchroniser as timestamps.
#include <algorithm>

#include "gateway/plain_rtp.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  if (size == 0) return 0;
  av_log_set_level(AV_LOG_QUIET);
  const Format format{.width = 4,
                      .height = 2,
                      .depth = (data[0] & 1) != 0 ? 10U : 8U,
                      .codec = (data[0] & 2) != 0 ? Codec::h264 : Codec::raw,
                      .channels = 1,
                      .sample_bytes = (data[0] & 4) != 0 ? 3U : 2U};
  gateway::Synchroniser synchroniser({2}, 100);
  gateway::Payloads payloads;
  double now = 0;
  try {
    for (Bytes rest(data + 1, size - 1); !rest.empty() && rest.size() > rest[0];
         rest = rest.subspan(1 + rest[0])) {
      const Bytes payload = rest.subspan(1, rest[0]);
      payloads.emplace_back(payload.begin(), payload.end());
      if (payload.size() < 6 || payload.size() % 6 != 0) continue;
      const double time = static_cast<std::int32_t>(wire::get32(payload.data())) >> payload[4] % 32;
      synchroniser.add_picture(now, time, gateway::new_frame());
      synchroniser.add_sound(now, time, {0, payload[5] % 2U, 1}, gateway::read_samples(format, payload));
      synchroniser.play(now += payload[5], 16);
    }
    gateway::PictureReader(format).read(payloads, 0, [](const gateway::Frame&) {});
  } catch (const std::runtime_error&) {
    return 0;  // refused
  }
  return 0;
}
