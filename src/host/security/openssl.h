// Ownership and errors for OpenSSL's C interface. Private to this folder.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <stdexcept>
#include <string>

namespace fabric::security {

// Passes on a result that is neither zero nor null.
template <class Result>
Result must(Result result) {
  if (result) return result;
  char cause[256];
  ERR_error_string_n(ERR_get_error(), cause, sizeof cause);
  throw std::runtime_error(std::string("OpenSSL failed: ") + cause);
}

template <class Object>
using Owned = std::unique_ptr<Object, void (*)(Object*)>;

template <class Object>
Owned<Object> own(Object* object, void (*release)(Object*)) {
  return {must(object), release};
}

}  // namespace fabric::security
