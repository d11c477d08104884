#include "web/api/sdp_reply.h"

#include <fmt/format.h>

#include "node/edge/output_sdp.h"

namespace fabric::api {

SdpRequest read_sdp_request(const Call& call, const Names& names) {
  const std::string& name = call.arguments.at("name");
  const auto id = names.destinations().find(name);
  if (!id) throw NotInPlant(names.destinations().unknown(name, true), 404);
  const std::span<const Level> all = names.plant().destinations[*id].levels;
  std::vector<Level> levels(all.begin(), all.end());
  const std::optional<std::string> wanted = call.find("level");
  std::erase_if(levels, [&](const Level& level) { return wanted && level.name != *wanted; });
  if (levels.empty())
    throw BadRequest(fmt::format("\"{}\" has no level \"{}\"", name, wanted.value_or("")), 404);
  const std::string first = levels[0].name;
  std::erase_if(levels, [](const Level& level) { return !level.output; });
  if (levels.empty()) {
    throw BadRequest(
        fmt::format("\"{}\" is not sent as RTP: give its {} an `output` in the plant file", name, first),
        404);
  }
  return {*id, std::move(levels)};
}

web::Response destination_sdp(const Plant& plant, const SdpRequest& request, const SpareColours& spares) {
  return {.body = output_sdp(plant, request.destination, request.levels, spares),
          .content_type = "application/sdp"};
}

}  // namespace fabric::api
