// The witness's requests, and the verdict over several records.
#include "lab/drill/hosts.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/json.hpp>
#include <list>

#include "host/runtime/layout.h"
#include "lab/harness/files.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

namespace fs = std::filesystem;
using boost::asio::ip::tcp;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Hosts : public testing::Test {
 protected:
  Hosts() { fs::create_directory(dir_); }
  ~Hosts() override { fs::remove_all(dir_); }

  // Of a host that saw no output.
  fs::path record(bool operated, std::int64_t begin = 1'800'000'000, int unasked = 0) {
    fs::path file = dir_ / std::to_string(++records_);
    write_file(file,
               serialize(boost::json::object{{"begin", begin},
                                             {"length_ns", 4'000'000'000},
                                             {"operated", operated},
                                             {"cpu_seconds", 2},
                                             {"rss_mib", 10},
                                             {"pss_mib", 5},
                                             {"unasked", unasked},
                                             {"testimony", Judge(plant_, {.witness = true}).testify()}}));
    return file;
  }

  fs::path faults(const std::string& events) {
    write_file(dir_ / "faults.jsonl", events);
    return dir_ / "faults.jsonl";
  }

  boost::json::object hear(const HearingOptions& options) const {
    return hear_witnesses(plant_, drill_, options);
  }

  void expect_refusal(const HearingOptions& options, const std::string& why) const {
    EXPECT_THAT([&] { hear(options); }, ThrowsMessage<std::invalid_argument>(HasSubstr(why)));
  }

  const Plant plant_ = load_plant(FABRIC_SOURCE_DIR "/drills/plants/small.toml");

 private:
  const Drill drill_ = parse_drill("plant = 'small'\nseconds = 4", "my.toml");
  const fs::path dir_ = fs::temp_directory_path() / ("fabric-hosts-" + std::to_string(getpid()));
  int records_ = 0;
};

TEST_F(Hosts, CostsAddUpAndOutputsThatNoWitnessSawAreNotClean) {
  const auto report = hear({.records = {record(true), record(false)}});
  EXPECT_EQ(report.at("cores"), 1.0);
  EXPECT_EQ(report.at("rss_mib"), 20.0);
  EXPECT_EQ(report.at("clean_share"), 0.0);
  EXPECT_EQ(report.at("violation_counts").at("muted"), plant_.destinations.size());

  const auto half = hear({.records = {record(true)}, .from_s = 1, .until_s = 3});
  EXPECT_EQ(2 * half.at("frames").at("total").as_uint64(), report.at("frames").at("total").as_uint64());
}

TEST_F(Hosts, LookupsThatAWitnessDroppedFailTheVerdict) {
  EXPECT_EQ(hear({.records = {record(true, 1'800'000'000, 7)}}).at("violations").as_array().back().at("kind"),
            "unasked");
}

TEST_F(Hosts, FaultsThatAreToldAfterwardsExcuseWhatTheyCause) {
  const auto report = hear(
      {.records = {record(true)}, .faults = faults(R"({"kind": "kill", "target": "role:node", "at_s": 0})")});
  EXPECT_THAT(report.at("violations").as_array(), testing::IsEmpty());
}

TEST_F(Hosts, RecordsAndFaultsThatDoNotFitAreRefused) {
  expect_refusal({.records = {record(false)}}, "--operate");
  expect_refusal({.records = {record(true), record(true)}}, "--operate");
  expect_refusal({.records = {record(true), record(false, 1'800'000'001)}}, "another run");
  expect_refusal({.records = {record(true)}, .until_s = 5}, "a part of the measured time");
  expect_refusal(
      {.records = {record(true)}, .faults = faults(R"({"kind": "kill", "target": "registry:leader"})")},
      "name the replica");
  expect_refusal(
      {.records = {record(true)}, .faults = faults(R"({"kind": "kill", "target": "in1", "spread_ms": 5})")},
      "an exact time");
  expect_refusal({.records = {record(true)}, .faults = faults(R"({"kind": "restart", "target": "in1"})")},
                 "it must be a fault");
}

TEST_F(Hosts, RequestsPastTheLimitWaitTheirTurnAndAllAreSent) {
  boost::asio::io_context context;
  tcp::acceptor replica(context, {boost::asio::ip::address_v4::loopback(), 0});
  replica.non_blocking(true);
  const ProcessId id = plant_.replicas[0];
  const std::string url = runtime::PortLayout(plant_, 10'000).url(plant_, id, false);
  const int offset = std::stoi(url.substr(url.rfind(':') + 1)) - 10'000;
  Judge judge(plant_, {.witness = true});
  const auto harness = join_plant(
      plant_, 1, {.base_port = static_cast<std::uint16_t>(replica.local_endpoint().port() - offset)}, judge);

  constexpr std::size_t kRequests = kWitnessConnections + 20;
  std::size_t ended = 0;
  for (std::size_t i = 0; i < kRequests; ++i)
    harness->request(id, {"GET", "/healthz"}, [&](const auto&) { ++ended; });
  std::list<tcp::socket> accepted;
  while (ended < kRequests) {
    harness->run_until(harness->now() + 20ms);
    boost::system::error_code none_waits;
    for (tcp::socket next = replica.accept(none_waits); !none_waits; next = replica.accept(none_waits))
      accepted.push_back(std::move(next));
    ASSERT_LE(accepted.size(), kWitnessConnections + ended);
    if (accepted.size() < kWitnessConnections) continue;
    for (tcp::socket& socket : accepted) socket.close();
  }
  EXPECT_EQ(accepted.size(), kRequests);
}

}  // namespace
}  // namespace fabric::lab
