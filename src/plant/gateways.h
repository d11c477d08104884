// What the plant file says of gateways. See docs/gateways.md.
#pragma once

#include "plant/plant.h"

namespace fabric {

struct SrtSpec {
  bool listens = false;
  std::string address;
  std::uint16_t port = 0;
  std::string passphrase_file;  // only its name, since the plant's text goes to every process and backup
  std::string stream_id;
  Nanos latency{0};
  Nanos buffer{0};  // of a feed that comes in
  bool hevc = false;
  std::int64_t bit_rate = 0;
  std::size_t callers = 1;   // at a time
  bool full_chroma = false;  // 4:2:2
  bool ten_bits = false;
  bool interlaced = false;

  bool operator==(const SrtSpec&) const = default;
};

// The plain RTP of a source's inputs, or of a destination's outputs.
struct GatewayLevels {
  struct Stream {
    std::string level;
    Format format;
    EdgeAddress edge;

    bool operator==(const Stream&) const = default;
  };
  Stream video;  // if there is none, only its rate is set: that at which sound is passed on
  std::vector<Stream> audio;
  std::string name = {};            // of the source or destination
  std::optional<Stream> data = {};  // for captions and splices

  bool has_video() const { return video.format.width != 0; }
  std::vector<std::size_t> channels() const;  // of each audio level
  bool operator==(const GatewayLevels&) const = default;
};

// It has exactly two of its three ends.
struct GatewaySpec {
  std::string name;
  std::string node;  // its source's, or else its destination's, which reports for it
  std::string host;
  std::optional<GatewayLevels> destination;
  std::optional<GatewayLevels> source;
  std::optional<SrtSpec> srt;
  std::optional<SrtSpec> backup;  // a second feed for its source

  GatewayPlace place() const {
    return {name, node, source ? source->name : "", destination ? destination->name : ""};
  }
  bool operator==(const GatewaySpec&) const = default;
};

// They are read again from the edition's text, so that other processes hold only their places.
std::vector<GatewaySpec> gateways_of(const Plant& plant);

}  // namespace fabric
