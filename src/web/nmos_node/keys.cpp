#include "web/nmos_node/keys.h"

#include <fmt/format.h>

#include "control/codec.h"
#include "control/input_stream.h"
#include "plant/describe.h"
#include "plant/networks.h"
#include "plant/sdp.h"
#include "plant/units.h"

namespace fabric::nmos_node {
namespace {

// All that there is to go by in an input that 0.5.0 stored.
bool may_offer(const std::string& sdp, const Format& format) try {
  if (sdp.empty()) return true;
  const std::vector<SdpMedia> sections = parse_sdp(sdp);
  const auto first = std::ranges::find(sections, format.essence, essence_of);
  return first != sections.end() && can_feed(format_of(*first, format.rate), format);
} catch (const SdpError&) {
  return true;
}

}  // namespace

std::string receiver_key(const Plant& plant, nmos::ReceiverRef receiver) {
  const Destination& destination = plant.destinations[receiver.destination];
  return setting_key::receiver(destination.name, destination.levels[receiver.level].name);
}

std::string sender_key(const Plant& plant, FlowId flow) {
  return setting_key::sender(plant.source_of(flow).name, plant.flows[flow].level);
}

std::string colour_key(const Plant& plant, FlowId flow) {
  return setting_key::colour(plant.source_of(flow).name, plant.flows[flow].level);
}

std::string delay_key(const Plant& plant, SourceId source) {
  return setting_key::delay(plant.sources[source].name);
}

pb::Connection connection_of(const pb::Setting::Value& value) {
  pb::Connection connection;
  if (!connection.ParseFromString(value.content())) connection.Clear();
  return connection;
}

pb::Connection latest_connection(const SettingPtr& setting) {
  return setting && setting->values_size() > 0 ? connection_of(*setting->values().rbegin())
                                               : pb::Connection{};
}

std::string format_tag(const Format& format) {
  if (format.essence == Essence::audio) return fmt::format("a{}x{}", format.channels, format.sample_bytes);
  const std::string rate = fmt::format("{}/{}", format.rate.num, format.rate.den);
  if (format.essence == Essence::data) return 'd' + rate;
  return fmt::format("v{}x{}x{}{}{}{}", format.width, format.height, format.depth,
                     format.interlaced ? 'i' : 'p', rate,
                     format.compressed() ? names_of(format.codec).key : "");
}

pb::Connection input_of(const SettingPtr& setting, const Format& format) {
  pb::Connection input = latest_connection(setting);
  if (input.format().empty() ? may_offer(input.sdp(), format) : input.format() == format_tag(format))
    return input;
  for (pb::Connection::Leg& leg : *input.mutable_legs()) leg.set_enabled(false);
  return input;
}

Colorimetry colour_of(const pb::Connection& connection) try {
  if (connection.sdp().empty()) return {};
  const std::vector<SdpMedia> sections = parse_sdp(connection.sdp());
  const auto picture = std::ranges::find_if(sections, [](const SdpMedia& media) {
    return essence_of(media) == Essence::video && media.address.port != 0;
  });
  return picture != sections.end() ? colorimetry_of(*picture) : Colorimetry();
} catch (const SdpError&) {
  return {};  // a restore can bring any text
}

nmos::SparePicture picture_of(const Plant& plant, FlowId flow, const SettingsByKey& settings, PlantTime now) {
  const SettingPtr input =
      is_spare_picture(plant.flows[flow]) ? find_setting(settings, input_key(plant, flow)) : nullptr;
  if (!input) return {plant.flows[flow].colour};
  nmos::SparePicture picture{colour_of(latest_connection(input)), input->revision()};
  const SettingPtr colours = find_setting(settings, colour_key(plant, flow));
  for (int at = 0; colours && at < colours->values_size() && decode_time(colours->values(at).time()) <= now;
       ++at) {
    const pb::Connection said = connection_of(colours->values(at));
    if (said.stream() != kUntagged && said.stream() == tag_of(input)) picture.colour = colour_of(said);
    picture.since = decode_time(version_of(colours->values(at)));
  }
  return picture;
}

nmos::Subscription sender_subscription(const pb::Connection& connection) {
  const bool multicast = std::ranges::any_of(connection.legs(), [](const pb::Connection::Leg& leg) {
    return leg.enabled() && is_multicast(leg.address());
  });
  return {connection.enabled(), multicast ? "" : connection.peer()};
}

bool is_or_will_be_enabled(const SettingPtr& setting, PlantTime now) {
  for (int at = setting ? setting->values_size() : 0; at-- > 0;) {
    if (connection_of(setting->values(at)).enabled()) return true;
    if (setting->values(at).time() <= epoch_ns(now)) break;
  }
  return false;
}

FlowId flow_of(const Plant& plant, const pb::Connection& connection) {
  const auto source = plant.source_ids.find(connection.source());
  return source == plant.source_ids.end() ? kNoFlow
                                          : flow_on_level(plant, source->second, connection.level());
}

bool still_holds(const nmos::Resources& resources, const Process& node, const pb::Connection& connection,
                 FlowId flow, const pb::Connection& input) {
  if (flow_of(resources.plant(), connection) != flow) return false;
  if (flow == kNoFlow) return connection.source().empty();  // or else its source has been removed
  if (!resources.plant().flows[flow].spare || connection.peer() == resources.sender_id(flow)) return true;
  // One port serves any number of senders in turn.
  return binding_of(connection, node) == binding_of(input, node) &&
         !is_other_stream(connection.stream(), tag_of(input.SerializeAsString()));
}

Plane plane_of(const pb::Connection::Leg& leg, std::size_t index) {
  return leg.blue() ? Plane::blue : plane_of_leg(index);
}

edge::Binding binding_of(const pb::Connection& connection, const Process& node) {
  edge::Binding binding;
  for (int index = 0; index < connection.legs_size(); ++index) {
    const pb::Connection::Leg& leg = connection.legs(index);
    if (!connection.enabled() || !leg.enabled()) continue;
    const Plane plane = plane_of(leg, index);
    const std::string source = leg.source() == kAnyHost ? "" : leg.source();
    const auto port = static_cast<std::uint16_t>(leg.port());
    binding.push_back(
        {leg.address().empty()
             ? EdgePort{interface_in(node, plane).address, port}
             : EdgePort{leg.address(), port, source, plane_of_port(node, leg.address(), plane)},
         static_cast<std::uint8_t>(leg.has_payload_type() ? leg.payload_type() : connection.payload_type()),
         leg.has_epoch_timestamp() ? leg.epoch_timestamp() : connection.epoch_timestamp()});
    if (leg.address().empty()) binding.back().senders = hosts_of({&source, 1});
    if (source.empty()) binding.back().barred.assign(leg.barred().begin(), leg.barred().end());
  }
  if (connection.sent_twice() && binding.size() == 1) binding.push_back(binding.front());
  return binding;
}

}  // namespace fabric::nmos_node
