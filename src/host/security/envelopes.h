// Encrypts single messages between two processes, end to end, under keys that a TLS session between them has
// exported (RFC 8446, 7.5). The keys outlive the session's connection, but not the trust in its certificate.
//
//   key's name (8) | counter (8) | message, by AES-128-GCM | tag (16)        big-endian
//
// Each direction has its own key, and each Delivery its own counter, since one overtakes the other.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/io/io.h"
#include "base/io/lending_mutex.h"
#include "host/security/tls.h"

namespace fabric::security {

// For any thread, but only that of the sessions may call `admit` and `drop_untrusted`.
class Envelopes {
 public:
  static constexpr std::size_t kBytes = 32;

  enum class Verdict : std::uint8_t { fresh, repeated, forged, unknown_key };

  explicit Envelopes(ProcessId self) : self_(self) {}

  // Unless the peer `has_them`, the keys are used to send only once it has been heard under them.
  void admit(ProcessId peer, ssl_st* session, bool has_them);
  void drop_untrusted();

  // Appends to `envelope`. False if there is no key.
  bool close(ProcessId to, Delivery delivery, std::string_view message, std::string& envelope);
  Verdict open(ProcessId from, Delivery delivery, std::string_view envelope, std::string& message);

 private:
  struct Direction {
    std::array<std::uint8_t, 16> key;
    std::array<std::uint8_t, 8> name;
  };
  struct Seen {  // the latest counter, and a bit for it and each of those before
    std::uint64_t latest = 0;
    std::uint64_t bits = 1;

    bool note(std::uint64_t counter);  // whether it is new
  };
  struct Keys {
    std::shared_ptr<ssl_st> session;
    Direction out, in;
    bool shared = false;
    std::array<std::uint64_t, 2> sent{};  // by delivery
    std::array<Seen, 2> seen{};
  };

  static Direction export_direction(ssl_st* session, ProcessId from, ProcessId to);

  ProcessId self_;
  LendingMutex mutex_;
  std::map<ProcessId, std::deque<Keys>> keys_;  // the newest first
};

}  // namespace fabric::security
