#include "host/runtime/chrony.h"

#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>

#include <boost/endian/conversion.hpp>
#include <csignal>
#include <filesystem>
#include <thread>

#include "host/runtime/address.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

using enum DaemonStatus;

// A socket on a free port of the loopback.
struct FreePort {
  FreePort() {
    sockaddr_in address = Address("127.0.0.1", 0).raw();
    socklen_t length = sizeof address;
    checked(bind(held.get(), reinterpret_cast<sockaddr*>(&address), length), "bind");
    getsockname(held.get(), reinterpret_cast<sockaddr*>(&address), &length);
    number = ntohs(address.sin_port);
  }

  Descriptor held{socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  std::uint16_t number = 0;
};

class MockChrony : public testing::Test {
 protected:
  static constexpr Nanos kUtc = 1'800'000'000s;

  struct Tracking {
    std::uint32_t reference = 0x0A000001;
    std::uint16_t leap = 0;
    std::chrono::seconds age = 1s;
    std::int32_t correction = 0;  // in units of 2^-30 s
    std::size_t size = 104;
  };

  DaemonStatus ask() { return client.ask(spec, now += 100ms, kUtc); }

  DaemonStatus answer(const Tracking& tracking) {
    using namespace boost::endian;
    ask();
    std::array<std::uint8_t, 104> bytes{};
    sockaddr_in from{};
    socklen_t length = sizeof from;
    auto* const peer = reinterpret_cast<sockaddr*>(&from);
    while (recvfrom(daemon.held.get(), bytes.data(), bytes.size(), 0, peer, &length) > 0)
      EXPECT_EQ(bytes[5], 33);
    bytes[1] = 2;
    store_big_u32(&bytes[28], tracking.reference);
    store_big_u16(&bytes[54], tracking.leap);
    store_big_u32(&bytes[60], (kUtc - tracking.age) / 1s);
    store_big_s32(&bytes[68], -5 * (1 << 25) | (tracking.correction & 0x1FF'FFFF));
    sendto(daemon.held.get(), bytes.data(), tracking.size, 0, peer, length);
    return ask();
  }

  FreePort daemon;
  HostClockSpec spec{.within = 2us, .chrony_port = daemon.number};
  Chrony client;
  TrueTime now{kUtc};
};

TEST_F(MockChrony, VouchesOnlyWhileItMeasuresASource) {
  EXPECT_EQ(answer({.size = 100}), absent);
  EXPECT_EQ(answer({.correction = -2000}), following);
  EXPECT_EQ(answer({.correction = -2300}), lost);
  EXPECT_EQ(answer({.leap = 1}), following);
  EXPECT_EQ(answer({.leap = 3}), lost);
  EXPECT_EQ(answer({.age = 11s}), lost);
  EXPECT_EQ(answer({.reference = 0x7F7F0101}), lost);
  EXPECT_EQ(answer({}), following);
  now += 1s;
  EXPECT_EQ(ask(), lost) << "it has stopped answering";
}

// With -x it never sets this machine's clock.
class Chronyd {
 public:
  Chronyd(const std::string& name, std::vector<std::string> words)
      : pid_file_(std::filesystem::temp_directory_path() / (name + std::to_string(getpid()))) {
    words.insert(words.begin(), {"chronyd", "-x", "-d", "-4", "-U", "-u", "root", "-L", "2", "-t", "60",
                                 "bindcmdaddress /", "pidfile " + pid_file_.string()});
    std::vector<char*> argv;
    argv.reserve(words.size() + 1);
    for (std::string& word : words) argv.push_back(word.data());
    argv.push_back(nullptr);
    if (posix_spawnp(&pid_, argv[0], nullptr, nullptr, argv.data(), environ) != 0) pid_ = 0;
  }
  Chronyd(const Chronyd&) = delete;
  Chronyd& operator=(const Chronyd&) = delete;
  ~Chronyd() {
    if (!started()) return;
    kill(pid_, SIGTERM);
    waitpid(pid_, nullptr, 0);
  }

  bool started() const { return pid_ != 0; }

 private:
  std::filesystem::path pid_file_;
  pid_t pid_ = 0;
};

class RealChrony : public testing::TestWithParam<const char*> {
 protected:
  void start_server() {
    server.emplace("fabric-ntp-server-",
                   std::vector<std::string>{"local stratum 1", "bindaddress 127.0.0.1", "allow 127.0.0.1",
                                            "cmdport 0", "port " + ntp_port});
  }

  bool comes_to(DaemonStatus word, Nanos patience = 20s) {
    for (const TrueTime began = true_now(); true_now() < began + patience;
         std::this_thread::sleep_for(20ms)) {
      if (client.ask(spec, true_now(), true_now().time_since_epoch() - realtime_to_true()) == word)
        return true;
    }
    return false;
  }

  const std::string ntp_port = std::to_string(FreePort().number);
  HostClockSpec spec{.within = 20ms, .updated_every = 2s, .chrony_port = FreePort().number};
  std::optional<Chronyd> server;
  Chrony client;
};

TEST_P(RealChrony, IsLostWithItsServerAndFoundWhenThatReturns) {
  const Chronyd daemon("fabric-chronyd-",
                       {"server 127.0.0.1 minpoll -4 maxpoll -4 port " + ntp_port, "port 0",
                        "cmdport " + std::to_string(spec.chrony_port), GetParam()});
  // Debian's package starts a service that sets the clock, so the test scripts do not install it.
  if (!daemon.started()) GTEST_SKIP() << "there is no chronyd on the PATH";
  EXPECT_TRUE(comes_to(lost));
  start_server();
  EXPECT_TRUE(comes_to(following));
  server.reset();
  EXPECT_TRUE(comes_to(lost, 4s));
  EXPECT_FALSE(comes_to(following, 1s));
  start_server();
  EXPECT_TRUE(comes_to(following));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutALocalReference, RealChrony,
                         testing::Values("minsources 1", "local stratum 10"));

}  // namespace
}  // namespace fabric::runtime
