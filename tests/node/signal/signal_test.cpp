#include <gmock/gmock.h>

#include <set>

#include "lab/judge/decode.h"
#include "node/signal/generator.h"
#include "node/signal/timecode.h"
#include "plant/timing.h"

namespace fabric {
namespace {

using Buffer = std::vector<std::uint8_t>;

constexpr FrameNumber kFrame{89'950'000'037};
constexpr SampleNumber kSample{86'352'000'000'000};
constexpr TrueTime kCaptured{1'799'000'000'123'456'789ns};

// Two sources, so that the flow made is not number zero.
std::unique_ptr<Input> generator(const Format& format, Signal signal, FlowId flow = 1) {
  Plant plant;
  plant.sources = {{.name = "cam1", .flows = {0}}, {.name = "cam2", .flows = {1}}};
  plant.flows.edit() = {{.format = format}, {.format = format}};
  plant.flow_sources = {0, 1};
  return make_generator(plant, flow, signal);
}

template <class Decode>
void expect_every_byte_checked(Buffer bytes, std::size_t from, const Decode& decode) {
  ASSERT_TRUE(decode(bytes));
  for (std::size_t i = from; i < bytes.size(); ++i) {
    bytes[i] ^= 1 << i % 8;
    EXPECT_FALSE(decode(bytes)) << "byte " << i;
    bytes[i] ^= 1 << i % 8;
  }
}

TEST(TestSignal, ACompressedPictureNamesItselfAndEveryByteCounts) {
  for (const int kind : {0, 1, 2}) {
    const Format format{.rate = {50, 1},
                        .width = 64,
                        .height = 36,
                        .interlaced = kind == 2,
                        .codec = kind == 0 ? Codec::h264 : Codec::jpeg_xs,
                        .max_bit_rate = 400'000};
    const auto decode = [&](Bytes bytes) { return lab::decode_coded(bytes, format); };
    std::set<std::size_t> sizes;
    for (FrameNumber frame = kFrame; frame < kFrame + 10; ++frame) {
      Buffer picture(format.max_frame_bytes());
      picture.resize(generator(format, Signal::test)->picture(frame, kCaptured, picture));
      sizes.insert(picture.size());
      const auto reading = decode(picture).value_or(lab::Reading{});
      EXPECT_EQ(reading.identity, 1U << 8);
      EXPECT_EQ(reading.position, frame.value);
      EXPECT_EQ(reading.captured, kCaptured);
      expect_every_byte_checked(picture, 0, decode);
      for (std::size_t size = 0; size < picture.size(); ++size)
        EXPECT_FALSE(decode(Bytes(picture).first(size)));
    }
    EXPECT_EQ(sizes.size() > 1, format.codec == Codec::h264);
    EXPECT_LE(*sizes.rbegin(), format.rated_frame_bytes());
  }
}

TEST(TestSignal, ACompressedPictureMayBeHandedOverAfterAnyPacket) {
  for (int draw = 0; draw < 3600; ++draw) {
    const Format format{.rate = {50, 1},
                        .width = 32,
                        .height = 16,
                        .interlaced = draw % 3 == 2,
                        .codec = draw % 3 == 0 ? Codec::h264 : Codec::jpeg_xs,
                        .max_bit_rate = 400'000 + 333 * draw};
    const auto picture = [&](TrueTime captured) {
      Buffer bytes(format.max_frame_bytes());
      bytes.resize(generator(format, Signal::test)->picture(kFrame + draw, captured, bytes));
      return bytes;
    };
    const Buffer old = picture(kCaptured);
    Buffer mixed = picture(kCaptured + 1ns);
    ASSERT_EQ(mixed.size(), old.size());
    ASSERT_GT(old.size(), format.rated_frame_bytes() / 3);
    const std::size_t packets = packets_per_frame(format);
    const std::size_t packet = (kFrameLengthBytes + old.size() + packets - 1) / packets;
    for (std::size_t sent = packet - kFrameLengthBytes; sent < old.size(); sent += packet) {
      std::copy_n(old.begin(), sent, mixed.begin());
      ASSERT_TRUE(lab::decode_coded(mixed, format)) << "draw " << draw << ", byte " << sent;
    }
  }
}

TEST(TestSignal, APictureNamesItselfAndEveryByteCounts) {
  for (const std::size_t size : {1152, 1445}) {
    Buffer picture(size);
    generator({}, Signal::test)->picture(kFrame, kCaptured, picture);
    const auto reading = lab::decode_picture(picture).value_or(lab::Reading{});
    EXPECT_EQ(reading.identity, 1U << 8);
    EXPECT_EQ(reading.position, kFrame.value);
    EXPECT_EQ(reading.captured, kCaptured);
    expect_every_byte_checked(picture, 0, lab::decode_picture);
  }
}

Buffer test_audio(const Format& format, std::int64_t samples) {
  Buffer stream(samples * format.instant_bytes());
  const auto input = generator(format, Signal::test);
  for (std::int64_t at = 0; at < samples; at += format.samples_per_packet) {
    const std::size_t count = std::min<std::int64_t>(format.samples_per_packet, samples - at);
    input->samples(kSample + at, kCaptured + Nanos{at * 62'500 / 3},
                   MutableBytes(stream).subspan(at * format.instant_bytes(), count * format.instant_bytes()));
  }
  return stream;
}

TEST(TestSignal, AudioDecodesFromAnySampleInAnyFormat) {
  for (const auto& [channels, bytes, packet] :
       {std::array{1U, 2U, 48U}, {1, 3, 6}, {2, 3, 192}, {8, 3, 7}, {3, 2, 100}}) {
    const Format format{
        .essence = Essence::audio, .channels = channels, .sample_bytes = bytes, .samples_per_packet = packet};
    const Buffer stream = test_audio(format, 1000);
    for (std::int64_t first = 0; first < 100; ++first) {
      const Bytes frame = Bytes(stream).subspan(first * format.instant_bytes(), 801 * format.instant_bytes());
      const auto reading =
          lab::SampleDecoder().decode(frame, format.instant_bytes(), kSample.value).value_or(lab::Reading{});
      ASSERT_EQ(reading.position, kSample.value + first);
      ASSERT_NEAR((reading.captured - kCaptured).count(), first * 1e9 / 48'000, 3);
      ASSERT_NEAR((reading.captured_by_end - reading.captured).count(), 0, 4);
    }
  }
}

TEST(TestSignal, EveryAudioByteCountsWhereverTheFramesMeet) {
  const Buffer stream = test_audio({.essence = Essence::audio, .channels = 1}, 48 * 6);
  for (std::size_t first = 96; first < 144; ++first) {
    expect_every_byte_checked(stream, 0, [&](Bytes bytes) {
      lab::SampleDecoder decoder;
      return decoder.decode(bytes.first(2 * first), 2, 0) && decoder.decode(bytes.subspan(2 * first), 2, 0);
    });
  }
}

TEST(TestSignal, DataNamesItselfAndEveryByteAfterTheSequenceCounts) {
  Buffer data(kMaxDataBytes);
  data.resize(generator({.essence = Essence::data}, Signal::test)->data(kFrame, kCaptured, data));
  const auto decode = [](Bytes bytes) {
    return lab::decode_data(bytes, 50, kFrame.value + 9, kCaptured + 1s);
  };
  const auto reading = decode(data).value_or(lab::Reading{});
  EXPECT_EQ(data.size(), 60U);
  EXPECT_EQ(reading.identity, 1U << 8);
  EXPECT_EQ(reading.position, kFrame.value);
  EXPECT_EQ(reading.captured, kCaptured);
  expect_every_byte_checked(data, 2, decode);
}

TEST(Bars, TimecodeIsOneAncillaryPacket) {
  Buffer data(kMaxDataBytes);
  data.resize(
      generator({.essence = Essence::data, .rate = {25, 1}}, Signal::bars, 0)->data({37 * 25 + 1}, {}, data));
  ASSERT_EQ(data.size(), 40U);
  Buffer midnight(data.size());
  write_timecode(Timecode(TimeOfDay{0, 1}, {25, 1}), 0, std::nullopt, midnight);
  EXPECT_EQ(data, midnight) << "37 s after midnight TAI";
  // 00:00:00:01 starts with the words 260 260 110 110: DID, SDID, count and the frame's units.
  EXPECT_THAT(Bytes(data).first(17), testing::ElementsAre(0, 0, 0, 32, 1, 0, 0, 0, 0x7F, 0xFF, 0xFF, 0, 0x98,
                                                          0x26, 0x04, 0x41, 0x10));
}

TEST(Bars, EveryFrameOfEverySourceDiffersAtAnySize) {
  for (const auto& [width, height, depth] :
       {std::array{32U, 18U, 8U}, {160, 90, 8}, {320, 180, 10}, {6, 14, 10}}) {
    const Format format{.rate = {25, 1}, .width = width, .height = height, .depth = depth};
    std::set<Buffer> pictures;
    for (const FlowId flow : {0, 1}) {
      for (std::int64_t frame = 0; frame < 50; ++frame) {
        Buffer picture(format.max_frame_bytes());
        ASSERT_TRUE(generator(format, Signal::bars, flow)->picture(kFrame + frame, {}, picture));
        pictures.insert(picture);
      }
    }
    EXPECT_GE(pictures.size(), width >= 160 ? 100U : 2U);
  }
}

TEST(Bars, TheBeepSoundsInExactlyTheFramesThatFlash) {
  const Rate rate{30'000, 1001};
  const Format video{.rate = rate, .width = 64, .height = 36};
  const auto pictures = generator(video, Signal::bars);
  const auto tones = generator({.essence = Essence::audio, .rate = rate, .channels = 1}, Signal::bars);
  int flashes = 0;
  for (FrameNumber frame = kFrame; frame < kFrame + 60; ++frame) {
    Buffer picture(video.max_frame_bytes());
    Buffer sound(2 * (first_sample(frame + 1, rate) - first_sample(frame, rate)));
    pictures->picture(frame, {}, picture);
    tones->samples(first_sample(frame, rate), {}, sound);
    int peak = 0;
    for (std::size_t i = 0; i < sound.size(); i += 2)
      peak = std::max(peak, static_cast<std::int8_t>(sound[i]) * 256);
    const bool flash = picture.back() == 235 && picture[picture.size() - video.row_bytes() + 1] == 235;
    EXPECT_EQ(peak > 4000, flash);
    EXPECT_GT(peak, 500);
    flashes += flash;
  }
  EXPECT_EQ(flashes, 6);
}

}  // namespace
}  // namespace fabric
