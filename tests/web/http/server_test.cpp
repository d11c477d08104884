#include <gmock/gmock.h>

#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/websocket.hpp>
#include <future>
#include <latch>
#include <list>
#include <semaphore>

#include "tests/web/http/served.h"
#include "web/http/client.h"

namespace fabric::http {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using test::Served;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

void echo(web::Request request, const web::Reply& reply) {
  reply([request = std::move(request)] {
    return web::Response{.body = request.method + ' ' + request.target + ' ' + request.body};
  });
}

web::Handler holding_a_read(std::promise<web::Reply>& held) {
  return [&held](web::Request request, const web::Reply& reply) {
    request.method == "GET" ? held.set_value(reply) : echo(std::move(request), reply);
  };
}

auto message(std::string text) { return std::make_shared<const std::string>(std::move(text)); }

// A client that sends exactly the bytes it is given.
struct RawClient {
  explicit RawClient(const Served& served, std::string_view bytes = "", const char* from = "127.0.0.1") {
    socket.open(asio::ip::tcp::v4());
    socket.bind({asio::ip::make_address(from), 0});
    socket.connect({asio::ip::address_v4::loopback(), served.port()});
    send(bytes);
  }

  void send(std::string_view bytes) { asio::write(socket, asio::buffer(bytes)); }

  std::string read_until(std::string_view end) {
    asio::read_until(socket, asio::dynamic_buffer(received), end);
    return received;
  }

  std::string read_all() {
    boost::system::error_code ended;
    asio::read(socket, asio::dynamic_buffer(received), ended);
    return received;
  }

