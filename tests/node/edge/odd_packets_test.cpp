// One odd packet, a second sender or a change of format must change nothing that plays unmarked.
#include "tests/known_issue.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

constexpr const char* kLockedSource = ", locked_within = '2us'";

// The packet that comes `skipped` after the first on that socket from `time` on.
auto packet_after(Studio& studio, EdgeSocket socket, Nanos time, int skipped) {
  auto packet = studio.arrivals.lower_bound(kBegin + time);
  while (packet->second.first != socket || skipped-- > 0) ++packet;
  return packet;
}

void restamp(Packet& packet, std::int64_t by) { wire::put32(&packet[4], wire::get32(&packet[4]) + by); }

// All that follows `time` comes later, as if a queue had filled.
void delay_from(Studio& studio, Nanos time, Nanos by) {
  for (auto& [at, sent] : std::exchange(studio.arrivals, {}))
    studio.arrivals.insert({at + (at >= kBegin + time ? by : 0ns), std::move(sent)});
}

void expect_costs_at_most(Studio& studio, std::int64_t frames) {
  studio.play(1s);
  const std::vector<Played> played = studio.play(4s);
  expect_nothing_wrong(played);
  EXPECT_LE(marked(played), frames);
}

TEST(OddPacket, OfAPictureLeavesLipSyncAlone) {
  for (const std::int64_t ticks : {-7200, -3600, -1800, -900, -1, 1, 900, 1800, 2700, 3600, 7200, 10'800}) {
    for (int variant = 0; variant < 96 && !HasFailure(); ++variant) {
      SCOPED_TRACE(testing::Message() << ticks << " ticks, variant " << variant);
      Studio studio(variant / 4 % 2 == 0 ? "" : kLockedSource, "25",
                    variant / 8 % 2 == 0 ? "" : ", interlaced = true");
      studio.both({.until = 4s});
      const int part = 4 + variant % 4;
      restamp(packet_after(studio, Studio::kVideo, 1987ms, part)->second.second, ticks);
      if (const int lost = variant / 16 % 3 - 1; lost != 0)
        studio.arrivals.erase(packet_after(studio, Studio::kVideo, 1987ms, part + lost));
      if (variant / 48 == 1) delay_from(studio, 1987ms, 45ms);
      expect_costs_at_most(studio, 3);
    }
  }
}

TEST(OddPacket, OfSoundLeavesLipSyncAlone) {
  for (const std::int64_t samples : {-1920, -240, -48, -24, -5, 5, 24, 48, 96, 240, 1920}) {
    for (int variant = 0; variant < 24 && !HasFailure(); ++variant) {
      SCOPED_TRACE(testing::Message() << samples << " samples, variant " << variant);
      Studio studio(variant / 6 % 2 == 0 ? "" : kLockedSource);
      studio.both({.until = 4s});
      restamp(packet_after(studio, Studio::kAudio, 2023ms, variant % 6)->second.second, samples);
      if (variant / 12 == 1) delay_from(studio, 2s, 45ms);
      expect_costs_at_most(studio, 2);
    }
  }
}

TEST(OddPacket, OfSoundThatIsTooLongOrShortShiftsNothing) {
  for (const int samples : {-2, -1, 1, 2}) {
    for (int skipped = 0; skipped < 6; ++skipped) {
      SCOPED_TRACE(testing::Message() << samples << " samples, packet " << skipped);
      Studio studio;
      studio.both({.until = 4s});
      Packet& packet = packet_after(studio, Studio::kAudio, 2023ms, skipped)->second.second;
      packet.resize(std::ssize(packet) + 4 * samples, 0xEE);
      studio.play(1s);
      const std::vector<Played> played = studio.play(4s);
      expect_nothing_wrong(played, 0);
      EXPECT_LE(marked(played), 2);
    }
  }
}

TEST(Step, OfAboutHalfAPictureIsTakenOff) {
  for (Nanos step = -23ms; step <= 23ms; step += step == -17ms ? 34ms : 500us) {
    for (const char* picture : {"", ", interlaced = true"}) {
      SCOPED_TRACE(testing::Message() << step / 1us << " us" << picture);
      Studio studio("", "25", picture);
      studio.video({.until = 2s});
      studio.video({.from = 2s, .clock = step});
      studio.audio({});
      studio.play(4s);
      const std::vector<Played> played = studio.play(5500ms);
      expect_nothing_wrong(played);
      EXPECT_EQ(marked(played), 0);
    }
  }
}

TEST(Marker, InsideAPictureCostsNothing) {
  for (const char* picture : {"", ", interlaced = true"}) {
    for (int part = 0; part <= 4; ++part) {
      SCOPED_TRACE(part);
      Studio studio("", "25", picture);
      studio.both({.until = 4s});
      packet_after(studio, Studio::kVideo, 1987ms, part)->second.second[1] |= 0x80;
      for (auto& [time, sent] : studio.arrivals) {
        if (part == 4 && sent.first == Studio::kVideo) sent.second[1] |= 0x80;
      }
      expect_costs_at_most(studio, 0);
    }
  }
}

TEST(SecondSender, WithTheSameSsrcIsIgnoredUntilTheFirstStops) {
  for (const std::uint16_t renumbered : {0, 1234}) {
    Studio studio;
    studio.both({.until = 4s, .delay = 2ms});
    // It has the same timestamps on other content, and comes sooner.
    studio.both({.from = 500ms, .until = 9s, .clock = 1s, .delay = 1s, .renumbered = renumbered, .peer = 2});
    studio.play(1s);
    const std::vector<Played> first = studio.play(3900ms);
    expect_nothing_wrong(first);
    EXPECT_EQ(marked(first), 0);
    expect_nothing_wrong(studio.play(6s));
    const std::vector<Played> second = studio.play(8s);
    expect_nothing_wrong(second);
    EXPECT_EQ(marked(second), 0);
  }
}

TEST(SecondSender, DoesNotHideAStepOfTheFirst) {
  Studio studio;
  studio.both({.until = 2s});
  studio.both({.from = 2s, .until = 4s, .clock = -500ms});
  studio.both({.from = 500ms, .until = 4s, .delay = 300us, .ssrc = 2, .peer = 2});
  expect_costs_at_most(studio, 5);
}

TEST(WrongSound, IsTakenBackOnceTheNextPacketShowsIt) {
  for (const std::size_t words : {24, 96, 192}) {
    for (Nanos at = 2021ms; at < 2029ms; at += 1ms) {
      for (const Nanos lasts : {1ms, 2ms, 500ms}) {
        SCOPED_TRACE(testing::Message() << words << " words at " << at / 1ms << " ms for " << lasts / 1ms);
        Studio studio;
        studio.video({.until = 4s});
        studio.audio({.until = at});
        studio.audio({.from = at, .until = at + lasts}, words);
        for (auto& [time, sent] : studio.arrivals) {
          if (sent.first == Studio::kAudio && time > kBegin + at) sent.second[12] ^= 0xFF;
        }
        studio.audio({.from = at + lasts, .until = 4s});
        expect_costs_at_most(studio, lasts / 40ms + 2);
      }
    }
  }
}

// Sends frames of data whose ancillary packets hold their frame's number, and plays them.
class DataSender : public EdgeBench {
 public:
  void send(std::uint32_t frame, bool last, std::int64_t wrong_ticks = 0) {
    Packet payload{0, 0, 0, 12, 1, 0, 0, 0, 0x7F, 0xFF, 0xFF, 0, 0x98, 0x26, 0x08, 0x00, 0, 0, 0, 0};
    payload.back() = frame + other_data;
    play_until(frame);
    edges.on_packet(
        kBegin + frame * 40ms, socket,
        rtp_packet({last, 98, ++sequence, static_cast<std::uint32_t>(frame * 3600 + wrong_ticks), ssrc},
                   payload));
  }

  // Each frame that plays must have all its packets, and no others.
  void play_until(std::uint32_t end) {
    for (; next_ + 3 <= end; ++next_) {
      Packet out(kMaxDataBytes);
      out.resize(edges.input(2)->data(frame_at(kBegin + 120ms, {25, 1}) + next_, {}, out));
      if (out.empty()) continue;
      ++played;
      ASSERT_EQ(out.size(), 8 + 12 * parts) << "frame " << next_;
      for (std::size_t at = 19; at < out.size(); at += 12) EXPECT_EQ(out[at], next_);
    }
  }

  EdgeSocket socket = kData;
  std::size_t parts = 3;
  std::uint16_t sequence = 0;
  std::uint32_t ssrc = 0;
  std::uint8_t other_data = 0;  // added to what its packets hold
  int played = 0;

 private:
  std::uint32_t next_ = 0;
};

TEST(Data, ThatLacksItsFirstPacketAfterAnOutageIsNotPlayed) {
  for (const std::uint32_t from : {0, 20}) {
    for (const std::uint32_t frames : {0, 1, 5, 22, 60}) {
      if (from == 0 && frames > 0) continue;
      SCOPED_TRACE(testing::Message() << frames << " frames from " << from);
      DataSender sender;
      for (std::uint32_t packet = 0; packet < 3 * 100; ++packet) {
        const bool lost = packet >= 3 * from && packet <= 3 * (from + frames);
        lost ? void(++sender.sequence) : sender.send(packet / 3, packet % 3 == 2);
      }
      sender.play_until(103);
      EXPECT_EQ(sender.played, 99 - frames);
    }
  }
}

TEST(Data, ThatLacksItsFirstPacketAfterAFrameWithNoneIsNotPlayed) {
  DataSender sender;
  for (std::uint32_t packet = 0; packet < 3 * 20; ++packet)
    packet == 30 ? void(++sender.sequence) : sender.send(packet / 3 * 2, packet % 3 == 2);
  sender.play_until(43);
  EXPECT_EQ(sender.played, 19);
}

TEST(Data, OnTwoLegsWithOneSsrcPlaysWhateverTheirNumbers) {
  for (const std::size_t parts : {1, 3}) {
    for (const int apart : {0, 1, 3, 5000}) {
      SCOPED_TRACE(testing::Message() << parts << " parts, " << apart << " apart");
      DataSender sender;
      sender.parts = parts;
      sender.edges.inputs().bind(2, {{{"127.0.0.1", 30}, 98}, {{"127.0.0.1", 130}, 98}});
      for (std::size_t packet = 0; packet < parts * 40; ++packet) {
        for (const int leg : {0, 1}) {
          // Only legs that are numbered alike can mend one frame together.
          if (packet == (apart == 0 && parts > 1 ? 20 * parts + leg : (20 + 5 * leg) * parts)) continue;
          sender.socket = DataSender::kData + leg * kSecond;
          sender.sequence = packet + leg * apart;
          sender.send(packet / parts, packet % parts == parts - 1);
        }
      }
      sender.play_until(43);
      EXPECT_EQ(sender.played, 40);
    }
  }
}

TEST(Data, ThatLacksAFieldWhichItDoesNotNameIsMendedOrNotPlayed) {
  for (const int legs : {1, 2}) {
    DataSender sender;
    sender.parts = 2;
    sender.edges.inputs().bind(2, {{{"127.0.0.1", 30}, 98}, {{"127.0.0.1", 130}, 98}});
    for (std::size_t packet = 0; packet < 2 * 40UL; ++packet) {
      for (int leg = packet == 41 ? 1 : 0; leg < legs; ++leg) {
        sender.socket = DataSender::kData + leg * kSecond;
        sender.sequence = packet;
        sender.send(packet / 2, true);
      }
    }
    sender.play_until(43);
    EXPECT_EQ(sender.played, legs == 2 ? 40 : 38);
  }
}

TEST(Data, OfAStrayOnTheFirstLegDoesNotReplaceTheSeconds) {
  DataSender sender;
  sender.parts = 1;
  sender.edges.inputs().bind(2, {{{"127.0.0.1", 30}, 98}, {{"127.0.0.1", 130}, 98}});
  const Packet nothing(8);
  for (std::uint32_t frame = 0; frame < 80; ++frame) {
    for (const int leg : {0, 1}) {
      sender.socket = DataSender::kData + leg * kSecond;
      sender.sequence = frame;
      if (leg == 1 || frame < 10) sender.send(frame, true);
    }
    const wire::RtpHeader stray{true, 98, static_cast<std::uint16_t>(frame), frame * 3600, 9};
    if (frame > 20)
      sender.edges.on_packet(kBegin + frame * 40ms, DataSender::kData, rtp_packet(stray, nothing));
  }
  sender.play_until(83);
  EXPECT_EQ(sender.played, 80);
}

// The first leg's sender stops, and another comes there. Returns how many of the 120 frames play.
int play_with_a_new_first(std::uint32_t alike_until, bool second_loses) {
  DataSender sender;
  sender.parts = 1;
  sender.edges.inputs().bind(2, {{{"127.0.0.1", 30}, 98}, {{"127.0.0.1", 130}, 98}});
  for (std::uint32_t frame = 0; frame < 120; ++frame) {
    for (const int leg : {0, 1}) {
      sender.socket = DataSender::kData + leg * kSecond;
      sender.sequence = frame;
      sender.ssrc = leg == 1 ? 4 : frame < 10 ? 3 : 5;
      sender.other_data = leg == 0 && frame >= alike_until ? 128 : 0;
      if (leg == 0 ? frame < 10 || frame > 30 : !second_loses || frame < 60 || frame % 10 != 0)
        sender.send(frame, true);
    }
  }
  sender.play_until(123);
  return sender.played;
}

TEST(Data, OfAStrayThatWasIdleAlikeForAWhileDoesNotReplaceTheSeconds) {
  for (const std::uint32_t alike_until : {32, 40, 70}) {
    SCOPED_TRACE(alike_until);
    EXPECT_EQ(play_with_a_new_first(alike_until, false), 120);
    EXPECT_GT(play_with_a_new_first(alike_until, true), 100);
  }
}

TEST(Data, ThatComesInBurstsNeverPlaysHalfOfOne) {
  for (const std::uint32_t apart : {2, 10}) {
    SCOPED_TRACE(apart);
    DataSender sender;
    sender.parts = 2;
    for (std::uint32_t burst = 0; burst < 12; ++burst) {
      sender.send(apart * burst, true);
      burst == 5 ? void(++sender.sequence) : sender.send(apart * burst, true);
    }
    sender.play_until(12 * apart + 3);
    EXPECT_GE(sender.played, 10);
  }
}

TEST(Data, OfALikeSenderThatRestartsOnTheFirstLegProtectsAgain) {
  EXPECT_EQ(play_with_a_new_first(120, true), 120);
}

TEST(Data, KnownIssueThatComesInBurstsPlaysOneWithFewerMarkersThanTheLast) {
  const test::KnownIssue issue("sender.played");
  DataSender sender;
  sender.parts = 2;
  for (std::uint32_t burst = 0; burst < 10; ++burst) {
    sender.send(10 * burst, burst % 2 == 0);
    sender.send(10 * burst, true);
  }
  sender.play_until(103);
  EXPECT_EQ(sender.played, 10);
}

TEST(Step, OfDataPlaysNothingInAnotherFrame) {
  for (const std::size_t parts : {1, 3}) {
    for (std::int64_t ms = -90; ms <= 90; ++ms) {
      SCOPED_TRACE(testing::Message() << parts << " parts, " << ms << " ms");
      DataSender sender;
      sender.parts = parts;
      for (std::size_t packet = 0; packet < parts * 60; ++packet)
        sender.send(packet / parts, packet % parts == parts - 1, packet >= 20 * parts ? 90 * ms : 0);
      sender.play_until(63);
      EXPECT_GE(sender.played, 57);
    }
  }
}

TEST(OddPacket, OfDataPlaysInNoOtherFrame) {
  for (const std::size_t parts : {1, 3}) {
    for (const std::int64_t ticks : {-7200, -3600, 3600, 7200}) {
      for (std::size_t odd = 0; odd < parts; ++odd) {
        SCOPED_TRACE(testing::Message() << "part " << odd << " of " << parts << ", " << ticks << " ticks");
        DataSender sender;
        sender.parts = parts;
        for (std::size_t packet = 0; packet < parts * 40; ++packet)
          sender.send(packet / parts, packet % parts == parts - 1, packet == 20 * parts + odd ? ticks : 0);
        sender.play_until(43);
        EXPECT_GE(sender.played, 37);
      }
    }
  }
}

TEST(LipSync, APictureFromAFreeRunningClockThatIsTooLateToHoldMutesItsSound) {
  for (const Nanos late : {350ms, 400ms, 700ms, 1900ms}) {
    Studio studio;
    studio.video({.clock = -1'799'000'000s, .delay = late});
    studio.audio({.clock = -1'799'000'000s});
    expect_nothing_wrong(studio.play(5s));
    const Played last = studio.play(5500ms).back();
    EXPECT_TRUE(last.picture);
    EXPECT_EQ(studio.trouble(1).fault, last.sound ? InputFault::none : InputFault::early);
  }
}

// An assumption: these packets are those of a sender whose picture is on time, so no receiver can tell.
TEST(LipSync, LimitAPictureThatOnlyArrivalPlacesIsAssumedToBeOnTime) {
  Studio studio(kByArrival);
  studio.video({.offset = 0x1234'5678, .delay = 400ms});
  studio.audio({.delay = -1ms});
  studio.play(2s);
  for (const Played& frame : studio.play(5s)) {
    ASSERT_TRUE(frame.clean() && frame.assumed);
    ASSERT_NEAR(frame.sync_error(), 400 * 48, 1);
  }
}

TEST(LipSync, ASourceMayAskForSoundToBeMutedUntilMoreThanArrivalPlacesIt) {
  Studio studio(", sync_by_arrival = false");
  const Stretch picture{.offset = kRandom, .delay = 150ms};
  studio.video(picture);
  studio.audio({});
  studio.report(Essence::video, picture, 3s);
  studio.report(Essence::audio, {}, 3s);
  for (const Played& frame : studio.play(3s)) ASSERT_FALSE(frame.clean());
  EXPECT_EQ(studio.trouble(1).fault, InputFault::unrelated);
  expect_nothing_wrong(studio.play(4s));
  EXPECT_EQ(marked(studio.play(5s)), 0);
}

TEST(WrongRate, OfDataIsMarkedAndNamedUnlessItMayBeThePicturesFields) {
  for (const bool interlaced : {false, true}) {
    for (const std::uint32_t rate : {5, 24, 25, 30, 50, 60}) {
      SCOPED_TRACE(testing::Message() << rate << ", " << interlaced);
      EdgeBench bench("25", interlaced ? ", interlaced = true" : "");
      for (std::uint32_t frame = 0; frame < 2 * rate; ++frame) {
        bench.edges.on_packet(
            kBegin + Nanos{1s} * frame / rate, EdgeBench::kData,
            rtp_packet({true, 98, static_cast<std::uint16_t>(frame), frame * 90'000 / rate}, Packet(8)));
      }
      const bool fits = rate == 5 || rate == 25 || (rate == 50 && interlaced);
      Packet out(kMaxDataBytes);
      EXPECT_EQ(bench.edges.input(2)->data(frame_at(kBegin + 120ms, {25, 1}) + 45, {}, out) > 0, fits);
      EXPECT_EQ(bench.edges.inputs().trouble(kBegin + 2s, 2).fault == InputFault::wrong_rate, !fits);
    }
  }
}

}  // namespace
}  // namespace fabric::scripted
