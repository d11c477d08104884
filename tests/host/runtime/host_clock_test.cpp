#include "host/runtime/host_clock.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <boost/endian/conversion.hpp>
#include <filesystem>

namespace fabric::runtime {
namespace {

constexpr long kUnknownUs = 16'000'000;

struct Row {
  const char* host;
  int state;
  int flags;
  long max_error_us;
  long estimated_error_us;
  bool disciplined;
};

TEST(HostClock, IsDisciplinedOnlyWhileADaemonVouchesForIt) {
  const Row rows[] = {
      {"no daemon", TIME_ERROR, STA_UNSYNC, kUnknownUs, kUnknownUs, false},
      {"the call failed", -1, 0, 0, 0, false},
      {"phc2sys", TIME_OK, 0, 500, kUnknownUs, true},
      {"phc2sys, on the day of a leap second", TIME_INS, STA_INS, 500, kUnknownUs, true},
      {"phc2sys, dead for 11 s", TIME_OK, 0, 5500, kUnknownUs, false},
      {"chrony", TIME_OK, 0, 2003, 1, true},
      {"chrony, further out than stated", TIME_OK, 0, 2003, 3, false},
      {"chrony without rtcsync", TIME_ERROR, STA_UNSYNC, 2003, 1, false},
  };
  for (const Row& row : rows) {
    timex status{};
    status.status = row.flags;
    status.maxerror = row.max_error_us;
    status.esterror = row.estimated_error_us;
    EXPECT_EQ(is_disciplined(row.state, status, {.within = 2us}), row.disciplined) << row.host;
  }
}

TEST(HostClock, Phc2sysIsBelievedOnlyOnTheWordOfPtp4l) {
  timex phc2sys{};
  phc2sys.esterror = kUnknownUs;
  const timex chrony{};
  using enum DaemonStatus;
  EXPECT_FALSE(has_source(phc2sys, absent, absent));
  EXPECT_FALSE(has_source(phc2sys, absent, following));
  EXPECT_TRUE(has_source(phc2sys, std::nullopt, absent));
  EXPECT_TRUE(has_source(chrony, absent, absent));
  for (const timex& status : {phc2sys, chrony}) {
    EXPECT_TRUE(has_source(status, following, absent));
    EXPECT_FALSE(has_source(status, lost, following));
  }
}

TEST(HostClock, ChronyIsNotBelievedWithoutASourceUnlessItOnlyWatches) {
  using enum DaemonStatus;
  timex status{};
  EXPECT_TRUE(has_source(status, absent, following));
  EXPECT_FALSE(has_source(status, absent, lost));
  EXPECT_FALSE(has_source(status, std::nullopt, lost));
  EXPECT_FALSE(has_source(status, following, lost));
  status.esterror = kUnknownUs;
  EXPECT_TRUE(has_source(status, following, lost));
}

class MockPtp4l : public testing::Test {
 protected:
  static constexpr Nanos kTai = 1'800'000'000s;

  ~MockPtp4l() override { std::filesystem::remove(spec.ptp4l); }

  void start() {
    std::filesystem::remove(spec.ptp4l);
    daemon = Descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    spec.ptp4l.copy(address.sun_path, sizeof address.sun_path - 1);
    ASSERT_EQ(bind(daemon.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
  }

  DaemonStatus ask() { return client.ask(spec, now += 100ms, kTai); }

  DaemonStatus answer(bool grandmaster, Nanos offset, Nanos age, std::size_t size = 104) {
    ask();
    std::array<std::uint8_t, 104> bytes{};
    sockaddr_un from{};
    socklen_t length = sizeof from;
    while (recvfrom(daemon.get(), bytes.data(), 54, 0, reinterpret_cast<sockaddr*>(&from), &length) > 0)
      EXPECT_EQ(bytes[4], spec.ptp_domain);
    bytes[46] = 2;
    boost::endian::store_big_s64(&bytes[54], offset.count());
    boost::endian::store_big_s64(&bytes[62], (kTai - age).count());
    bytes[95] = grandmaster ? 1 : 0;
    sendto(daemon.get(), bytes.data(), size, 0, reinterpret_cast<sockaddr*>(&from), length);
    return ask();
  }

  HostClockSpec spec{
      .within = 2us,
      .ptp4l = std::filesystem::temp_directory_path() / ("fabric-ptp4l-" + std::to_string(getpid())),
      .ptp_domain = 24};
  Descriptor daemon;
  Ptp4l client;
  TrueTime now{kTai};
};

TEST_F(MockPtp4l, VouchesOnlyWhileItMeasuresAGrandmaster) {
  using enum DaemonStatus;
  EXPECT_EQ(ask(), absent);
  start();
  EXPECT_EQ(answer(true, 0ns, 1s, 100), lost) << "an answer that is cut short";
  EXPECT_EQ(answer(true, -1900ns, 1s), following);
  EXPECT_EQ(answer(false, 0ns, 1s), lost);
  EXPECT_EQ(answer(true, 2100ns, 1s), lost);
  EXPECT_EQ(answer(true, 0ns, 200s), lost);
  EXPECT_EQ(answer(true, 0ns, 1s), following);
}

TEST_F(MockPtp4l, IsLostWhenItGoesAndFoundWhenItReturns) {
  start();
  EXPECT_EQ(answer(true, 0ns, 1s), DaemonStatus::following);
  daemon = Descriptor();
  std::filesystem::remove(spec.ptp4l);
  now += 1s;
  EXPECT_EQ(ask(), DaemonStatus::lost);
  start();
  EXPECT_EQ(answer(true, 0ns, 1s), DaemonStatus::following);
}

TEST(HostClock, KnowsTaiWhetherOrNotTheKernelWasTold) {
  for (const auto& [kernel, seconds] : {std::pair{0, 37s}, {1, 38s}, {37, 37s}, {38, 38s}}) {
    timex status{};
    status.tai = kernel;
    EXPECT_EQ(tai_minus_utc(status), seconds);
  }
}

}  // namespace
}  // namespace fabric::runtime
