// One end of a TLS handshake whose bytes the caller carries.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "host/security/tls.h"

namespace fabric::security {

class Handshake {
 public:
  enum class State : std::uint8_t { under_way, done, failed };

  // The end that is given the other's address is the client.
  Handshake(const Tls& tls, const std::optional<std::string>& server_address);

  // Takes what the other end has sent, if anything yet, and returns what to send it.
  std::string step(std::string_view received);

  State state() const { return state_; }
  ssl_st* session() const { return session_.get(); }

 private:
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> session_;
  State state_ = State::under_way;
};

}  // namespace fabric::security
