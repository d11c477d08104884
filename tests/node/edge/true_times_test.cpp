// Compares each unmarked pair of a drawn sender with the times at which it was really captured, and counts
// what is muted without need.
#include <fmt/format.h>

#include <cmath>
#include <numbers>

#include "tests/known_issue.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

enum class Evidence : std::uint8_t { epoch, zero, reports };  // `zero` is an epoch at kBegin

// Times are in seconds from kBegin.
struct Drawn {
  Evidence evidence = Evidence::epoch;
  const char* rate = "25";
  double seconds = 16;
  double picture_ppm = 0;  // how slow each crystal is
  double sound_ppm = 0;
  double picture_phase = 0;
  double picture_jitter = 0;  // of timestamps, either way
  double sound_jitter = 0;
  double sound_error_lasts = 0;  // or each packet has its own
  bool rounded = false;          // to a millisecond, for each picture and each coded frame of sound
  bool picture_rounded = false;  // or for pictures alone
  bool truncates = false;        // in place of rounding to the nearest
  double wander = 0;             // of the clock that stamps both, either way, once in 19 s
  double path_jitter = 300e-6;
  double slew = 0;  // of that clock, from 4 s until 8 s
  bool also_reports = false;
  const char* source = "";  // more of its settings

  // The sender stalls, sends one picture, drops so many of those that are waiting, and catches up.
  double stalls_at = 0;
  double stall = 0;
  int dropped = 0;
  bool numbers_dropped = true;  // it leaves out their sequence numbers

  struct Event {
    double at = 0;
    double picture_step = 0;  // of timestamps
    double sound_step = 0;
    double gap = 0;     // in the sound itself, as between two clips
    double outage = 0;  // of the network
  };
  std::vector<Event> events;

  double settles = 3;  // after which, and this long after each event, nothing may be muted
};

struct Outcome {
  double worst = 0;  // in samples
  int frames = 0;
  int wrong = 0;
  int muted = 0;
  int needless = 0;
  int clicks = 0;
  int inexact = 0;  // of the last second's frames
};

// The two channels turn once in this many samples, so any one says where it lies, even between two.
constexpr double kTurn = 9600;
constexpr double kLoud = 32'000;

class Take : public Studio {
 public:
  Take(const Drawn& drawn, std::uint64_t seed)
      : Studio(drawn.source, drawn.rate), drawn_(drawn), draws_(seed) {
    packets_per_picture = 2;
    send_pictures();
    send_sound();
  }

  Outcome judge() {
    const Rate rate = plant.house_rate;
    Outcome outcome;
    std::optional<double> last;
    for (FrameNumber frame = frame_at(kBegin, rate) + 1; since(frame_start(frame, rate)) < drawn_.seconds;
         ++frame) {
      const double time = since(frame_start(frame, rate));
      const std::optional<Pair> pair = pull(frame);
      ++outcome.frames;
      if (!pair) {
        ++outcome.muted;
        outcome.needless += is_calm(time) ? 1 : 0;
        last.reset();
        continue;
      }
      const double between = since(sample_time(first_sample(frame, rate))) - time;
      const double error =
          std::abs(sound_time(pair->samples.front(), pair->picture) - pair->picture - between) * kSampleRate;
      outcome.worst = std::max(outcome.worst, error);
      outcome.wrong += error > allowed(time) ? 1 : 0;
      for (const double sample : pair->samples) {
        if (last && std::abs(std::remainder(sample - *last - 1, kTurn)) > 0.3) ++outcome.clicks;
        last = sample;
      }
      outcome.inexact += time > drawn_.seconds - 1 && !pair->is_exact ? 1 : 0;
    }
    return outcome;
  }

 private:
  struct Pair {
    double picture = 0;           // when it was captured
    std::vector<double> samples;  // where each lies in its turn
    bool is_exact = true;
  };

  static double since(PlantTime time) { return std::chrono::duration<double>(time - kBegin).count(); }
  static PlantTime at(double time) { return kBegin + Nanos{std::llround(time * 1e9)}; }
  double either_way(double most) { return most * (static_cast<double>(draws_.next() % 2001) / 1000 - 1); }

