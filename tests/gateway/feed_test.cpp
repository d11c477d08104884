// Transport streams that ffmpeg makes are read and played in virtual time.
extern "C" {
#include <libavutil/crc.h>
}

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <complex>
#include <cstdio>
#include <numbers>

#include "gateway/feed_choice.h"
#include "gateway/tables.h"
#include "gateway/transport_stream.h"

namespace fabric::gateway {
namespace {

using Stream = std::string;
using Heard = std::vector<std::string>;

constexpr int kSamples = 1920;  // of a frame
constexpr int kPacketsPerSecond = 4000;
constexpr int kFirstTrack = 0x101;  // ffmpeg's PID

struct Clip {
  std::vector<std::vector<int>> tracks;  // the tone of each channel, in hertz
  std::string options = {};
  double start = 0;
  int seconds = 4;
  std::string picture = "color=gray:s=64x64:r=25";
  double peak = 0.5;
};

Stream make(const Clip& clip) {
  std::string inputs = "-f lavfi -i " + clip.picture, maps = "-map 0";
  for (std::size_t at = 0; at < clip.tracks.size(); ++at) {
    std::string tones;
    for (const int hertz : clip.tracks[at])
      tones += fmt::format("{}{}*sin(2*PI*{}*t)", tones.empty() ? "" : "|", clip.peak, hertz);
    inputs += fmt::format(" -f lavfi -i 'aevalsrc={}:s=48000'", tones);
    maps += fmt::format(" -map {}", at + 1);
  }
  const std::string command = fmt::format(
      "ffmpeg -nostdin -v error {} {} -t {} -c:v libx264 -preset ultrafast -threads 1 -g 25 -c:a ac3 "
      "-output_ts_offset {} -muxrate {} {} -f mpegts -",
      inputs, maps, clip.seconds, 10 + clip.start, 8 * kTsBytes * kPacketsPerSecond, clip.options);
  FILE* made = popen(command.c_str(), "r");  // NOLINT(cert-env33-c)
  Stream stream;
  for (int byte = 0; (byte = std::fgetc(made)) != EOF;) stream += static_cast<char>(byte);
  EXPECT_EQ(pclose(made), 0) << command;
  while (std::ssize(stream) < std::int64_t{clip.seconds} * kPacketsPerSecond * kTsBytes)
    stream += "\x47\x1F\xFF\x10" + std::string(kTsBytes - 4, 0);
  return stream;
}

// The PID's packets become padding, between those seconds.
Stream without(Stream stream, int pid, double from = 0, double to = 1000) {
  for (std::size_t at = 0; at < stream.size(); at += kTsBytes) {
    const double time = static_cast<double>(at) / kTsBytes / kPacketsPerSecond;
    if (((stream[at + 1] & 0x1F) << 8 | (stream[at + 2] & 0xFF)) == pid && time >= from && time < to)
      stream.replace(at + 1, 2, "\x1F\xFF");
  }
  return stream;
}

// The tones in one channel of a frame, such as "300+400".
std::string tones_in(std::span<const float> sound, std::size_t channel) {
  std::string tones;
  for (int hertz = 100; hertz < 1000; hertz += 100) {
    std::complex<double> sum;
    for (std::size_t i = 0; i < kSamples; ++i)
      sum += static_cast<double>(sound[i * (sound.size() / kSamples) + channel]) *
             std::polar(1.0, 2 * std::numbers::pi * hertz * static_cast<double>(i) / kSampleRate);
    if (std::abs(sum) > 0.02 * kSamples) tones += fmt::format("{}{}", tones.empty() ? "" : "+", hertz);
  }
  return tones.empty() ? "-" : tones;
}

class Feed {
 public:
  Feed(const Stream& stream, const std::vector<std::uint32_t>& channels, std::uint32_t side = 64) {
    av_log_set_level(AV_LOG_QUIET);
    GatewayLevels levels{{.format = {.width = side, .height = side}}};
    for (const std::uint32_t count : channels) levels.audio.push_back({.format = {.channels = count}});
    Synchroniser synchroniser(levels.channels(), 8640, levels.has_video());
    std::size_t sent = 0;
    const auto now = [&] { return static_cast<double>(sent) / kTsBytes / kPacketsPerSecond * kSampleRate; };
    const auto receive = [&](MutableBytes out) {
      for (double next = 0; (next = kSamples * static_cast<double>(frames.size())) < now();)
        frames.push_back(synchroniser.play(next, kSamples));
      const std::size_t size =
          stream.copy(reinterpret_cast<char*>(out.data()), std::size_t{7} * kTsBytes, sent);
      sent += size;
      return size;
    };
    Counts counts;
    read_feed(receive, levels,
              {[&](double time, Frame picture) { synchroniser.add_picture(now(), time, std::move(picture)); },
               [&](double time, TrackPlace place, std::span<const float> sound) {
                 synchroniser.add_sound(now(), time, place, sound);
               },
               [&](Claims claims) { synchroniser.expect(std::move(claims)); }},
              counts);
  }

