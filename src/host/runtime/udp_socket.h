// A UDP socket that never blocks, with segmentation offload and kernel timestamps.
#pragma once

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

class UdpSocket {
 public:
  // Throws if the address cannot be had.
  explicit UdpSocket(const Address& address);

  int descriptor() const { return socket_.get(); }

  std::uint16_t port() const;

  void join(const Address& group, const Address& interface, const std::optional<Address>& source);
  void send_multicast_from(const Address& interface);

  // Asks for batches to be received whole (GRO).
  void receive_batches();
  void send_without_offload() { offload_ = false; }

  // These return whether the kernel took everything.
  bool send(const Address& to, Datagrams datagrams);
  bool send_stamped(const Address& to, Bytes datagram);  // it returns on the error queue, with its stamp

  // In few calls. Returns how many of them the kernel did not take whole.
  std::size_t send(std::span<const Outgoing> batches);

  std::optional<Received> receive(MutableBytes buffer);

  // Datagrams or whole batches that found the receive buffer full.
  std::uint64_t overflows() const;

 private:
  bool send_one(const Address& to, Bytes datagram);

  Descriptor socket_;
  bool offload_ = false;
  bool fragments_ = false;
};

}  // namespace fabric::runtime
