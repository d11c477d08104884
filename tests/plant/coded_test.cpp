// Compressed pictures in the plant file and in SDP.
#include "plant/coded.h"

#include <gmock/gmock.h>

#include "plant/sdp.h"
#include "plant/timing.h"
#include "tests/plant/small_plant.h"

namespace fabric::coded {
namespace {

using testing::HasSubstr;
using namespace std::string_view_literals;

constexpr const char* kFormat =
    "formats.v = { codec = 'h264', width = 16, height = 16, max_bit_rate = '1Mbit/s' }\n";

// One grey macroblock.
constexpr std::string_view kSps = "\x67\x42\xC0\x34\xDA\x79"sv;
constexpr std::string_view kRest = "\0\0\1\x68\xCE\x38\x80\0\0\1\x65\x88\x84\x93\xC0"sv;

std::string mistake_in(const std::string& rest) try {
  small_plant(kFormat + rest);
  return "";
} catch (const PlantError& error) {
  return error.what();
}

TEST(CodedPlant, MistakesAreNamed) {
  const std::pair<std::string, std::string> cases[] = {
      {"video = { format = 'v', codec = 'h265' }", "jpeg-xs"},
      {"video = { format = 'v', max_bit_rate = '90Gbit/s' }", "to 8000 Mbit/s"},
      {"video = { format = 'v', width = 8192, height = 8192 }", "from 104858 kbit/s"},
      {"video = { format = 'v', height = 15 }", "even width and height"},
      {"video = { format = 'v', packets_per_frame = 9 }", "raw pictures only"},
      {"video = { format = 'v', profile = 'High' }", "JPEG XS only"},
      {"video = { format = 'v', codec = 'jpeg-xs', profile = 'a; b' }", "as an SDP does"},
      {"video.max_bit_rate = '1Mbit/s'", "state a codec"},
      {"video = 'v', signal = 'bars'", "no encoder"}};
  for (const auto& [keys, cause] : cases)
    EXPECT_THAT(mistake_in("source = [{ name = 'a', " + keys + " }]"), HasSubstr(cause));
  EXPECT_THAT(mistake_in("source = [{ name = 'a', video = { format = 'v', max_bit_rate = '2Mbit/s' } }]\n"
                         "destination = [{ name = 'b', video = 'v', route = 'a' }]"),
              HasSubstr(R"(up to 2 Mbit/s, but "b" takes 16x16p50 H.264 up to 1 Mbit/s)"));
}

TEST(CodedPlant, ABlackFrameTravelsWithThePlantFileAndIsChecked) {
  PlantText text = small_plant(kFormat).edition.text;
  text.toml += "destination = [{ name = 'b', video = { format = 'v', black_frame = 'black' } }]";
  const std::string frame = std::string("\0\0\1"sv).append(kSps).append(kRest);
  text.files["black"] = to_base64(frame);
  const Plant plant = parse_plant(text, 0);
  const Bytes black = plant.destinations[0].levels[0].black_frame;
  EXPECT_EQ(std::string(black.begin(), black.end()), frame);
  text.files["black"] = to_base64(kRest);
  EXPECT_THAT([&] { parse_plant(text, 0); },
              testing::ThrowsMessage<PlantError>(HasSubstr("not one whole H.264 frame")));
}

TEST(CodedPlant, LinksReserveTheCompressedRate) {
  for (const std::int64_t rate : {23'000'000, 100'000'000, 207'000'000}) {
    const Format format{
        .rate = {50, 1}, .width = 1920, .height = 1080, .codec = Codec::h264, .max_bit_rate = rate};
    EXPECT_GT(trunk_bit_rate(format), rate * 104 / 100);
    EXPECT_LT(trunk_bit_rate(format), rate * 107 / 100);
  }
}

TEST(CodedSdp, WhatIsWrittenReadsBack) {
  for (const Codec codec : {Codec::jpeg_xs, Codec::h264}) {
    SdpStream stream{{.rate = {25, 1},
                      .width = 1920,
                      .height = 1080,
                      .interlaced = true,
                      .codec = codec,
                      .max_bit_rate = 70'000'000},
                     {"239.1.1.1", 5004, 96},
                     "video"};
    if (codec == Codec::jpeg_xs) stream.colour.coding = {{"profile", "High444.12"}, {"level", "2k-1"}};
    const std::string text = write_sdp({"a", 1, "127.0.0.1", "localmac=02-00-00-00-00-01"}, {&stream, 1});
    EXPECT_THAT(text, HasSubstr("/32\r\nb=AS:72200\r\na="));
    const SdpMedia media = parse_sdp(text).at(0);
    EXPECT_TRUE(can_feed(format_offered(media, stream.format), stream.format));
    EXPECT_EQ(colorimetry_of(media), stream.colour);
    stream.format.max_bit_rate = 50'000'000;
    EXPECT_FALSE(can_feed(format_offered(media, stream.format), stream.format));
  }
}

TEST(CodedSdp, AnH264SizeComesFromItsParameterSetsOrIsLeftOpen) {
  const auto with = [](const std::string& parameters) {
    return parse_sdp("v=0\nc=IN IP4 127.0.0.1\nm=video 5004 RTP/AVP 96\na=rtpmap:96 H264/90000\na=fmtp:96 " +
                     parameters)
        .at(0);
  };
  const Format level{.rate = {50, 1}, .width = 64, .height = 36, .codec = Codec::h264};
  EXPECT_TRUE(can_feed(format_offered(with("packetization-mode=1"), level), level));
  EXPECT_EQ(format_offered(with("sprop-parameter-sets=" + to_base64(kSps)), level).width, 16);
  EXPECT_THROW(format_of(with("packetization-mode=2"), {}), SdpError);
  EXPECT_THROW(format_of(with("width=2; height=2; sprop-parameter-sets=?"), {}), SdpError);
}

}  // namespace
}  // namespace fabric::coded
