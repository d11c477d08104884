// The rig, driven through its API, with changes to its plant file.
#pragma once

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "tests/registry/core/rig.h"
#include "web/api/plant_text.h"

namespace fabric::test {

namespace json = boost::json;

class Apply : public testing::Test, public Rig {
 protected:
  using Edits = std::vector<std::pair<std::string_view, std::string_view>>;
  using Reply = std::shared_ptr<json::value>;

  explicit Apply(std::string_view ends = kCameras, std::string_view hall = kHall) : Rig(ends, hall) {
    start();
  }

  Reply send(ProcessId via, const std::string& method, const std::string& target,
             const json::value& body = {}) {
    auto reply = std::make_shared<json::value>();
    sim.request(
        via, {method, target, body.is_null() ? "" : serialize(body), {{"content-type", "application/json"}}},
        [reply](const auto& response) { *reply = json::parse(response ? response->body : "{}"); });
    return reply;
  }

  json::value await(const Reply& reply) {
    while (reply->is_null()) run(1ms);
    return *reply;
  }

  json::value get(const std::string& target) { return await(send(follower(), "GET", target)); }

  Reply order(ProcessId via, const Edits& edits, json::object body = {}) {
    std::string toml = plant.edition.text.toml;
    for (const auto& [from, to] : edits) toml.replace(toml.find(from), from.size(), to);
    body.emplace("id", std::to_string(++ids_));
    body["toml"] = toml;
    return send(via, "POST", api::kPlantFilePath, body);
  }

  // The cause of a refusal, or "accepted".
  static std::string verdict(const json::value& reply) {
    const json::object& fields = reply.as_object();
    return serialize(fields.contains("error")    ? fields.at("error")
                     : fields.contains("reason") ? fields.at("reason")
                                                 : fields.at("outcome"));
  }
  std::string apply(const Edits& edits, json::object body = {}) {
    return verdict(await(order(follower(), edits, std::move(body))));
  }

  Reply take(ProcessId via, const char* destination, const char* source) {
    const json::object route{{"destination", destination}, {"source", source}};
    return send(via, "POST", "/api/v1/salvos",
                json::object{{"id", std::to_string(++ids_)}, {"routes", json::array{route}}});
  }

  std::string shown(const std::string& destination) {
    const json::value row = get("/api/v1/destinations/" + destination);
    return row.as_object().contains("error") ? "unknown"
                                             : fmt::format("{} {}", row.at("status").as_string().c_str(),
                                                           serialize(row.at("active").at("video")));
  }

  int ids_ = 0;
};

inline constexpr std::pair<std::string_view, std::string_view> kMoreCameras{"cam{1..4}", "cam{0..4}"};
inline constexpr std::pair<std::string_view, std::string_view> kFewerCameras{"cam{1..4}", "cam{1..3}"};
inline constexpr std::pair<std::string_view, std::string_view> kMoreMonitors{"mon{1..4}", "mon{0..4}"};
inline constexpr std::pair<std::string_view, std::string_view> kFewerMonitors{"mon{1..4}", "mon{2..4}"};

}  // namespace fabric::test
