#include "mesh/kernel_flows.h"

#include <atomic>
#include <bit>
#include <boost/endian/conversion.hpp>

#include "base/time/rate.h"
#include "base/wire/forwarding_table.h"

namespace fabric {
namespace {

// A frozen router's flows go on until its neighbours take its links for down, and no longer.
constexpr Nanos kKernelLease = 160ms;

// In packets: more than any socket holds, and long before their numbers wrap.
constexpr std::int32_t kLongestDebt = 1 << 24;

std::optional<Run> take_newest(StreamId stream, std::uint32_t next, wire::TableRow& row) {
  const std::uint64_t confirmation = std::atomic_ref(row.confirmation).exchange(0);
  const std::uint64_t claim = std::atomic_ref(row.claim).load();
  if (confirmation >> 24U << 24U != wire::table_check(stream, claim)) return std::nullopt;
  Run newest{.stream = stream, .first = next};
  std::memcpy(newest.stamp.data(), &claim, sizeof claim);
  boost::endian::store_big_u24(&newest.stamp[sizeof claim], confirmation & 0xFF'FFFFU);
  return wire::is_withheld(newest.stamp) ? std::nullopt : std::optional(newest);
}

// What came between two readings of a row's `next`.
PacketSpan span_between(std::uint64_t before, std::uint64_t next) {
  const std::uint64_t count_before = before >> wire::kNextCountShift << wire::kNextCountShift;
  const auto packets = static_cast<std::uint32_t>((next - count_before) >> wire::kNextCountShift);
  const auto end = static_cast<std::uint32_t>(next);
  return {before != 0 ? static_cast<std::uint32_t>(before) : end - packets, end, packets};
}

}  // namespace

void KernelFlows::renew() { offer_ = io_.renew_kernel_forwarding(kKernelLease); }

void KernelFlows::set_ports(StreamId stream, PortMask ports) {
  if (flows_.empty()) renew();
  Flow& flow = flows_[stream];
  flow.joined_by = ports;
  steer(stream, flow);
  if (ports != 0) return;
  // Or a later join's backlog would be taken to have passed.
  flow.unseen = false;
  flow.passed_to.reset();
}

void KernelFlows::steer() {
  if (offer_.rows == nullptr) return;
  for (auto& [stream, flow] : flows_) steer(stream, flow);
}

// The kernel sends datagrams as they came. It sends none back, as that could circle for as long as two
// routers disagree about a path.
PortMask KernelFlows::ports_open_to(PortId from, PortMask ports) const {
  if ((offer_.in & port_bit(from)) == 0 || !trunks_.kinship().is_kin(from)) return 0;
  if (trunks_.ties().has(from)) return 0;  // its labels must be changed
  PortMask open = 0;
  for (ports &= offer_.out & ~port_bit(from); ports != 0; ports &= ports - 1) {
    const PortId port = std::countr_zero(ports);
    if (trunks_.datagram_bytes(port) >= trunks_.datagram_bytes(from)) open |= port_bit(port);
  }
  return open;
}

void KernelFlows::steer(StreamId stream, Flow& flow) {
  const std::optional<PortId> from = joins_.steady_port(stream);
  const PortMask ports = from ? ports_open_to(*from, flow.joined_by) : 0;
  if (flow.row == nullptr) {
    if (ports == 0 || offer_.rows[stream % wire::kTableRows].route != 0) return;
    flow.row = &offer_.rows[stream % wire::kTableRows];
    std::atomic_ref(flow.row->next) = 0;
    std::atomic_ref(flow.row->confirmation) = 0;
  }
  const bool moved = ports != 0 && *from != flow.from;
  const bool copy = ports != 0 && (ports != flow.joined_by || keepers_.keeps(*from, 0));
  if (ports == flow.ports && copy == flow.copy && !moved) return;

  // A stamp must meet the gate of the link that it came by. So a row rests for a wake-up before it changes
  // that link, and what a batch on its way still wrote is thrown away.
  if (moved && flow.ports != 0) {
    std::atomic_ref(flow.row->ports) = flow.ports = flow.steady = 0;
    flow.resting = true;
    return;
  }
  if (moved && flow.resting) return;
  if (moved) std::atomic_ref(flow.row->confirmation) = 0;
  flow.resting = ports == 0;
  if (ports != 0) flow.from = *from;

  // While the ports change the router gets copies, so that a port which changes hands misses nothing.
  const std::uint64_t route = (std::uint64_t{stream} + 1) << wire::kRouteStreamShift | flow.from << 1U;
  std::atomic_ref(flow.row->route) = route | wire::kRouteCopy;
  std::atomic_ref(flow.row->ports) = ports;
  if (!copy) std::atomic_ref(flow.row->route) = route;
  const std::uint64_t next = std::atomic_ref(flow.row->next).load();
  if (const PortMask added = ports & ~std::exchange(flow.ports, ports); added != 0 && next != 0) {
    flow.owed |= added;
    flow.owed_before = next;
  }
  flow.steady &= ports;
  flow.copy = copy;
  flow.unseen = flow.unseen || (ports != 0 && !copy);
}

std::span<const KernelFlows::News> KernelFlows::collect(LocalTime now) {
  news_.clear();
  if (flows_.empty()) return news_;
  renew();
  for (auto each = flows_.begin(); each != flows_.end();) {
    auto& [stream, flow] = *each;
    if (flow.row != nullptr) collect(now, stream, flow);
    if (flow.row != nullptr && flow.joined_by == 0) std::atomic_ref(flow.row->route) = 0;
    each = flow.joined_by == 0 ? flows_.erase(each) : std::next(each);
  }
  return news_;
}

void KernelFlows::collect(LocalTime now, StreamId stream, Flow& flow) {
  wire::TableRow& row = *flow.row;
  flow.resting = false;
  const std::uint64_t next = std::atomic_ref(row.next).load();
  const PacketSpan came = span_between(flow.next, next);
  for (PortMask ports = std::exchange(flow.steady, flow.ports); ports != 0; ports &= ports - 1)
    trunks_.live(std::countr_zero(ports)).note_sent(stream, flow.next != 0 ? came : PacketSpan{});
  const bool unseen = std::exchange(flow.unseen, flow.ports != 0 && !flow.copy);
  if (std::exchange(flow.next, next) != next && unseen) {
    flow.passed_to = next;
    flow.passed_at = now;
  }
  if (wrapped_lead(static_cast<std::uint32_t>(next), flow.owed_before) > kLongestDebt) flow.owed = 0;
  const std::uint64_t sent = std::atomic_ref(row.bytes_sent).exchange(0);
  if (sent == 0 && came.packets == 0) return;
  bytes_sent_ += sent;
  for (PortMask ports = flow.ports; ports != 0; ports &= ports - 1)
    trunks_.live(std::countr_zero(ports)).note_sent(sent / std::popcount(flow.ports));
  const std::uint64_t uncopied = std::atomic_ref(row.packets).exchange(0);
  packets_unseen_ += uncopied;
  news_.push_back({flow.from, std::atomic_ref(row.bytes).exchange(0),
                   next != 0 ? take_newest(stream, next, row) : std::nullopt, stream,
                   unseen || uncopied != 0 ? came : PacketSpan{}});
  keepers_.keeps(flow.from, news_.back().bytes);
}

std::optional<std::uint32_t> KernelFlows::passed_to(LocalTime now, StreamId stream, Nanos within) const {
  const auto flow = flows_.find(stream);
  return flow != flows_.end() && abs(now - flow->second.passed_at) < within ? flow->second.passed_to
                                                                            : std::nullopt;
}

PortMask KernelFlows::has_sent(const Run& copy) {
  packets_copied_ += copy.count;
  const auto found = flows_.find(copy.stream);
  if (found == flows_.end()) return 0;
  Flow& flow = found->second;
  if (wrapped_lead(copy.first, flow.owed_before) >= 0) flow.owed = 0;
  return flow.ports & ~flow.owed;
}

void KernelFlows::count(const CounterSink& sink) const {
  sink("kernel_flows",
       std::ranges::count_if(flows_, [](const auto& each) { return each.second.ports != 0; }));
  sink("kernel_packets_forwarded", packets_unseen_ + packets_copied_);
  sink("kernel_packets_copied", packets_copied_);
  sink("kernel_bytes_sent", bytes_sent_);
}

}  // namespace fabric