  double until(double time, double Drawn::Event::*size) const {
    double sum = 0;
    for (const Drawn::Event& event : drawn_.events) sum += event.at <= time ? event.*size : 0;
    return sum;
  }

  bool is_calm(double time) const {
    return time > drawn_.settles && std::ranges::none_of(drawn_.events, [&](const Drawn::Event& event) {
             return time > event.at && time < event.at + event.outage + 1.5;
           });
  }

  // In samples. The promise is one by the timestamps, of which a picture's hides up to half a sample more.
  // Those of sound hide a drift until it has come to a whole one.
  double allowed(double time) const {
    if (drawn_.evidence == Evidence::reports || drawn_.also_reports) return 3e-3 * kSampleRate;
    return time < 1 && drawn_.sound_ppm != 0 ? 2 : 1.5;
  }

  double picture_time(std::int64_t number) const {
    const double period = static_cast<double>(plant.house_rate.den) / plant.house_rate.num;
    return drawn_.picture_phase + static_cast<double>(number) * period * (1 + drawn_.picture_ppm * 1e-6);
  }

  double sample_seconds() const { return (1 + drawn_.sound_ppm * 1e-6) / kSampleRate; }

  // Of the sample at that place in its turn which is nearest to `near`.
  double sound_time(double place, double near) const {
    const double sample = place + kTurn * std::round((near / sample_seconds() - place) / kTurn);
    const double packet = std::floor(sample / 240 + 1e-3) * 240;
    return sample * sample_seconds() + until(packet * sample_seconds(), &Drawn::Event::gap);
  }

  static Packet sample_bytes(double sample) {
    Packet bytes(4);
    const double angle = 2 * std::numbers::pi * sample / kTurn;
    wire::put16(&bytes[0], std::lround(kLoud * std::sin(angle)));
    wire::put16(&bytes[2], std::lround(kLoud * std::cos(angle)));
    return bytes;
  }

  // A sender with reports counts each stream by its own crystal, from anywhere.
  std::uint32_t stamp(Essence essence, double time, double error) const {
    const bool is_sound = essence == Essence::audio;
    const double stepped = error + drawn_.wander * std::sin(time / 3) +
                           drawn_.slew * std::clamp(time - 4, 0.0, 4.0) +
                           until(time, is_sound ? &Drawn::Event::sound_step : &Drawn::Event::picture_step);
    if (drawn_.evidence == Evidence::epoch)
      return scale_floor(epoch_ns(at(time + stepped)) + 1, clock_rate(essence), kNanosPerSecond);
    if (drawn_.evidence == Evidence::zero)
      return scale_floor((at(time + stepped) - kBegin).count() + 1, clock_rate(essence), kNanosPerSecond);
    const double own = time / (1 + (is_sound ? drawn_.sound_ppm : drawn_.picture_ppm) * 1e-6) + stepped;
    return (is_sound ? 7 : 1) * kRandom + std::llround(own * static_cast<double>(clock_rate(essence)));
  }

  double rounding(double time) const {
    return (drawn_.truncates ? std::floor(time * 1000 + 1e-6) : std::round(time * 1000)) / 1000 - time;
  }

  void post(Essence essence, double time, const wire::RtpHeader& header, Bytes payload) {
    const auto is_lost = [&](const Drawn::Event& event) {
      return time > event.at && time < event.at + event.outage;
    };
    PlantTime& last = last_arrivals_[essence];
    last = std::max(last, at(time + 2e-3 + std::abs(either_way(drawn_.path_jitter))));
    const double catching_up = essence == Essence::video ? (time - drawn_.stalls_at) / 3 : 0.02;
    if (drawn_.stall > 0 && time > drawn_.stalls_at)
      last = std::max(last, at(drawn_.stalls_at + drawn_.stall + catching_up));
    if (std::ranges::none_of(drawn_.events, is_lost))
      arrivals.insert({last, {essence == Essence::video ? kVideo : kAudio, rtp_packet(header, payload)}});
  }

