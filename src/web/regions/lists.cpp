#include "web/regions/lists.h"

#include <fmt/format.h>

#include "plant/load.h"
#include "plant/patterns.h"
#include "web/api/json_text.h"
#include "web/http/error.h"

namespace fabric::regions {
namespace {

// Without the array's brackets.
std::string_view rows_in(const web::Response& list) {
  const std::string_view text = list.shared_body ? *list.shared_body : list.body;
  const std::size_t end = text.rfind(']');
  return text.starts_with('[') && end != std::string_view::npos ? text.substr(1, end - 1)
                                                                : std::string_view();
}

void write_stale_rows(api::JsonText& json, const Plant& plant, RegionNumber region, Listed listed,
                      const api::Call& call, const std::string& reason) {
  const auto patterns = [&](std::string_view key) {
    return call.find(key) ? split_patterns(*call.find(key)) : Patterns();
  };
  const std::string status = listed == Listed::sources ? "unknown" : "stale";
  if (!matches_any(patterns("status"), status)) return;
  const std::array wanted{patterns("name"), patterns("node"), patterns("site")};
  const auto open_row = [&](const std::string& name, const Process& process) {
    if (!matches_any(wanted[0], name) || !matches_any(wanted[1], process.name) ||
        !matches_any(wanted[2], process.site))
      return false;
    json.open('{').key("name").text(name).key("site").text(process.site);
    json.key("region")
        .text(plant.region->all[region].name)
        .key("status")
        .plain(status)
        .key("reason")
        .text(reason);
    return true;
  };

  const Outline outline = outline_of_region(plant.edition.text, plant.region->all[region].name);
  if (listed == Listed::nodes) {
    for (const Process& process : outline.processes) {
      if (!open_row(process.name, process)) continue;
      json.key("role").plain(name_of(process.role));
      if (process.role == Role::registry) json.key("leader").flag(false);
      json.close('}');
    }
    return;
  }
  for (const auto& [name, node] : listed == Listed::sources ? outline.sources : outline.destinations) {
    if (!open_row(name, outline.processes[node])) continue;
    json.key("node").text(outline.processes[node].name);
    json.raw(listed == Listed::sources ? R"("levels":[])"
                                       : R"("wanted":{},"active":{},"alignment":"none","protection":"none")");
    json.close('}');
  }
}

}  // namespace

std::string out_of_reach(const Plant& plant, RegionNumber region, const http::Result& result) {
  return fmt::format("the region \"{}\" cannot be reached: {}", plant.region->all[region].name,
                     result.response ? fmt::format("it answers {}", result.response->status) : result.error);
}

web::Response join_lists(const Plant& plant, Listed listed, const api::Call& call, web::Response own,
                         std::span<const http::Result> answers) try {
  if (own.status != 200) return own;
  api::JsonText json;
  json.open('[');
  for (RegionNumber region = 0; region < answers.size(); ++region) {
    const std::optional<web::Response>& answer = answers[region].response;
    if (region != plant.region->number && !(answer && answer->status == 200)) {
      write_stale_rows(json, plant, region, listed, call, out_of_reach(plant, region, answers[region]));
    } else if (const std::string_view rows = rows_in(answer ? *answer : own); !rows.empty()) {
      json.raw(rows);
    }
  }
  own.body = json.close(']').finish().body;
  own.shared_body.reset();
  return own;
} catch (const PlantError& error) {  // in the entries of a region that could not start either
  return http::error_response(500, error.what());
}

}  // namespace fabric::regions
