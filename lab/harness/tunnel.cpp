#include "lab/harness/tunnel.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <map>

#include "host/runtime/priority.h"
#include "host/runtime/true_clock.h"

namespace fabric::lab {
namespace {

constexpr std::size_t kOffloadHeader = 10;          // virtio_net_hdr, whose header is not valid C++
constexpr unsigned kUdpSegmentation = 0x20 | 0x40;  // TUN_F_USO4 and TUN_F_USO6
constexpr std::size_t kLargestPacket = 65'536;
constexpr Nanos kNoticeStopWithin = 20ms;

// A batch waits in the buffer that it was read into, which is then used again.
constexpr std::size_t kLeastUncopied = 16 << 10;

using Buffer = std::vector<std::uint8_t>;

struct Packet {
  Buffer bytes;
  std::size_t size = 0;
};

}  // namespace

Tunnel::Tunnel(const std::string& name, std::size_t threads, Fate fate) : fate_(std::move(fate)) {
  while (queues_.size() < threads) {
    const int queue = runtime::checked(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "/dev/net/tun");
    queues_.emplace_back(queue);
    ifreq request{};
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE | IFF_VNET_HDR;
    name.copy(request.ifr_name, IFNAMSIZ - 1);
    runtime::checked(ioctl(queue, TUNSETIFF, &request), "cannot make the interface " + name);
    threads_.emplace_back([this, queue](const std::stop_token& stop) { relay(stop, queue); });
  }
}

void Tunnel::pass_batches_whole(bool whole) {
  ioctl(queues_.front().get(), TUNSETOFFLOAD, TUN_F_CSUM | (whole ? kUdpSegmentation : 0));
}

void Tunnel::relay(const std::stop_token& stop, int queue) const {
  runtime::run_in_real_time(runtime::Urgency::witness);  // a real network does not wait for the plant's CPUs
  std::vector<Buffer> spare;
  std::multimap<TrueTime, Packet> under_way;
  while (!stop.stop_requested()) {
    const TrueTime now = runtime::true_now();
    for (; !under_way.empty() && under_way.begin()->first <= now; under_way.erase(under_way.begin())) {
      auto& [bytes, size] = under_way.begin()->second;
      runtime::checked(write(queue, bytes.data(), size), "the kernel would not take a packet back");
      if (size >= kLeastUncopied) spare.push_back(std::move(bytes));
    }
    if (spare.empty()) spare.emplace_back(kOffloadHeader + kLargestPacket);
    Buffer& buffer = spare.back();
    if (const ssize_t size = read(queue, buffer.data(), buffer.size()); size > 0) {
      const Bytes packet = Bytes(buffer).first(size);
      const auto arrival = fate_(packet.subspan(kOffloadHeader));
      if (arrival && packet.size() < kLeastUncopied) {
        under_way.emplace(*arrival, Packet{{packet.begin(), packet.end()}, packet.size()});
      } else if (arrival) {
        under_way.emplace(*arrival, Packet{std::move(buffer), packet.size()});
        spare.pop_back();
      }
      continue;
    }
    const Nanos next = under_way.empty() ? Nanos::max() : under_way.begin()->first - runtime::true_now();
    const timespec wait = runtime::to_timespec(std::clamp(next, 0ns, kNoticeStopWithin));
    pollfd readable{queue, POLLIN, 0};
    ppoll(&readable, 1, &wait, nullptr);
  }
}

}  // namespace fabric::lab
