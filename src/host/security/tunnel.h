// One end of an encrypted link: it agrees keys with the other, renews them, and uses them. It does no I/O and
// reads no clock. Any thread may call it.
//
//   handshake:  kind 8 (7) | word 32 | attempt 64 | flight 8 | DTLS records | tag 128
//
// The tag is an HMAC under the link's secret, so a stranger costs one hash, and gets no answer and no memory.
// One end calls and repeats its flights, and the other only answers. The caller sends by new keys as soon as
// it has them, and the other once it has seen them used, so that a renewal loses nothing.
#pragma once

#include <functional>
#include <iosfwd>
#include <list>
#include <unordered_map>

#include "base/io/io.h"
#include "base/io/lending_mutex.h"
#include "host/security/dtls_handshake.h"

namespace fabric::security {

class Tunnel {
 public:
  static constexpr Nanos kRepeatAfter = 150ms;
  static constexpr Nanos kSilence = 500ms;  // a link's hellos and clock messages come several times as often
  static constexpr Nanos kAttemptLasts = 2s;  // for each flight, on a link of 300 ms each way that loses some
  static constexpr Nanos kKeysLast = 600s;

  struct Counts {
    std::uint64_t forged = 0, replayed = 0, keyless = 0, handshakes = 0;

    Counts& operator+=(const Counts& more);
  };

  struct Opened {
    MutableBytes bytes;  // empty if none was good
    std::size_t segment = 0;
    bool is_newest = false;  // so where it came from is where the other end is
  };

  // Both ends have the same `number`, of 20 bits. With an empty secret it neither sends nor takes anything.
  Tunnel(std::uint32_t number, bool calls, std::string secret) : number_(number), calls_(calls) {
    set_secret(std::move(secret));
  }

  void set_secret(std::string secret);  // another ends all sessions at once

  // Each of these returns a datagram for the other end, or nothing.
  std::string poll(TrueTime now);
  std::string on_handshake(TrueTime now, Bytes datagram);

  // With `by_stream`, a big stream keeps its number in the clear. False if there are no keys to send by.
  bool close(std::size_t channel, Datagrams plain, bool by_stream,
             const std::function<void(Datagrams)>& send);

  // In place. Those that are good, and new, move up to the front of the batch.
  Opened open(TrueTime now, std::size_t channel, MutableBytes batch, std::size_t segment);

  std::uint32_t number() const { return number_; }
  bool calls() const { return calls_; }
  bool has_keys() const;
  TrueTime heard_at() const;  // zero if never
  Counts counts() const;

  // For a process that carries on in another's place. The first may go on too, if the second fails.
  void save(std::ostream& out);
  void restore(TrueTime now, std::istream& in);

 private:
  struct Session {
    std::uint32_t id = 0;
    DtlsHandshake::Keys keys;
    std::uint32_t life = 0;
    std::uint32_t lives_given = 0;
    std::unordered_map<std::uint32_t, std::uint64_t> counters;  // by word
    std::unordered_map<std::uint32_t, ReplayWindow> windows;
  };
  using SessionPtr = std::shared_ptr<Session>;

  struct Attempt {
    Attempt(std::uint64_t number, bool calls, const std::string& secret)
        : id(number), handshake(calls, secret) {}

    std::uint64_t id;
    DtlsHandshake handshake;
    std::uint8_t flight = 0;  // the last that this end made
    std::string datagram;     // which holds that
    TrueTime moved_at;
  };

  std::string advance(TrueTime now, Attempt& attempt, std::uint8_t flight, Bytes records);
  std::string tag_of(Bytes covered) const;
  void adopt(TrueTime now, std::uint32_t id, const DtlsHandshake::Keys& keys);
  SessionPtr find(std::uint32_t id) const;
  Opened open_some(TrueTime now, std::size_t channel, MutableBytes batch, std::size_t segment,
                   std::uint8_t* out);

  const std::uint32_t number_;
  const bool calls_;
  mutable LendingMutex mutex_;
  std::string secret_;
  std::string tag_key_;
  std::vector<SessionPtr> sessions_;  // the oldest first
  SessionPtr sending_;
  std::list<Attempt> attempts_;  // likewise; a caller has one at most
  TrueTime repeat_at_;
  TrueTime agreed_at_;
  TrueTime heard_at_;
  TrueTime renew_at_;
  Counts counts_;
};

}  // namespace fabric::security
