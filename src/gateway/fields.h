// Interlaced pictures. Within a gateway every picture is progressive, with one for each field.
#pragma once

#include "gateway/codecs.h"

namespace fabric::gateway {

// The same pictures, with a whole one for each field, and the reverse.
Format as_progressive(Format format);
Format as_interlaced(Format format);

// Pairs the pictures of an HEVC stream that codes each field as one. Its decoder does not say that they are
// fields, so their packets are read for that.
class FieldPairs {
 public:
  void note(const AVPacket& packet);

  // Before its timestamp is changed. A frame is returned as it is, and a first field gives null.
  Frame take(const Frame& picture);

 private:
  std::shared_ptr<AVCodecParserContext> parser_;
  Coder parsed_;
  std::map<std::int64_t, bool> is_top_;  // of the fields that are being decoded, by timestamp
  Frame first_;
};

// Gives `sink` an interlaced picture for each two: the even rows of the first, and the odd rows of the
// second.
std::unique_ptr<Sink> make_interlacer(std::unique_ptr<Sink> sink);

}  // namespace fabric::gateway
