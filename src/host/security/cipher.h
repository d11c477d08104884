// One session's keys for a link, and the datagrams that they protect with AES-128-GCM.
//
//   kind 8 (6) | word 32 | counter 40 | the datagram, encrypted | tag 128            big-endian
//   word:  number 20 | big 1 | channel 2 | key 5 | life 4
//
// The word and the counter are the nonce, so the tag covers them too. Each word is a lane, with a counter and
// a replay window of its own, since channels and big streams overtake each other by any distance. A big
// stream's number lies where a trunk's first label has it, so the kernel still deals it to its shard.
#pragma once

#include <array>
#include <bitset>

#include "base/io/bytes.h"

namespace fabric::security {

inline constexpr std::uint8_t kEncryptedKind = 6;
inline constexpr std::uint8_t kHandshakeKind = 7;
inline constexpr std::size_t kCipherHead = 10;
inline constexpr std::size_t kCipherBytes = kCipherHead + 16;

struct CipherWord {
  static constexpr std::uint32_t kKeys = 32;
  static constexpr std::uint32_t kLives = 16;

  std::uint32_t number = 0;  // the stream if it is big, or else the tunnel's
  bool big = false;
  std::uint32_t channel = 0;
  std::uint32_t key = 0;
  std::uint32_t life = 0;  // of the sender: a successor must not repeat its forerunner's nonces

  std::uint32_t packed() const {
    return number << 12 | (big ? 1U << 11 : 0) | channel << 9 | key << 4 | life;
  }
  static CipherWord of(std::uint32_t word) {
    return {word >> 12, (word >> 11 & 1) != 0, word >> 9 & 3, word >> 4 & (kKeys - 1), word & (kLives - 1)};
  }
};

// Of one direction. Any number of threads may use it at once.
struct CipherKey {
  static constexpr std::uint64_t kCounters = std::uint64_t{1} << 40;

  std::array<std::uint8_t, 16> bytes{};

  // `out` has room for kCipherBytes more than `plain`.
  void encrypt(std::uint32_t word, std::uint64_t counter, Bytes plain, std::uint8_t* out) const;

  // In place, at kCipherHead, in a datagram of over kCipherBytes. If it is false, those bytes mean nothing.
  bool decrypt(MutableBytes datagram) const;
};

std::uint32_t word_in(Bytes datagram);  // of kCipherHead bytes at least
std::uint64_t counter_in(Bytes datagram);

// The counters that one lane has had.
class ReplayWindow {
 public:
  static constexpr std::uint64_t kLength = 4096;  // whatever is further behind is refused

  ReplayWindow() = default;
  explicit ReplayWindow(std::uint64_t next) : next_(next) { seen_.set(); }  // it has had all before that

  bool admit(std::uint64_t counter);  // once for each
  std::uint64_t next() const { return next_; }

 private:
  std::uint64_t next_ = 0;
  std::bitset<kLength> seen_;
};

}  // namespace fabric::security
