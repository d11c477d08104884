// What a 500-route salvo costs the API on the reference plant, beside the obvious ways of doing the same.
#include <benchmark/benchmark.h>

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/serialize.hpp>

#include "plant/load.h"
#include "web/api/json_text.h"
#include "web/api/salvo_json.h"

namespace fabric::api {
namespace {

namespace json = boost::json;

constexpr std::size_t kRoutes = 500;

const Names& names() {
  static const Plant plant = load_plant(FABRIC_SOURCE_DIR "/plants/larkspur.toml");
  static const Names names(plant);
  return names;
}

std::string request_body(const std::string& misspelling) {
  const Plant& plant = names().plant();
  json::array routes;
  for (std::size_t i = 0; i < kRoutes; ++i) {
    routes.push_back({{"destination", plant.destinations[i * 17].name + misspelling},
                      {"source", plant.sources[i * 4].name}});
  }
  return json::serialize(json::object{{"id", "a"}, {"routes", routes}});
}

SalvoResult accepted() {
  SalvoResult result{.id = "a", .outcome = Outcome::accepted, .frame = {90'000'000'000}};
  for (DestinationId i = 0; i < kRoutes; ++i)
    result.routes.push_back({.destination = i * 17, .frame = result.frame});
  return result;
}

void read_request(benchmark::State& state, const std::string& misspelling) {
  const std::string body = request_body(misspelling);
  while (state.KeepRunning()) benchmark::DoNotOptimize(read_salvo(body, names()));
}

void write_reply(benchmark::State& state) {
  const SalvoResult result = accepted();
  const Names& prepared = names();
  while (state.KeepRunning()) benchmark::DoNotOptimize(write_salvo(result, SalvoVerb::submit, prepared));
}

void write_reply_as_a_tree(benchmark::State& state) {
  const SalvoResult result = accepted();
  const Plant& plant = names().plant();
  while (state.KeepRunning()) {
    json::monotonic_resource memory;
    json::array routes(&memory);
    for (const RouteResult& route : result.routes) {
      routes.push_back({{"destination", plant.destinations[route.destination].name},
                        {"state", "accepted"},
                        {"frame", route.frame.value}});
    }
    benchmark::DoNotOptimize(json::serialize(routes));
  }
}

BENCHMARK_CAPTURE(read_request, known_names, "")->Unit(benchmark::kMicrosecond);
BENCHMARK_CAPTURE(read_request, every_name_misspelt, "x")->Unit(benchmark::kMicrosecond);
BENCHMARK(write_reply)->Unit(benchmark::kMicrosecond);
BENCHMARK(write_reply_as_a_tree)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace fabric::api
