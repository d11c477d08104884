#include "host/security/tls.h"

#include <fmt/format.h>

#include <boost/asio/ssl/context.hpp>

#include "host/security/credentials.h"

namespace fabric::security {
namespace {

namespace ssl = boost::asio::ssl;
using boost::system::error_code;

Tls from_version(int oldest) {
  Tls tls = std::make_shared<ssl::context>(ssl::context::tls);
  SSL_CTX_set_min_proto_version(tls->native_handle(), oldest);
  SSL_CTX_set_num_tickets(tls->native_handle(), 0);  // nothing resumes, and an idle connection stays silent
  return tls;
}

void check(const std::filesystem::path& file, error_code error) {
  if (error) throw std::runtime_error(fmt::format("cannot use {}: {}", file.string(), error.message()));
}

void identify(ssl::context& tls, const Credentials& credentials) {
  error_code error;
  tls.use_certificate_chain_file(credentials.certificate_file(), error);
  check(credentials.certificate_file(), error);
  tls.use_private_key_file(credentials.key_file(), ssl::context::pem, error);
  check(credentials.key_file(), error);
}

void demand_certificate(ssl::context& tls, const std::filesystem::path& authority_file) {
  error_code error;
  authority_file.empty() ? tls.set_default_verify_paths(error) : tls.load_verify_file(authority_file, error);
  check(authority_file, error);
  tls.set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
}

}  // namespace

Tls control_tls(const Credentials& credentials) {
  Tls tls = from_version(TLS1_3_VERSION);
  identify(*tls, credentials);
  demand_certificate(*tls, credentials.authority_file());
  return tls;
}

Tls web_server_tls(const Credentials& credentials) {
  Tls tls = from_version(TLS1_2_VERSION);
  identify(*tls, credentials);
  return tls;
}

Tls web_client_tls(const std::filesystem::path& authority_file) {
  Tls tls = from_version(TLS1_2_VERSION);
  demand_certificate(*tls, authority_file);
  return tls;
}

}  // namespace fabric::security
