// A simulated plant whose replicas keep their as-run logs through restarts.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "app/roles/replica_role.h"
#include "lab/sim/simulation.h"
#include "plant/load.h"
#include "registry/log/storage.h"

namespace fabric::lab {

namespace json = boost::json;

inline const Plant& three_replicas() {
  static const Plant plant = parse_plant(R"(
    name = "logged"
    house_rate = 50
    formats.small = { width = 32, height = 18 }
    registry = [{ name = "reg{1..3}" }]
    router = [{ name = "hub" }]
    node = [{ name = ["in", "out", "aux"] }]
    link = [{ a = "reg{1..3}", b = "hub", media = false }, { a = "hub", b = ["in", "out", "aux"], plane = "red" }]
    formats.mono = { channels = 1, packet_time = "4ms" }
    source = [{ name = "cam{1..3}", node = "in", video = "small" },
              { name = "talk", node = "in", video = "small", audio = "mono" }]
    destination = [{ name = "pgm", node = "out", video = "small", link_offset = "40ms", plane = "red", route = "cam1" },
                   { name = "mon", node = "aux", video = "small", link_offset = "40ms", plane = "red" },
                   { name = "both", node = "aux", video = "small", audio = "mono", link_offset = "40ms", plane = "red" }])");
  return plant;
}

// It has room for the ledger, but for no more lines.
class LowDisk final : public as_run::Storage {
 public:
  explicit LowDisk(std::shared_ptr<Storage> disk) : disk_(std::move(disk)) {}

  std::string ledger_as_it_is() override { return disk_->ledger_as_it_is(); }
  std::optional<as_run::Found> find(const as_run::Search& search) override { return disk_->find(search); }
  void write(std::span<const as_run::Block> blocks, const std::string& ledger,
             as_run::Second keep_from) override {
    if (!blocks.empty()) throw log::StorageError("the disk is nearly full");
    disk_->write(blocks, ledger, keep_from);
  }

 private:
  std::shared_ptr<Storage> disk_;
};

class KeptLog : public testing::Test {
 protected:
  using Lines = std::vector<std::string>;
  static constexpr const char* kReplicas[] = {"reg1", "reg2", "reg3"};

  void SetUp() override {
    for (ProcessId id = 0; id < three_replicas().processes.size(); ++id) world_.start(id);
    wait(8s);
    began_ = now();
    wait(1s);
  }

  void wait(Nanos time) { world_.run_until(world_.now() + time); }
  static ProcessId id_of(const char* name) { return three_replicas().process_ids.at(name); }
  void kill(const char* name) { world_.kill(id_of(name), true); }
  void stop_cleanly(const char* replica) {
    dynamic_cast<ReplicaRole&>(*machines_.at(id_of(replica))).registry().stop_as_run();
    kill(replica);
  }
  void start(const char* name) { world_.start(id_of(name)); }

  as_run::MemoryStorage& disk(const char* replica) { return *disk_of(id_of(replica)); }
  std::string& journal_of(const char* node) { return world_.aired(id_of(node)); }
  void lose_disk(const char* replica) {
    disks_.erase(id_of(replica));
    world_.disk(id_of(replica)) = {};
  }

  web::Response request(const char* via, const char* method, const std::string& target,
                        const std::string& body = "") {
    std::optional<web::Response> reply;
    world_.request(id_of(via), {method, target, body, {{"content-type", "application/json"}}},
                   [&](const auto& response) { reply = response.value(); });
    while (!reply) wait(1ms);
    return *reply;
  }
  json::value get(const std::string& target, const char* via = "reg1") {
    return json::parse(request(via, "GET", target).body);
  }
  std::string now() { return get("/api/v1/plant").at("time").as_string().c_str(); }

  void take(const std::string& id, const char* source, const char* destination = "pgm") {
    const auto body = fmt::format(R"({{"id": "{}", "routes": [{{"destination": "{}", "source": "{}"}}]}})",
                                  id, destination, source);
    ASSERT_LE(request("reg1", "POST", "/api/v1/salvos", body).status, 201);
    wait(300ms);
  }

  // Rejected routes are on record too, and are the quickest way to fill the history and the log.
  void push_out_of_history(const std::string& id) {
    std::string routes = R"({"destination": "x"})";
    for (int route = 1; route < 10'000; ++route)
      routes += fmt::format(R"(, {{"destination": "{:0100}", "source": "cam1"}})", route);
    for (int salvo = 0; request("reg1", "GET", "/api/v1/history/" + id).status == 200; ++salvo) {
      ASSERT_LT(salvo, 40);
      request("reg1", "POST", "/api/v1/salvos",
              fmt::format(R"({{"id": "{}-{}", "routes": [{}]}})", id, salvo, routes));
      wait(500ms);
    }
  }

  // The earliest first, as "SALVO RESULT SOURCE".
  Lines lines(const std::string& query, const char* via = "reg1") {
    const json::value log = get("/api/v1/as-run?" + query, via);
    Lines found;
    for (const json::value& line : log.as_array()) {
      std::vector<std::string_view> words;
      for (const char* key : {"salvo", "result", "to"}) {
        if (line.at(key).is_string() && line.at(key) != "") words.push_back(line.at(key).as_string());
      }
      found.insert(found.begin(), fmt::to_string(fmt::join(words, " ")));
    }
    return found;
  }
  Lines all(const char* via = "reg1") { return lines("all=true&since=" + began_, via); }

  void begin_loss(const char* source, std::size_t level, Nanos time) {
    const FlowId flow = three_replicas().sources[three_replicas().source_ids.at(source)].flows[level];
    world_.inject({.kind = FaultKind::essence_loss,
                   .start = world_.now(),
                   .end = world_.now() + time,
                   .targets = {id_of("in")},
                   .flows = {flow}});
  }
  void lose_signal(Nanos time) {
    begin_loss("cam1", 0, time);
    wait(time + 2s);
  }

  void cut_off(const char* node, Nanos time) {
    world_.inject({.kind = FaultKind::partition,
                   .start = world_.now(),
                   .end = world_.now() + time,
                   .targets = {id_of(node)},
                   .peers = {id_of("reg1"), id_of("reg2"), id_of("reg3")},
                   .control_only = true});
  }

  const std::shared_ptr<as_run::MemoryStorage>& disk_of(ProcessId id) {
    return disks_.try_emplace(id, std::make_shared<as_run::MemoryStorage>()).first->second;
  }

  std::map<ProcessId, std::shared_ptr<as_run::MemoryStorage>> disks_;
  std::map<ProcessId, Machine*> machines_;  // the latest that were started
  std::optional<Nanos> retention_;
  bool is_low_ = false;  // the disk, for replicas that start
  std::string began_;
  Simulation world_{three_replicas(), 1, TrueTime{} + 1'700'000'000s,
                    [this](const Plant& plant, ProcessId id, Io& io, LocalTime at, RoleOptions options) {
                      options.as_run = {disk_of(id), retention_};
                      if (is_low_) options.as_run.storage = std::make_shared<LowDisk>(disk_of(id));
                      RunningRole role = start_role(plant, id, io, at, options);
                      machines_[id] = role.machine.get();
                      return role;
                    }};
};

}  // namespace fabric::lab
