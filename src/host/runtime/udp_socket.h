// A UDP socket that never blocks, with segmentation offload and kernel timestamps.
#pragma once

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <array>
#include <optional>

#include "base/io/io.h"
#include "host/runtime/address.h"
#include "host/runtime/system.h"

namespace fabric::runtime {

inline constexpr std::size_t kMaxReceiveBytes = 65'536;

struct Received {
  MutableBytes bytes;
  std::size_t segment = 0;  // the size of each datagram in `bytes` but the last
  Address from;
  std::optional<Nanos> stamp;  // CLOCK_REALTIME
  bool truncated = false;
};

// Room for the kernel to describe one received message.
struct ReceiveHeader {
  sockaddr_in from;
  iovec data;
  alignas(cmsghdr) std::uint8_t control[192];

  msghdr prepare(MutableBytes buffer);
  Received read(msghdr& message, std::size_t size) const;
};

std::optional<Received> receive_from(int socket, MutableBytes buffer);

// Buffers for taking many small datagrams in one call.
class ReceiveBatch {
 public:
  static constexpr std::size_t kCount = 32;

  explicit ReceiveBatch(std::size_t datagram_bytes);
  ReceiveBatch(const ReceiveBatch&) = delete;
  ReceiveBatch& operator=(const ReceiveBatch&) = delete;

  // Valid until the next call. `flags` may be MSG_ERRQUEUE.
  std::span<const Received> receive(int socket, int flags = 0);

 private:
  void prepare(std::size_t index);

  std::size_t datagram_bytes_;
  std::vector<std::uint8_t> buffer_;
  std::array<ReceiveHeader, kCount> headers_{};
  std::array<mmsghdr, kCount> messages_{};
  std::array<Received, kCount> received_;
};

struct Outgoing {
  Address to;
  Datagrams datagrams;
};

// What the host should let a socket hold: 30 ms of one 1080p25 flow.
inline constexpr int kWantedBufferBytes = 4 << 20;

struct SocketOptions {
  std::string interface;  // that it must use, if any
  std::uint32_t dscp = 0;
  bool may_be_absent = false;  // the host need not have the address or the interface yet
  bool reports_drops = false;  // a send fails if the interface's queue is full, or an ICMP error came lately
  bool receives_before_twins = false;  // or a datagram that comes as the first is made may be lost
  std::string membership;  // tells it from others at a group's address, which hear other senders or planes
  std::uint16_t preferred_port = 0;  // in place of port 0, unless another socket has it
};

struct Membership {
  Address group;
  unsigned interface = 0;
  std::optional<Address> source;  // its only sender
};

// Keeps the interface in the group while it is open, and receives nothing.
Descriptor hold_group(const Membership& membership);

class UdpSocket {
 public:
  // Throws if the address cannot be had.
  explicit UdpSocket(const Address& address, const SocketOptions& options = {})
      : UdpSocket(address, options, address.text() + ' ' + options.interface + options.membership, false) {}

  // Another that sends from the same address and port, with a buffer of its own. It receives nothing.
  // Throws if there can be none.
  UdpSocket twin() const;

  // One that a filter will give arrivals to, and that a successor must therefore have too.
  UdpSocket receiving_twin(std::uint32_t age) const;
  std::string name_of_twin(std::uint32_t age) const { return name_ + " twin " + std::to_string(age); }

  // Otherwise the first twin does this.
  void expect_twins() const;

  // From now on `filter`, which sees a datagram's payload, says which receives it: 0 for this, then each twin
  // by age. Throws if it cannot be set. A successor's socket has it already.
  void share_with_twins(std::span<const sock_filter> filter);
  void ask_to_hold(int bytes);  // beyond the host's limit, if this process may

  // Whether its interface has been deleted, and another has that name now.
  bool has_lost_interface() const;

  // Puts a new socket behind the same descriptor, which is then in no epoll set or multicast group. Twins
  // must follow, by age. Throws, with nothing changed, if there can be none.
  void reopen();

  int descriptor() const { return socket_.get(); }
  void set_time_to_live(int hops);

  Address address() const;
  std::uint16_t port() const { return ntohs(address().raw().sin_port); }

  int join(const Membership& membership);  // returns errno, or 0

  // To join again at once. If it is for any sender, it meanwhile hears what other sockets hold.
  void leave(const Membership& membership);

  // Asks for batches to be received whole (GRO).
  void receive_batches();
  void send_without_offload() { offload_ = false; }
  void allow_fragments();

  // With `reports_drops`, an ICMP error fails the next send, whichever host that is for, and they come in
  // bursts. This runs `send` clear of them.
  int past_icmp_errors(const auto& send) {
    hear_errors(false);
    int error = send();
    if (error != 0) error = send();  // another CPU may just have been noting one
    hear_errors(true);
    return error;
  }

  // These return errno, or 0 if the kernel took everything. `datagrams` is left with what it did not take.
  int offer(const Address& to, Datagrams& datagrams);
  int offer_stamped(const Address& to, Bytes datagram);  // it returns on the error queue, with its stamp

  // In few calls. Returns how many the kernel took before it refused one.
  std::size_t offer(std::span<const Outgoing> batches);

  bool send(const Address& to, Datagrams datagrams) { return offer(to, datagrams) == 0; }

  std::optional<Received> receive(MutableBytes buffer) { return receive_from(socket_.get(), buffer); }

  // Datagrams or whole batches that found the receive buffer full.
  std::uint64_t overflows() const { return earlier_overflows_ + memory(SK_MEMINFO_DROPS); }
  std::size_t unsent_bytes() const { return memory(SK_MEMINFO_WMEM_ALLOC); }
  std::size_t receive_limit() const { return memory(SK_MEMINFO_RCVBUF) / 2; }  // as net.core.rmem_max counts

  // Of the host's route to `to`, or 0 if it has none.
  std::size_t path_mtu(const Address& to) const;

 private:
  UdpSocket(const Address& address, const SocketOptions& options, std::string name, bool twin);
  void configure(int number);
  void bind_to(int number, const Address& address) const;
  void hear_errors(bool on);
  std::uint32_t memory(int figure) const;

  Descriptor socket_;
  SocketOptions options_;
  std::string name_;  // by which a successor claims it, if it is to
  bool twin_;
  std::vector<sock_filter> filter_;
  std::uint64_t earlier_overflows_ = 0;
  bool offload_ = false;
  mutable bool shares_port_ = false;
};

}  // namespace fabric::runtime
