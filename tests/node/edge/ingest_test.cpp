#include <gtest/gtest.h>

#include <algorithm>

#include "tests/node/edge/scripted_sender.h"

namespace fabric {
namespace {

using scripted::rtp_packet;

constexpr PlantTime kStart = scripted::kBegin;

// A 25 frames/s sender whose pictures hold their number, and whose samples hold theirs.
struct Sender {
  PlantTime start = kStart;
  Nanos length = 3s;
  std::uint32_t ssrc = 1;
  std::uint32_t first_timestamp = 0xFFFF0000;  // wraps early on
  double ppm = 0;
  Nanos audio_delay{0};
  bool reports = false;
  bool st2110 = false;  // timestamps count from the epoch, and pictures are paced
  std::uint32_t first_number = 0;
};

class Ingest : public testing::Test, public EdgeBench {
 protected:
  struct Pulled {
    std::int64_t picture = -1;  // or -1 where there was none
    std::int64_t sample = -1;   // the frame's first
  };

  void schedule(const Sender& sender) {
    const wire::VideoPacker packer(plant.flows[0].format, 2);
    for (std::uint32_t ms = 0; ms < sender.length / 1ms; ++ms) {
      const PlantTime now = sender.start + Nanos{static_cast<std::int64_t>(ms * (1e6 - sender.ppm))};
      const std::uint32_t ticks =
          (sender.st2110 ? kStart.time_since_epoch() / 40ms * 3600 : sender.first_timestamp) + 90 * ms;
      const std::uint32_t samples =
          (sender.st2110 ? kStart.time_since_epoch() / 40ms * 1920 : sender.first_timestamp) + 48 * ms;
      if (sender.reports && ms % 5000 == 0) {
        const Nanos wall = 1'000'000s + ms * 1ms;
        arrivals.insert({now, {kVideo + 1, edge::write_sender_report({sender.ssrc, wall, ticks}, "x")}});
        arrivals.insert({now + sender.audio_delay,
                         {kAudio + 1, edge::write_sender_report({sender.ssrc, wall, samples}, "x")}});
      }
      Packet content(256);
      wire::put32(content.data(), sender.first_number + ms / 40);
      for (std::uint32_t part = 0; part < 2 && ms % 40 == 0; ++part) {
        Packet payload(wire::kMaxRtpBytes);
        payload.resize(packer.pack(part, content, 0, payload.data()));
        arrivals.insert(
            {now + (sender.st2110 ? part * 38ms : 0ms),
             {kVideo, rtp_packet({part == 1, 96, static_cast<std::uint16_t>(65'500 + ms / 20 + part), ticks,
                                  sender.ssrc},
                                 payload)}});
      }
      content.resize(192);
      for (std::uint32_t i = 0; i < 48; ++i)
        wire::put32(&content[4 * i], sender.first_number * 1920 + 48 * ms + i);
      arrivals.insert(
          {now + sender.audio_delay,
           {kAudio, rtp_packet({false, 97, static_cast<std::uint16_t>(ms), samples, sender.ssrc}, content)}});
    }
  }

  // Delivers everything, and pulls as a node does. Frames before the first picture and after the last are
  // left out.
  std::vector<Pulled> play() {
    std::vector<Pulled> frames;
    const PlantTime end = arrivals.rbegin()->first + 300ms;
    for (FrameNumber frame = frame_at(kStart, {25, 1}) - 5; frame_start(frame, {25, 1}) < end; ++frame) {
      const PlantTime now = frame_start(frame, {25, 1});
      for (auto next = arrivals.begin(); next != arrivals.end() && next->first <= now;
           next = arrivals.erase(next)) {
        edges.on_packet(next->first, next->second.first, next->second.second);
      }
      Packet bytes(256);
      Pulled pulled;
      if (edges.input(0)->picture(frame, {}, bytes)) pulled.picture = wire::get32(bytes.data());
      if (edges.input(1)->samples(first_sample(frame, {25, 1}), {}, {bytes.data(), 192}))
        pulled.sample = wire::get32(bytes.data());
      if (!frames.empty() || pulled.picture >= 0) frames.push_back(pulled);
    }
    while (!frames.empty() && frames.back().picture < 0) frames.pop_back();
    return frames;
  }

  static void expect_whole_and_in_sync(const std::vector<Pulled>& frames, std::size_t count) {
    ASSERT_EQ(frames.size(), count);
    for (std::int64_t i = 0; i < std::ssize(frames); ++i) {
      ASSERT_EQ(frames[i].picture, i);
      ASSERT_EQ(frames[i].sample, 1920 * i);
    }
  }

  std::multimap<PlantTime, std::pair<EdgeSocket, Packet>> arrivals;
};

TEST_F(Ingest, StreamsThatArriveTogetherPlayTogetherAcrossTheWraps) {
  schedule({});
  expect_whole_and_in_sync(play(), 75);
  EXPECT_TRUE(edges.input(0)->assumed());
  EXPECT_EQ(count("edge_stream_slips") + count("edge_packets_late") + count("edge_packets_stray"), 0);
}

TEST_F(Ingest, SenderReportsAlignAudioThatArrivesLater) {
  schedule({.audio_delay = 30ms, .reports = true});
  expect_whole_and_in_sync(play(), 75);
}

TEST_F(Ingest, SenderReportsAlignAudioThatArrivesFirst) {
  schedule({.audio_delay = -30ms, .reports = true});
  expect_whole_and_in_sync(play(), 75);
}

TEST_F(Ingest, ReportsFromASenderWithNoClockMoveNothing) {
  schedule({.first_timestamp = 0});
  constexpr Nanos kNtpZero = -2'208'988'800s;
  arrivals.insert({kStart + 1000ms, {kVideo + 1, edge::write_sender_report({1, kNtpZero, 90 * 1000}, "x")}});
  arrivals.insert({kStart + 1020ms, {kAudio + 1, edge::write_sender_report({1, kNtpZero, 48 * 1020}, "x")}});
  expect_whole_and_in_sync(play(), 75);
  EXPECT_EQ(count("edge_stream_slips") + count("edge_packets_malformed"), 0);
}

TEST_F(Ingest, TimestampsFromTheEpochAlignWithoutReports) {
  schedule({.audio_delay = 12ms, .st2110 = true});
  expect_whole_and_in_sync(play(), 75);
}

TEST_F(Ingest, RepeatsReorderingAndASecondSenderChangeNothing) {
  schedule({});
  for (const auto& [time, packet] : decltype(arrivals)(arrivals)) arrivals.insert({time + 7ms, packet});
  std::vector<decltype(arrivals)::node_type> held;
  while (arrivals.upper_bound(kStart + 1s)->first < kStart + 1050ms)
    held.push_back(arrivals.extract(arrivals.upper_bound(kStart + 1s)));
  for (auto& packet : held) {
    packet.key() = kStart + 2050ms - (packet.key() - kStart);  // in reverse order
    arrivals.insert(std::move(packet));
  }
  schedule({.start = kStart + 2s, .length = 500ms, .ssrc = 2, .first_number = 500});
  expect_whole_and_in_sync(play(), 75);
  EXPECT_EQ(count("edge_packets_repeated"), 3150);
  EXPECT_EQ(count("edge_packets_stray"), 526);
}

TEST_F(Ingest, ALostPacketLosesItsFrameAndNoOther) {
  schedule({});
  arrivals.erase(arrivals.lower_bound(kStart + 2s));
  const std::vector<Pulled> frames = play();
  for (std::int64_t i = 0; i < 75; ++i) EXPECT_EQ(frames.at(i).picture, i == 50 ? -1 : i);
}

TEST_F(Ingest, MalformedPacketsAreCountedAndStartNothing) {
  const std::pair<EdgeSocket, Packet> bad[] = {{kVideo, {0x80, 96}},
                                               {kVideo, rtp_packet({}, Packet(40, 0xFF))},
                                               {kAudio, rtp_packet({.payload_type = 97}, Packet(7))},
                                               {kData, rtp_packet({.payload_type = 98}, Packet(12, 1))},
                                               {kVideo + 1, {0x80, 200, 0, 9}},
                                               {kAudio, rtp_packet({}, Packet(8))}};
  for (const auto& packet : bad) arrivals.insert({kStart - 10ms, packet});
  schedule({});
  expect_whole_and_in_sync(play(), 75);
  EXPECT_EQ(count("edge_packets_malformed"), 5);
  EXPECT_EQ(count("edge_packets_wrong_type"), 1);
}

class Restart : public Ingest, public testing::WithParamInterface<std::tuple<std::uint32_t, Nanos>> {};

TEST_P(Restart, ASenderThatStartsAgainPlaysAgainInSync) {
  const auto [ssrc, pause] = GetParam();
  schedule({.reports = true});
  schedule({.start = kStart + 3s + pause,
            .ssrc = ssrc,
            .first_timestamp = 0x40000000,
            .audio_delay = 10ms,
            .reports = true,
            .first_number = 500});
  const std::vector<Pulled> frames = play();
  ASSERT_GE(frames.size(), 70);
  for (std::int64_t i = 0; i < 70; ++i) {
    EXPECT_EQ(frames[frames.size() - 1 - i].picture, 574 - i);
    EXPECT_EQ(frames[frames.size() - 1 - i].sample, 1920 * (574 - i));
  }
}

INSTANTIATE_TEST_SUITE_P(Ingest, Restart,
                         testing::Combine(testing::Values(1, 2),
                                          testing::Values(Nanos{17ms}, Nanos{317ms}, Nanos{5s})));

class Drift : public Ingest, public testing::WithParamInterface<std::tuple<double, bool>> {};

TEST_P(Drift, CostsOneMarkedFrameForEachSlipAndNeverLipSync) {
  const auto [ppm, reports] = GetParam();
  schedule({.length = 120s, .ppm = ppm, .reports = reports});
  const std::vector<Pulled> frames = play();
  std::uint64_t slips = 0;
  for (std::size_t i = 1; i < frames.size(); ++i) {
    const bool slipped = frames[i].sample < 0;
    if (slipped) {
      ASSERT_EQ(frames[i].picture - frames[i - 1].picture, ppm > 0 ? 2 : 0) << i;
      ++i;
      ++slips;
    }
    ASSERT_EQ(frames.at(i).sample, 1920 * frames[i].picture);
    ASSERT_EQ(frames[i].picture - frames[i - (slipped ? 2 : 1)].picture, slipped && ppm > 0 ? 3 : 1) << i;
  }
  EXPECT_GE(slips, 9);  // 480 ms of drift, less what the input buffer absorbs
  EXPECT_EQ(count("edge_stream_slips"), slips);
}

INSTANTIATE_TEST_SUITE_P(Ingest, Drift, testing::Combine(testing::Values(-4000, 4000), testing::Bool()));

TEST_F(Ingest, AFramesDataPacketsAreJoined) {
  Packet payload{0, 0, 0, 12, 1, 0, 0, 0, 0x7F, 0xFF, 0xFF, 0, 0x98, 0x26, 0x08, 0x00, 0, 0, 0, 0};
  const FrameNumber frame = frame_at(kStart + 120ms, {25, 1});
  Packet out(kMaxDataBytes);
  edges.on_packet(kStart, kData, rtp_packet({false, 98, 1}, payload));
  edges.on_packet(kStart, kData, rtp_packet({true, 98, 3}, payload));
  EXPECT_EQ(edges.input(2)->data(frame, {}, out), 0);
  edges.on_packet(kStart, kData, rtp_packet({false, 98, 2}, payload));
  EXPECT_EQ(edges.input(2)->data(frame, {}, out), 44);
  EXPECT_EQ(Packet(out.begin(), out.begin() + 5), (Packet{0, 0, 0, 36, 3}));
}

TEST(DeclaredData, AFrameThatIsLargerIsNotPlayedAndTheNextIs) {
  EdgeBench bench("25", "", ", data.bytes_per_frame = 40");
  std::uint16_t sequence = 0;
  const auto send = [&](std::uint32_t frame, std::uint8_t ancillaries, bool last) {
    Packet payload{0, 0, 0, static_cast<std::uint8_t>(12 * ancillaries), ancillaries, 0, 0, 0};
    for (int i = 0; i < ancillaries; ++i)
      payload.insert(payload.end(), {0x7F, 0xFF, 0xFF, 0, 0x98, 0x26, 0x08, 0, 0, 0, 0, 0});
    bench.edges.on_packet(kStart + 40ms * frame, EdgeBench::kData,
                          rtp_packet({last, 98, ++sequence, 3600 * frame}, payload));
  };
  send(0, 2, true);
  send(1, 3, true);
  send(2, 1, true);
  send(3, 2, false);
  send(3, 1, true);
  send(4, 2, true);
  std::vector<std::size_t> sizes(5);
  Packet out(kMaxDataBytes);
  for (int frame = 0; frame < 5; ++frame)
    sizes[frame] = bench.edges.input(2)->data(frame_at(kStart + 120ms, {25, 1}) + frame, {}, out);
  EXPECT_EQ(sizes, (std::vector<std::size_t>{32, 0, 20, 0, 32}));
}

TEST_F(Ingest, AFrameOfDataThatLacksItsFirstOrLastPacketIsNotPlayed) {
  Packet payload{0, 0, 0, 12, 1, 0, 0, 0, 0x7F, 0xFF, 0xFF, 0, 0x98, 0x26, 0x08, 0x00, 0, 0, 0, 0};
  const auto send = [&](std::uint32_t frame, std::uint16_t sequence, bool marker) {
    edges.on_packet(kStart + frame * 40ms, kData, rtp_packet({marker, 98, sequence, frame * 3600}, payload));
    Packet out(kMaxDataBytes);
    return edges.input(2)->data(frame_at(kStart + 120ms, {25, 1}) + frame, {}, out);
  };
  EXPECT_EQ(send(0, 65'535, true), 20);
  EXPECT_EQ(send(1, 1, true), 0);
  EXPECT_EQ(send(1, 0, false), 32);
  EXPECT_EQ(send(2, 2, true), 20);
  EXPECT_EQ(send(2, 3, false), 0) << "the second field has begun";
  EXPECT_EQ(send(2, 4, true), 44);
  payload[5] = 0x40;
  EXPECT_EQ(send(3, 5, true), 0) << "no field is numbered 01";
}

TEST_F(Ingest, AFrameOfDataThatLacksItsSecondFieldIsNotPlayed) {
  Packet payload{0, 0, 0, 12, 1, 0, 0, 0, 0x7F, 0xFF, 0xFF, 0, 0x98, 0x26, 0x08, 0x00, 0, 0, 0, 0};
  const auto send = [&](std::uint32_t field, std::uint16_t sequence) {
    payload[5] = field % 2 == 0 ? 0x80 : 0xC0;
    edges.on_packet(kStart + field * 20ms, kData, rtp_packet({true, 98, sequence, field * 1800}, payload));
  };
  const auto played = [&](int frame) {
    Packet out(kMaxDataBytes);
    return edges.input(2)->data(frame_at(kStart + 120ms, {25, 1}) + frame, {}, out);
  };
  send(0, 1);
  send(1, 2);
  send(2, 3);
  send(4, 4);
  send(6, 6);
  EXPECT_EQ(played(0), 32);
  EXPECT_EQ(played(1), 20) << "the sender had nothing for its second field";
  EXPECT_EQ(played(2), 0) << "packet 5 was lost";
}

// Whatever its lines say. Beside a progressive picture it leaves whole, with no trace of the fields.
TEST(InterlacedData, LeavesInTheFieldThatItCameIn) {
  for (const std::uint32_t line : {9, 571, 0x7FF}) {
    for (const bool interlaced : {true, false}) {
      EdgeBench bench("25", interlaced ? ", interlaced = true" : "");
      for (std::uint16_t packet = 0; packet < 3; ++packet) {
        const auto field = static_cast<std::uint8_t>(packet == 0 ? 0x80 : 0xC0);
        Packet payload{0, 0, 0, 12, 1, field, 0, 0, 0, 0, 0, 0, 0x98, 0x26, 0x08, 0, 0, 0, 0, 0};
        wire::put32(&payload[8], line << 20);
        bench.edges.on_packet(kStart, EdgeBench::kData,
                              rtp_packet({packet != 1, 98, packet, packet == 0 ? 0U : 1800U}, payload));
      }
      const FrameNumber frame = frame_at(kStart + 120ms, {25, 1});
      Packet data(kMaxDataBytes);
      data.resize(bench.edges.input(2)->data(frame, {}, data));
      const Packet video(bench.plant.flows[0].format.max_frame_bytes());
      const OutputLevel levels[] = {{0, Mark::none, video}, {}, {2, Mark::none, data}};
      bench.edges.write({.frame = frame, .levels = levels});
      bench.edges.send(frame_start(frame + 9, {25, 1}));
      std::vector<std::uint32_t> headers;  // the count, the field and the zeros
      for (const Packet& sent : bench.io.sent[EdgeBench::kData]) headers.push_back(wire::get32(&sent[16]));
      EXPECT_EQ(headers, interlaced ? (std::vector<std::uint32_t>{0x0180'0000, 0x02C0'0000})
                                    : std::vector<std::uint32_t>{0x0300'0000})
          << line;
    }
  }
}

TEST_F(Ingest, InterlacedDataPlaysOnlyWholeWhateverIsLost) {
  Packet payload{0, 0, 0, 12, 1, 0, 0, 0, 0x7F, 0xFF, 0xFF, 0, 0x98, 0x26, 0x08, 0x00, 0, 0, 0, 0};
  // Every loss among frames 1 to 3, of two packets a field. The stream ends with them.
  for (std::uint32_t lost = 0; lost < 1 << 12; ++lost) {
    edges.inputs().bind(2, {});
    edges.inputs().bind(2, {{{"127.0.0.1", kData}, 98}});
    for (std::uint16_t packet = 0; packet < 16; ++packet) {
      payload[5] = packet / 2 % 2 == 0 ? 0x80 : 0xC0;
      if ((lost << 4 >> packet & 1) != 0) continue;
      edges.on_packet(kStart + packet / 2 * 20ms, kData,
                      rtp_packet({packet % 2 == 1, 98, packet, packet / 2 * 1800U}, payload));
    }
    for (int frame = 1; frame <= 3; ++frame) {
      Packet out(kMaxDataBytes);
      const std::size_t size = edges.input(2)->data(frame_at(kStart + 120ms, {25, 1}) + frame, {}, out);
      ASSERT_TRUE(size == 56 || (size == 0 && lost != 0)) << lost << ' ' << frame;
    }
  }
}

// Single packets, and once a hundred, come with only just enough of the 120 ms buffer to spare.
TEST_F(Ingest, AudioThatIsLeftInItsSocketIsStillReadInTime) {
  std::multimap<PlantTime, Packet> socket;
  for (std::uint32_t ms = 0; ms < 2000; ++ms) {
    Packet content(192);
    wire::put32(content.data(), ms);
    const Nanos late = ms % 400 == 399 ? 119ms : ms / 100 == 16 ? 115ms : 0ms;
    socket.emplace(kStart + ms * 1ms + late,
                   rtp_packet({false, 97, static_cast<std::uint16_t>(ms), 48 * ms}, content));
  }
  PlantTime now = kStart;
  int reads = 0;
  io.on_read = [&](EdgeSocket from) {
    ++reads;
    for (; !socket.empty() && socket.begin()->first <= now; socket.erase(socket.begin()))
      edges.on_packet(socket.begin()->first, from, socket.begin()->second);
  };
  for (std::int64_t ms = -120; ms < 2000; ++ms, now += 1ms) {
    if (!io.left.contains(kAudio)) io.on_read(kAudio);
    edges.inputs().read_due(now);
    if (ms < 0) continue;
    Packet bytes(192);
    ASSERT_TRUE(edges.input(1)->samples(sample_at(now), {}, bytes)) << ms;
    ASSERT_EQ(wire::get32(bytes.data()), ms);
  }
  EXPECT_LT(reads, 400);
  edges.inputs().bind(1, {});
  EXPECT_TRUE(io.left.empty());
}

TEST_F(Ingest, AudioIsStillReadAfterTheTimeHasGoneBack) {
  std::uint32_t sent = 0;
  std::uint32_t read = 0;
  PlantTime now = kStart;
  io.on_read = [&](EdgeSocket from) {
    for (; read < sent; ++read) {
      const Packet packet = rtp_packet({false, 97, static_cast<std::uint16_t>(read), 48 * read}, Packet(192));
      edges.on_packet(now - (sent - read) * 1ms, from, packet);
    }
  };
  for (; sent < 3000; ++sent, now += sent == 1000 ? -1h : 1ms) {
    if (!io.left.contains(kAudio)) io.on_read(kAudio);
    edges.inputs().read_due(now);
  }
  Packet bytes(192);
  EXPECT_TRUE(edges.input(1)->samples(sample_at(now), {}, bytes));
}

}  // namespace
}  // namespace fabric
