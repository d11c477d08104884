#include "host/runtime/kernel_forwarding.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netpacket/packet.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <atomic>
#include <fstream>
#include <map>
#include <set>

#include "base/wire/forwarding_table.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

static_assert(kKernelPorts >= kMaxPorts);

constexpr std::uint8_t kForwardObject[] = {
#include "forward_object.inc"
};

// As Linux 6.6 numbers them, which is later than Debian 12's headers.
constexpr int kTcxIngress = 46;
constexpr int kTcxEgress = 47;

// A hello leaves by every port each 200 ms, and one may be late.
constexpr Nanos kWayOutLife = 500ms;

// The kernel gives a CPU's times in hundredths of a second, so a share of this is good to about 5%.
constexpr Nanos kLoadPeriod = 200ms;

// The numbers and names of the Ethernet interfaces that have any of these addresses.
std::map<int, std::string> ethernet_with(const std::set<std::uint32_t>& hosts) {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  std::map<int, std::string> ethernet;
  std::set<unsigned> with_host;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const auto* link = reinterpret_cast<const sockaddr_ll*>(each->ifa_addr);
    const auto* internet = reinterpret_cast<const sockaddr_in*>(each->ifa_addr);
    const int family = each->ifa_addr == nullptr ? AF_UNSPEC : each->ifa_addr->sa_family;
    if (family == AF_PACKET && link->sll_hatype == ARPHRD_ETHER) ethernet[link->sll_ifindex] = each->ifa_name;
    if (family == AF_INET && hosts.contains(internet->sin_addr.s_addr))
      with_host.insert(if_nametoindex(each->ifa_name));
  }
  std::erase_if(ethernet, [&](const auto& each) { return !with_host.contains(each.first); });
  return ethernet;
}

// Of the interface, or of the path as far as the host has learnt it. Nothing if there is no route.
std::optional<std::uint32_t> mtu_between(const Address& own, const Address& peer) {
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::uint32_t mtu = 0;
  socklen_t size = sizeof mtu;
  const bool known = bind(probe.get(), Address(own.host_text(), 0).generic(), sizeof(sockaddr_in)) == 0 &&
                     connect(probe.get(), peer.generic(), sizeof(sockaddr_in)) == 0 &&
                     getsockopt(probe.get(), IPPROTO_IP, IP_MTU, &mtu, &size) == 0;
  return known ? std::optional(mtu) : std::nullopt;
}

}  // namespace

// Each call throws if the kernel refuses.
class KernelForwarding::Programs {
 public:
  Programs() {
    libbpf_set_print(nullptr);
    object_.reset(bpf_object__open_mem(kForwardObject, sizeof kForwardObject, nullptr));
    checked(object_ ? bpf_object__load(object_.get()) : -1, "cannot load its program");
    rows_ = map("rows", wire::kTableRows * sizeof(wire::TableRow));
    ports_ = map("ports", kKernelPorts * sizeof(KernelPort));
  }

  wire::TableRow* rows() const { return static_cast<wire::TableRow*>(rows_.get()); }
  KernelPort* ports() const { return static_cast<KernelPort*>(ports_.get()); }

  // And to no others. An interface that is made again has a new number.
  void attach_to(const std::map<int, std::string>& interfaces) {
    std::erase_if(attached_, [&](const auto& each) { return !interfaces.contains(each.first); });
    for (const auto& [number, name] : interfaces) {
      if (attached_.contains(number)) continue;
      attached_.emplace(
          number, std::pair(attach("forward", number, kTcxIngress), attach("watch", number, kTcxEgress)));
      spdlog::info("the kernel forwards big pictures on {}", name);
    }
  }

 private:
  std::shared_ptr<void> map(const char* name, std::size_t size) const {
    void* const memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED,
                              bpf_object__find_map_fd_by_name(object_.get(), name), 0);
    checked(memory == MAP_FAILED ? -1 : 0, "cannot map its table");
    return {memory, [size](void* mapped) { munmap(mapped, size); }};
  }

  Descriptor attach(const char* program, int interface, int hook) const {
    const int loaded = bpf_program__fd(bpf_object__find_program_by_name(object_.get(), program));
    return Descriptor(checked(bpf_link_create(loaded, interface, static_cast<bpf_attach_type>(hook), nullptr),
                              "cannot attach its program"));
  }

  std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object_{nullptr, bpf_object__close};
  std::shared_ptr<void> rows_;
  std::shared_ptr<void> ports_;
  std::map<int, std::pair<Descriptor, Descriptor>> attached_;
};

KernelForwarding::KernelForwarding(ProcessId self, Io& io, const Links& links, FaultInjector& faults)
    : self_(self), io_(io), links_(links), faults_(faults) {}

