#include "host/runtime/outlet.h"

#include <spdlog/spdlog.h>

#include "base/wire/trunk.h"
#include "host/runtime/timing.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

// A buffer with less in it has room for a batch on any host. To guess wrong costs only another twin.
constexpr std::size_t kNearlyEmpty = kMaxBatchBytes;

// One for each thing that can be overcome: a full buffer, and the MTU.
constexpr int kMostRetries = 2;

}  // namespace

Outlet::Counts& Outlet::Counts::operator+=(const Counts& more) {
  failed += more.failed;
  set_apart += more.set_apart;
  fragmented += more.fragmented;
  return *this;
}

Outlet::Outlet(const Address& address, const SocketOptions& options)
    : shared_(address, options), reports_drops_(options.reports_drops) {
  // A shared port runs a filter for every arrival, and loopback never queues.
  if (!address.loopback()) shared_.expect_twins();
}

bool Outlet::follow_interface() {
  if (!shared_.has_lost_interface()) return false;
  drop_twins();
  shared_.reopen();
  return true;
}

Outlet::Trouble* Outlet::apart(const Address& to) {
  const auto found = troubles_.find(to.host());
  return found != troubles_.end() ? &found->second : nullptr;
}

template <class Offer>
bool Outlet::attempt(const Address& to, Datagrams datagrams, Offer offer) {
  for (int retries = 0;; ++retries) {
    Trouble* trouble = apart(to);
    const std::size_t size = datagrams.bytes.size();
    const std::size_t segment = datagrams.segment == 0 ? size : std::min(size, datagrams.segment);
    const std::size_t packet_bytes = segment + wire::kIpAndUdpBytes;
    UdpSocket& socket = trouble != nullptr ? trouble->twin : shared_;
    int error = offer(socket, datagrams);
    if (reports_drops_ && error != 0 && error != EAGAIN && error != ENOBUFS)
      error = socket.past_icmp_errors([&] { return offer(socket, datagrams); });
    if (error == 0) {
      if (trouble != nullptr && trouble->mtu != 0 && packet_bytes > trouble->mtu)
        counts_.fragmented += size / segment + (size % segment + wire::kIpAndUdpBytes > trouble->mtu ? 1 : 0);
      return true;
    }
    if (retries == kMostRetries || !overcome(error, to, packet_bytes)) break;
  }
  ++counts_.failed;
  const TrueTime now = failures_[to.key()] = true_now();
  if (Trouble* trouble = apart(to)) trouble->failed_at = now;
  return false;
}

// Returns whether another try may fare better.
bool Outlet::overcome(int error, const Address& to, std::size_t packet_bytes) {
  if (error == EAGAIN) return apart(to) == nullptr && set_apart(to) != nullptr;
  if (const std::size_t mtu = error == EMSGSIZE ? shared_.path_mtu(to) : 0; mtu != 0 && mtu < packet_bytes) {
    Trouble* trouble = set_apart(to);
    if (trouble == nullptr) return false;
    trouble->twin.allow_fragments();
    trouble->mtu = mtu;
    spdlog::warn(
        "the path to {} has an MTU of {}, so packets of {} bytes leave in fragments: raise it, or lower the "
        "link's `mtu` or the packets' size in the plant file",
        to.host_text(), mtu, packet_bytes);
    return true;
  }
  return false;
}

Outlet::Trouble* Outlet::set_apart(const Address& to) try {
  if (Trouble* trouble = apart(to)) return trouble;
  Trouble& trouble = troubles_.try_emplace(to.host(), Trouble{to, shared_.twin()}).first->second;
  ++counts_.set_apart;
  return &trouble;
} catch (const std::system_error&) {  // such as too many open files; the send is counted as failed
  return nullptr;
}

bool Outlet::send(const Address& to, Datagrams datagrams) {
  return attempt(to, datagrams, [&](UdpSocket& socket, Datagrams& rest) { return socket.offer(to, rest); });
}

bool Outlet::send_stamped(const Address& to, Bytes datagram) {
  return attempt(to, {datagram},
                 [&](UdpSocket& socket, Datagrams&) { return socket.offer_stamped(to, datagram); });
}

// A batch that the kernel stops at, or whose host is set apart, is sent alone.
void Outlet::send(std::span<const Outgoing> batches) {
  const auto alone = [&](const Outgoing& batch) { return apart(batch.to) != nullptr; };
  while (!batches.empty()) {
    const auto end = troubles_.empty() ? batches.end() : std::ranges::find_if(batches, alone);
    batches = batches.subspan(shared_.offer({batches.begin(), end}));
    if (batches.empty()) return;
    send(batches.front().to, batches.front().datagrams);
    batches = batches.subspan(1);
  }
}

bool Outlet::failing(const Address& to) const {
  const auto found = failures_.find(to.key());
  return found != failures_.end() && true_now() < found->second + timing::kFailureStands;
}

void Outlet::tend(TrueTime now) {
  for (auto each = failures_.begin(); each != failures_.end();)
    each = now >= each->second + timing::kFailureStands ? failures_.erase(each) : each + 1;
  if (troubles_.empty()) return;
  const bool room = shared_.unsent_bytes() < kNearlyEmpty;
  const auto over = [&](const Trouble& trouble) {
    if (now < trouble.failed_at + timing::kFailureStands) return false;
    return room && trouble.twin.unsent_bytes() < kNearlyEmpty &&
           (trouble.mtu == 0 || shared_.path_mtu(trouble.to) != trouble.mtu);
  };
  for (auto each = troubles_.begin(); each != troubles_.end();)
    each = over(each->second) ? troubles_.erase(each) : each + 1;
}

}  // namespace fabric::runtime
