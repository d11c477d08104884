#include "web/http/handshakes.h"

#include <gmock/gmock.h>

#include <latch>

namespace fabric::http {
namespace {

TEST(Handshakes, AnotherAddressDoesNotWaitForAFlood) {
  Handshakes handshakes;
  std::latch begun(2);
  std::latch go(1);
  std::latch done(101);
  for (std::latch* until : {&go, &done}) {  // which leaves one thread, so that the order is certain
    handshakes.post("b", [&begun, until] {
      begun.count_down();
      until->wait();
    });
  }
  begun.wait();
  std::string order;
  for (const char client : std::string(100, 'b') + 'a') {
    handshakes.post({client}, [&, client] {
      order += client;
      done.count_down();
    });
  }
  go.count_down();
  done.wait();
  handshakes.stop();
  EXPECT_EQ(order, 'a' + std::string(100, 'b'));
}

}  // namespace
}  // namespace fabric::http
