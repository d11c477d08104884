#include "web/regions/lists.h"

#include <fmt/format.h>

#include "plant/load.h"
#include "plant/patterns.h"
#include "web/api/json_text.h"
#include "web/http/error.h"

namespace fabric::regions {
namespace {

constexpr std::size_t kMostOutlines = 16;  // a Larkspur's is about 0.5 MB

// Without the array's brackets.
std::string_view rows_in(const web::Response& list) {
  const std::string_view text = list.shared_body ? *list.shared_body : list.body;
  const std::size_t end = text.rfind(']');
  return text.starts_with('[') && end != std::string_view::npos ? text.substr(1, end - 1)
                                                                : std::string_view();
}

}  // namespace

std::shared_ptr<const Outline> StaleRows::outline_of(RegionNumber region) {
  std::unique_lock lock(mutex_);
  if (const auto kept = outlines_.find(region); kept != outlines_.end()) return kept->second;
  lock.unlock();
  auto outline = std::make_shared<const Outline>(
      outline_of_region(plant_.edition.text, plant_.region->all[region].name));
  lock.lock();
  if (outlines_.size() < kMostOutlines) outlines_[region] = outline;
  return outline;
}

void StaleRows::forget(RegionNumber region) {
  const std::lock_guard lock(mutex_);
  outlines_.erase(region);
}

void StaleRows::write(api::JsonText& json, RegionNumber region, Listed listed, const api::Call& call,
                      const std::string& reason) {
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
        .text(plant_.region->all[region].name)
        .key("status")
        .plain(status)
        .key("reason")
        .text(reason);
    return true;
  };

  const std::shared_ptr<const Outline> kept = outline_of(region);
  const Outline& outline = *kept;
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

web::Response StaleRows::join(Listed listed, const api::Call& call, web::Response own,
                              const Answers& answers) try {
  if (own.status != 200) return own;
  api::JsonText json;
  json.open('[');
  for (RegionNumber region = 0; region < answers.size(); ++region) {
    const std::optional<web::Response>& answer = answers[region].response;
    if (region != plant_.region->number && !(answer && answer->status == 200)) {
      write(json, region, listed, call, out_of_reach(plant_.region->all[region].name, answers[region]));
      continue;
    }
    forget(region);
    if (const std::string_view rows = rows_in(answer ? *answer : own); !rows.empty()) json.raw(rows);
  }
  own.body = json.close(']').finish().body;
  own.shared_body.reset();
  return own;
} catch (const PlantError& error) {  // in the entries of a region that could not start either
  return http::error_response(500, error.what());
}

}  // namespace fabric::regions
