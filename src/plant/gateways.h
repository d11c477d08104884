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
  Stream video;
  std::vector<Stream> audio;
  std::string name = {};  // of the source or destination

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

  GatewayPlace place() const {
    return {name, node, source ? source->name : "", destination ? destination->name : ""};
  }
  bool operator==(const GatewaySpec&) const = default;
};

// They are read again from the edition's text, so that other processes hold only their places.
std::vector<GatewaySpec> gateways_of(const Plant& plant);

}  // namespace fabric