  const Synchroniser::Played& at(double seconds) const { return frames.at(std::lround(seconds * 25)); }

  // Each level's tones by channel, or why it is not sent.
  Heard heard(double seconds) const {
    const Synchroniser::Played& frame = at(seconds);
    Heard levels(frame.sound.size());
    for (std::size_t level = 0; level < levels.size(); ++level) {
      if (frame.faults.contains(level)) levels[level] = frame.faults.at(level);
      for (std::size_t channel = 0; channel < frame.sound[level].size() / kSamples; ++channel)
        levels[level] += (channel > 0 ? " " : "") + tones_in(frame.sound[level], channel);
    }
    return levels;
  }

  // Frames in which the first level is sent with nothing in it.
  std::int64_t silences() const {
    return std::ranges::count_if(frames, [](const Synchroniser::Played& frame) {
      return !frame.sound.empty() && !frame.sound[0].empty() && std::ranges::max(frame.sound[0]) < 1e-6;
    });
  }

  std::vector<Synchroniser::Played> frames;
};

TEST(Feed, PlaysOnWhenItsCodecsOrPidsChange) {
  const Stream before = make({{{300, 400}}, "-c:a aac"});
  for (const char* change :
       {"-c:a mp2", "-c:a libopus", "-c:a aac -mpegts_flags latm", "-mpegts_flags system_b -ar 44100",
        "-mpegts_service_id 5 -mpegts_pmt_start_pid 0x300 -mpegts_start_pid 0x400",
        "-c:a mp2 -tables_version 1", "-c:a aac -streamid 1:0x200",
        "-c:a aac -streamid 0:0x101 -streamid 1:0x100",
        "-c:a aac -c:v libx265 -x265-params log-level=none:pools=1"}) {
    SCOPED_TRACE(change);
    const Feed feed(before + make({{{500, 600}}, change, 4}), {2});
    EXPECT_EQ(feed.heard(3), Heard{"300 400"});
    EXPECT_EQ(feed.heard(7.5), Heard{"500 600"});
    EXPECT_TRUE(feed.at(7.5).picture);
    EXPECT_EQ(feed.silences(), 0);
  }
}

TEST(Feed, ATrackThatCannotPlayIsNamedAndKeepsItsPlace) {
  const Clip two{{{300, 400}, {500, 600}}};
  const Stream whole = make(two);
  const std::pair<Stream, std::string> rows[] = {
      {make({two.tracks, "-c:a:0 eac3"}), "track 1 is eac3, which it does not decode"},
      {whole + make({two.tracks, "-c:a:0 eac3", 4}), "track 1 is eac3, which it does not decode"},
      {make({two.tracks, "-c:a:0 pcm_s16be -metadata:s:a:0 language=eng"}),
       "track 1 is of a codec, which it does not decode"},
      {without(whole, kFirstTrack), "track 1 is listed, but is not sent"},
      {without(whole, kFirstTrack, 1.5), "track 1 has stopped, or has a gap"},
      {whole + make({{{500, 600}}, "-streamid 1:0x102", 4}), "track 1 has left the feed's tables"}};
  for (const auto& [stream, fault] : rows) {
    const Feed feed(stream, {2, 2});
    EXPECT_EQ(feed.heard(static_cast<double>(feed.frames.size()) / 25 - 0.5), (Heard{fault, "500 600"}));
    EXPECT_EQ(feed.silences(), 0) << fault;
  }
}

TEST(Feed, SoundThatIsStampedFarFromItsPictureIsNamed) {
  Stream stream = make({{{300, 400}}});
  const Stream later = make({.tracks = {{300, 400}}, .start = 360});
  const Stream marked = without(stream, kFirstTrack);
  for (std::size_t at = 0; at < std::min(stream.size(), later.size()); at += kTsBytes) {
    if (marked[at + 2] != stream[at + 2]) stream.replace(at, kTsBytes, later, at, kTsBytes);
  }
  const Feed feed(stream, {2});
  EXPECT_TRUE(feed.at(3).picture);
  EXPECT_EQ(feed.heard(3), Heard{"track 1 has timestamps that are far from the picture's"});
  EXPECT_EQ(feed.silences(), 0);
}

TEST(Feed, AGapInATrackIsNotFilledWithSilence) {
  const Feed feed(without(make({{{300, 400}}}), kFirstTrack, 1.5, 2), {2});
  EXPECT_EQ(feed.silences(), 0);
  EXPECT_EQ(feed.heard(3.5), Heard{"300 400"});
}

TEST(Feed, ChannelsThatHaveNoTrackAreSilent) {
  EXPECT_EQ(Feed(make({}), {2}).heard(3), Heard{"- -"});
  EXPECT_EQ(Feed(make({{{300, 400}}}), {4, 1}).heard(3), (Heard{"300 400 - -", "-"}));
}

TEST(Feed, CommentaryKeepsItsChannelsThroughAStereoBreak) {
  const Feed feed(
      make({{{200, 300, 400, 100, 500, 600}, {700, 800}}}) + make({{{200, 300}, {700, 800}}, "", 4}), {8});
  EXPECT_EQ(feed.heard(3), Heard{"200 300 400 100 500 600 700 800"});
  EXPECT_EQ(feed.heard(7.5), Heard{"200 300 - - - - 700 800"});
}

TEST(Feed, PlaysAtOnePictureASecond) {
  const Feed feed(make({{{300, 400}}, "-g 2 -tune zerolatency", 0, 12, "color=gray:s=64x64:r=1"}), {2});
  EXPECT_TRUE(feed.at(11).picture);
  EXPECT_EQ(feed.heard(11), Heard{"300 400"});
}

TEST(Feed, AMixDownDoesNotClip) {
  const Feed feed(make({.tracks = {std::vector(6, 300)}, .peak = 0.9}), {2});
  EXPECT_THAT(std::ranges::max(feed.at(3).sound.at(0)), testing::FloatNear(0.9F, 0.05F));
}

TEST(Feed, AesPairsAreNotMixed) {
  const Feed feed(make({{{300, 400, 500, 600}}, "-c:a s302m -strict -2 -sample_fmt s16"}), {2});
  EXPECT_EQ(feed.heard(3), Heard{"300 400"});
}

TEST(Feed, SoundThatIsListedAsBareDataKeepsItsPlace) {
  const Feed feed(make({{{300, 400}, {500, 600}}, "-c:a:0 pcm_s16be"}), {2, 2});
  ASSERT_TRUE(feed.at(3).picture);
  EXPECT_EQ(feed.heard(3)[1], "500 600") << "the second track has moved";
}

TEST(Feed, HevcFieldsFillTheFrame) {
  const Feed feed(make({.options = "-c:v libx265 -x265-params log-level=none:pools=1:interlace=tff",
                        .picture = "color=white:s=128x64:r=50"}),
                  {});
  ASSERT_TRUE(feed.at(3).picture);
  EXPECT_GT(feed.at(3).picture->data[0][1], 200) << "the top is black";
}

TEST(Feed, AShortStepOfTimestampsCostsFewPictures) {
  const Feed feed(make({}) + make({.start = 6.5}), {});
  ASSERT_TRUE(feed.at(3).picture);
  EXPECT_LE(std::ranges::count(std::span(feed.frames).subspan(75), nullptr, &Synchroniser::Played::picture),
            5)
      << "pictures are missing";
}

TEST(Feed, AShortStepDelaysNothing) {
  for (const double step : {0.4, 1.0, 2.5}) {
    const Feed feed(make({{{300, 400}}}) + make({{{500, 600}}, "", 4 + step}), {2});
    EXPECT_EQ(feed.heard(4.7), Heard{"500 600"}) << step;
    EXPECT_EQ(feed.silences(), 0);
  }
}

TEST(Feed, HevcFieldsFillTheFrameInEitherOrder) {
  for (const std::string order : {"tff", "bff"}) {
    const std::string fields = fmt::format(
        "\"color=s=64x32:r=50,geq=lum='if(eq(mod(N,2),{}),235,100)':cb=128:cr=128\"", order == "tff" ? 0 : 1);
    const Feed feed(make({.options = "-c:v libx265 -x265-params log-level=none:pools=1:interlace=" + order,
                          .picture = fields}),
                    {});
    const Frame picture = feed.at(3).picture;
    ASSERT_TRUE(picture);
    EXPECT_GT(picture->data[0][1], 90) << order;
    EXPECT_GT(picture->data[0][63 * picture->linesize[0] + 1], 90) << order;
  }
}

TEST(Feed, SoundPlaysAloneForASourceWithNoPicture) {
  const Clip alone{{{300, 400}}, "-map -0"};
  EXPECT_EQ(Feed(make(alone), {2}, 0).heard(3), Heard{"300 400"});
  EXPECT_EQ(Feed(make({alone.tracks}), {2}, 0).heard(3), Heard{"300 400"});
  EXPECT_EQ(Feed(make(alone) + make({{{500, 600}}, "-map -0", 500}), {2}, 0).heard(4.7), Heard{"500 600"});
}

TEST(FeedChoice, TheBackupCoversAnOutageAndIsLeftOnlyOnceTheMainHasProvedItself) {
  const Stream whole = make({.tracks = {{300, 400}}, .seconds = 18});
  const Feed main(without(without(whole, kFirstTrack, 3, 5), kFirstTrack - 1, 3, 5), {2}), backup(whole, {2});
  FeedChoice choice;
  std::vector<double> changes;
  int spoilt = 0;
  for (std::size_t frame = 0; frame < 440; ++frame) {
    const bool takes_backup = choice.takes_backup(main.frames[frame], backup.frames[frame], 40ms);
    if (takes_backup != (changes.size() % 2 == 1)) changes.push_back(static_cast<double>(frame) / 25);
    const Synchroniser::Played& played = (takes_backup ? backup : main).frames[frame];
    spoilt += frame > 50 && (!played.picture || played.frozen || !played.faults.empty()) ? 1 : 0;
  }
  EXPECT_THAT(changes, testing::ElementsAre(testing::DoubleNear(3.6, 0.6), testing::DoubleNear(16, 1)));
  EXPECT_LE(spoilt, 2);
}

TEST(FeedChoice, AMainWithNoSoundTrackNeverTakesOverFromABackupWithOne) {
  const Feed main(make({.seconds = 14}), {2}), backup(make({.tracks = {{300, 400}}, .seconds = 14}), {2});
  FeedChoice choice;
  for (std::size_t frame = 0; frame < 330; ++frame) {
    const bool takes_backup = choice.takes_backup(main.frames[frame], backup.frames[frame], 40ms);
    ASSERT_TRUE(frame < 50 || (takes_backup && main.frames[frame].picture)) << frame;
  }
}

// A programme's map that lists private data on PID 0x101.
std::vector<std::uint8_t> map_packet(std::initializer_list<std::uint8_t> descriptors) {
  const auto size = static_cast<std::uint8_t>(descriptors.size());
  const auto length = static_cast<std::uint8_t>(18 + size);
  std::vector<std::uint8_t> packet{kTsSync, 0x50, 0,    0x10, 0,    2, 0xB0, length, 0, 1,    0xC1,
                                   0,       0,    0xE1, 0,    0xF0, 0, 6,    0xE1,   1, 0xF0, size};
  std::ranges::copy(descriptors, std::back_inserter(packet));
  const std::uint32_t crc =
      av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, &packet[5], packet.size() - 5);
  for (int shift = 0; shift < 32; shift += 8) packet.push_back(crc >> shift);
  packet.resize(kTsBytes, 0xFF);
  return packet;
}

TEST(Tables, KnowAc4ForSoundAndBelieveNoDamagedMap) {
  Tables tables;
  for (const std::uint8_t byte : map_packet({0x7F, 1, 0x15})) tables.take({&byte, 1});
  EXPECT_TRUE(tables.is_sound(1, kFirstTrack));
  std::vector<std::uint8_t> subtitles = map_packet({0x7F, 1, 0x20}), damaged = subtitles;
  damaged[25] ^= 1;
  tables.take(damaged);
  EXPECT_THAT(tables.recoded(), testing::IsEmpty());
  tables.take(subtitles);
  EXPECT_FALSE(tables.is_sound(1, kFirstTrack));
  EXPECT_THAT(tables.recoded(), testing::ElementsAre(1));
}

TEST(Tables, ALanguageMeansSoundUnlessTheDataIsNamed) {
  Tables tables;
  tables.take(map_packet({0x52, 1, 7, 0x0A, 4, 'e', 'n', 'g', 0}));
  EXPECT_TRUE(tables.is_sound(1, kFirstTrack));
  tables.take(map_packet({0x0A, 4, 'e', 'n', 'g', 0, 0x56, 0}));  // teletext
  EXPECT_FALSE(tables.is_sound(1, kFirstTrack));
}

}  // namespace
}  // namespace fabric::gateway
