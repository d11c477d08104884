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

// The name by which multicast DNS knows a process at that address, such as "fabric-10-1-0-5.local".
std::string local_name(std::string address);

// A new authority signs one certificate, for servers and clients at these IPv4 addresses. Its own key is then
// thrown away, so it can never vouch for anything else.
Certificates issue_certificates(const std::set<std::string>& addresses);

// Whether the certificate in that file is for an IPv4 address.
bool covers(const std::string& file, const std::string& address);

}  // namespace fabric::security