  void send_reports(Essence essence) {
    const bool reports = drawn_.evidence == Evidence::reports || drawn_.also_reports;
    for (int second = 0; reports && second < drawn_.seconds; second += 5) {
      const double time = second + 0.01;
      const edge::SenderReport said{1, at(time + either_way(200e-6)).time_since_epoch(),
                                    stamp(essence, time, 0)};
      arrivals.insert(
          {at(time + 2e-3),
           {(essence == Essence::video ? kVideo : kAudio) + 1, edge::write_sender_report(said, "x")}});
    }
  }

  void send_pictures() {
    const wire::VideoPacker packer(sent_format, packets_per_picture);
    std::int64_t dropped = 0;
    for (std::int64_t number = 0; picture_time(number) < drawn_.seconds; ++number) {
      const double time = picture_time(number);
      if (picture_time(number - 1) > drawn_.stalls_at && dropped < drawn_.dropped) {
        ++dropped;
        continue;
      }
      const std::int64_t first = 2 * (number - (drawn_.numbers_dropped ? 0 : dropped));
      const bool is_rounded = drawn_.rounded || drawn_.picture_rounded;
      const std::uint32_t timestamp =
          stamp(Essence::video, time, is_rounded ? rounding(time) : either_way(drawn_.picture_jitter));
      const Packet picture = words(sent_format.max_frame_bytes() / 4, number, 0);
      for (std::int64_t part = 0; part < packets_per_picture; ++part) {
        Packet payload(wire::kMaxRtpBytes);
        payload.resize(packer.pack(part, picture, 0, payload.data()));
        post(Essence::video, time,
             {packer.ends_field(part), 96, static_cast<std::uint16_t>(first + part), timestamp, 1}, payload);
      }
    }
    send_reports(Essence::video);
  }

  void send_sound() {
    constexpr std::int64_t kInAPacket = 240;
    Packet turn;
    for (int sample = 0; sample < kTurn; ++sample)
      std::ranges::copy(sample_bytes(sample), std::back_inserter(turn));
    double error = 0;
    double error_until = 0;
    for (std::int64_t first = 0; static_cast<double>(first) < drawn_.seconds * kSampleRate;
         first += kInAPacket) {
      const double count = static_cast<double>(first) * sample_seconds();
      const double time = count + until(count, &Drawn::Event::gap);
      if (count >= error_until) {
        error = either_way(drawn_.sound_jitter);
        error_until = count + drawn_.sound_error_lasts;
      }
      const std::int64_t coded_frame = first / 1024 * 1024;
      if (drawn_.rounded) error = rounding(static_cast<double>(coded_frame) / kSampleRate);
      post(Essence::audio, time + kInAPacket * sample_seconds(),
           {false, 97, static_cast<std::uint16_t>(first / kInAPacket), stamp(Essence::audio, time, error), 1},
           Bytes(turn).subspan(4 * (first % std::llround(kTurn)), 4 * kInAPacket));
    }
    send_reports(Essence::audio);
  }

  // As a node captures the frame, and a destination judges it.
  std::optional<Pair> pull(FrameNumber frame) {
    const Rate rate = plant.house_rate;
    deliver(frame_start(frame, rate));
    Packet bytes(sent_format.max_frame_bytes());
    bool plays = edges.input(0)->picture(frame, {}, bytes) > 0;
    Pair pair{picture_time(wire::get32(bytes.data()))};
    const Cohort pictures = edges.input(0)->cohort(frame_start(frame, rate));
    const SampleNumber end = first_sample(frame + 1, rate);
    for (SampleNumber first = first_sample(frame, rate); first < end; first = first + 48) {
      deliver(sample_time(first + 48));
      bytes.resize(4 * std::min<std::int64_t>(48, end - first));
      plays &= edges.input(1)->samples(first, {}, bytes);
      if (const Cohort own = edges.input(1)->cohort(sample_time(first)); first == first_sample(frame, rate))
        plays &= !own.is_out_of_step_with(pictures) && is_vouched_for(plant, {0, pictures}, {1, own}, true);
      for (std::size_t byte = 0; byte < bytes.size(); byte += 4) {
        const auto level = [&](std::size_t channel) {
          return static_cast<std::int16_t>(wire::get16(&bytes[byte + channel]));
        };
        pair.samples.push_back(std::atan2(level(0), level(2)) * kTurn / (2 * std::numbers::pi));
        if (byte == 0)
          pair.is_exact &=
              std::ranges::equal(Bytes(bytes).first(4), sample_bytes(std::round(pair.samples.back())));
      }
    }
    return plays ? std::optional(pair) : std::nullopt;
  }

