#include "plant/sdp.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string/replace.hpp>

#include "plant/describe.h"
#include "plant/load.h"

namespace fabric {
namespace {

using Change = std::pair<std::string, std::string>;

std::string video_with(const Change& change) {
  return boost::replace_all_copy(
      std::string(
          "v=0\no=- 1 1 IN IP4 127.0.0.1\ns=x\nt=0 0\nm=video 5004 RTP/AVP 96\nc=IN IP4 127.0.0.1\n"
          "a=rtpmap:96 "
          "raw/90000\na=ts-refclk:ptp=IEEE1588-2008:39-A7-94-FF-FE-07-CB-D0:37\na=mediaclk:direct=0\n"
          "a=fmtp:96 sampling=YCbCr-4:2:2; width=64; height=36; exactframerate=60000/1001; depth=10\n"),
      change.first, change.second);
}

std::string meaning(const std::string& sdp) {
  try {
    return describe(format_of(parse_sdp(sdp).front(), {25, 1}));
  } catch (const SdpError& error) {
    return error.what();
  }
}

TEST(Sdp, EverySpellingMeansTheSame) {
  const Change spellings[] = {{"\n", "\r\n"},
                              {"\n", "\n\n"},
                              {"=10\n", "=10"},
                              {"=10\n", "=10;\n"},
                              {"=10\n", "=10; \n"},
                              {"; ", ";"},
                              {":96 ", ":96  "},
                              {"v=0", "\xEF\xBB\xBFv=0"},
                              {"raw", "RAW"},
                              {"A7-94-FF", "a7-94-ff"},
                              {":37", ""},
                              {"IEEE1588-2008:39-A7-94-FF-FE-07-CB-D0:37", "traceable"},
                              {"direct=0", "direct=0 rate=90000"},
                              {"t=0 0\n", "t=0 0\na=ts-refclk:localmac=02-00-00-00-00-01\na=x-unknown\n"},
                              {"AVP 96\n", "AVP 96 97\na=rtpmap:97 H264/90000\n"}};
  for (const Change& change : spellings)
    EXPECT_EQ(meaning(video_with(change)), "64x36p59.94 10-bit") << change.second;
  EXPECT_EQ(meaning(video_with({"exactframerate=60000/1001", "interlace"})), "64x36i25 10-bit");
}

TEST(Sdp, SectionsInheritFromTheSession) {
  const auto media = parse_sdp(
      "v=0\nc=IN IP4 239.0.0.1/32\na=mediaclk:direct=7\nm=audio 5004 RTP/AVP 97\na=rtpmap:97 L24/48000/8\n"
      "a=fmtp:97\na=ptime:0.12\nm=video 5006 RTP/AVP 100\na=rtpmap:100 smpte291/90000\na=mediaclk:direct=0");
  ASSERT_EQ(media.size(), 2);
  EXPECT_EQ(media[1].address.address, "239.0.0.1");
  EXPECT_EQ(media[0].attributes.at("mediaclk"), "direct=7");
  EXPECT_EQ(media[1].attributes.at("mediaclk"), "direct=0");
  EXPECT_EQ(media[0].address.epoch_timestamp, 7);
  EXPECT_EQ(format_of(media[0], {}).samples_per_packet, 6);
  EXPECT_EQ(format_of(media[1], {}).essence, Essence::data);
}

TEST(Sdp, AMediaClockMayHaveAnId) {
  const auto media =
      parse_sdp("v=0\nc=IN IP4 127.0.0.1\nm=audio 5004 RTP/AVP 97\na=mediaclk:id=src:7 direct=42");
  EXPECT_EQ(media[0].address.epoch_timestamp, 42);
}

TEST(Sdp, EachSectionGetsItsOwnFilterAndGroup) {
  using List = std::vector<std::string>;
  const auto media = parse_sdp(
      "v=0\na=group:LS v1 a1\na=group:DUP v1 v2\na=group:DUP a1 a2\n"
      "a=source-filter: incl IN IP4 233.252.0.1 127.0.0.1\na=source-filter: incl IN IP4 233.252.0.2 "
      "127.0.0.2\n"
      "m=video 5000 RTP/AVP 96\nc=IN IP4 233.252.0.1/32\na=mid:v1\n"
      "m=video 5000 RTP/AVP 96\nc=IN IP4 233.252.0.2/32\na=mid:v2\n"
      "m=audio 5002 RTP/AVP 97\nc=IN IP4 233.252.0.3/32\na=mid:a1\n"
      "m=audio 5002 RTP/AVP 97\nc=IN IP4 233.252.0.1/32\na=mid:a2\na=source-filter: incl IN IP4 * 127.0.0.4\n"
      "m=video 5004 RTP/AVP 98\nc=IN IP4 233.252.0.1/32\na=source-filter: excl IN IP4 * 127.0.0.5\n");
  const List senders[] = {{"127.0.0.1"}, {"127.0.0.2"}, {}, {"127.0.0.4"}, {}};
  const List duplicates[] = {{"v1", "v2"}, {"v1", "v2"}, {"a1", "a2"}, {"a1", "a2"}, {}};
  ASSERT_EQ(media.size(), std::size(senders));
  for (std::size_t i = 0; i < media.size(); ++i) {
    EXPECT_EQ(media[i].senders, senders[i]) << i;
    EXPECT_EQ(media[i].duplicates, duplicates[i]) << i;
  }
}

TEST(Sdp, ASectionTakesEveryFilterOfItsOwnGroupAndNoOther) {
  const auto media = parse_sdp(
      "v=0\nm=audio 5002 RTP/AVP 97\nc=IN IP4 233.252.0.2/32\n"
      "a=source-filter: incl IN IP4 233.252.0.1 127.0.0.1\na=source-filter: incl IN IP4 233.252.0.2 "
      "127.0.0.2\n"
      "a=source-filter: incl IN IP4 233.252.0.2 127.0.0.3\na=source-filter: excl IN IP4 * 127.0.0.4\n");
  EXPECT_EQ(media.at(0).senders, (std::vector<std::string>{"127.0.0.2", "127.0.0.3"}));
  EXPECT_EQ(media.at(0).address.barred, Hosts{htonl(0x7F000004)});
}

TEST(Sdp, AFilterForAnotherGroupOrFamilyBarsNobody) {
  const std::string section = "v=0\nm=audio 5002 RTP/AVP 97\nc=IN IP4 233.252.0.2/32\na=source-filter: ";
  EXPECT_EQ(parse_sdp(section + "excl IN IP4 233.252.0.1 127.0.0.1").at(0).barred.size(), 0U);
  EXPECT_EQ(parse_sdp(section + "excl IN IP6 * 2001:db8::1").at(0).barred.size(), 0U);
  EXPECT_EQ(parse_sdp(section + "EXCL IN IP4 * 127.0.0.1").at(0).barred.size(), 1U);
}

TEST(Sdp, RefusalsNameTheCause) {
  const std::pair<Change, std::string> cases[] = {{{"raw", "H265"}, "the encoding H265 is not supported"},
                                                  {{"YCbCr-4:2:2", "RGB"}, "sampling RGB is not supported"},
                                                  {{"depth=10", "depth=12"}, "depth 12 is not supported"},
                                                  {{"width=64; ", ""}, "fmtp has no width"},
                                                  {{"width=64", "width=0"}, "the size 0x36"},
                                                  {{"90000", "48000"}, "raw at 48000 Hz"},
                                                  {{"5004", "70000"}, "SDP line 5: \"70000\""},
                                                  {{"RTP/AVP", "RTP/SAVP"}, "the protocol RTP/SAVP"},
                                                  {{"c=IN IP4 127.0.0.1\n", ""}, "no c= line"},
                                                  {{"v=0", "\xFF\xFEv"}, "starts with v=0, in UTF-8"}};
  for (const auto& [change, cause] : cases)
    EXPECT_THAT(meaning(video_with(change)), testing::HasSubstr(cause));
  EXPECT_THAT(meaning("v=0\rm=audio 5004 RTP/AVP 97\r"), testing::HasSubstr("CR alone"));
}

TEST(Sdp, WhatIsWrittenReadsBack) {
  const SdpStream streams[] = {
      {{.rate = {30'000, 1001}, .width = 1920, .height = 1080, .depth = 10, .interlaced = true},
       {"127.0.0.2", 5004, 96},
       "video"},
      {{.essence = Essence::audio, .channels = 16, .sample_bytes = 3, .samples_per_packet = 16},
       {"127.0.0.2", 5006, 97},
       "audio"},
      {{.essence = Essence::data}, {"127.0.0.2", 5008, 98}, "data"}};
  const auto media = parse_sdp(
      write_sdp({"a\r\nm=audio 1 RTP/AVP 0", 1, "127.0.0.1", "localmac=02-00-00-00-00-01"}, streams));
  ASSERT_EQ(media.size(), 3);
  for (std::size_t i = 0; i < media.size(); ++i) {
    EXPECT_TRUE(can_feed(format_of(media[i], {1, 1}), streams[i].format));
    EXPECT_EQ(format_of(media[i], {}).samples_per_packet, streams[i].format.samples_per_packet);
    EXPECT_EQ(media[i].address.port, streams[i].address.port);
    EXPECT_EQ(media[i].attributes.at("mid"), streams[i].mid);
  }
}

// Other vendors' files cannot be kept here, so the folder is named from outside.
TEST(Sdp, SamplesParse) {
  const char* named = std::getenv("FABRIC_SDP_SAMPLES");
  const char* folder = named != nullptr ? named : FABRIC_SOURCE_DIR "/../shared/data/sdp";
  if (!std::filesystem::exists(folder)) GTEST_SKIP() << "FABRIC_SDP_SAMPLES names no folder";
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    if (file.path().extension() != ".sdp") continue;
    EXPECT_THAT(meaning(read_text_file(file)),
                testing::ContainsRegex("-bit$|-channel$|frames/s$|JPEG XS up to 116 Mbit/s$|H.264$"))
        << file;
  }
}

}  // namespace
}  // namespace fabric