KernelForwarding::~KernelForwarding() = default;

void KernelForwarding::take_edition(const Plant& plant) {
  const auto& ports = plant.processes[self_].ports;
  for (PortId port = ways_.size(); port < ports.size(); ++port) {
    // The kernel has no keys, so to it an encrypted link leads nowhere.
    const auto [own, peer] = links_.ends_of(port, Traffic::live);
    ways_.push_back({own, links_.tunnel(port) != nullptr ? own : peer, plant.links[ports[port].link].mtu});
  }
  const auto leaves_host = [](const Way& way) {
    return !way.peer.loopback() && way.peer.host() != way.own.host();
  };
  wanted_ = std::ranges::count_if(ways_, leaves_host) >= 2 &&
            std::ranges::any_of(plant.flows, [](const Flow& flow) { return flow.format.big(); });
}

// A kernel that has refused the programs would refuse them again.
void KernelForwarding::tend() {
  if (!wanted_ || surveying_ || (!found_.programs && !found_.obstacle.empty())) return;
  surveying_ = true;
  io_.aside([this, ways = ways_] { survey(ways); },
            [this, ways = ways_.size()](LocalTime) { adopt_survey(ways); });
}

// A path that was too narrow once stays so, since the host forgets what it has learnt of one.
void KernelForwarding::survey(const std::vector<Way>& ways) try {
  std::set<std::uint32_t> hosts;
  for (PortId port = 0; port < ways.size(); ++port) {
    const auto& [own, peer, mtu] = ways[port];
    hosts.insert(own.host());
    if (mtu_between(own, peer).value_or(mtu) < mtu) found_.too_narrow |= port_bit(port);
  }
  if (!found_.programs) found_.programs = std::make_unique<Programs>();
  found_.programs->attach_to(ethernet_with(hosts));
} catch (const std::system_error& error) {
  if (std::exchange(found_.obstacle, error.what()) != error.what())
    spdlog::info(
        "this router forwards big pictures itself. To leave that to the kernel it needs Linux 6.6, CAP_BPF "
        "and CAP_NET_ADMIN, and it {}",
        error.what());
}

void KernelForwarding::adopt_survey(std::size_t ways) {
  surveying_ = false;
  too_narrow_ = found_.too_narrow;
  if (!found_.programs) return;
  rows_ = found_.programs->rows();
  for (PortId id = std::exchange(ports_, std::span(found_.programs->ports(), ways)).size(); id < ways; ++id) {
    if (links_.tunnel(id) != nullptr) continue;
    const auto [own_clock, peer_clock] = links_.ends_of(id, Traffic::clock);
    KernelPort& port = ports_[id];
    port.own_host = ways_[id].own.host();
    port.peer_host = ways_[id].peer.host();
    port.own_clock = own_clock.raw().sin_port;
    port.peer_live = ways_[id].peer.raw().sin_port;
    port.peer_urgent = links_.ends_of(id, Traffic::urgent).second.raw().sin_port;
    port.peer_clock = peer_clock.raw().sin_port;
    std::atomic_ref(port.own_live) = ways_[id].own.raw().sin_port;
  }
}

void KernelForwarding::review_load(TrueTime now, const cpu_set_t& own, double own_share) {
  if (abs(now - load_reviewed_) < kLoadPeriod) return;
  load_reviewed_ = now;
  std::set<unsigned> cpus;
  for (KernelPort& port : ports_) {
    if (const unsigned noted = std::atomic_ref(port.forwarded_on).exchange(0)) cpus.insert(noted - 1);
  }
  if (cpus.empty()) {
    load_ = {};
    return;
  }
  std::ifstream stat("/proc/stat");
  load_.review(stat, cpus, own, own_share);
}

// Impairments are acted out where traffic is received, so an impaired way in must lead to the router.
KernelOffer KernelForwarding::renew(Nanos lease) {
  KernelOffer offer{rows_};
  if (ports_.empty()) return offer;
  const Nanos now = std::chrono::steady_clock::now().time_since_epoch();
  const TrueTime date = true_now();
  for (PortId id = 0; id < ports_.size(); ++id) {
    const bool seen = now - Nanos(std::atomic_ref(ports_[id].seen_at).load()) < kWayOutLife;
    const bool takes = seen && faults_.spares(id, date);
    std::atomic_ref(ports_[id].lease_until)
        .store(takes ? (now + lease).count() : 0, std::memory_order_relaxed);
    offer.in |= takes ? port_bit(id) : 0;
    offer.out |= seen ? port_bit(id) & ~too_narrow_ : 0;
  }
  return offer;
}

}  // namespace fabric::runtime
