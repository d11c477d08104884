// TLS settings for each kind of connection. These throw, naming the file, if one is not as it should be.
#pragma once

#include <filesystem>
#include <memory>

namespace boost::asio::ssl {
class context;
}

namespace fabric::security {

class Credentials;

// Null means no TLS.
using Tls = std::shared_ptr<boost::asio::ssl::context>;

// Both ends must show the plant's certificate.
Tls control_tls(const Credentials& credentials);

Tls web_server_tls(const Credentials& credentials);

// Trusts only `authority_file`, or the system's authorities if that is empty.
Tls web_client_tls(const std::filesystem::path& authority_file);

}  // namespace fabric::security
