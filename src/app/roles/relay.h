// The memory that a node shares with its successor: a queue of all that the node is given, and the baton.
#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "base/io/bytes.h"
#include "base/time/instant.h"

namespace fabric {

// Neither side ever waits for the other. Its layout, and what processes say to each other, change only with
// kVersion.
class Relay {
 public:
  static constexpr std::uint32_t kVersion = 7;

  enum class Kind : std::uint32_t {
    wrap,
    trunk,
    clock,
    clock_sent,
    control,
    edge,
    polled,
    slewed_clock,  // a ClockHandOver
    briefing,      // a HandOverState
    offer,         // the same, with the baton
  };

  struct Record {
    Kind kind = Kind::wrap;
    std::uint32_t size = 0;  // of the bytes that follow
    LocalTime now;
    LocalTime stamp;
    std::uint64_t from = 0;    // a port, process or socket
    std::uint64_t number = 0;  // a segment's size, a token, a sender, or which offer
  };

  enum class Successor : std::uint32_t { starting, rehearsing, ready, failed };

  // `memory` starts as zeros.
  explicit Relay(MutableBytes memory);

  // For the old process. Returns where the record's bytes are to go, or null if there is no room.
  std::uint8_t* add(Record record, std::size_t size);
  void publish() { shared_.written.store(added_, std::memory_order_release); }  // once all bytes are there
  void close() { shared_.closed = true; }

  // For the successor. The bytes are valid until pop().
  std::optional<std::pair<Record, Bytes>> peek();
  void pop(const Record& record);
  bool closed() const { return shared_.closed; }

  Successor successor() const { return shared_.successor; }
  void set_successor(Successor state) { shared_.successor = state; }

  // What keeps the successor from being ready. It is only advice, and may be read halfway through a change.
  std::string obstacle() const;
  void set_obstacle(std::string_view text);

  // Each offer, numbered from 1, ends in one way only, whichever side acts first. That is why two processes
  // never both play.
  void offer(std::uint64_t number) { shared_.baton = number; }
  bool take(std::uint64_t number) { return shared_.baton.compare_exchange_strong(number, kTaken); }
  bool put_down(std::uint64_t number) { return shared_.baton.compare_exchange_strong(number, 0); }
  bool is_offered() const { return shared_.baton != 0; }
  bool is_taken() const { return shared_.baton == kTaken; }

 private:
  static constexpr std::uint64_t kTaken = ~std::uint64_t{0};

  struct Shared {
    alignas(64) std::atomic<std::uint64_t> written;
    alignas(64) std::atomic<std::uint64_t> read;
    alignas(64) std::atomic<std::uint64_t> baton;
    std::atomic<Successor> successor;
    std::atomic<bool> closed;
    std::array<std::atomic<char>, 256> obstacle;
  };

  Shared& shared_;
  MutableBytes queue_;
  std::uint64_t added_ = 0;
};

}  // namespace fabric
