// The runtime's end of a machine's Detour. With credentials, routers can neither read nor forge what it
// carries: the keys come from the direct connection, or else from a TLS handshake that goes by the detour
// itself. A host that dials in has no certificate, and rests on its links' own encryption.
#pragma once

#include <atomic>
#include <map>

#include "base/io/detour.h"
#include "host/runtime/mailbox.h"
#include "host/security/envelopes.h"
#include "host/security/handshake.h"
#include "plant/plant.h"

namespace fabric::runtime {

class ControlDetour {
 public:
  // Runs a task on the control network's thread, since a handshake takes too long for the machine's.
  using Elsewhere = std::function<void(std::function<void()>)>;

  ControlDetour(const Plant& plant, ProcessId self, security::Tls tls, Mailbox& mailbox, Elsewhere elsewhere,
                TrueTime seeks_from = {});

  const security::Tls& tls() const { return tls_; }

  // For the machine's thread. The detour is null between its turns.
  void take_edition(const Plant& plant) { plant_ = &plant; }
  void use(Detour* detour) { detour_ = detour; }
  bool is_wanted_by(ProcessId peer) const { return detour_ != nullptr && detour_->is_wanted_by(peer); }
  void send(ProcessId to, Delivery delivery, std::string_view message);
  std::optional<std::string> receive(ProcessId from, Delivery delivery, std::string_view bytes);
  void count(const CounterSink& sink) const;

  // For the control network's thread.
  void send_soon(ProcessId to, std::string message);
  security::Envelopes& envelopes() { return envelopes_; }

 private:
  // The first byte of what is carried, where there are credentials.
  enum class Kind : char { envelope = 'e', first_of_handshake = 'f', handshake = 'h', unknown_key = 'u' };

  bool is_enveloped(ProcessId peer) const;
  std::optional<std::string> unwrap(ProcessId from, Delivery delivery, std::string_view bytes);
  std::optional<std::string> open(ProcessId from, Delivery delivery, std::string_view envelope);
  void seek_key(ProcessId peer);
  bool has_time_for_handshake();
  void shake(ProcessId peer, Kind kind, std::string_view received);  // on the other thread

  const Plant* plant_;
  ProcessId self_;
  security::Tls tls_;
  Mailbox& mailbox_;
  Elsewhere elsewhere_;
  security::Envelopes envelopes_;
  Detour* detour_ = nullptr;
  TrueTime seeks_from_;
  std::map<ProcessId, TrueTime> seeks_again_at_;
  TrueTime handshakes_paid_to_;
  std::map<ProcessId, security::Handshake> handshakes_;  // the other thread's
  std::atomic<std::uint64_t> keys_agreed_ = 0, refused_ = 0;
};

}  // namespace fabric::runtime