  Drawn drawn_;
  SeededDraws draws_;
  std::map<Essence, PlantTime> last_arrivals_;
};

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : draws_(seed) {}

  double between(double low, double high) {
    return low + (high - low) * static_cast<double>(draws_.next() % 10'000) / 10'000;
  }
  double either_way(double low, double high) {
    return between(low, high) * (draws_.next() % 2 == 0 ? 1 : -1);
  }
  double step(double low, double high) {  // as often small as large
    const double size = std::exp(between(std::log(low), std::log(high)));
    return either_way(size, size);
  }
  const char* rate() { return std::array{"25", "29.97", "50", "59.94"}.at(draws_.next() % 4); }

 private:
  SeededDraws draws_;
};

enum Owed : std::uint8_t { only_truth, sound, exact_sound };

// FABRIC_EDGE_SEEDS=3000 draws a hundred of each kind, and the figures are printed.
void expect_true(Owed owed, const std::function<void(Drawn&, Dice&)>& draw) {
  Outcome all;
  for (int seed = 0; seed < drawn_seeds() / 30; ++seed) {
    Dice dice(seed);
    Drawn drawn{.rate = dice.rate(), .picture_phase = dice.between(0, 0.016)};
    draw(drawn, dice);
    const Outcome found = Take(drawn, seed).judge();
    SCOPED_TRACE(fmt::format("seed {}, {} frames/s, {:.0f} and {:.0f} ppm", seed, drawn.rate,
                             drawn.picture_ppm, drawn.sound_ppm));
    EXPECT_EQ(found.wrong, 0) << "by " << found.worst << " samples";
    EXPECT_EQ(found.clicks, 0);
    EXPECT_EQ(owed == only_truth ? 0 : found.needless, 0);
    EXPECT_EQ(owed == exact_sound ? found.inexact : 0, 0);
    all = {std::max(all.worst, found.worst), all.frames + found.frames,     all.wrong + found.wrong,
           all.muted + found.muted,          all.needless + found.needless, all.clicks + found.clicks,
           all.inexact + found.inexact};
  }
  fmt::print(
      "of {} frames, {} wrong (the worst by {:.2f} samples), {} muted, {} of those while calm; {} clicks\n",
      all.frames, all.wrong, all.worst, all.muted, all.needless, all.clicks);
}

void run_free(Drawn& drawn, Dice& dice) { drawn.picture_ppm = drawn.sound_ppm = dice.either_way(15, 100); }

void use_two_crystals(Drawn& drawn, Dice& dice) {
  drawn.picture_ppm = dice.either_way(0, 100);
  drawn.sound_ppm = dice.either_way(15, 100);
}

TEST(TrueTimes, OfALockedSender) {
  expect_true(exact_sound, [](Drawn& drawn, Dice&) { drawn.settles = 0.3; });
}

TEST(TrueTimes, OfACameraWithNoGenlock) { expect_true(exact_sound, run_free); }

TEST(TrueTimes, OfSoundOnAnotherCrystal) { expect_true(sound, use_two_crystals); }

TEST(TrueTimes, OfSoundOnAnotherCrystalThatReportsPlace) {
  expect_true(sound, [](Drawn& drawn, Dice& dice) {
    drawn.evidence = Evidence::reports;
    drawn.seconds = 45;
    drawn.picture_ppm = dice.either_way(0, 30);
    drawn.sound_ppm = dice.either_way(50, 100);
  });
}

// It takes many of them to place a picture to a sample.
TEST(TrueTimes, OfPicturesWhoseTimestampsJitter) {
  expect_true(sound, [](Drawn& drawn, Dice& dice) {
    run_free(drawn, dice);
    drawn.picture_jitter = dice.between(10e-6, 100e-6);
    drawn.settles = 3 + 60 * std::pow(drawn.picture_jitter / 100e-6, 2);
    drawn.seconds = drawn.settles + 10;
  });
}

