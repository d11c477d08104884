// Each router thread has a CPU, a feeder and a reader of its own. It passes on batches of 44 datagrams, flat
// out.
#include <arpa/inet.h>
#include <emmintrin.h>
#include <fcntl.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <deque>
#include <thread>

namespace {

using namespace std::chrono_literals;

constexpr int kSegment = 1446, kInFlight = 16;
constexpr std::size_t kBatch = 44 * kSegment, kRoom = 64 << 10, kKept = 160 << 20;

enum class Way {
  kept,      // received into the backlog
  not_kept,  // received into one buffer, which stays in the cache
  streamed,  // likewise, and then copied to the backlog with stores that pass the cache
  spliced,   // received into the backlog, whose pages the kernel is then lent
};

void run_on(int first, int end) {
  cpu_set_t set{};
  for (int cpu = first; cpu < end; ++cpu) CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);
}

struct Socket {
  Socket() {
    socklen_t size = sizeof address;
    const int on = 1, most = 1 << 30;
    if (bind(number, name(), size) != 0 || getsockname(number, name(), &size) != 0) std::abort();
    setsockopt(number, SOL_UDP, UDP_GRO, &on, sizeof on);
    setsockopt(number, SOL_UDP, UDP_SEGMENT, &kSegment, sizeof kSegment);
    setsockopt(number, SOL_SOCKET, SO_RCVBUF, &most, sizeof most);
  }
  ~Socket() { close(number); }

  sockaddr* name() { return reinterpret_cast<sockaddr*>(&address); }
  bool send(Socket& to, const char* bytes) {
    return sendto(number, bytes, kBatch, 0, to.name(), sizeof address) > 0;
  }
  bool receive(char* room) const { return recv(number, room, kRoom, 0) > 0; }

  int number = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
};

struct Memory {
  explicit Memory(std::size_t size) : bytes(static_cast<char*>(std::aligned_alloc(2 << 20, size))) {
    madvise(bytes, size, MADV_HUGEPAGE);
    std::memset(bytes, 1, size);
  }
  ~Memory() { std::free(bytes); }

  char* bytes;
};

class Lane {
 public:
  Lane(Way way, int own, int routers, int cpus)
      : router_thread_([=, this](std::stop_token stop) { run_on(own, own + 1), pass_on(way, stop); }),
        feeder_([=, this](std::stop_token stop) {
          run_on(routers, cpus);
          const Memory batch(2 << 20);
          for (long sent = 0; !stop.stop_requested();)
            sent - returned < kInFlight ? void(sent += source_.send(router_, batch.bytes))
                                        : std::this_thread::yield();
        }),
        reader_([=, this](std::stop_token stop) {
          run_on(routers, cpus);
          const Memory room(2 << 20);
          while (!stop.stop_requested())
            sink_.receive(room.bytes) ? void(++returned) : std::this_thread::yield();
        }) {}

  std::atomic<long> returned = 0;

 private:
  void pass_on(Way way, const std::stop_token& stop) {
    const Memory hot(2 << 20);
    Socket connected;
    int pipes[2];
    if (pipe(pipes) != 0 || connect(connected.number, sink_.name(), sizeof sink_.address) != 0) std::abort();
    fcntl(pipes[1], F_SETPIPE_SZ, 4 * kRoom);
    for (std::size_t at = 0; !stop.stop_requested();) {
      char* const room = way == Way::kept || way == Way::spliced ? kept_.bytes + at : hot.bytes;
      if (!router_.receive(room)) continue;
      const iovec pages{room, kBatch};
      if (way != Way::spliced) {
        router_.send(sink_, room);
      } else if (vmsplice(pipes[1], &pages, 1, 0) < 0 ||
                 splice(pipes[0], nullptr, connected.number, nullptr, kBatch, 0) < 0) {
        std::abort();
      }
      for (std::size_t i = 0; way == Way::streamed && i < kBatch; i += 16)
        _mm_stream_si128(reinterpret_cast<__m128i*>(kept_.bytes + at + i),
                         _mm_load_si128(reinterpret_cast<__m128i*>(room + i)));
      at = (at + kRoom) % kKept;
    }
  }

  Socket source_, router_, sink_;
  Memory kept_{kKept};
  std::jthread router_thread_, feeder_, reader_;
};

}  // namespace

int main() {
  const int cpus = static_cast<int>(std::thread::hardware_concurrency()),
            routers = std::clamp(cpus / 3, 1, 8);
  const char* const names[] = {"kept", "not kept", "streamed", "spliced"};
  for (int trial = 0; trial < 8; ++trial) {
    std::deque<Lane> lanes;
    for (int own = 0; own < routers; ++own) lanes.emplace_back(Way{trial % 4}, own, routers, cpus);
    const auto after = [&](auto time) {
      std::this_thread::sleep_for(time);
      long batches = 0;
      for (const Lane& lane : lanes) batches += lane.returned;
      return static_cast<double>(batches);
    };
    const double before = after(200ms);
    std::printf("%s: %.1f us a batch on each of %d threads\n", names[trial % 4],
                8e5 * routers / (after(800ms) - before), routers);
  }
}
