// The plain RTP between a gateway and its node.
#pragma once

#include "base/wire/rtp.h"
#include "gateway/codecs.h"
#include "gateway/counts.h"
#include "plant/gateways.h"

namespace fabric::gateway {

// Sends to a source's inputs. It takes pictures in pixels_of() their format.
std::unique_ptr<Sink> make_rtp_writer(const GatewayLevels& levels, DataQueue& queue, Counts& counts);

// One picture's payloads, in order.
using Payloads = std::vector<std::vector<std::uint8_t>>;

class PictureReader {
 public:
  explicit PictureReader(const Format& format);

  // Throws std::runtime_error unless they make a whole picture.
  void read(const Payloads& payloads, std::int64_t pts, const std::function<void(Frame)>& take);

 private:
  Format format_;
  Coder decoder_;
};

std::vector<float> read_samples(const Format& format, Bytes payload);

}  // namespace fabric::gateway
