// The compass plant's three regions, running in one simulation.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "lab/sim/federation.h"
#include "mesh/station.h"
#include "plant/timing.h"
#include "tests/regions/compass.h"

namespace fabric::lab {

namespace json = boost::json;
using testing::HasSubstr;

struct Answer {
  int status = 0;
  json::value body;
  Nanos took{0};
  web::Headers headers;

  std::string text(std::string_view pointer) const {
    return json::value_to<std::string>(body.at_pointer(pointer));
  }
};

class Running : public testing::Test {
 protected:
  void build(const Edits& edits = {}) {
    for (const char* region : {"east", "west", "north"}) {
      const auto start = [this](const Plant& plant, ProcessId id, Io& io, LocalTime now,
                                RoleOptions options) {
        if (tap_) tap_(options.other_regions);
        RunningRole role = start_role(plant, id, io, now, options);
        stations_[plant.processes[id].name] = {&dynamic_cast<Station&>(*role.machine), &io};
        return role;
      };
      federation_.add(worlds_.emplace_back(plants_.emplace_back(compass(region, edits)), 1,
                                           TrueTime{1'800'000'000s}, start));
    }
  }

  void start(std::size_t region) {
    for (const ProcessId id : present(plants_[region].processes)) worlds_[region].start(id);
  }

  void play(const Edits& edits = {}) {
    build(edits);
    for (std::size_t region = 0; region < worlds_.size(); ++region) start(region);
    run(6s);
  }

  void run(Nanos time) { federation_.run_until(worlds_[0].now() + time); }

  std::pair<Simulation*, ProcessId> find(const std::string& name) {
    for (Simulation& world : worlds_) {
      const auto* found = world.plant().process_ids.find(name);
      if (found != world.plant().process_ids.end() && !world.plant().processes[found->second].remote)
        return {&world, found->second};
    }
    throw std::logic_error("no process is " + name);
  }

  void cut_off_east(Nanos time) { cut_off(0, time); }

  void cut_off(std::size_t region, Nanos time) {
    for (Simulation& world : worlds_) {
      Fault cut{.kind = FaultKind::link_cut, .start = world.now(), .end = world.now() + time};
      for (ProcessId id = 0; id < world.plant().processes.size(); ++id)
        (world.plant().processes[id].region == region ? cut.targets : cut.peers).push_back(id);
      if (!cut.targets.empty() && !cut.peers.empty()) world.inject(cut);
    }
  }

  using Awaited = std::shared_ptr<std::optional<Answer>>;

  Answer ask(const std::string& via, const web::Request& request) { return await(send(via, request)); }

  Answer await(const Awaited& answer) {
    while (!*answer) run(1ms);
    return answer->value_or(Answer{});
  }

  Awaited send(const std::string& via, const web::Request& request) {
    const auto [world, id] = find(via);
    const TrueTime asked = world->now();
    auto answer = std::make_shared<std::optional<Answer>>();
    world->request(id, request, [=, world = world](const std::optional<web::Response>& response) {
      *answer = response ? Answer{response->status, json::parse(response->body), world->now() - asked,
                                  response->headers}
                         : Answer{};
    });
    return answer;
  }

  Answer take(const std::string& via, const std::string& destination, const std::string& source,
              std::string id = {}) {
    if (id.empty()) id = std::to_string(++takes_);
    return ask(via, {"POST", "/api/v1/salvos",
                     fmt::format(R"({{"id": "{}", "routes": [{{"destination": "{}", "source": "{}"}}]}})", id,
                                 destination, source)});
  }

  void expect_playing(const std::string& via, const std::string& destination, const std::string& source) {
    const Answer shown = ask(via, {"GET", "/api/v1/destinations/" + destination});
    EXPECT_EQ(shown.text("/status"), "live") << shown.body;
    EXPECT_EQ(shown.text("/active/video"), source);
    EXPECT_EQ(shown.text("/protection"), "both");
  }

  // One in the east and one in the west, both called "cue", for 100 frames from now.
  void cue_twice() {
    const std::int64_t frame = take("east-reg1", "east-mon2", "east-cam3").body.at("frame").as_int64() + 100;
    for (const char* region : {"east", "west"}) {
      const std::string body = fmt::format(
          R"({{"id": "cue", "frame": {0}, "routes": [{{"destination": "{1}-mon1", "source": "{1}-cam2"}}]}})",
          frame, region);
      ASSERT_EQ(ask("east-reg1", {"POST", "/api/v1/salvos", body}).status, 201);
    }
  }

  std::map<std::string, int> tally(const std::string& via, const std::string& list) {
    std::map<std::string, int> counts;
    for (const Answer answer = ask(via, {"GET", "/api/v1/" + list});
         const json::value& row : answer.body.as_array())
      ++counts[fmt::format("{} {}", row.at("region").as_string().c_str(),
                           row.at("status").as_string().c_str())];
    return counts;
  }

  // Ahead of true time.
  Nanos lead_of(const std::string& process) {
    const auto [station, io] = stations_.at(process);
    const LocalTime reading{worlds_[0].now().time_since_epoch()};
    return station->clock().plant_time(reading).time_since_epoch() -
           io->true_time(reading).time_since_epoch();
  }

  std::function<void(regions::Transport&)> tap_;  // as each starts
  std::deque<Plant> plants_;
  Federation federation_;
  std::deque<Simulation> worlds_;
  std::map<std::string, std::pair<const Station*, const Io*>> stations_;
  int takes_ = 0;
};

inline web::Request in(const char* region, web::Request request) {
  request.headers["fabric-region"] = region;
  return request;
}

}  // namespace fabric::lab
