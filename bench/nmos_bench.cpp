// Loads any IS-04 v1.3 registry through its public APIs: nmos_bench URL [CONNECTIONS].
#include <fmt/core.h>

#include <atomic>
#include <boost/json.hpp>
#include <thread>

#include "web/http/client.h"
#include "web/nmos/ids.h"

namespace fabric {
namespace {

namespace json = boost::json;
using Clock = std::chrono::steady_clock;
using http::BlockingClient;

// Each node has a device, 50 sources, flows and senders, and 187 or 188 receivers: 16,296 resources.
constexpr int kNodes = 48;
constexpr int kSenders = 2'400;
constexpr int kReceivers = 9'000;
constexpr int kUpdateRate = 600;

std::string id(std::string_view kind, int number) {
  return nmos::name_uuid(fmt::format("bench {} {}", kind, number));
}
double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

std::string call(BlockingClient& client, const std::string& method, const std::string& target,
                 std::string body = {}) {
  http::Result result = client.send(
      {method, "/x-nmos/" + target, std::move(body), {{"content-type", "application/json"}}}, 60s);
  if (result.response && result.response->status < 300) return std::move(result.response->body);
  fmt::print(stderr, "{}: {}\n", target, result.response ? result.response->body : result.error);
  std::_Exit(1);
}

std::string registration(std::string_view kind, int number, std::string_view fields, int version = 0) {
  return fmt::format(
      R"({{"type":"{0}","data":{{"id":"{1}","version":"1:{2}","label":"{0} {3}","description":"","tags":{{}},{4}}}}})",
      kind, id(kind, number), version, number, fields);
}

std::string child(std::string_view kind, int number, std::string_view fields, int version = 0) {
  return registration(kind, number,
                      fmt::format(R"("device_id":"{}",{})", id("device", number % kNodes), fields), version);
}

std::string receiver(int number, int version) {
  return child(
      "receiver", number,
      R"("transport":"urn:x-nmos:transport:rtp","interface_bindings":["a"],"format":"urn:x-nmos:format:audio",)"
      R"("caps":{"media_types":["audio/L24"]},"subscription":{"sender_id":null,"active":false})",
      version);
}

std::vector<std::string> registrations_of(int node) {
  std::vector<std::string> bodies{
      registration("node", node,
                   R"("href":"http://127.0.0.1/","caps":{},"services":[],"clocks":[],"interfaces":[],)"
                   R"("api":{"versions":["v1.3"],"endpoints":[]})"),
      registration(
          "device", node,
          fmt::format(
              R"("type":"urn:x-nmos:device:generic","node_id":"{}","senders":[],"receivers":[],"controls":[])",
              id("node", node)))};
  for (int n = node; n < kSenders; n += kNodes) {
    bodies.push_back(child(
        "source", n,
        R"("caps":{},"parents":[],"clock_name":null,"format":"urn:x-nmos:format:audio","channels":[{"label":"M"}])"));
    bodies.push_back(child(
        "flow", n,
        fmt::format(
            R"("source_id":"{}","parents":[],"format":"urn:x-nmos:format:audio","media_type":"audio/L24",)"
            R"("bit_depth":24,"sample_rate":{{"numerator":48000}})",
            id("source", n))));
    bodies.push_back(child(
        "sender", n,
        fmt::format(R"("flow_id":"{}","transport":"urn:x-nmos:transport:rtp","manifest_href":null,)"
                    R"("interface_bindings":["a"],"subscription":{{"receiver_id":null,"active":false}})",
                    id("flow", n))));
  }
  for (int n = node; n < kReceivers; n += kNodes) bodies.push_back(receiver(n, 0));
  return bodies;
}

void post(BlockingClient& client, std::string body) {
  call(client, "POST", "registration/v1.3/resource", std::move(body));
}
void beat(BlockingClient& client, int node) {
  call(client, "POST", "registration/v1.3/health/nodes/" + id("node", node));
}

// Returns the seconds until all have finished.
double on_connections(const std::string& url, int count,
                      const std::function<void(BlockingClient&, int)>& work) {
  const auto start = Clock::now();
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (int n = 0; n < count; ++n) {
    threads.emplace_back([&, n] {
      BlockingClient client(url);
      work(client, n);
    });
  }
  threads.clear();
  return seconds_since(start);
}

void time_registration(const std::string& url, int connections) {
  std::vector<std::vector<std::string>> bodies(kNodes);
  for (int node = 0; node < kNodes; ++node) bodies[node] = registrations_of(node);
  const double took = on_connections(url, connections, [&](BlockingClient& client, int first) {
    for (std::size_t i = 0; i < bodies[0].size(); ++i) {
      for (int node = first; node < kNodes; node += connections) {
        if (i < bodies[node].size()) post(client, bodies[node][i]);
        if (i % 50 == 0) beat(client, node);
      }
    }
  });
  fmt::print("register 16,296 resources on {} connections: {:.2f} s\n", connections, took);
}

void time_heartbeats(const std::string& url, int connections) {
  constexpr int kEach = 200;
  std::this_thread::sleep_for(1s);  // all come from one address, whose rate a registry may limit
  const double took = on_connections(url, connections, [](BlockingClient& client, int first) {
    for (int i = 0; i < kEach; ++i) beat(client, (first + i) % kNodes);
  });
  fmt::print("heartbeats: {:.0f} a second\n", connections * kEach / took);
}

void time_query(const std::string& url, std::string_view name, const std::string& query,
                std::size_t expected) {
  BlockingClient client(url);
  const json::value found = json::parse(call(client, "GET", "query/v1.3/receivers" + query));
  const std::size_t count = found.is_array() ? found.get_array().size() : 1;
  std::vector<double> times(11);
  for (double& time : times) {
    const auto start = Clock::now();
    call(client, "GET", "query/v1.3/receivers" + query);
    time = seconds_since(start);
  }
  std::ranges::sort(times);
  fmt::print("query {}: p50 {:.2f} ms, {} found{}\n", name, 1e3 * times[times.size() / 2], count,
             count < expected ? " (TOO FEW)" : "");
}

void time_updates(const std::string& url, int connections, const std::string& query) {
  constexpr Nanos kTime = 3s;
  constexpr int kUpdates = kTime * kUpdateRate / 1s;
  std::atomic<int> updates = 0;
  const auto start = Clock::now();
  std::atomic<int> queries = 0;
  const std::jthread readers([&] {
    on_connections(url, 4, [&](BlockingClient& client, int) {
      for (; Clock::now() - start < kTime; ++queries) call(client, "GET", "query/v1.3/receivers" + query);
    });
  });
  const double took = on_connections(url, connections, [&](BlockingClient& client, int first) {
    for (int n = first; n < kUpdates && Clock::now() - start < kTime; n += connections, ++updates) {
      std::this_thread::sleep_until(start + n * Nanos(1s) / kUpdateRate);
      post(client, receiver(n, 1));
    }
  });
  fmt::print(
      "600 updates a second beside four query clients: {:.0f} a second, with {:.0f} queries a second\n",
      updates / took, queries / took);
}

void run(const std::string& url, int connections) {
  time_registration(url, connections);
  time_heartbeats(url, connections);
  std::this_thread::sleep_for(1s);
  const std::jthread heart([&](const std::stop_token& stop) {
    BlockingClient client(url);
    for (int n = 0; !stop.stop_requested(); ++n, std::this_thread::sleep_for(50ms)) beat(client, n % kNodes);
  });
  const std::string of_device = "?paging.limit=1000&device_id=" + id("device", 7);
  time_query(url, "by id", "/" + id("receiver", 7), 1);
  time_query(url, "by label", "?label=receiver%207", 1);
  time_query(url, "by device", of_device, kReceivers / kNodes);
  time_query(url, "by RQL range", "?query.rql=lt(label,receiver%201)", 1);
  time_query(url, "by RQL negation", "?query.rql=ne(subscription.active,false)", 0);
  time_query(url, "of all receivers", "?paging.limit=10000", kReceivers);
  time_updates(url, connections, of_device);
}

}  // namespace
}  // namespace fabric

int main(int argc, char** argv) try {
  const int connections = argc == 3 ? std::stoi(argv[2]) : fabric::kNodes;
  if (argc < 2 || argc > 3 || connections < 1 || connections > fabric::kNodes)
    throw std::invalid_argument("usage: nmos_bench URL [CONNECTIONS, from 1 to 48]");
  std::setvbuf(stdout, nullptr, _IOLBF, 0);  // a registry that stops answering ends the run abruptly
  fabric::run(argv[1], connections);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
