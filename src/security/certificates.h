// Makes a plant's TLS certificates.
#pragma once

#include <set>
#include <string>

namespace fabric::security {

struct Certificates {  // as PEM
  std::string authority;
  std::string certificate;
  std::string key;
};

// A new authority signs one certificate, for servers and clients at these IPv4 addresses. Its own key is then
// thrown away, so it can never vouch for anything else.
Certificates issue_certificates(const std::set<std::string>& addresses);

}  // namespace fabric::security