TEST(TrueTimes, OfSoundWhoseTimestampsJitter) {
  expect_true(only_truth, [](Drawn& drawn, Dice& dice) {
    run_free(drawn, dice);
    drawn.sound_jitter = dice.between(10e-6, 300e-6);
  });
}

TEST(TrueTimes, OfSoundWhoseTimestampsTakeANewErrorNowAndThen) {
  expect_true(only_truth, [](Drawn& drawn, Dice& dice) {
    drawn.sound_jitter = dice.between(100e-6, 300e-6);
    drawn.sound_error_lasts = dice.between(0.05, 0.7);
  });
}

TEST(TrueTimes, OfAFileWhoseTimestampsAreRounded) {
  expect_true(sound, [](Drawn& drawn, Dice&) {
    drawn.evidence = Evidence::reports;
    drawn.rounded = true;
    drawn.settles = 0.5;
  });
}

TEST(TrueTimes, OfAPlaylistWithSmallGaps) {
  expect_true(sound, [](Drawn& drawn, Dice& dice) {
    drawn.evidence = Evidence::reports;
    for (const double at : {3, 9, 13}) drawn.events.push_back({.at = at, .gap = dice.either_way(0, 0.9e-3)});
  });
}

TEST(TrueTimes, OfAPlaylistWithLargeGaps) {
  expect_true(sound, [](Drawn& drawn, Dice& dice) {
    drawn.evidence = Evidence::reports;
    for (const double at : {3, 9, 13})
      drawn.events.push_back({.at = at, .gap = dice.either_way(3e-3, 30e-3)});
  });
}

TEST(TrueTimes, ThroughStepsOfTheSendersClock) {
  expect_true(sound, [](Drawn& drawn, Dice& dice) {
    use_two_crystals(drawn, dice);
    for (const double at : {4, 8, 12}) {
      const double step = dice.step(25e-6, 0.1);
      drawn.events.push_back({at + dice.between(0, 1), step, step});
    }
  });
}

TEST(TrueTimes, ThroughARunOfSteps) {
  expect_true(sound, [](Drawn& drawn, Dice& dice) {
    run_free(drawn, dice);
    const double apart = dice.between(0.1, 0.7);
    for (int number = 0; number < 6; ++number) {
      const double step = dice.step(100e-6, 1.5e-3);
      drawn.events.push_back({4 + number * apart, step, step});
    }
  });
}

// Arrival must measure it, and may not be able to.
TEST(TrueTimes, ThroughAStepOfOneStream) {
  expect_true(only_truth, [](Drawn& drawn, Dice& dice) {
    run_free(drawn, dice);
    const double step = dice.step(80e-6, 0.03);
    const bool is_sounds = dice.between(0, 1) < 0.5;
    drawn.events.push_back({dice.between(5, 8), is_sounds ? 0 : step, is_sounds ? step : 0});
  });
}

TEST(TrueTimes, ThroughOutages) {
  expect_true(sound, [](Drawn& drawn, Dice& dice) {
    use_two_crystals(drawn, dice);
    for (const double at : {4, 10}) drawn.events.push_back({.at = at, .outage = dice.between(0.005, 2)});
  });
}

// As when a time daemon hunts.
TEST(TrueTimes, OfASenderWhoseClockWanders) {
  expect_true(sound, [](Drawn& drawn, Dice& dice) {
    run_free(drawn, dice);
    drawn.wander = dice.either_way(100e-6, 1e-3);
  });
}

Outcome wander_with_jitter(std::uint64_t seed) {
  Dice dice(seed);
  Drawn drawn{.rate = dice.rate(), .seconds = 30, .picture_phase = dice.between(0, 0.016)};
  run_free(drawn, dice);
  drawn.wander = dice.either_way(100e-6, 1e-3);
  drawn.picture_jitter = dice.between(5e-6, 60e-6);
  return Take(drawn, seed).judge();
}

TEST(TrueTimes, OfAWanderingClockBehindJitterAreMutedBeforeTheyPartFar) {
  for (int seed = 0; seed < drawn_seeds() / 30; ++seed)
    EXPECT_LT(wander_with_jitter(seed).worst, 2.5) << seed;
}

