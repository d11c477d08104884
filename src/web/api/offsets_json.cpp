#include "web/api/offsets_json.h"

#include <fmt/format.h>

#include "plant/describe.h"
#include "web/api/words.h"

namespace fabric::api {
namespace {

void write_offset_ms(JsonText& json, std::string_view key, Nanos offset) {
  json.key(key);
  offset % 1ms == 0ns ? json.number(offset / 1ms)
                      : json.raw(fmt::to_string(std::chrono::duration<double, std::milli>(offset).count()));
}

}  // namespace

void write_offset(JsonText& json, const Destination& destination, PlantTime time) {
  const OutputTimes times = destination.times();
  write_offset_ms(json, "link_offset_ms", times.offset_at(time));
  if (destination.has_auto_offset()) json.key("link_offset_auto").flag(true);
  if (times.changes.empty()) return;
  const OffsetChange& change = times.changes.back();
  json.key("link_offset_change").open('{').key("frame").number(change.frame.value);
  json.key("time").plain(time_text(times.due(change.frame)));
  write_offset_ms(json, "from_ms", change.before);
  write_offset_ms(json, "to_ms", change.after);
  json.key("settled_frame").number(times.end_of(change).value);
  json.key("settled").flag(time >= times.settled_at()).close('}');
}

void write_offset_need(JsonText& json, const Plant& plant, const Destination& destination,
                       std::span<const FlowId> route, OffsetNeeds& needs) {
  const OffsetNeed need = needs.of_route(destination, route);
  if (need.link_offset > 0ns) write_offset_ms(json, "link_offset_needed_ms", need.link_offset);
  const OffsetNeed reach = destination.has_auto_offset() ? needs.of_reach(destination) : OffsetNeed{};
  if (reach.link_offset > 0ns) {
    json.key("link_offset_reason")
        .text(fmt::format("auto, for a reach that needs {}: {}", describe_ms(reach.link_offset),
                          describe(plant, reach)));
  } else if (need.link_offset > 0ns) {
    json.key("link_offset_reason").text(describe(plant, need));
  }
}

}  // namespace fabric::api
