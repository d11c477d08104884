// Two ends of an encrypted link, in virtual time, with a line between them that the test spoils.
#include "host/security/tunnel.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>
#include <sstream>

#include "base/wire/trunk.h"
#include "host/security/derive.h"

namespace fabric::security {
namespace {

MutableBytes writable(std::string& text) {
  return {reinterpret_cast<std::uint8_t*>(text.data()), text.size()};
}

class TwoEnds : public testing::Test {
 protected:
  static constexpr Nanos kStep = 20ms;

  TwoEnds() {
    restart(0);
    restart(1);
  }

  void restart(int end, const std::string& secret = "secret") {
    ends[end] = std::make_unique<Tunnel>(7, end == 0, secret);
  }

  std::string closed(int end, const std::string& text, std::size_t channel = 0, std::size_t segment = 0) {
    std::string all;
    ends[end]->close(channel, {as_bytes(text), segment}, true,
                     [&](Datagrams batch) { all += as_text(batch.bytes); });
    return all;
  }

  std::string opened(int end, std::string batch, std::size_t channel = 0, std::size_t segment = 0) {
    return std::string(as_text(ends[end]->open(now, channel, writable(batch), segment).bytes));
  }

  void put_on_line(int from, const std::string& datagram) {
    if (datagram.empty()) return;
    recording.emplace_back(1 - from, datagram);
    for (int copies = dice(loss) ? 0 : dice(doubling) ? 2 : 1; copies > 0; --copies)
      line.emplace(now + delay + Nanos(random() % (jitter.count() + 1)), std::pair(1 - from, datagram));
  }

  void arrive(int at, const std::string& datagram) {
    if (datagram[0] == kHandshakeKind)
      return put_on_line(at, ends[at]->on_handshake(now, as_bytes(datagram)));
    if (const std::string text = opened(at, datagram); !text.empty()) {
      EXPECT_TRUE(heard[at].insert(text).second) << text << " came twice";
    }
  }

  // Each end says something new at each step, unless it is to be quiet.
  void run(Nanos time, bool quiet = false) {
    for (const TrueTime until = now + time; now < until; now += kStep) {
      while (!line.empty() && line.begin()->first <= now) {
        const auto [at, datagram] = line.extract(line.begin()).mapped();
        arrive(at, datagram);
      }
      for (const int end : {0, 1}) {
        put_on_line(end, ends[end]->poll(now));
        if (!quiet) put_on_line(end, closed(end, "\1word " + std::to_string(said[end]++)));
      }
    }
  }

  bool both_hear_within(Nanos limit) {
    heard = {};
    for (const TrueTime until = now + limit; now < until && (heard[0].empty() || heard[1].empty());)
      run(kStep);
    return !heard[0].empty() && !heard[1].empty();
  }

  bool dice(double chance) { return std::uniform_real_distribution()(random) < chance; }