TEST(TrueTimes, KnownIssueJitterHidesNoTurnOfAClock) {
  const test::KnownIssue issue("they part");
  EXPECT_EQ(wander_with_jitter(18).wrong, 0) << "they part";
}

TEST(TrueTimes, OfASenderWhoseClockWandersWildly) {
  expect_true(only_truth, [](Drawn& drawn, Dice& dice) {
    use_two_crystals(drawn, dice);
    drawn.wander = dice.step(20e-6, 8e-3);
    drawn.seconds = 30;
  });
}

// Its picture is refused for a while as of another frame rate, and its sound's timestamps turn meanwhile.
TEST(TrueTimes, OfAWanderingClockWhosePictureIsAway) {
  for (const int seed : {33, 54, 113}) {
    Dice dice(seed);
    Drawn drawn{.rate = dice.rate(), .seconds = 30, .picture_phase = dice.between(0, 0.016)};
    use_two_crystals(drawn, dice);
    drawn.wander = dice.step(20e-6, 8e-3);
    EXPECT_EQ(Take(drawn, seed).judge().wrong, 0) << seed;
  }
}

// Until they first step, such timestamps are those of a genlocked picture, whose sound has its own crystal.
TEST(TrueTimes, OfACameraWithNoGenlockPartNoFurtherThanItsPicturesAreRounded) {
  for (const double ppm : {-100, -40, 40, 100}) {
    const Drawn drawn{.seconds = 40, .picture_ppm = ppm, .sound_ppm = ppm, .picture_rounded = true};
    const Outcome found = Take(drawn, 1).judge();
    EXPECT_LT(found.muted, found.frames);
    EXPECT_LT(found.worst, 0.5e-3 * kSampleRate + 2) << ppm;
  }
}

TEST(TrueTimes, OfAFileWithRoundedPicturesThatIsPlayedFromItsStart) {
  for (const char* rate : {"29.97", "59.94"}) {
    const Outcome found =
        Take({.evidence = Evidence::zero, .rate = rate, .picture_rounded = true}, 1).judge();
    EXPECT_LT(found.worst, 1) << rate;
    EXPECT_EQ(found.needless + found.clicks + found.inexact, 0) << rate;
  }
}

TEST(TrueTimes, OfACameraWhoseRoundedPicturesBeginLikeAFile) {
  expect_true(only_truth, [](Drawn& drawn, Dice& dice) {
    drawn = {.evidence = Evidence::zero, .rate = dice.between(0, 1) < 0.5 ? "29.97" : "59.94"};
    drawn.picture_rounded = true;
    drawn.picture_ppm = drawn.sound_ppm = dice.step(1e-6, 100e-6) * 1e6;
  });
}

TEST(TrueTimes, RoundedPicturesWithNoReportsPlayWithTheirSound) {
  EXPECT_EQ(Take({.rate = "29.97", .picture_rounded = true}, 1).judge().needless, 0) << "it is muted";
}

TEST(TrueTimes, KnownIssueRoundedPicturesAtOtherRatesPlayWithTheirSound) {
  const test::KnownIssue issue("it is muted");
  EXPECT_EQ(Take({.rate = "60", .picture_rounded = true}, 1).judge().needless, 0) << "it is muted";
}

TEST(TrueTimes, OfAFileWithRoundedPicturesThatIsJoinedAnywhere) {
  expect_true(exact_sound, [](Drawn& drawn, Dice& dice) {
    drawn.rate = dice.between(0, 1) < 0.5 ? "29.97" : "59.94";
    drawn.picture_rounded = true;
  });
}

TEST(TrueTimes, OfACameraWhoseRoundedPicturesPassForAFileThatIsJoined) {
  expect_true(only_truth, [](Drawn& drawn, Dice& dice) {
    drawn.rate = dice.between(0, 1) < 0.5 ? "29.97" : "59.94";
    drawn.picture_rounded = true;
    drawn.picture_ppm = drawn.sound_ppm = dice.step(1e-6, 100e-6) * 1e6;
  });
}

