#include "gateway/plain_rtp.h"

#include <gtest/gtest.h>

#include "gateway/ancillary.h"
#include "host/runtime/udp_socket.h"

namespace fabric::gateway {
namespace {

TEST(RtpWriter, LeavesOutTheNumbersOfPicturesThatItDrops) {
  const runtime::UdpSocket node(runtime::Address("127.0.0.1", 0));
  Format format{.essence = Essence::video, .rate = {25, 1}, .width = 16, .height = 2};
  format.packets_per_frame = 2;
  DataQueue queue;
  Counts counts;
  const auto writer =
      make_rtp_writer({.video = {"video", format, {"127.0.0.1", node.port()}}}, queue, counts);
  const Frame picture = new_frame();
  picture->width = 16;
  picture->height = 2;
  picture->format = pixels_of(format);
  av_checked(av_frame_get_buffer(picture.get(), 0), "cannot hold a picture");
  for (const std::int64_t number : {1000, 1001, 1005}) writer->put_picture(FrameNumber{number}, picture);

  std::vector<int> numbers;
  std::vector<std::uint8_t> buffer(runtime::kMaxReceiveBytes);
  while (const auto received = runtime::receive_from(node.descriptor(), buffer)) {
    for (std::size_t at = 0; at < received->bytes.size(); at += received->segment)
      numbers.push_back(wire::get16(&received->bytes[at + 2]));
  }
  EXPECT_EQ(numbers, (std::vector{0, 1, 2, 3, 10, 11}));
}

}  // namespace
}  // namespace fabric::gateway