  TrueTime now{1'000'000s};
  std::array<std::unique_ptr<Tunnel>, 2> ends;
  std::multimap<TrueTime, std::pair<int, std::string>> line;
  std::vector<std::pair<int, std::string>> recording;
  std::array<std::set<std::string>, 2> heard;
  std::array<std::size_t, 2> said{};
  std::mt19937_64 random{1};
  Nanos delay = 20ms;
  Nanos jitter{0};
  double loss = 0;
  double doubling = 0;
};

TEST_F(TwoEnds, MeetInThreeRoundTripsAndShowNothingOfWhatTheySay) {
  ASSERT_TRUE(both_hear_within(6 * delay + kStep));
  for (const auto& [to, datagram] : recording) EXPECT_EQ(datagram.find("word"), std::string::npos);
}

TEST_F(TwoEnds, MeetOnBadLinesAndAfterEitherRestarts) {
  for (int seed = 0; seed < 60; ++seed) {
    random.seed(seed);
    delay = 1ms * (random() % 300);
    jitter = 1ms * (random() % 50);
    loss = static_cast<double>(random() % 20) / 100;
    doubling = 0.1;
    restart(static_cast<int>(random() % 2));
    run(1ms * (random() % 1500));
    restart(static_cast<int>(random() % 2));
    run(delay + jitter + kStep);  // what was under way
    ASSERT_TRUE(both_hear_within(10s)) << "seed " << seed;
  }
}

TEST_F(TwoEnds, RenewTheirKeysWithoutLosingADatagram) {
  jitter = 50ms;
  run(1s);
  run(200ms, true);
  heard = {};
  said = {};
  run(3 * Tunnel::kKeysLast + 10s);
  run(200ms, true);
  EXPECT_EQ(ends[0]->counts().handshakes, 4U);
  EXPECT_EQ(heard[1].size(), said[0]);
  EXPECT_EQ(heard[0].size(), said[1]);
}

TEST_F(TwoEnds, TakeNothingFromARecordingEvenAfterARestart) {
  run(1s);
  for (const bool restarted : {false, true}) {
    run(200ms, true);  // so that all of it has arrived once
    if (restarted) restart(1);
    heard = {};
    for (const auto& [to, datagram] : std::vector(recording)) arrive(to, datagram);
    EXPECT_TRUE(heard[0].empty() && heard[1].empty());
    EXPECT_GT(restarted ? ends[1]->counts().keyless : ends[1]->counts().replayed, 30U);
    EXPECT_TRUE(both_hear_within(2s));
  }
}

TEST_F(TwoEnds, RefuseAnyChangedBitAndWhatIsTurnedBackOrMoved) {
  run(1s);
  const std::string good = closed(0, "\1picture");
  for (std::size_t bit = 0; bit < 8 * good.size(); ++bit) {
    std::string bad = good;
    bad[bit / 8] = static_cast<char>(bad[bit / 8] ^ 1 << bit % 8);
    EXPECT_EQ(opened(1, bad), "") << bit;
  }
  for (std::size_t size = 1; size < good.size(); ++size) EXPECT_EQ(opened(1, good.substr(0, size)), "");
  EXPECT_EQ(opened(0, good), "");
  EXPECT_EQ(opened(1, good, 2), "");
  EXPECT_EQ(opened(1, good), "\1picture");
}

TEST_F(TwoEnds, GiveAStrangerNoAnswer) {
  restart(0, "a guess");
  EXPECT_FALSE(both_hear_within(5s));
  for (const auto& [to, datagram] : recording) EXPECT_EQ(to, 1);
  EXPECT_GT(ends[1]->counts().forged, 0U);
}

TEST_F(TwoEnds, PartAtOnceWhenTheSecretIsTakenAway) {
  run(1s);
  const std::string late = closed(0, "\1late");
  ends[1]->set_secret("");
  EXPECT_EQ(opened(1, late), "");
  EXPECT_EQ(closed(1, "\1more"), "");
  run(200ms);
  EXPECT_FALSE(both_hear_within(5s));
}

TEST_F(TwoEnds, KeepTheRestOfABatchAroundABadDatagram) {
  run(1s);
  std::string batch = closed(0, "\1aaa\1bbb\1ccc\1d", 0, 4);
  batch[4 + kCipherBytes + kCipherHead] ^= 1;
  EXPECT_EQ(opened(1, batch, 0, 4 + kCipherBytes), "\1aaa\1ccc\1d");
}

TEST_F(TwoEnds, SplitABatchThatWouldOutgrowOneSend) {
  run(1s);
  const std::string plain(kMaxBatchDatagrams * 1015, '\1');
  std::string all;
  ends[0]->close(0, {as_bytes(plain), 1015}, true, [&](Datagrams batch) {
    EXPECT_LE(batch.bytes.size(), kMaxBatchBytes);
    all += opened(1, std::string(as_text(batch.bytes)), 0, batch.segment);
  });
  EXPECT_TRUE(all == plain);
}

TEST_F(TwoEnds, LetBigStreamsOvertakeEachOtherByAnyDistance) {
  run(1s);
  const auto of_stream = [](wire::StreamId stream) {
    std::string datagram(100, '\1');
    wire::put32(&writable(datagram)[1], stream << wire::kStreamShift | wire::kBigBit);
    return datagram;
  };
  const std::string slow = closed(0, of_stream(3));
  EXPECT_TRUE(wire::is_big(as_bytes(slow)));
  EXPECT_EQ(word_in(as_bytes(slow)) >> wire::kStreamShift, 3U);
  for (std::size_t i = 0; i < 2 * ReplayWindow::kLength; ++i)
    ASSERT_NE(opened(1, closed(0, of_stream(4))), "");
  EXPECT_EQ(opened(1, slow), of_stream(3));
}

TEST_F(TwoEnds, CallOnlyTheLatestDatagramTheNewest) {
  run(1s);
  std::string first = closed(0, "\1one");
  std::string second = closed(0, "\1two");
  EXPECT_TRUE(ends[1]->open(now, 0, writable(second), 0).is_newest);
  const Tunnel::Opened late = ends[1]->open(now, 0, writable(first), 0);
  EXPECT_FALSE(late.bytes.empty() || late.is_newest);
}

TEST_F(TwoEnds, RepeatNoNonceThroughHandOversThatFailOrSucceed) {
  run(1s);
  std::set<std::string> nonces;
  const auto speaks = [&] {
    const std::string datagram = closed(0, "\1x");
    return nonces.insert(datagram.substr(0, kCipherHead)).second && opened(1, datagram) == "\1x";
  };
  for (int attempt = 0; attempt < 10; ++attempt) {
    const std::string old = closed(1, "\1old");
    ASSERT_EQ(opened(0, old), "\1old");
    std::stringstream state;
    ends[0]->save(state);
    std::unique_ptr<Tunnel> forerunner = std::move(ends[0]);
    restart(0);
    ends[0]->restore(now, state);
    EXPECT_TRUE(speaks());
    EXPECT_EQ(opened(0, old), "");
    EXPECT_EQ(opened(0, closed(1, "\1new")), "\1new");
    if (attempt % 3 != 0) ends[0] = std::move(forerunner);
    EXPECT_TRUE(speaks());
  }
}

TEST(ReplayWindow, AgreesWithASetOfAllThatItHasHad) {
  std::mt19937_64 random(1);
  ReplayWindow window;
  std::set<std::uint64_t> had;
  std::uint64_t next = 0;
  for (int i = 0; i < 50'000; ++i) {
    const std::uint64_t reach = std::uint64_t{1} << random() % 14;
    const std::uint64_t counter =
        random() % 8 == 0 ? next + random() % reach : next - std::min(next, random() % reach);
    const bool fresh = counter + ReplayWindow::kLength >= next && had.insert(counter).second;
    ASSERT_EQ(window.admit(counter), fresh) << i;
    next = std::max(next, counter + 1);
  }
}

}  // namespace
}  // namespace fabric::security
