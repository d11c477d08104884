// Any IS-08 activation is either refused with a cause, or gives a take that plays each entry that it names.
#include <boost/algorithm/string/replace.hpp>
#include <boost/json.hpp>

#include "plant/channel_map.h"
#include "plant/load.h"
#include "web/api/json_text.h"
#include "web/nmos_node/channel_mapping.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) try {
  using namespace fabric;
  static const Plant plant = parse_plant(R"(
    registry = [{ name = "r" }]
    node = [{ name = "n" }]
    source = [{ name = "a", node = "n", audio.channels = 8 }, { name = "b", node = "n", audio = true }]
    destination = [{ name = "d", node = "n", audio.channels = 4, audio2.into = "audio@3-4" }])");
  static nmos_node::Mirror mirror({plant, [](ProcessId) { return "http://127.0.0.1:80"; }}, 1);
  static const std::array ids{mirror.resources().sender_id(0), mirror.resources().sender_id(1),
                              mirror.resources().receiver_id({0, 0}), mirror.resources().receiver_id({0, 1})};
  std::string text(reinterpret_cast<const char*>(data), size);
  for (std::size_t i = 0; i < ids.size(); ++i) boost::replace_all(text, '$' + std::to_string(i), ids[i]);
  const boost::json::value body = api::parse_json(text);
  const Destination& destination = plant.destinations[0];
  Route route(2, kNoFlow);
  for (const auto& part : read_map_change(mirror, body).parts) {
    const std::size_t level = part.receiver->receiver.level;
    route[level] = part.routed;
    if (part.routed != kNoFlow && !can_play(plant, part.routed, destination.levels[level])) std::abort();
  }
  const nmos_node::OutputMap map = nmos_node::AudioOutput{plant, destination}.map_of(route);
  for (const auto& entry : body.at("action").at(ids[2]).as_object()) {
    const nmos_node::InputChannel played = map.at(std::stoul(std::string(entry.key())));
    const boost::json::value& input = entry.value().at("input");
    if (played.flow == kNoFlow
            ? !input.is_null()
            : input.as_string() != ids[played.flow] || entry.value().at("channel_index") != played.index)
      std::abort();
  }
  return 0;
} catch (const fabric::api::BadRequest&) {
  return 0;
}
