#include "web/api/sdp_reply.h"

#include <fmt/format.h>

#include "node/edge/output_sdp.h"

namespace fabric::api {

web::Response destination_sdp(const Call& call, const Names& names) {
  const std::string& name = call.arguments.at("name");
  const auto id = names.destinations().find(name);
  if (!id) throw NotInPlant(names.destinations().unknown(name, true), 404);
  const std::span<const Level> all = names.plant().destinations[*id].levels;
  std::vector<Level> levels(all.begin(), all.end());
  const std::optional<std::string> wanted = call.find("level");
  std::erase_if(levels, [&](const Level& level) { return wanted && level.name != *wanted; });
  if (levels.empty())
    throw BadRequest(fmt::format("\"{}\" has no level \"{}\"", name, wanted.value_or("")), 404);
  std::string sdp = output_sdp(names.plant(), *id, levels);
  if (sdp.empty()) {
    throw BadRequest(fmt::format("\"{}\" is not sent as RTP: give its {} an `output` in the plant file", name,
                                 levels[0].name),
                     404);
  }
  return {.body = std::move(sdp), .content_type = "application/sdp"};
}

}  // namespace fabric::api
