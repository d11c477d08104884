#include "app/launch/witnesses.h"

#include <boost/algorithm/hex.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/json.hpp>
#include <list>
#include <set>

#include "app/launch/timing.h"
#include "host/runtime/layout.h"
#include "web/api/plant_text.h"

namespace fabric::launch {
namespace {

constexpr int kFarthestShift = 16;  // sets of ports

bool is_answer(const http::Result& result) { return result.response && result.response->status == 200; }

std::optional<Lineage> read_lineage(const std::string& text) try {
  const boost::json::value body = boost::json::parse(text);
  const auto time = [&](const char* key) { return PlantTime{Nanos{body.at(key).as_int64()}}; };
  Lineage lineage{.made = time("made_ns"),
                  .recovered = time("recovered_ns"),
                  .name = value_to<std::string>(body.at("name")),
                  .ports = std::stoull(value_to<std::string>(body.at("ports")), nullptr, 16),
                  .news = time("news_ns")};
  for (const boost::json::value& digest : body.at("digests").as_array())
    lineage.digests.push_back(std::stoull(value_to<std::string>(digest), nullptr, 16));
  if (!body.at("confirmed_ns").is_null()) lineage.confirmed = time("confirmed_ns");
  return lineage.digests.empty() ? std::nullopt : std::optional(lineage);
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace

std::vector<std::optional<Lineage>> ask_for_lineages(std::span<const std::string> urls,
                                                     const http::Access& access) {
  std::vector<std::optional<Lineage>> answers(urls.size());
  boost::asio::io_context context;
  std::list<http::Client> clients;
  std::size_t awaited = urls.size();
  for (std::size_t i = 0; i < urls.size(); ++i) {
    const auto done = [&, i](const http::Result& result) {
      if (is_answer(result)) answers[i] = read_lineage(result.response->body);
      awaited = answers[i] && answers[i]->confirmed ? 0 : awaited - 1;
    };
    clients.emplace_back(context, urls[i], access)
        .send({"GET", api::kLineagePath}, done, timing::kTimeToWitness);
  }
  while (awaited > 0 && context.run_one() > 0) continue;
  return answers;
}

std::string ask_for_record(const std::string& url, const http::Access& access,
                           std::chrono::milliseconds timeout) {
  const http::Result result = http::BlockingClient(url, access).send({"GET", api::kPlantFilePath}, timeout);
  if (!is_answer(result)) return "";
  return boost::algorithm::unhex(
      value_to<std::string>(boost::json::parse(result.response->body).at("record")));
}

std::vector<std::string> likely_urls(const Plant& file, const Plant* former, std::uint16_t base_port,
                                     bool tls) {
  std::vector<std::string> urls;
  std::set<std::string> seen;
  const auto add = [&](const Plant& plant, const runtime::PortLayout& layout, int shift) {
    for (const ProcessId id : present(plant.processes)) {
      const int port = layout.http_port(id) + shift * static_cast<int>(runtime::kChannels);
      if (port < base_port || std::cmp_greater_equal(port - base_port, layout.port_count())) continue;
      const std::string url = runtime::url_at(plant.processes[id].address, port, tls);
      if (seen.insert(url).second) urls.push_back(url);
    }
  };
  if (former != nullptr) add(*former, {*former, base_port}, 0);
  const runtime::PortLayout layout(file, base_port);
  for (int shift = 0; shift <= kFarthestShift; ++shift) {
    add(file, layout, -shift);
    add(file, layout, shift);
  }
  return urls;
}

}  // namespace fabric::launch