  asio::io_context context;
  asio::ip::tcp::socket socket{context};
  std::string received;
};

// The second waits in the socket, as it would for a process that is frozen.
TEST(Server, DoesNotLookAtAChangeThatWaitedForSeconds) {
  std::promise<web::Reply> first;
  const Served served(holding_a_read(first));
  RawClient client(served, "GET / HTTP/1.1\r\n\r\nPOST /api/v1/salvos HTTP/1.1\r\nConnection: close\r\n\r\n");
  const web::Reply reply = first.get_future().get();
  std::this_thread::sleep_for(2600ms);
  reply(web::Ready{});
  EXPECT_THAT(client.read_all(), HasSubstr("the request was not looked at"));
}

TEST(Server, DoesNotLookAtAChangeWhoseClientHasResetItsConnection) {
  std::counting_semaphore<> frozen(0);
  std::latch woken(1);
  std::atomic<int> changes = 0;
  const Served served([&](web::Request request, const web::Reply& reply) {
    changes += request.method == "POST" ? 1 : 0;
    if (request.target == "/freeze") {
      frozen.release();
      woken.wait();
    }
    echo(std::move(request), reply);
  });
  const char* change = "POST /api/v1/salvos HTTP/1.1\r\nConnection: close\r\n\r\n";
  RawClient leaving(served, "GET / HTTP/1.1\r\n\r\n");
  leaving.read_until("\r\n\r\n");
  std::list<RawClient> freezing;  // one for each of the server's threads
  for (int i = 0; i < 2; ++i) {
    freezing.emplace_back(served, "GET /freeze HTTP/1.1\r\n\r\n");
    frozen.acquire();
  }
  leaving.send(change);
  leaving.socket.set_option(asio::socket_base::linger(true, 0));
  leaving.socket.close();
  woken.count_down();
  RawClient(served, change).read_all();
  EXPECT_EQ(changes, 1);
}

std::string change_of(std::size_t bytes) {
  return "POST /api/v1/salvos HTTP/1.1\r\nConnection: close\r\nContent-Length: " + std::to_string(bytes) +
         "\r\n\r\n" + std::string(bytes, ' ');
}

TEST(Server, CountsAFreezeAgainstAChangeWhoseConnectionGotBytesLater) {
  std::counting_semaphore<> stuck(0);
  std::latch thaw(1);
  const Served served([&](const web::Request& request, const web::Reply& reply) {
    if (request.method == "GET") {
      stuck.release();
      thaw.wait();
    }
    reply(web::Ready{});
  });
  const std::string large = change_of(3 << 20);
  RawClient begun(served, large.substr(0, 1000));
  const RawClient one_thread(served, "GET / HTTP/1.1\r\n\r\n");
  stuck.acquire();
  const RawClient the_other(served, "GET / HTTP/1.1\r\n\r\n");
  stuck.acquire();
  RawClient followed(served, change_of(10));
  RawClient overfull(served);
  {
    const std::jthread rest([&] { begun.send(large.substr(1000)); });
    const std::jthread whole([&] { overfull.send(large); });
    std::this_thread::sleep_for(2600ms);
    followed.send("GET / HTTP/1.1\r\n\r\n");
    std::this_thread::sleep_for(50ms);
    thaw.count_down();
  }
  for (RawClient* client : {&begun, &followed, &overfull})
    EXPECT_THAT(client->read_all(), HasSubstr("the request was not looked at"));
  std::this_thread::sleep_for(50ms);  // the kernel's clock is coarse
  EXPECT_THAT(RawClient(served, change_of(10)).read_all(), StartsWith("HTTP/1.1 200"));
}

TEST(Server, DoesNotCountASlowUploadAgainstAChange) {
  const Served served(echo);
  const std::string change = change_of(200'000);
  RawClient client(served, change.substr(0, 100'000));
  std::this_thread::sleep_for(2600ms);
  client.send(change.substr(100'000));
  EXPECT_THAT(client.read_all(), StartsWith("HTTP/1.1 200"));
}

void await_holding(const Served& served, bool holds) {
  for (int tries = 0; tries < 3000 && served.holds_requests() != holds; ++tries)
    std::this_thread::sleep_for(10ms);
}

TEST(Server, SaysThatItHoldsAPipelinedRequest) {
  for (const bool together : {true, false}) {
    std::promise<web::Reply> slow;
    const Served served(holding_a_read(slow));
    RawClient client(served, "GET /slow HTTP/1.1\r\n\r\n" + (together ? change_of(10) : ""));
    const web::Reply reply = slow.get_future().get();
    if (!together) client.send(change_of(10));
    await_holding(served, true);
    EXPECT_TRUE(served.holds_requests());
    reply(web::Ready{});
    client.read_all();
    client.socket.close();
    await_holding(served, false);
    EXPECT_FALSE(served.holds_requests());
  }
}

TEST(Server, DoesNotTakeAPipelinedChangeForNewBecauseAnotherFollowsIt) {
  std::promise<web::Reply> slow;
  const Served served(holding_a_read(slow));
  RawClient client(served, "GET /slow HTTP/1.1\r\n\r\n" + change_of(10));
  const web::Reply reply = slow.get_future().get();
  std::this_thread::sleep_for(2600ms);
  client.send(change_of(10));
  reply(web::Ready{});
  EXPECT_THAT(client.read_all(), HasSubstr("the request was not looked at"));
}

// Answers with a stream, and hands it to the test.
struct StreamSource {
  web::Handler handler(int status) {
    return [this, status](const web::Request&, const web::Reply& reply) {
      reply(web::Ready{{.status = status,
                        .on_stream = [this](auto stream) { opened.set_value(std::move(stream)); },
                        .on_message = [this](std::string text) { heard.set_value(std::move(text)); }}});
    };
  }

  std::promise<std::shared_ptr<web::Stream>> opened;
  std::promise<std::string> heard;
};

TEST(Server, AnswersSeveralRequestsOnOneConnectionInOrder) {
  const Served served(echo);
  RawClient client(served,
                   "POST /a HTTP/1.1\r\nContent-Length: 3\r\n\r\none"
                   "HEAD /b HTTP/1.1\r\n\r\n"
                   "GET /c?d HTTP/1.1\r\nConnection: close\r\n\r\n");
  const std::string replies = client.read_all();
  EXPECT_THAT(replies, HasSubstr("POST /a one"));
  EXPECT_THAT(replies, HasSubstr("Content-Length: 7\r\n\r\nHTTP/1.1 200"));
  EXPECT_THAT(replies, EndsWith("GET /c?d "));
}

TEST(Server, InvitesABodyThatWaitsForPermission) {
  const Served served(echo);
  RawClient client(served, "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
  EXPECT_THAT(client.read_until("\r\n\r\n"), StartsWith("HTTP/1.1 100"));
  client.send("hi");
  EXPECT_THAT(client.read_until("POST / hi"), HasSubstr("HTTP/1.1 200"));
}

TEST(Server, RefusesWhatPassesALimitAndSaysWhich) {
  const Served served(echo, {.header_bytes = 200, .body_bytes = 10});
  const std::tuple<std::string, std::string, std::string> cases[] = {
      {"POST / HTTP/1.1\r\nContent-Length: 11\r\n\r\n", "413", "10 bytes"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nb\r\n01234567890\r\n0\r\n\r\n", "413",
       "10 bytes"},
      {"GET / HTTP/1.1\r\nX: " + std::string(300, 'x') + "\r\n\r\n", "431", "200 bytes"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + std::string(100'000, 'x'), "431",
       "200 bytes"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n", "400", "Transfer-Encoding"},
      {"hello there\r\n\r\n", "400", "not valid HTTP"}};
  for (const auto& [request, status, cause] : cases) {
    EXPECT_THAT(RawClient(served, request).read_all(),
                AllOf(StartsWith("HTTP/1.1 " + status), HasSubstr(cause)));
  }
}

TEST(Server, RefusesARequestThatNeverFinishesAndDropsAnIdleClient) {
  const Served served(echo, {.idle = 300ms, .transfer = 300ms});
  RawClient idle(served);
  EXPECT_THAT(RawClient(served, "POST / HTTP/1.1\r\nContent-Length: 5\r\n\r\nab").read_all(),
              StartsWith("HTTP/1.1 408"));
  EXPECT_EQ(idle.read_all(), "");
}

// Hands the reply to /slow to the test, so that its connection is at work.
struct SlowToAnswer {
  web::Handler handler() {
    return [this](const web::Request& request, const web::Reply& reply) {
      request.target == "/slow" ? asked.set_value(reply) : echo(request, reply);
    };
  }

  std::promise<web::Reply> asked;
};

TEST(Server, RefusesAConnectionTooManyAndKeepsServingTheOthers) {
  SlowToAnswer slow;
  const Served served(slow.handler(), {.connections = 1});
  RawClient first(served, "GET /slow HTTP/1.1\r\n\r\n");
  const web::Reply reply = slow.asked.get_future().get();
  EXPECT_THAT(RawClient(served).read_all(), AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("1 connections")));
  reply(web::Ready{{.body = "done"}});
  EXPECT_THAT(first.read_until("done"), StartsWith("HTTP/1.1 200"));
}

TEST(Server, KeepsRoomForOtherAddressesUpToItsTotal) {
  std::latch asked(2);
  const Served served([&](const web::Request&, const web::Reply&) { asked.count_down(); },
                      {.connections = 1, .full_clients = 2});
  const RawClient hog(served, "GET /x HTTP/1.1\r\n\r\n");
  const RawClient other(served, "GET /x HTTP/1.1\r\n\r\n", "127.0.0.2");
  asked.wait();
  EXPECT_THAT(RawClient(served, "", "127.0.0.3").read_all(), HasSubstr("2 in all"));
}

TEST(Server, ClosesAConnectionThatIsOnlyWaitingToMakeRoom) {
  for (const char* sent : {"", "GET /never-fini", "POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\nhalf"}) {
    for (const char* from : {"127.0.0.1", "127.0.0.2"}) {  // at the address's limit, and at the total
      const Served served(echo, {.connections = 1, .full_clients = 1});
      RawClient idle(served, sent);
      RawClient newcomer(served, "GET /x HTTP/1.1\r\n\r\n", from);
      EXPECT_THAT(newcomer.read_until("\r\n\r\n"), StartsWith("HTTP/1.1 200")) << sent;
      EXPECT_THAT(idle.read_all(), Not(HasSubstr("200")));
    }
  }
}

TEST(Server, DisplacesAConnectionOfTheAddressThatHasMost) {
  const Served served(echo, {.connections = 3, .full_clients = 1});
  RawClient modest(served, "", "127.0.0.2");
  RawClient hog(served);
  RawClient hog_again(served);
  RawClient newcomer(served, "GET /x HTTP/1.1\r\n\r\n", "127.0.0.3");
  EXPECT_THAT(newcomer.read_until("GET /x"), StartsWith("HTTP/1.1 200"));
  modest.send("GET /y HTTP/1.1\r\n\r\n");
  EXPECT_THAT(modest.read_until("GET /y"), StartsWith("HTTP/1.1 200"));
}

TEST(Server, HoldsOnlySoManyBytesForASlowClient) {
  const auto large = [](const web::Request&, const web::Reply& reply) {
    reply(web::Ready{{.body = std::string(16 << 20, 'x')}});
  };
  const Served served(large, {.bytes_in_transit = 100'000, .full_clients = 1'000});
  const std::string post = "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 100000\r\n\r\n";
  for (const auto& [request, begun] :
       {std::pair(post, "HTTP/1.1 100"), {"GET / HTTP/1.0\r\n\r\n", "HTTP/1.1 200"}}) {
    RawClient slow(served, request);
    EXPECT_THAT(slow.read_until("\r\n\r\n"), StartsWith(begun));
    EXPECT_THAT(RawClient(served, request).read_all(),
                AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("100000 bytes")));
    EXPECT_THAT(RawClient(served, request, "127.0.0.2").read_until("\r\n\r\n"), StartsWith(begun));
  }
}

TEST(Server, KeepsRoomForAChunkedBodyOnlyOnceItIsLarge) {
  const Served served(echo, {.bytes_in_transit = 100'000});
  RawClient slow(served, "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 100000\r\n\r\n");
  ASSERT_THAT(slow.read_until("\r\n\r\n"), StartsWith("HTTP/1.1 100"));
  const std::string head = "POST / HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n";
  EXPECT_THAT(RawClient(served, head + "4\r\ntake\r\n0\r\n\r\n").read_all(), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(RawClient(served, head + "20000\r\n" + std::string(70'000, 'x')).read_all(),
              StartsWith("HTTP/1.1 503"));
}

TEST(Server, TakesALargerBodyWhereItHoldsRoutes) {
  const Served served(echo, {.body_bytes = 2, .routes_body_bytes = 4});
  const auto post = [&](const std::string& target, const std::string& body) {
    return RawClient(served, "POST " + target + " HTTP/1.0\r\nContent-Length: " +
                                 std::to_string(body.size()) + "\r\n\r\n" + body)
        .read_all();
  };
  EXPECT_THAT(post("/api/v1/locks", "1234"), StartsWith("HTTP/1.1 413"));
  for (const char* target : {"/api/v1/salvos", "/api/v1/saved/all"}) {
    EXPECT_THAT(post(target, "1234"), StartsWith("HTTP/1.1 200"));
    EXPECT_THAT(post(target, "12345"), StartsWith("HTTP/1.1 413"));
  }
}

TEST(Server, CountsABodyThatClientsShareOnce) {
  std::string text;
  while (text.size() < 16 << 20) text += std::to_string(text.size());
  const auto shared = [body = std::make_shared<const std::string>(text)](const web::Request&,
                                                                         const web::Reply& reply) {
    reply(web::Ready{{.shared_body = body}});
  };
  const Served served(shared, {.bytes_in_transit = 100'000});
  RawClient slow(served, "GET / HTTP/1.0\r\n\r\n");
  EXPECT_THAT(slow.read_until("\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_TRUE(RawClient(served, "GET / HTTP/1.0\r\n\r\n").read_all().ends_with("\r\n\r\n" + text));
}

TEST(Server, TakesNoHeaderFromATrailer) {
  const Served served([](const web::Request& request, const web::Reply& reply) {
    reply(web::Ready{{.body = request.headers.contains("from") ? "planted" : "clean"}});
  });
  RawClient client(
      served,
      "POST / HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nFrom: x\r\n\r\n");
  EXPECT_THAT(client.read_all(), EndsWith("clean"));
}

TEST(Server, OutlivesAReplyWithAHeaderTooLongToSend) {
  const Served served([](const web::Request&, const web::Reply& reply) {
    reply(web::Ready{{.headers = {{"link", std::string(70'000, 'x')}}}});
  });
  EXPECT_THAT(RawClient(served, "GET / HTTP/1.0\r\n\r\n").read_all(), StartsWith("HTTP/1.1 500"));
}

TEST(Server, NamesAPortInUse) {
  const Served served(echo);
  asio::io_context context;
  EXPECT_THAT([&] { Server(context, {.name = "registry-a", .port = served.port()}, echo); },
              testing::ThrowsMessage<ListenError>(AllOf(
                  HasSubstr("registry-a"), HasSubstr(std::to_string(served.port())), HasSubstr("in use"))));
}

TEST(Server, AnswersForAHandlerThatThrowsOrStaysSilent) {
  const Served served(
      [](const web::Request& request, const web::Reply&) {
        if (request.target == "/throw") throw std::runtime_error("broken");
      },
      {.reply = 50ms});
  EXPECT_THAT(RawClient(served, "GET /throw HTTP/1.1\r\n\r\n").read_all(), StartsWith("HTTP/1.1 500"));
  EXPECT_THAT(RawClient(served, "GET /silent HTTP/1.1\r\n\r\n").read_all(), StartsWith("HTTP/1.1 504"));
}

TEST(Server, KeepsAValueFromStartingAHeader) {
  const Served served([](const web::Request&, const web::Reply& reply) {
    reply(web::Ready{{.headers = {{"location", "/a\r\nx-planted: 1"}}}});
  });
  EXPECT_THAT(RawClient(served, "GET / HTTP/1.0\r\n\r\n").read_all(), Not(HasSubstr("\nx-planted")));
}

TEST(Server, AnswersAChangeWhileEveryQueryThreadIsBusy) {
  std::latch building(2);
  std::latch release(1);
  const Served served([&](const web::Request& request, const web::Reply& reply) {
    reply([&, query = request.method == "GET"] {
      if (query) {
        building.count_down();
        release.wait();
      }
      return web::Response{.body = "done"};
    });
  });
  RawClient queries[] = {RawClient(served, "GET / HTTP/1.0\r\n\r\n"),
                         RawClient(served, "GET / HTTP/1.0\r\n\r\n")};
  building.wait();
  EXPECT_THAT(RawClient(served, "POST / HTTP/1.0\r\n\r\n").read_all(), EndsWith("done"));
  release.count_down();
  for (RawClient& query : queries) EXPECT_THAT(query.read_all(), EndsWith("done"));
}

TEST(Server, RefusesAQueryThatFindsTheQueueFull) {
  std::atomic<std::size_t> building = 0;
  std::latch queued_or_refused(5);
  std::latch release(1);
  const auto handle = [&](const web::Request&, const web::Reply& reply) {
    reply([&] {
      ++building;
      release.wait();
      return web::Response{.body = "done"};
    });
    queued_or_refused.count_down();
  };
  const Served served(handle, {.queued_queries = 2, .query_wait = std::chrono::hours(1)});
  std::list<RawClient> queries;
  while (queries.size() < 5) {
    queries.emplace_back(served, "GET / HTTP/1.0\r\n\r\n");
    while (queries.size() == 2 && building < 2) std::this_thread::yield();  // until both threads are held
  }
  queued_or_refused.wait();
  release.count_down();
  std::vector<std::string> replies;
  for (RawClient& query : queries) replies.push_back(query.read_all());
  EXPECT_THAT(replies, testing::Contains(EndsWith("done")).Times(4));
  EXPECT_THAT(replies, testing::Contains(testing::HasSubstr("too many queries")).Times(1));
}

TEST(Server, IgnoresAReplyThatComesAfterItHasGone) {
  std::promise<web::Reply> held;
  web::Reply late;
  {
    const Served served([&](const web::Request&, web::Reply reply) { held.set_value(std::move(reply)); });
    const RawClient client(served, "GET / HTTP/1.1\r\n\r\n");
    late = held.get_future().get();
  }
  late([]() -> web::Response {
    ADD_FAILURE() << "built for nobody";
    return {};
  });
}

TEST(Stream, ContinuesABodyUntilItIsClosed) {
  StreamSource source;
  const Served served(source.handler(200));
  RawClient client(served, "GET / HTTP/1.1\r\n\r\n");
  const auto stream = source.opened.get_future().get();
  EXPECT_TRUE(stream->send(message("data: 1\n\n")));
  EXPECT_TRUE(stream->send(message("data: 2\n\n")));
  stream->close();
  EXPECT_FALSE(stream->send(message("data: 3\n\n")));
  EXPECT_THAT(client.read_all(), EndsWith("\r\n\r\ndata: 1\n\ndata: 2\n\n"));
}

TEST(Stream, DisconnectsAClientThatDoesNotRead) {
  StreamSource source;
  const Served served(source.handler(200), {.stream_queue_bytes = 1 << 20});
  RawClient client(served, "GET / HTTP/1.1\r\n\r\n");
  const auto stream = source.opened.get_future().get();
  const auto block = message(std::string(64 << 10, 'x'));
  int taken = 0;
  while (taken < 10'000 && stream->send(block)) ++taken;
  EXPECT_LT(taken, 1'000);  // the limit, and what the kernel buffers
  EXPECT_THAT(client.read_all(), StartsWith("HTTP/1.1 200"));
}

TEST(Stream, CarriesOneMessageOverTheLimitAndThoseBehindIt) {
  StreamSource source;
  const Served served(source.handler(200), {.stream_queue_bytes = 1 << 20});
  RawClient client(served, "GET / HTTP/1.1\r\n\r\n");
  const auto stream = source.opened.get_future().get();
  EXPECT_TRUE(stream->send(message(std::string(32 << 20, 'x'))));
  EXPECT_TRUE(stream->send(message("tick")));
  stream->close();
  EXPECT_TRUE(client.read_all().ends_with("xtick"));
}

TEST(Stream, CarriesWebSocketMessagesBothWays) {
  StreamSource source;
  const Served served(source.handler(web::kWebSocket));
  RawClient raw(served);
  boost::beast::websocket::stream<asio::ip::tcp::socket&, false> client(raw.socket);
  client.handshake("localhost", "/");
  const auto stream = source.opened.get_future().get();

  client.write(asio::buffer(std::string_view("up")));
  EXPECT_EQ(source.heard.get_future().get(), "up");

  stream->send(message("down"));
  stream->close();
  boost::beast::flat_buffer buffer;
  client.read(buffer);
  EXPECT_EQ(boost::beast::buffers_to_string(buffer.data()), "down");
  boost::system::error_code error;
  client.read(buffer, error);
  EXPECT_EQ(error, boost::beast::websocket::error::closed);
}

std::string body_of(const Result& result) { return result.response ? result.response->body : result.error; }

TEST(Client, ReusesItsConnection) {
  const Served served(echo, {.connections = 1});
  BlockingClient client(served.url());
  const std::string big(1 << 20, 'x');
  EXPECT_EQ(body_of(client.send({"POST", "/a", big})), "POST /a " + big);
  EXPECT_EQ(body_of(client.send({"HEAD", "/b"})), "");
  EXPECT_EQ(body_of(client.send({"GET", "/c"})), "GET /c ");
}

TEST(Client, SaysWhetherTheServerCanHaveSeenTheRequest) {
  auto served = std::make_unique<Served>([](const web::Request&, const web::Reply&) {});
  BlockingClient client(served->url());
  const Result unanswered = client.send({"POST", "/"}, 300ms);
  EXPECT_THAT(unanswered.error, HasSubstr("300 ms"));
  EXPECT_TRUE(unanswered.sent);

  served.reset();
  const Result refused = client.send({"POST", "/"});
  EXPECT_THAT(refused.error, HasSubstr("refused"));
  EXPECT_FALSE(refused.sent);
}

TEST(Client, ReconnectsToARestartedServer) {
  auto served = std::make_unique<Served>(echo);
  const std::uint16_t port = served->port();
  BlockingClient client("http://localhost:" + std::to_string(port));
  EXPECT_EQ(body_of(client.send({"GET", "/1"})), "GET /1 ");
  served.reset();
  const Served restarted(echo, {}, port);
  EXPECT_EQ(body_of(client.send({"GET", "/2"})), "GET /2 ");
}

TEST(Client, WaitsPastAnInterimReplyAndRefusesABodyBeyondItsLimit) {
  const Served served(echo);
  BlockingClient client(served.url(), {.reply_bytes = 100});
  EXPECT_EQ(body_of(client.send({"POST", "/", "hi", {{"expect", "100-continue"}}})), "POST / hi");
  EXPECT_THAT(client.send({"POST", "/", std::string(100, 'x')}).error, HasSubstr("body limit"));
}

TEST(Client, RefusesAnAddressThatIsNotHttp) {
  EXPECT_THROW(BlockingClient("127.0.0.1:80"), std::invalid_argument);
  EXPECT_THROW(BlockingClient("ftp://127.0.0.1"), std::invalid_argument);
}

}  // namespace
}  // namespace fabric::http
