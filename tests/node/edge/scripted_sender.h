// A foreign sender whose content states when it was captured, and a node that plays it.
#pragma once

#include <algorithm>

#include "base/wire/video.h"
#include "plant/in_step.h"
#include "tests/node/edge/edge_bench.h"

namespace fabric::scripted {

inline constexpr PlantTime kBegin{1'800'000'000s + 13ms};

inline constexpr std::uint32_t kRandom = 0x1234'5678;  // an offset of timestamps

inline constexpr int kSmallStep =
    48;  // in samples: so much may put sound out, until it is judged or reported

inline constexpr const char* kLocked = ", locked_within = '2us'";
inline constexpr const char* kByArrival = ", sync_by_arrival = true";

inline Packet rtp_packet(const wire::RtpHeader& header, Bytes payload) {
  Packet packet(wire::kRtpHeaderBytes + payload.size());
  wire::write_rtp_header(packet.data(), header);
  std::ranges::copy(payload, packet.begin() + wire::kRtpHeaderBytes);
  return packet;
}

// Each word holds the low bits of a sample's number.
inline Packet words(std::size_t count, std::int64_t first, std::int64_t step) {
  Packet bytes(4 * count);
  for (std::size_t i = 0; i < count; ++i)
    wire::put32(&bytes[4 * i], first + step * static_cast<std::int64_t>(i));
  return bytes;
}

// One essence from `from` until `until`, both counted from kBegin.
struct Stretch {
  Nanos from{0};
  Nanos until = 6s;
  Nanos clock{0};  // how far its timestamps lead the truth
  std::uint32_t offset = 0;
  Nanos delay{0};
  Nanos phase{0};  // of its pictures
  std::uint32_t ssrc = 1;
  std::uint16_t renumbered = 0;  // added to its sequence numbers
  EdgeSocket socket = 0;         // if not the essence's own
  int payload_type = 0;          // likewise
  EdgePeer peer = 0;
  bool paced = true;             // or else a picture's packets all leave at once
  std::int64_t other_sound = 0;  // added to what its samples hold
  Packet top = {};               // repeated over the first quarter of each picture

  // Its crystal is so many parts in a million slow, and began so late, though PTP stamps it. Its content then
  // states the crystal's time.
  int ppm = 0;
  Nanos late{0};

  PlantTime truly(PlantTime time) const { return time + late + (time - kBegin) * ppm / 1'000'000; }
};

struct Played {
  FrameNumber frame;
  std::optional<std::uint32_t> picture;  // the sample on which it was captured
  std::optional<std::uint32_t> sound;    // its first sample
  std::uint32_t next_sound = 0;          // the sample after its last
  bool assumed = false;
  bool spliced = false;
  bool resampled = false;  // so `sound` is only to the nearest sample

  bool clean() const { return picture && sound; }
  int sync_error() const { return wrapped_lead(sound.value_or(0), picture.value_or(0)); }
};

class Studio : public EdgeBench {
 public:
  explicit Studio(const std::string& source = "", const std::string& rate = "25",
                  const std::string& picture = "")
      : EdgeBench(rate, picture, source), sent_format(plant.flows[0].format) {}

  void video(const Stretch& stretch) {
    const wire::VideoPacker packer(sent_format, packets_per_picture);
    const Rate rate = sent_format.rate;
    has_tops_ = has_tops_ || !stretch.top.empty();
    for (FrameNumber frame = frame_at(kBegin + stretch.from, rate) + 1;
         frame <= frame_at(kBegin + stretch.until, rate); ++frame) {
      const PlantTime captured = frame_start(frame, rate) + stretch.phase;
      Packet picture = words((sent_format.max_frame_bytes() + 3) / 4, sample_at(captured).value, 0);
      for (std::size_t i = 0; !stretch.top.empty() && i < picture.size() / 4; ++i)
        picture[i] = stretch.top[i % stretch.top.size()];
      for (std::int64_t part = 0; part < packets_per_picture; ++part) {
        Packet payload(wire::kMaxRtpBytes);
        payload.resize(packer.pack(part, picture, 0, payload.data()));
        send(stretch, Essence::video,
             captured + frame_period(rate) * (stretch.paced ? part : 0) / packets_per_picture,
             {.marker = packer.ends_field(part),
              .sequence = static_cast<std::uint16_t>(packets_per_picture * frame.value + part),
              .timestamp = stamp(stretch, Essence::video, captured) + packer.tick_offset(part)},
             payload);
      }
    }
  }

  void audio(const Stretch& stretch, std::size_t words_in_a_packet = 48) {
    for (PlantTime time = kBegin + stretch.from; time < kBegin + stretch.until; time += 1ms) {
      send(stretch, Essence::audio, time + 1ms,
           {.sequence = static_cast<std::uint16_t>(time.time_since_epoch() / 1ms),
            .timestamp = stamp(stretch, Essence::audio, time)},
           words(words_in_a_packet, sample_at(time).value + stretch.other_sound, 1));
    }
  }

  void both(const Stretch& stretch) {
    video(stretch);
    audio(stretch);
  }

  // `wall` is how far the sender's wall clock leads the truth, and `wrong` what it adds to the timestamp.
  void report(Essence essence, const Stretch& stretch, Nanos at, Nanos wall = 0ns, std::uint32_t wrong = 0) {
    const edge::SenderReport said{stretch.ssrc, (kBegin + at + wall).time_since_epoch(),
                                  stamp(stretch, essence, kBegin + at) + wrong};
    arrivals.insert({kBegin + at + stretch.delay,
                     {socket_for(stretch, essence) + 1, edge::write_sender_report(said, "x")}});
  }

  // Delivers and pulls as a node does, for the frames that are captured by then.
  std::vector<Played> play(Nanos until) {
    const Rate rate = plant.house_rate;
    const Nanos lag = plant.flows[0].lag;
    std::vector<Played> frames;
    for (; frame_start(next_, rate) + lag < kBegin + until; ++next_) {
      Played& played = frames.emplace_back(Played{next_});
      deliver(frame_start(next_, rate) + lag);
      Packet bytes(plant.flows[0].format.max_frame_bytes());
      played.assumed = edges.input(0)->assumed();
      if (edges.input(0)->picture(next_, {}, bytes)) {
        played.picture = wire::get32(bytes.data());
        EXPECT_TRUE(has_tops_ || bytes == words(bytes.size() / 4, *played.picture, 0)) << "torn";
      }
      const Cohort pictures = edges.input(0)->cohort(frame_start(next_, rate));
      Packet sound;
      const SampleNumber end = first_sample(next_ + 1, rate);
      bool whole = true;
      const std::uint64_t resampled = edges.inputs().find(1)->resampled();
      for (SampleNumber first = first_sample(next_, rate); first < end; first = first + 48) {
        deliver(sample_time(first + 48) + lag);
        bytes.resize(4 * std::min<std::int64_t>(48, end - first));
        played.assumed |= edges.input(1)->assumed();
        whole &= edges.input(1)->samples(first, {}, bytes);
        if (const Cohort own = edges.input(1)->cohort(sample_time(first)); sound.empty() && played.picture)
          whole &= !own.is_out_of_step_with(pictures) && is_vouched_for(plant, {0, pictures}, {1, own}, true);
        sound.insert(sound.end(), bytes.begin(), bytes.end());
      }
      if (!whole) continue;
      played.sound = wire::get32(sound.data());
      played.resampled = edges.inputs().find(1)->resampled() != resampled;
      played.spliced = has_splices;
      if (played.resampled || has_splices) {
        read_resampled(sound, played);
        continue;
      }
      played.next_sound = *played.sound + sound.size() / 4;
      EXPECT_TRUE(sound == words(sound.size() / 4, *played.sound, 1)) << "the sound jumps, unmarked";
    }
    return frames;
  }

  void deliver(PlantTime time) {
    now = time;
    for (;;) {
      const auto due = [](const auto& queue) {
        return queue.empty() ? PlantTime::max() : queue.begin()->first;
      };
      std::pair<EdgePeer, decltype(arrivals)*> first{0, &arrivals};
      for (auto& [peer, queue] : elsewhere) {
        if (due(queue) < due(*first.second)) first = {peer, &queue};
      }
      if (due(*first.second) > now) return;
      const auto next = first.second->extract(first.second->begin());
      edges.on_packet(next.key(), next.mapped().first, next.mapped().second, first.first);
    }
  }

  InputTrouble trouble(FlowId flow) { return edges.inputs().trouble(now, flow); }

  bool has_splices = false;  // its sound leaves out or repeats under a millisecond, which is closed up
  Format sent_format;
  std::int64_t packets_per_picture = 4;
  std::multimap<PlantTime, std::pair<EdgeSocket, Packet>> arrivals;
  std::map<EdgePeer, decltype(arrivals)> elsewhere;  // from other addresses
  PlantTime now;

 private:
  // The count is a ramp, which a resampler keeps, except near where its low half wraps.
  static void read_resampled(const Packet& sound, Played& played) {
    const auto count = static_cast<std::uint32_t>(sound.size() / 4);
    const auto first_by = [&](std::uint32_t from) {
      std::vector<std::uint32_t> firsts;
      for (std::uint32_t i = from; i < from + count / 3; ++i)
        firsts.push_back(wire::get32(&sound[4UL * i]) - i);
      std::ranges::sort(firsts);
      return firsts[firsts.size() / 2];
    };
    played.sound = first_by(0);
    played.next_sound = first_by(count - count / 3) + count;
    EXPECT_LE(std::abs(wrapped_lead(played.next_sound - count, *played.sound)),
              played.spliced ? 60 : 2 + count / 200)
        << "the sound jumps, unmarked";
  }

  static std::uint32_t stamp(const Stretch& stretch, Essence essence, PlantTime time) {
    return scale_floor(epoch_ns(stretch.truly(time) + stretch.clock), clock_rate(essence), kNanosPerSecond) +
           stretch.offset;
  }

  static EdgeSocket socket_for(const Stretch& stretch, Essence essence) {
    return stretch.socket != 0 ? stretch.socket : essence == Essence::video ? kVideo : kAudio;
  }

  void send(const Stretch& stretch, Essence essence, PlantTime time, wire::RtpHeader header, Bytes payload) {
    header.payload_type = stretch.payload_type != 0 ? stretch.payload_type : usual_payload_type(essence);
    header.ssrc = stretch.ssrc;
    header.sequence += stretch.renumbered;
    auto& queue = stretch.peer == 0 ? arrivals : elsewhere[stretch.peer];
    queue.insert(
        {stretch.truly(time) + stretch.delay, {socket_for(stretch, essence), rtp_packet(header, payload)}});
  }

  bool has_tops_ = false;
  FrameNumber next_ = frame_at(kBegin, plant.house_rate);
};

inline void send_picture(Studio& studio, const Stretch& stretch) { studio.video(stretch); }
inline void send_sound(Studio& studio, const Stretch& stretch) { studio.audio(stretch); }

// Pictures whose phase moves by so many parts in a million from 2 s until `settles`. All is truly stamped.
inline void send_creeping(Studio& studio, int ppm, Nanos settles, Nanos until) {
  for (Nanos at = 0s; at < until; at += 10ms) {
    const Nanos crept = (std::clamp<Nanos>(at, 2s, settles) - 2s) * ppm / 1'000'000;
    studio.video({.from = at, .until = at + 10ms, .phase = crept});
  }
  studio.audio({.until = until});
}

inline constexpr EdgeSocket kSecond = 100;  // added to a stream's port

inline void bind_two_legs(Studio& studio, int other_type = 0, EdgeSocket second = kSecond,
                          const Hosts& first_host = {}) {
  for (const FlowId flow : {0, 1}) {
    const auto port = static_cast<std::uint16_t>(10 + 10 * flow);
    studio.edges.inputs().bind(flow,
                               {{{"127.0.0.1", port}, static_cast<std::uint8_t>(96 + flow), 0, first_host},
                                {{"127.0.0.1", static_cast<std::uint16_t>(port + second)},
                                 static_cast<std::uint8_t>(other_type != 0 ? other_type : 96 + flow)}});
  }
}

inline void send_second(Studio& studio, Stretch stretch, EdgeSocket second = kSecond) {
  stretch.socket = Studio::kVideo + second;
  studio.video(stretch);
  stretch.socket = Studio::kAudio + second;
  studio.audio(stretch);
}

// What holds of any run: unmarked frames are in step, and nothing is skipped or repeated between two of them.
inline void expect_nothing_wrong(const std::vector<Played>& frames, int tolerance = 1) {
  for (std::size_t i = 0; i < frames.size(); ++i) {
    if (!frames[i].clean()) continue;
    // A picture's sample is rounded down, and resampled sound's to the nearest.
    const int rounding = frames[i].resampled && frames[i].sync_error() > 0 ? 1 : 0;
    ASSERT_LE(std::abs(frames[i].sync_error()), tolerance + rounding)
        << "frame " << i << " of " << frames.size();
    if (i == 0 || !frames[i - 1].clean()) continue;
    const int jump = wrapped_lead(frames[i].sound.value_or(0), frames[i - 1].next_sound);
    ASSERT_LE(std::abs(jump), frames[i].spliced                                ? 60
                              : frames[i].resampled || frames[i - 1].resampled ? 2
                                                                               : 0)
        << "frame " << i;
  }
}

// All that a node can read of what is to arrive, but for the content.
inline auto headers_of(const Studio& studio) {
  std::set<std::tuple<PlantTime, EdgeSocket, Packet>> headers;
  for (const auto& [at, sent] : studio.arrivals)
    headers.emplace(at, sent.first, Packet(sent.second.begin(), sent.second.begin() + wire::kRtpHeaderBytes));
  return headers;
}

inline int drawn_seeds() {
  const char* seeds = std::getenv("FABRIC_EDGE_SEEDS");
  return seeds != nullptr ? std::stoi(seeds) : 150;
}

inline std::int64_t marked(const std::vector<Played>& frames) {
  return std::ssize(frames) - std::ranges::count_if(frames, &Played::clean);
}

}  // namespace fabric::scripted
