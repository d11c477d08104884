// Proves that a datagram comes from the other end of one link, and has not been seen before.
//
//   message | counter (8) | echo (8) | tag (16)                big-endian
//
// Each end counts its datagrams up from a random start, and echoes the latest counter that it has had from
// the other. A datagram is fresh if it echoes a counter of this life of its receiver, and its (echo, counter)
// is above all before it on that channel. So nothing is stored, and no clocks need agree. The tag is
// HMAC-SHA256 of the link, the sender, the channel and all that comes before the tag.
#pragma once

#include <array>
#include <iosfwd>
#include <memory>
#include <string>
#include <vector>

#include "base/io/bytes.h"
#include "base/io/ids.h"

struct evp_mac_ctx_st;

namespace fabric::security {

class Seal {
 public:
  static constexpr std::size_t kBytes = 32;

  // Channels are ordered apart, since their datagrams may overtake each other.
  static constexpr std::size_t kChannels = 3;

  enum class Verdict : std::uint8_t { fresh, stale, forged };

  Seal(const std::string& key, LinkId link, ProcessId self, ProcessId peer);

  // Valid until the next call.
  Bytes close(std::size_t channel, Bytes message);

  // The message is all but the last kBytes. The first few of each life are stale, until the ends have met.
  Verdict open(std::size_t channel, Bytes datagram);

  // For a process that carries on in another's life.
  void save(std::ostream& out) const;
  void restore(std::istream& in);
  std::uint64_t key_mark();  // the same only under the same key

 private:
  using Tag = std::array<std::uint8_t, 32>;

  Tag tag_of(ProcessId sender, std::size_t channel, Bytes covered);

  std::unique_ptr<evp_mac_ctx_st, void (*)(evp_mac_ctx_st*)> mac_;
  LinkId link_;
  ProcessId self_;
  ProcessId peer_;
  std::uint64_t first_counter_;
  std::uint64_t next_counter_;
  std::uint64_t echo_ = 0;
  bool met_ = false;
  std::array<std::pair<std::uint64_t, std::uint64_t>, kChannels> newest_{};
  std::vector<std::uint8_t> sealed_;
};

}  // namespace fabric::security
