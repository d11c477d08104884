// One DTLS 1.2 handshake (ECDHE with a shared secret), for the keys that it exports, as in DTLS-SRTP. It has
// no socket and no timer. Each of its four flights fits one datagram, which the caller repeats as need be.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "host/security/cipher.h"

struct ssl_st;

namespace fabric::security {

class DtlsHandshake {
 public:
  struct Keys {
    CipherKey out, in;
  };

  DtlsHandshake(bool calls, std::string secret);
  DtlsHandshake(const DtlsHandshake&) = delete;  // OpenSSL knows its address
  DtlsHandshake& operator=(const DtlsHandshake&) = delete;

  // Takes the other end's flight, or nothing to begin a call. Returns its own next flight, if it has one.
  std::string step(Bytes flight);

  std::optional<Keys> keys() const;  // once it is complete

 private:
  bool calls_;
  std::string secret_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
};

}  // namespace fabric::security
