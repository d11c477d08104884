// Makes a plant's TLS certificates.
#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace fabric::security {

struct Issued {  // as PEM
  std::string certificate;
  std::string key;
};

// The name by which multicast DNS knows a process at that address, such as "fabric-10-1-0-5.local".
std::string local_name(std::string address);

// It can vouch for no public name, so that a browser which trusts it risks little.
Issued issue_authority();

// For servers and clients at these IPv4 addresses, by the first authority in the file.
Issued issue_certificate(const std::filesystem::path& authorities, const std::filesystem::path& authority_key,
                         const std::set<std::string>& addresses);

// Whether the certificate in that file is for an IPv4 address.
bool covers(const std::filesystem::path& file, const std::string& address);

// The first authority in the file, as PEM. Throws if that would no longer vouch for the certificate.
std::string newest_authority(const std::filesystem::path& authorities,
                             const std::filesystem::path& certificate);

}  // namespace fabric::security
