#include "host/runtime/udp_socket.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/net_tstamp.h>
#include <net/if.h>
#include <netinet/udp.h>

#include <cstring>
#include <limits>
#include <utility>

#include "host/runtime/tenure.h"

namespace fabric::runtime {
namespace {

// The kernel lowers this to the most that it permits.
constexpr int kLargestBuffer = std::numeric_limits<int>::max() / 2;

// A socket on it sends and receives nothing, like one whose interface has been deleted.
constexpr int kNoInterface = std::numeric_limits<int>::max();

// Buffers that lay a power of two apart would all compete for the same few sets of the cache.
constexpr std::size_t kStagger = 5 * kCacheLine;

template <class Value>
int set_option(int socket, int level, int name, const Value& value) {
  return setsockopt(socket, level, name, &value, sizeof value);
}

int get_option(int socket, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  getsockopt(socket, level, name, &value, &size);
  return value;
}

// Only a privileged process may go over the host's limit. The kernel doubles what it grants.
void enlarge_buffer(int socket, int name, int forced_name) {
  set_option(socket, SOL_SOCKET, name, kLargestBuffer);
  if (get_option(socket, SOL_SOCKET, name) / 2 < kWantedBufferBytes)
    set_option(socket, SOL_SOCKET, forced_name, kWantedBufferBytes);
}

int use_interface(int socket, const std::string& name) {
  return name.empty() ? 0 : setsockopt(socket, SOL_SOCKET, SO_BINDTODEVICE, name.data(), name.size());
}

Descriptor open_udp() {
  return Descriptor(
      checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot open a socket"));
}

template <class Value>
Value control_value(const cmsghdr* control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

// Room to describe one message to the kernel.
struct SendHeader {
  iovec data;
  alignas(cmsghdr) std::uint8_t control[CMSG_SPACE(sizeof(std::uint32_t))];

  msghdr prepare(const Address& to, Bytes bytes) {
    data = {const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
    return {const_cast<sockaddr_in*>(&to.raw()), sizeof(sockaddr_in), &data, 1};
  }

  template <class Value>
  msghdr prepare(const Address& to, Bytes bytes, int level, int type, Value value) {
    msghdr message = prepare(to, bytes);
    message.msg_control = std::memset(control, 0, sizeof control);
    message.msg_controllen = CMSG_SPACE(sizeof value);
    cmsghdr* item = CMSG_FIRSTHDR(&message);
    item->cmsg_len = CMSG_LEN(sizeof value);
    item->cmsg_level = level;
    item->cmsg_type = type;
    std::memcpy(CMSG_DATA(item), &value, sizeof value);
    return message;
  }

  msghdr prepare(const Address& to, Datagrams datagrams) {
    const auto [bytes, segment] = datagrams;
    return bytes.size() > segment
               ? prepare(to, bytes, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(segment))
               : prepare(to, bytes);
  }
};

sockaddr_storage stored(const Address& address) {
  sockaddr_storage storage{};
  std::memcpy(&storage, &address.raw(), sizeof(sockaddr_in));
  return storage;
}

group_req group_request(const Membership& membership) {
  return {membership.interface, stored(membership.group)};
}

// Returns errno, or 0.
int join_group(int number, const Membership& membership) {
  if (membership.interface == 0) return ENODEV;  // the kernel would choose one
  const group_req any = group_request(membership);
  const int result =
      membership.source
          ? set_option(number, IPPROTO_IP, MCAST_JOIN_SOURCE_GROUP,
                       group_source_req{any.gr_interface, any.gr_group, stored(*membership.source)})
          : set_option(number, IPPROTO_IP, MCAST_JOIN_GROUP, any);
  return result == 0 ? 0 : errno;
}

// Of the sockets that share its port.
bool give_all_to_oldest(int number) {
  sock_filter oldest = BPF_STMT(BPF_RET | BPF_K, 0);
  return set_option(number, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{1, &oldest}) == 0;
}

}  // namespace

msghdr ReceiveHeader::prepare(MutableBytes buffer) {
  data = {buffer.data(), buffer.size()};
  return {&from, sizeof from, &data, 1, control, sizeof control};
}

Received ReceiveHeader::read(msghdr& message, std::size_t size) const {
  Received received{.bytes = {static_cast<std::uint8_t*>(data.iov_base), size},
                    .segment = size,
                    .from = Address(from),
                    .truncated = (message.msg_flags & MSG_TRUNC) != 0};
  for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr; item = CMSG_NXTHDR(&message, item)) {
    if (item->cmsg_level == SOL_UDP && item->cmsg_type == UDP_GRO) {
      received.segment = control_value<int>(item);
    } else if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SO_TIMESTAMPING) {
      // The software stamp is the first of three, and is zero if the kernel took none.
      if (const Nanos stamp = to_nanos(control_value<timespec>(item)); stamp != 0ns) received.stamp = stamp;
    }
  }
  return received;
}

std::optional<Received> receive_from(int socket, MutableBytes buffer) {
  if (!tenure::on_air()) return std::nullopt;
  ReceiveHeader header;
  msghdr message = header.prepare(buffer);
  const ssize_t size = recvmsg(socket, &message, 0);
  if (size < 0) return std::nullopt;
  return header.read(message, size);
}

ReceiveBatch::ReceiveBatch(std::size_t datagram_bytes)
    : datagram_bytes_(datagram_bytes), buffer_(kCount * (datagram_bytes + kStagger)) {
  for (std::size_t i = 0; i < kCount; ++i) prepare(i);
}

void ReceiveBatch::prepare(std::size_t index) {
  const MutableBytes buffer =
      MutableBytes(buffer_).subspan(index * (datagram_bytes_ + kStagger), datagram_bytes_);
  messages_[index].msg_hdr = headers_[index].prepare(buffer);
}

std::span<const Received> ReceiveBatch::receive(int socket, int flags) {
  if (!tenure::on_air()) return {};
  const std::size_t count = std::max(0, recvmmsg(socket, messages_.data(), kCount, flags, nullptr));
  for (std::size_t i = 0; i < count; ++i) {
    received_[i] = headers_[i].read(messages_[i].msg_hdr, messages_[i].msg_len);
    prepare(i);
  }
  return {received_.data(), count};
}

UdpSocket::UdpSocket(const Address& address, const SocketOptions& options, std::string name, bool twin)
    : options_(options), name_(std::move(name)), twin_(twin), shares_port_(twin) {
  if (!name_.empty()) socket_ = tenure::claim(name_);
  const bool inherited = socket_.get() >= 0;
  if (!inherited) socket_ = open_udp();
  configure(socket_.get());
  if (!inherited) bind_to(socket_.get(), address);
  if (!name_.empty()) tenure::note_bound(name_, socket_.get());
}

void UdpSocket::configure(int number) {
  enlarge_buffer(number, SO_RCVBUF, SO_RCVBUFFORCE);
  enlarge_buffer(number, SO_SNDBUF, SO_SNDBUFFORCE);
  const int stamps = SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE;
  checked(set_option(number, SOL_SOCKET, SO_TIMESTAMPING, stamps), "the kernel gives no packet timestamps");
  offload_ = set_option(number, SOL_UDP, UDP_SEGMENT, 0) == 0;
  // A datagram that may be fragmented draws its identifier from a counter that all senders share.
  set_option(number, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  set_option(number, IPPROTO_IP, IP_TOS, options_.dscp << 2);
  set_option(number, IPPROTO_IP, IP_MULTICAST_TTL, kMulticastHops);  // it leaves by its address's interface
  if (options_.may_be_absent) set_option(number, IPPROTO_IP, IP_FREEBIND, 1);
  if (options_.reports_drops) {
    set_option(number, IPPROTO_IP, IP_RECVERR, 1);
    set_option(number, SOL_SOCKET, SO_RCVBUF, 0);  // nobody reads the errors that this queues
  }
}

void UdpSocket::bind_to(int number, const Address& address) const {
  int used = use_interface(number, options_.interface);
  if (used != 0 && errno == ENODEV && options_.may_be_absent)
    used = set_option(number, SOL_SOCKET, SO_BINDTOIFINDEX, kNoInterface);
  checked(used, "cannot use the interface " + options_.interface);
  if (twin_) {
    set_option(number, SOL_SOCKET, SO_REUSEPORT, 1);
  } else if (options_.receives_before_twins) {  // only an unbound socket can form a group with no twin
    set_option(number, SOL_SOCKET, SO_REUSEPORT, 1);
    give_all_to_oldest(number);
    set_option(number, SOL_SOCKET, SO_REUSEPORT, 0);
  }
  if (address.multicast()) {
    set_option(number, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(number, IPPROTO_IP, IP_MULTICAST_ALL, 0);  // or it hears what others join on any interface
  }
  if (address.raw().sin_port == 0 && options_.preferred_port != 0 &&
      bind(number, Address(address.host_text(), options_.preferred_port).generic(), sizeof(sockaddr_in)) == 0)
    return;
  checked(bind(number, address.generic(), sizeof(sockaddr_in)),
          "cannot listen on UDP port " + address.text());
}

bool UdpSocket::has_lost_interface() const {
  const int index =
      options_.interface.empty() ? 0 : static_cast<int>(if_nametoindex(options_.interface.c_str()));
  return index != 0 && index != get_option(socket_.get(), SOL_SOCKET, SO_BINDTOIFINDEX);
}

// To move the old one to another interface would need CAP_NET_RAW.
void UdpSocket::reopen() {
  const Descriptor fresh = open_udp();
  configure(fresh.get());
  set_option(fresh.get(), SOL_UDP, UDP_GRO, get_option(socket_.get(), SOL_UDP, UDP_GRO));
  bind_to(fresh.get(), address());
  const std::size_t room = receive_limit();
  const std::uint64_t overflowed = overflows();
  checked(dup3(fresh.get(), socket_.get(), O_CLOEXEC), "cannot replace a socket");
  earlier_overflows_ = overflowed;
  ask_to_hold(static_cast<int>(room));
  if (!name_.empty()) tenure::note_bound(name_, socket_.get());
  if (!twin_ && std::exchange(shares_port_, false)) expect_twins();
  if (!filter_.empty()) share_with_twins(std::exchange(filter_, {}));
}

UdpSocket UdpSocket::twin() const {
  expect_twins();
  return {address(), options_, "", true};
}

UdpSocket UdpSocket::receiving_twin(std::uint32_t age) const {
  expect_twins();
  UdpSocket twin(address(), options_, name_of_twin(age), true);
  twin.receive_batches();
  return twin;
}

// The port is shared only once it is bound, so a second copy of the process is still refused it. If it has no
// group yet, a first twin forms one. That can take a datagram both as it comes and as it goes.
void UdpSocket::expect_twins() const {
  if (std::exchange(shares_port_, true)) return;
  set_option(socket_.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  if (give_all_to_oldest(socket_.get())) return;
  const UdpSocket first = twin();
  if (!give_all_to_oldest(socket_.get())) set_option(socket_.get(), SOL_SOCKET, SO_REUSEPORT, 0);
}

void UdpSocket::share_with_twins(std::span<const sock_filter> filter) {
  filter_.assign(filter.begin(), filter.end());
  const sock_fprog program{static_cast<std::uint16_t>(filter_.size()), filter_.data()};
  if (!tenure::on_air()) return;
  checked(set_option(socket_.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, program), "cannot share a port");
}

void UdpSocket::ask_to_hold(int bytes) {
  if (receive_limit() < static_cast<std::size_t>(bytes))
    set_option(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, bytes);
}

int UdpSocket::join(const Membership& membership) {
  const int error = join_group(socket_.get(), membership);
  set_option(socket_.get(), IPPROTO_IP, IP_MULTICAST_ALL, 0);  // as before it left
  // An inherited socket is in the group already.
  return error == EADDRINUSE || (membership.source && error == EADDRNOTAVAIL && !tenure::on_air()) ? 0
                                                                                                   : error;
}

Descriptor hold_group(const Membership& membership) {
  Descriptor holder(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  join_group(holder.get(), membership);
  return holder;
}

void UdpSocket::leave(const Membership& membership) {
  if (!membership.source) set_option(socket_.get(), IPPROTO_IP, IP_MULTICAST_ALL, 1);
  set_option(socket_.get(), IPPROTO_IP, MCAST_LEAVE_GROUP, group_request(membership));
}

Address UdpSocket::address() const {
  sockaddr_in own{};
  socklen_t size = sizeof own;
  getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&own), &size);
  return Address(own);
}

void UdpSocket::receive_batches() { set_option(socket_.get(), SOL_UDP, UDP_GRO, 1); }

void UdpSocket::allow_fragments() {
  set_option(socket_.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT);
}

void UdpSocket::set_time_to_live(int hops) { set_option(socket_.get(), IPPROTO_IP, IP_TTL, hops); }

void UdpSocket::hear_errors(bool on) {
  set_option(socket_.get(), IPPROTO_IP, IP_RECVERR, int{on});
  if (!on) get_option(socket_.get(), SOL_SOCKET, SO_ERROR);  // to read one clears it
}

int UdpSocket::offer(const Address& to, Datagrams& datagrams) {
  if (!tenure::on_air()) return 0;
  Bytes& rest = datagrams.bytes;
  const std::size_t segment = datagrams.segment == 0 ? rest.size() : datagrams.segment;
  if (offload_ && rest.size() > segment) {
    SendHeader header;
    const msghdr message = header.prepare(to, datagrams);
    if (sendmsg(socket_.get(), &message, 0) >= 0) return 0;
    // These say that this route cannot segment: no checksum offload, or a smaller MTU.
    if (errno != EIO && errno != EINVAL && errno != EMSGSIZE) return errno;
  }
  do {
    const std::size_t size = std::min(segment, rest.size());
    if (sendto(socket_.get(), rest.data(), size, 0, to.generic(), sizeof(sockaddr_in)) < 0) return errno;
    rest = rest.subspan(size);
  } while (!rest.empty());
  return 0;
}

std::size_t UdpSocket::offer(std::span<const Outgoing> batches) {
  constexpr std::size_t kAtOnce = 64;
  if (!tenure::on_air()) return batches.size();
  std::array<SendHeader, kAtOnce> headers;
  std::array<mmsghdr, kAtOnce> messages;
  std::size_t taken = 0;
  while (offload_ && taken < batches.size()) {
    const std::size_t count = std::min(batches.size() - taken, kAtOnce);
    for (std::size_t i = 0; i < count; ++i)
      messages[i] = {headers[i].prepare(batches[taken + i].to, batches[taken + i].datagrams)};
    const std::size_t sent = std::max(0, sendmmsg(socket_.get(), messages.data(), count, 0));
    taken += sent;
    if (sent < count) break;
  }
  return taken;
}

int UdpSocket::offer_stamped(const Address& to, Bytes datagram) {
  SendHeader header;
  const msghdr message =
      header.prepare(to, datagram, SOL_SOCKET, SO_TIMESTAMPING, std::uint32_t{SOF_TIMESTAMPING_TX_SOFTWARE});
  return sendmsg(socket_.get(), &message, 0) >= 0 ? 0 : errno;
}

std::uint32_t UdpSocket::memory(int figure) const {
  std::uint32_t figures[SK_MEMINFO_VARS] = {};
  socklen_t size = sizeof figures;
  getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, figures, &size);
  return figures[figure];
}

// Only a connected socket can be asked. Connecting sends nothing.
std::size_t UdpSocket::path_mtu(const Address& to) const {
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const Address from(address().host_text(), 0);
  const bool routed = use_interface(probe.get(), options_.interface) == 0 &&
                      bind(probe.get(), from.generic(), sizeof(sockaddr_in)) == 0 &&
                      connect(probe.get(), to.generic(), sizeof(sockaddr_in)) == 0;
  return routed ? get_option(probe.get(), IPPROTO_IP, IP_MTU) : 0;
}

}  // namespace fabric::runtime