TEST(TrueTimes, OfACameraWithNoGenlockAndRoundedPicturesThatHasReportsOrAcceptsArrival) {
  for (const double ppm : {-100, -40, 40, 100}) {
    for (const bool reports : {true, false}) {
      const Drawn drawn{.seconds = 70,
                        .picture_ppm = ppm,
                        .sound_ppm = ppm,
                        .picture_rounded = true,
                        .also_reports = reports,
                        .source = reports ? "" : kByArrival};
      const Outcome found = Take(drawn, 1).judge();
      EXPECT_LE(found.muted, 10 + 7 * 5) << ppm << ", " << reports;  // at its start, and at each step
      EXPECT_LT(found.worst, 1e-3 * kSampleRate + 2) << ppm << ", " << reports;
      EXPECT_EQ(found.clicks, 0);
    }
  }
}

// Its drift cannot be seen until a timestamp is rounded another way.
TEST(TrueTimes, OfRoundedPicturesThatAloneDriftAreMutedBeforeTheyPart) {
  for (const double ppm : {-20, -10, -3, 3, 10, 20}) {
    const Drawn drawn{.rate = "29.97",
                      .seconds = 30,
                      .picture_ppm = ppm,
                      .picture_phase = 0.00102,
                      .picture_rounded = true};
    const Outcome found = Take(drawn, 1).judge();
    EXPECT_LT(found.worst, 1.5) << ppm;
  }
}

// Until then, these send the packets of a file.
TEST(TrueTimes, KnownIssueRoundingHidesNoDriftSinceAFilesStart) {
  const test::KnownIssue issue("they part");
  const Drawn drawn{.evidence = Evidence::zero, .rate = "29.97", .picture_ppm = 14, .picture_rounded = true};
  EXPECT_EQ(Take(drawn, 1).judge().wrong, 0) << "they part";
}

TEST(TrueTimes, KnownIssueRoundingHidesNoDriftJustAfterItsProof) {
  const test::KnownIssue issue("they part");
  int wrong = 0;
  for (int step = 0; step < 24; ++step) {
    const Drawn drawn{.rate = "29.97",
                      .seconds = 5,
                      .picture_ppm = 20,
                      .picture_phase = 0.00102 + step * 0.0004137,
                      .picture_rounded = true};
    wrong += Take(drawn, 1).judge().wrong;
  }
  EXPECT_EQ(wrong, 0) << "they part";
}

Outcome truncated(Drawn drawn) {
  drawn.picture_rounded = drawn.truncates = true;
  return Take(drawn, 1).judge();
}

TEST(TrueTimes, OfTruncatedPicturesThatBeginAtZeroDoNotPassForRounded) {
  for (const char* rate : {"29.97", "59.94"})
    EXPECT_EQ(truncated({.evidence = Evidence::zero, .rate = rate}).wrong, 0) << rate;
}

TEST(TrueTimes, OfTruncatedPicturesThatAreJoinedAreOutByHalfAMillisecondAtMost) {
  for (const char* rate : {"29.97", "59.94"}) {
    for (const double phase : {0.00102, 0.00551, 0.00995}) {
      const Outcome found = truncated({.rate = rate, .seconds = 6, .picture_phase = phase});
      EXPECT_LT(found.worst, 0.5e-3 * kSampleRate + 1.5) << rate << ", " << phase;
    }
  }
}

// Their timestamps are those of rounded ones that were captured half a millisecond earlier.
TEST(TrueTimes, KnownIssueTruncatedPicturesThatAreJoinedPlayInStep) {
  const test::KnownIssue issue("they part");
  EXPECT_EQ(truncated({.rate = "29.97", .picture_phase = 0.00551}).wrong, 0) << "they part";
}

TEST(TrueTimes, WhyBlamesTheRoundingOfACameraThatItMutes) {
  Take take({.seconds = 20, .picture_ppm = 100, .sound_ppm = 100, .picture_rounded = true}, 1);
  EXPECT_GT(take.judge().needless, 0);
  EXPECT_EQ(take.trouble(1).fault, InputFault::vague);
}

TEST(TrueTimes, AfterASlewOfTheSendersClock) {
  expect_true(sound, [](Drawn& drawn, Dice& dice) {
    drawn.slew = dice.either_way(2e-3, 8e-3);
    drawn.settles = 10;
  });
}

