#include "host/runtime/polite_tls.h"

#include <gtest/gtest.h>

#include <boost/asio/ssl/context.hpp>
#include <set>
#include <thread>

#include "host/runtime/priority.h"

namespace fabric::runtime {
namespace {

void note_policy(int, int, int, const void*, std::size_t, SSL*, void* policies) {
  static_cast<std::set<int>*>(policies)->insert(sched_getscheduler(0));
}

TEST(PoliteTls, ShakesHandsAtOrdinaryPriorityAndWaitsInRealTime) {
  std::jthread([] {
    if (!run_in_real_time(Urgency::control)) GTEST_SKIP() << "real-time scheduling is not allowed";
    const security::Tls tls = polite(security::web_client_tls(""));
    const std::unique_ptr<SSL, void (*)(SSL*)> connection(SSL_new(tls->native_handle()), SSL_free);
    SSL_set_bio(connection.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    std::set<int> policies;
    SSL_set_msg_callback(connection.get(), note_policy);
    SSL_set_msg_callback_arg(connection.get(), &policies);

    EXPECT_EQ(SSL_get_error(connection.get(), SSL_connect(connection.get())), SSL_ERROR_WANT_READ);
    EXPECT_EQ(policies, std::set{SCHED_OTHER});
    EXPECT_EQ(sched_getscheduler(0), SCHED_RR);
  });
}

}  // namespace
}  // namespace fabric::runtime
