#include "mesh/slices.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace fabric {
namespace {

// Two ends, and a line of 20 ms each way that loses, repeats and reorders.
class SliceLine {
 public:
  explicit SliceLine(unsigned seed) : dice(seed) {}

  void run_for(Nanos time) {
    for (const Nanos until = now + time; now < until; now += 500us) {
      while (!crossing_.empty() && crossing_.begin()->first <= now)
        crossing_.extract(crossing_.begin()).mapped()();
      if (const auto receipt = receiver.take_receipt())
        cross([this, copy = *receipt] { sender.on_receipt(now, copy); });
      stuck = stuck || sender.is_stuck(now);
      EXPECT_GT(sender.poll(now, way, [this](const wire::Slice& slice) { send(slice); }), now);
    }
  }

  // Of sizes about a slice's, and now and then of many.
  std::string draw_message() {
    std::string message(dice() % 20 == 0 ? dice() % 30'000 : dice() % 2'100, '\0');
    std::ranges::generate(message, [this] { return static_cast<char>(dice()); });
    return message;
  }

  std::mt19937 dice;
  double loss = 0;
  unsigned jitter_ms = 0;
  SliceSender::Way way{1000, 100'000'000, 40ms};
  SliceSender sender{1};
  SliceReceiver receiver;
  Nanos now{0};
  bool stuck = false;
  std::size_t bytes_sent = 0;
  std::vector<std::string> received;

 private:
  void send(const wire::Slice& slice) {
    EXPECT_LE(slice.ByteSizeLong(), way.room + 48);
    bytes_sent += slice.ByteSizeLong();
    cross([this, slice] {
      receiver.on_slice(slice, [this](std::string_view all) { received.emplace_back(all); });
    });
  }

  void cross(const std::function<void()>& arrive) {
    for (int copies = jitter_ms > 0 && dice() % 4 == 0 ? 2 : 1; copies > 0; --copies) {
      if (dice() % 1000 >= loss * 1000)
        crossing_.emplace(now + 20ms + 1ms * (dice() % (jitter_ms + 1)), arrive);
    }
  }

  std::multimap<Nanos, std::function<void()>> crossing_;
};

TEST(Slices, EveryMessageComesOnceAndInOrderThroughLossRepeatsAndShortCuts) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    SliceLine line(seed);
    line.jitter_ms = seed % 4 * 10;
    std::vector<std::string> sent;
    for (int i = 0; i < 60; ++i) {
      line.loss = i >= 20 && i < 40 ? 1 : seed % 5 * 0.03;
      ASSERT_TRUE(line.sender.add(sent.emplace_back(line.draw_message())));
      line.run_for(20ms);
    }
    while (!line.sender.is_idle() && line.now < 30s) line.run_for(100ms);
    EXPECT_TRUE(line.received == sent) << seed;
    EXPECT_FALSE(line.stuck) << seed;
  }
}

TEST(Slices, ARestartOfEitherEndLosesMessagesButTearsNone) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    SliceLine line(seed);
    line.loss = 0.03;
    line.jitter_ms = 30;
    std::vector<std::string> sent;
    for (int i = 0; i < 60; ++i) {
      if (i == 15 || i == 45) line.receiver = {};
      if (i == 30) line.sender = SliceSender(2);
      ASSERT_TRUE(line.sender.add(sent.emplace_back(line.draw_message())));
      line.run_for(20ms);
    }
    while (!line.sender.is_idle() && line.now < 30s) line.run_for(100ms);
    for (const std::string& message : line.received) EXPECT_NE(std::ranges::count(sent, message), 0) << seed;
    ASSERT_FALSE(line.received.empty());
    EXPECT_TRUE(line.received.back() == sent.back()) << seed;
  }
}

TEST(Slices, ALongMessageKeepsToItsShareOfTheLine) {
  SliceLine line(1);
  line.way.bits_per_s = 4'000'000;
  const std::string message(1'000'000, 'x');
  line.sender.add(message);
  for (int tenth = 0; tenth < 23; ++tenth) {
    line.run_for(100ms);
    EXPECT_LE(std::exchange(line.bytes_sent, 0), 54'000U);
  }
  EXPECT_TRUE(line.received == std::vector{message});
  EXPECT_EQ(line.sender.resent(), 0U);
}

TEST(Slices, ADeadLineIsTriedLittleAndThenGivenUp) {
  SliceLine line(1);
  line.loss = 1;
  line.sender.add(std::string(kMaxWaitingBytes, 'x'));
  EXPECT_FALSE(line.sender.add("more"));
  line.run_for(1900ms);
  EXPECT_FALSE(line.stuck);
  EXPECT_LT(line.bytes_sent, 100'000U);
  line.run_for(200ms);
  EXPECT_TRUE(line.stuck);
}

}  // namespace
}  // namespace fabric