TEST(TrueTimes, ThroughAWildSlew) {
  expect_true(only_truth, [](Drawn& drawn, Dice& dice) { drawn.slew = dice.step(3e-4, 0.09); });
}

TEST(TrueTimes, ThroughStepsOfAboutASample) {
  expect_true(sound, [](Drawn& drawn, Dice& dice) {
    use_two_crystals(drawn, dice);
    for (const double at : {4, 7, 10, 13}) {
      const double step = dice.either_way(15e-6, 45e-6);
      drawn.events.push_back({at + dice.between(0, 1), step, step});
    }
  });
}

// One of these begins just as the node begins to measure arrivals afresh.
TEST(TrueTimes, AfterAStallThatDropsPictures) {
  for (int frame = 0; frame < 14; ++frame) {
    for (const bool numbers : {false, true}) {
      const Drawn drawn{.seconds = 6,
                        .stalls_at = 2.01 + 0.04 * frame,
                        .stall = 0.6,
                        .dropped = 2,
                        .numbers_dropped = numbers,
                        .settles = 4.5};
      const Outcome found = Take(drawn, 1).judge();
      EXPECT_EQ(found.wrong + found.needless, 0) << frame << ", " << numbers;
    }
  }
}

TEST(TrueTimes, AfterASlewThatPassesForAnotherFrameRate) {
  for (const double slew : {-1.1e-3, -1e-3, 1e-3, 1.1e-3}) {
    for (const char* rate : {"25", "29.97"}) {
      const Outcome found = Take({.rate = rate, .seconds = 14, .slew = slew, .settles = 12}, 1).judge();
      EXPECT_EQ(found.wrong + found.needless, 0) << slew << " at " << rate << ", by " << found.worst;
    }
  }
}

TEST(TrueTimes, AClockThatWandersFastKeepsLipSync) {
  const Outcome found = Take({.picture_ppm = 30, .sound_ppm = 30, .wander = 500e-6}, 1).judge();
  EXPECT_EQ(found.wrong, 0) << "by " << found.worst << " samples";
  EXPECT_EQ(found.needless, 0);
}

TEST(SoundAlone, IsResampledToThePlantsClockWithNoClickOrMute) {
  for (const int ppm : {-3000, 0, 3000}) {
    SCOPED_TRACE(ppm);
    Studio studio;
    studio.edges.inputs().pair(1, 1, false);
    constexpr double kAngle = 2 * std::numbers::pi * 5000 / kSampleRate;
    for (std::uint32_t packet = 0; packet < 8000; ++packet) {
      Packet tone(4 * 240);
      for (std::uint32_t i = 0; i < 240; ++i)
        wire::put16(&tone[4UL * i], std::lround(kLoud * std::sin(kAngle * (240 * packet + i))));
      studio.arrivals.insert(
          {kBegin + packet * Nanos{5'000'000 + 5 * ppm},
           {Studio::kAudio,
            rtp_packet({false, 97, static_cast<std::uint16_t>(packet), kRandom + 240 * packet}, tone)}});
    }
    std::array<double, 3> last{};
    for (PlantTime time = kBegin + 200ms; time < kBegin + 39s; time += 1ms) {
      studio.deliver(time + 1ms);
      Packet sound(4 * 48);
      ASSERT_TRUE(studio.edges.input(1)->samples(sample_at(time), {}, sound)) << (time - kBegin) / 1ms;
      for (std::size_t byte = 0; byte < sound.size(); byte += 4) {
        last = {last[1], last[2], static_cast<double>(static_cast<std::int16_t>(wire::get16(&sound[byte])))};
        // Each sample of a tone follows from the two before. One that is lost or repeated is out by
        // thousands.
        const double error = last[2] - 2 * std::cos(kAngle) * last[1] + last[0];
        ASSERT_LT(time == kBegin + 200ms ? 0 : std::abs(error), ppm == 0 ? 2 : 150) << (time - kBegin) / 1ms;
      }
    }
    EXPECT_EQ(studio.count("edge_packets_resampled") > 0, ppm != 0);
  }
}

}  // namespace
}  // namespace fabric::scripted
