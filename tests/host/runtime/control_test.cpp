#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "tests/host/runtime/bench.h"

namespace fabric::runtime {
namespace {

// Made before any thread starts, as in the product: ThreadSanitizer cannot see the library guard its
// creation.
const auto kLogger = spdlog::default_logger();

namespace asio = boost::asio;

class Control : public Bench {
 protected:
  static void send(Station& from, const Station& to, const std::string& message) {
    from.run([&] { from.loop.send_control(to.id, message); });
  }

  Station a{plant, "a", options};
};

TEST_F(Control, MessagesOfAnySizeGoBothWaysInOrderAndPayThePathsDelay) {
  Station replica(plant, "reg1", options);
  ASSERT_TRUE(a.reaches("control_connections_made", 1));
  const std::vector<std::string> messages{"first", "", std::string(5 << 20, 'x'), "last"};
  const LocalTime before = a.loop.now();
  for (const std::string& message : messages) send(a, replica, message);
  for (const std::string& message : messages) {
    const Event event = replica.next();
    EXPECT_TRUE(event.bytes == message);
    EXPECT_EQ(event.from, a.id);
    EXPECT_GE(event.time - before, 5ms);
  }
  send(replica, a, "answer");
  EXPECT_EQ(a.next().bytes, "answer");
}

TEST_F(Control, ReplicasReachEachOther) {
  Station first(plant, "reg1", options);
  Station second(plant, "reg2", options);
  ASSERT_TRUE(first.reaches("control_connections_made", 2) && second.reaches("control_connections_made", 2));
  send(first, second, "ping");
  send(second, first, "pong");
  EXPECT_EQ(second.next().bytes, "ping");
  EXPECT_EQ(first.next().bytes, "pong");
}

TEST_F(Control, NothingWaitsForAConnectionAndOneIsMadeAfterEachRestart) {
  a.run([&] { a.loop.send_control(plant.replicas[0], "too early"); });
  ASSERT_TRUE(a.reaches("control_messages_unconnected", 1));
  for (int life = 1; life <= 2; ++life) {
    Station replica(plant, "reg1", options);
    ASSERT_TRUE(a.reaches("control_connections_made", life));
    send(a, replica, "in time");
    EXPECT_EQ(replica.next().bytes, "in time");
  }
}

TEST_F(Control, AProcessWithAnotherPlantFileIsRefused) {
  Plant edited = plant;
  edited.processes.back().name = "renamed";
  Station replica(edited, "reg1", options);
  EXPECT_TRUE(replica.reaches("control_connections_refused", 2));
  EXPECT_EQ(replica.counter("control_connections_made"), 0U);
}

TEST_F(Control, AConnectionThatDoesNotGreetIsClosed) {
  Station replica(plant, "reg1", options);
  const std::string too_long(12, '\xff');
  const std::string wrong = std::string("\0\0\0\2", 4) + std::string(8, '\0') + "hi";
  for (const std::string& bytes : {too_long, wrong}) {
    asio::io_context context;
    asio::ip::tcp::socket socket(context);
    socket.connect({asio::ip::address_v4::loopback(), layout.control_port(replica.id)});
    asio::write(socket, asio::buffer(bytes));
    std::string answer;
    boost::system::error_code closed;
    asio::read(socket, asio::dynamic_buffer(answer), closed);
    EXPECT_EQ(answer, "");
  }
  EXPECT_TRUE(replica.reaches("control_connections_refused", 2));
  EXPECT_FALSE(replica.recorder.next(20ms));
}

}  // namespace
}  // namespace fabric::runtime
