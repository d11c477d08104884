#include "host/runtime/polite_tls.h"

#include <sched.h>

#include <boost/asio/ssl/context.hpp>
#include <optional>

namespace fabric::runtime {
namespace {

// OpenSSL calls this at each stage, and whenever it returns to wait for the other end.
void on_stage(const SSL* /*connection*/, int stage, int /*result*/) {
  thread_local std::optional<sched_param> before;
  if ((stage & SSL_CB_EXIT) != 0 && before) {
    sched_setscheduler(0, SCHED_RR, &*before);
    before.reset();
  } else if ((stage & (SSL_CB_HANDSHAKE_START | SSL_CB_LOOP)) != 0 && sched_getscheduler(0) == SCHED_RR) {
    const sched_param ordinary{};
    sched_getparam(0, &before.emplace());
    sched_setscheduler(0, SCHED_OTHER, &ordinary);
  }
}

}  // namespace

security::Tls polite(security::Tls tls) {
  SSL_CTX_set_info_callback(tls->native_handle(), on_stage);
  return tls;
}

}  // namespace fabric::runtime
