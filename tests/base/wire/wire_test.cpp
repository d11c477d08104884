#include <gtest/gtest.h>

#include <numeric>

#include "base/wire/trunk.h"
#include "base/wire/video.h"

namespace fabric::wire {
namespace {

using Buffer = std::vector<std::uint8_t>;

TEST(Rtp, RoundTripsAHeaderSkipsItsExtensionAndRefusesEveryTruncation) {
  constexpr std::size_t size = 28;
  Buffer bytes(size + 3, 7);
  ASSERT_EQ(write_rtp_header(bytes.data(), {true, 97, 65535, 0xFFFFFFFE, 42}), 12);
  bytes[0] |= 0x10;
  put16(&bytes[14], 3);
  const RtpPacket packet = parse_rtp(bytes).value_or(RtpPacket{});
  EXPECT_TRUE(packet.header.marker);
  EXPECT_EQ(packet.header.payload_type, 97);
  EXPECT_EQ(packet.header.sequence, 65535);
  EXPECT_EQ(packet.header.timestamp, 0xFFFFFFFE);
  EXPECT_EQ(packet.payload.size(), 3);
  for (std::size_t cut = 0; cut < size; ++cut) EXPECT_FALSE(parse_rtp(Bytes(bytes).first(cut)));
}

TEST(Video, PacketsRebuildThePicture) {
  for (const Format& format :
       {Format{.width = 32, .height = 18}, Format{.width = 50, .height = 7, .depth = 10},
        Format{.width = 64, .height = 36, .depth = 10, .interlaced = true}}) {
    Buffer picture(format.max_frame_bytes());
    std::iota(picture.begin(), picture.end(), 0);
    Buffer rebuilt(picture.size());
    const VideoPacker packer(format, 6);
    std::size_t total = 0;
    for (std::size_t packet = 0; packet < 6; ++packet) {
      Buffer payload(kMaxRtpBytes);
      payload.resize(packer.pack(packet, picture, 0, payload.data()));
      EXPECT_FALSE(unpack_video(format, Bytes(payload).first(payload.size() - 1), rebuilt));
      total += unpack_video(format, payload, rebuilt);
      EXPECT_EQ(packer.ends_field(packet), packet == 5 || (format.interlaced && packet == 2));
    }
    EXPECT_EQ(total, picture.size());
    EXPECT_EQ(rebuilt, picture);
  }
}

TEST(Video, ARowOutsideThePictureChangesNothing) {
  const Format format{.width = 2, .height = 2};
  Buffer picture(8);
  const Buffer payload{0, 0, 0, 4, 0, 0, 0x80, 0, 0, 4, 0, 2, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2};
  EXPECT_FALSE(unpack_video(format, payload, picture));
  EXPECT_EQ(picture, Buffer(8));
}

TEST(Video, OnlyAnInterlacedPictureHasASecondField) {
  Buffer picture(8);
  const Buffer payload{0, 0, 0, 4, 0x80, 0, 0, 0, 1, 1, 1, 1};
  EXPECT_FALSE(unpack_video({.width = 2, .height = 2}, payload, picture));
  EXPECT_TRUE(unpack_video({.width = 2, .height = 2, .interlaced = true}, payload, picture));
}

TEST(Trunk, StopsAtALabelThatDoesNotFit) {
  Buffer body(80);
  const wire::Run sent{.stream = 3, .first = 0xF1020304, .packet_bytes = 4, .count = 3, .stamp = {1, 2, 3}};
  write_label(body.data(), sent);
  std::array<wire::Run, most_runs(80)> runs;
  wire::Run* end = runs.data();
  EXPECT_FALSE(read_runs(body, 3, end));
  EXPECT_TRUE(read_runs(body, 4, end));
  ASSERT_EQ(end - runs.data(), 1);
  EXPECT_EQ(std::tie(runs[0].stream, runs[0].first, runs[0].packet_bytes, runs[0].stamp),
            std::tie(sent.stream, sent.first, sent.packet_bytes, sent.stamp));
  EXPECT_EQ(runs[0].bytes().size(), 12);
  write_label(&body[32], {.stream = 1, .packet_bytes = 29, .count = 1});
  EXPECT_FALSE(read_runs(body, 4, end));
  EXPECT_EQ(end - runs.data(), 2);
}

}  // namespace
}  // namespace fabric::wire
