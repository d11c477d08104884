// Certificates and keys in files. Private to this folder. These throw, naming the file.
#pragma once

#include <openssl/x509.h>

#include <filesystem>

#include "host/security/openssl.h"

namespace fabric::security {

using Chain = Owned<STACK_OF(X509)>;

Chain read_certificates(const std::filesystem::path& file);  // one or more

// A key, and its certificate followed by any that vouch for that.
struct KeyPair {
  Chain chain;
  Owned<EVP_PKEY> key;

  X509* certificate() const { return sk_X509_value(chain.get(), 0); }
};

KeyPair read_key_pair(const std::filesystem::path& certificate, const std::filesystem::path& key);

}  // namespace fabric::security
