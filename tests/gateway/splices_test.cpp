#include "gateway/splices.h"

#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>

#include "gateway/ancillary.h"

namespace fabric::gateway {
namespace {

SpliceBytes from_hex(std::string text) {
  std::erase(text, ' ');
  SpliceBytes bytes;
  boost::algorithm::unhex(text, std::back_inserter(bytes));
  return bytes;
}

std::string hex_without_crc(const SpliceBytes& section) {
  return boost::algorithm::hex_lower(std::string(section.begin(), section.end() - 4));
}

// Through the plant, to a feed whose clock is that much later.
SpliceBytes passed_on(const SpliceBytes& section, std::int64_t ticks, std::int64_t later = 0) {
  const PictureData sent{.splices = {to_scte104(section, ticks, 1).message}};
  const PictureData got = read_ancillary(write_ancillary(sent, FrameNumber{1}, {25, 1}));
  return to_scte35(got.splices.at(0), ticks + later).at(0).section;
}

// A 30 s break that returns by itself, at 0x1000 ticks, with an avail descriptor. The CRC is not read here.
constexpr const char* kBreak =
    "fc302f 00 0000000000 ff fff014 05 0000002a 7f ef fe00001000 fe002932e0 0007 0102 000a 0008 43554549 "
    "00000135 00000000";

TEST(Splices, ABreakKeepsItsPlaceAgainstThePicturesAcrossTheWrap) {
  const std::int64_t four_seconds_before = (std::int64_t{1} << 33) + 0x1000 - 360'000;
  EXPECT_EQ(to_scte104(from_hex(kBreak), four_seconds_before, 9).message,
            from_hex("ffff 002d 00 00 09 0000 00 00 02  0101 000e 01 0000002a 0007 0fa0 012c 01 02 01  0108 "
                     "000b 01 0008 43554549 00000135"));
  SpliceBytes moved = from_hex(kBreak);
  moved[23] = 0x30;
  EXPECT_EQ(hex_without_crc(passed_on(from_hex(kBreak), four_seconds_before, 0x2000)),
            hex_without_crc(moved));
}

TEST(Splices, OneThatIsFarOffWaitsAndOneThatIsPastIsForNow) {
  EXPECT_TRUE(to_scte104(from_hex(kBreak), 0x1000 - 70 * kVideoClockRate, 1).too_early);
  EXPECT_EQ(passed_on(from_hex(kBreak), 0x2000).at(19), 0xFF);  // its splice_immediate_flag is set
}

TEST(Splices, ATimeSignalKeepsItsTierAndDescriptorsAndHeedsItsAdjustment) {
  const std::string rest = "0019 0217 43554549 00000009 7f ff 00002932e0 01 03 616263 34 01 02 00000000";
  const SpliceBytes section = from_hex("fc302f 00 0000000100 ff 008005 06 fe00001000" + rest);
  EXPECT_EQ(hex_without_crc(passed_on(section, 0x1100 - 900)),
            hex_without_crc(from_hex("fc302f 00 0000000000 ff 008005 06 fe00001100" + rest)));
  const SpliceBytes from_automation = from_hex(
      "ffff 0031 00 00 01 0000 00 00 03  0104 0002 000a  010b 0015 00000009 00 001e 01 03 616263 34 01 02 00 "
      "01 01 01 01 03  010f 0002 0008");
  EXPECT_EQ(to_scte35(from_automation, 0x1100 - 900).at(0).section, passed_on(section, 0x1100 - 900));
}

TEST(Splices, WhatCannotBePassedOnIsRefused) {
  const SpliceBytes whole = from_hex(kBreak);
  for (std::size_t size = 0; size < whole.size() - 4; ++size)
    EXPECT_THROW(to_scte104(Bytes(whole).first(size), 0, 1), std::runtime_error);
  SpliceBytes encrypted = whole;
  encrypted[4] |= 0x80;
  EXPECT_THROW(to_scte104(encrypted, 0, 1), std::runtime_error);
  EXPECT_THAT(to_scte104(from_hex("fc3011 00 0000000000 ff fff000 00 0000 00000000"), 0, 1).message,
              testing::IsEmpty());
}

}  // namespace
}  // namespace fabric::gateway
