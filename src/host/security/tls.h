// TLS settings for each kind of connection. These throw, naming the file, if one is not as it should be.
// Each new connection uses the files as they are by then.
#pragma once

#include <chrono>
#include <filesystem>
#include <memory>

struct ssl_st;

namespace boost::asio::ssl {
class context;
}

namespace fabric::security {

class Credentials;

// Null means no TLS.
using Tls = std::shared_ptr<boost::asio::ssl::context>;

// Both ends must show a certificate from one of the plant's authorities. Its dates do not matter, so that
// neither a lapse nor a wrong clock can keep a process from the registry.
Tls control_tls(const Credentials& credentials);

Tls web_server_tls(const Credentials& credentials);

// Trusts only `authority_file`, or the system's authorities if that is empty.
Tls web_client_tls(const std::filesystem::path& authority_file, bool ignore_dates = false);

// A number that changes whenever the trusted authorities do.
std::uint64_t trust_version(const Tls& tls);

// Whether the authorities of now vouch for the certificate that the other end showed.
bool is_still_trusted(ssl_st* connection);

// Until this end's own certificate lapses.
std::chrono::seconds life_left(const Tls& tls);

}  // namespace fabric::security
