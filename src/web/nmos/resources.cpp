#include "web/nmos/resources.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <boost/url/parse.hpp>

#include "plant/coded.h"
#include "plant/describe.h"
#include "plant/sdp.h"

namespace fabric::nmos {
namespace {

namespace json = boost::json;

constexpr std::string_view kTransport = "urn:x-nmos:transport:rtp";

json::object core(std::string_view id, PlantTime version, std::string_view label,
                  std::string_view description) {
  return {{"id", id},
          {"version", tai_text(version)},
          {"label", label},
          {"description", description},
          {"tags", json::object{}}};
}

void add_group_hint(json::object& resource, const Naming& naming) {
  resource["tags"].as_object()[kGroupHintTag] = json::array{naming.group_hint()};
}

// BCP-002-02.
void add_asset_tag(json::object& resource, std::string_view name, std::string_view value) {
  resource["tags"].as_object()[fmt::format("urn:x-nmos:tag:asset:{}/v1.0", name)] = json::array{value};
}

void add_asset_tags(json::object& resource, const Plant& plant, const Process& node) {
  add_asset_tag(resource, "manufacturer", "fabric");
  add_asset_tag(resource, "product", "fabric node");
  add_asset_tag(resource, "instance-id", plant.name + '/' + node.name);
}

json::object rational(Rate rate) { return {{"numerator", rate.num}, {"denominator", rate.den}}; }
std::string_view interlace_mode(const Format& format, bool segmented) {
  return !format.interlaced ? "progressive" : segmented ? "interlaced_psf" : "interlaced_tff";
}

json::object subscription_json(std::string_view peer_key, const Subscription& subscription) {
  const bool named = subscription.active && !subscription.peer.empty();
  return {{peer_key, named ? json::value(subscription.peer) : json::value()},
          {"active", subscription.active}};
}

void add_video(json::object& flow, const Format& format, const Colorimetry& colour) {
  flow["frame_width"] = format.width;
  flow["frame_height"] = format.height;
  flow["interlace_mode"] = interlace_mode(format, colour.segmented);
  flow["colorspace"] = colour.colorimetry;
  flow["transfer_characteristic"] = colour.transfer;
  if (format.compressed()) flow["bit_rate"] = scale_ceil(format.max_bit_rate, 1, 1000);
  if (format.codec == Codec::h264) return;                             // each frame states its own sampling
  for (const auto& [name, value] : colour.coding) flow[name] = value;  // BCP-006-01
  json::array& components = flow["components"].emplace_array();
  for (const std::string_view name : {"Y", "Cb", "Cr"}) {
    components.push_back({{"name", name},
                          {"width", name == "Y" ? format.width : format.width / 2},
                          {"height", format.height},
                          {"bit_depth", format.depth}});
  }
}

// BCP-004-01.
json::object constraint_set(const Format& format) {
  json::object set{{"urn:x-nmos:cap:meta:label", describe(format)}, {"urn:x-nmos:cap:meta:enabled", true}};
  const auto only = [&set](std::string_view name, json::value value) {
    set[fmt::format("urn:x-nmos:cap:format:{}", name)].emplace_object()["enum"].emplace_array().push_back(
        std::move(value));
  };
  if (format.essence == Essence::audio) {
    only("channel_count", format.channels);
    only("sample_rate", rational({kSampleRate, 1}));
    only("sample_depth", format.sample_bytes * 8);
    return set;
  }
  only("grain_rate", rational(format.rate));
  if (format.essence == Essence::data) return set;
  only("frame_width", format.width);
  only("frame_height", format.height);
  json::array modes{interlace_mode(format, false)};
  if (format.interlaced) modes.emplace_back(interlace_mode(format, true));
  set["urn:x-nmos:cap:format:interlace_mode"].emplace_object()["enum"] = std::move(modes);
  if (format.compressed()) {
    only("media_type", json::string(media_type(format)));
    set["urn:x-nmos:cap:format:bit_rate"].emplace_object()["maximum"] =
        scale_ceil(format.max_bit_rate, 1, 1000);
  }
  if (format.codec == Codec::h264) return set;
  if (format.codec == Codec::jpeg_xs) {
    set["urn:x-nmos:cap:transport:packet_transmission_mode"].emplace_object()["enum"] =
        json::array{"codestream", "slice_sequential", "slice_out_of_order"};
  }
  only("color_sampling", "YCbCr-4:2:2");
  only("component_depth", format.depth);
  return set;
}

std::vector<std::string_view> legs_of(PlaneSet planes) {
  std::vector<std::string_view> legs;
  if (planes.red) legs.emplace_back("red");
  if (planes.blue) legs.emplace_back("blue");
  return legs;
}

}  // namespace

// It grows with each of them. A cut can be shown after an edition that was made a little later, and must
// still give a new version.
PlantTime version_after(PlantTime cut, PlantTime made) {
  constexpr int kSqueezedBy = 100'000;
  const PlantTime edge = made + 1ms;
  return made == PlantTime{} ? cut : std::max({cut, made, edge - (edge - cut) / kSqueezedBy});
}

std::string Naming::label() const { return (std::string(group) += ' ') += level; }

// BCP-002-01. A colon would end the group's name.
std::string Naming::group_hint() const {
  std::string hint(group);
  std::ranges::replace(hint, ':', '_');
  return (hint += ':') += level;
}

std::string port_id(ProcessId node, std::string_view interface) {
  return fmt::format("02-00-00-{:02x}-{:02x}-{:02x}", interface == "red" ? 0 : 1, node >> 8U & 0xFFU,
                     node & 0xFFU);
}

std::string_view format_urn(Essence essence) {
  if (essence == Essence::video) return "urn:x-nmos:format:video";
  return essence == Essence::audio ? "urn:x-nmos:format:audio" : "urn:x-nmos:format:data";
}

std::string_view media_type(const Format& format) {
  if (format.essence == Essence::audio) return format.sample_bytes == 2 ? "audio/L16" : "audio/L24";
  if (format.compressed()) return format.codec == Codec::h264 ? "video/H264" : "video/jxsv";
  return format.essence == Essence::video ? "video/raw" : "video/smpte291";
}

bool has_sound(const Destination& destination) {
  return std::ranges::any_of(destination.levels,
                             [](const Level& level) { return level.format.essence == Essence::audio; });
}

std::string Resources::id_of(Kind kind, std::string_view name, std::string_view level) const {
  std::string id =
      name_uuid(fmt::format("fabric\n{}\n{}\n{}\n{}", plant_->name, singular(kind), name, level));
  return id.replace(id.size() - mark_.size(), mark_.size(), mark_);
}

std::string Resources::id_of(Kind kind, FlowId flow) const {
  return id_of(kind, plant_->source_of(flow).name, plant_->flows[flow].level);
}

std::string Resources::node_id(ProcessId node) const {
  return id_of(Kind::node, plant_->processes[node].name, "");
}

std::string Resources::device_id(ProcessId node) const {
  return id_of(Kind::device, plant_->processes[node].name, "");
}

std::string Resources::receiver_id(ReceiverRef receiver) const {
  const Destination& destination = plant_->destinations[receiver.destination];
  return id_of(Kind::receiver, destination.name, destination.levels[receiver.level].name);
}

Naming Resources::naming(FlowId flow) const {
  const Source& source = plant_->source_of(flow);
  return {source.name, plant_->flows[flow].level, source.label};
}

Naming Resources::naming(ReceiverRef receiver) const {
  const Destination& destination = plant_->destinations[receiver.destination];
  return {destination.name, destination.levels[receiver.level].name, destination.label};
}

std::string Resources::manifest_href(FlowId flow) const {
  return fmt::format("{}/x-nmos/connection/v1.1/single/senders/{}/transportfile",
                     url_of_(plant_->flows[flow].node), sender_id(flow));
}

std::vector<std::string_view> Resources::sender_legs(FlowId flow) const {
  PlaneSet planes{false, false};
  for (const Port& port : plant_->processes[plant_->flows[flow].node].ports) {
    const Link& link = plant_->links[port.link];
    if (link.media) planes = {planes.red || link.planes.red, planes.blue || link.planes.blue};
  }
  return legs_of({planes.red || !planes.blue, planes.blue});
}

std::vector<std::string_view> Resources::receiver_legs(DestinationId destination) const {
  return legs_of(plant_->destinations[destination].planes);
}

// Getting the time is a change, so it gives a later version.
json::object Resources::node(ProcessId node, PlantTime version, bool locked) const {
  const Process& process = plant_->processes[node];
  const std::string href = url_of_(node) + '/';
  const boost::urls::url_view url = boost::urls::parse_uri(href).value();
  json::object resource = core(node_id(node), std::max(version, plant_->edition.made) + (locked ? 1ns : 0ns),
                               process.name, process.site);
  add_asset_tags(resource, *plant_, process);
  resource["href"] = href;
  resource["caps"].emplace_object();
  resource["services"].emplace_array();
  json::object& api = resource["api"].emplace_object();
  api["versions"] = json::array{"v1.3"};
  api["endpoints"].emplace_array().push_back({{"host", url.host_address()},
                                              {"port", url.port_number()},
                                              {"protocol", std::string(url.scheme())},
                                              {"authorization", false}});
  // The plant's own PTP, which stays on its links. Nothing proves it traceable, even on host clocks.
  resource["clocks"].emplace_array().push_back({{"name", "clk0"},
                                                {"ref_type", "ptp"},
                                                {"traceable", false},
                                                {"version", kPtpVersion},
                                                {"gmid", grandmaster_id(*plant_)},
                                                {"locked", locked}});
  json::array& interfaces = resource["interfaces"].emplace_array();
  for (const std::string_view name : legs_of({})) {
    interfaces.push_back({{"name", name}, {"chassis_id", nullptr}, {"port_id", port_id(node, name)}});
  }
  return resource;
}

json::object Resources::device(ProcessId node, PlantTime last_audio_cut) const {
  const Process& process = plant_->processes[node];
  json::object resource =
      core(device_id(node), version_after(last_audio_cut, plant_->edition.made), process.name, process.site);
  add_asset_tags(resource, *plant_, process);
  add_asset_tag(resource, "function", "Router");
  resource["type"] = "urn:x-nmos:device:generic";
  resource["node_id"] = node_id(node);
  resource["senders"].emplace_array();  // deprecated in favour of device_id
  resource["receivers"].emplace_array();
  const auto control = [&](const char* path, std::string_view type) {
    return json::object{{"href", url_of_(node) + path}, {"type", type}, {"authorization", false}};
  };
  resource["controls"] =
      json::array{control("/x-nmos/connection/v1.1/", kConnectionControl),
                  control("/x-nmos/channelmapping/v1.0/", "urn:x-nmos:control:cm-ctrl/v1.0")};
  return resource;
}

json::object Resources::flow_core(Kind kind, FlowId id, PlantTime version) const {
  const Flow& flow = plant_->flows[id];
  json::object resource = core(id_of(kind, id), std::max(version, plant_->edition.made), naming(id).label(),
                               naming(id).description);
  resource["device_id"] = device_id(flow.node);
  if (kind == Kind::sender) return resource;
  resource["parents"].emplace_array();
  resource["format"] = format_urn(flow.format.essence);
  resource["grain_rate"] = rational(flow.format.rate);
  return resource;
}

json::object Resources::source(FlowId flow, PlantTime version) const {
  const Format& format = plant_->flows[flow].format;
  json::object resource = flow_core(Kind::source, flow, version);
  resource["caps"].emplace_object();
  resource["clock_name"] = "clk0";
  if (format.essence != Essence::audio) return resource;
  json::array& channels = resource["channels"].emplace_array();
  for (std::uint32_t channel = 1; channel <= format.channels; ++channel) {
    const std::string named = format.channels == 1 ? "M1" : channel == 1 ? "L" : "R";  // as the SDP has them
    channels.push_back({{"label", std::to_string(channel)},
                        {"symbol", format.channels > 2 ? fmt::format("U{:02}", channel) : named}});
  }
  return resource;
}

// An input's time can go back, as after a cancel, so its revision gives the version.
json::object Resources::flow(FlowId flow, const SparePicture& spare) const {
  const Format& format = plant_->flows[flow].format;
  json::object resource =
      flow_core(Kind::flow, flow, std::max(plant_->edition.made, spare.since) + Nanos{spare.revision});
  resource["source_id"] = source_id(flow);
  resource["media_type"] = media_type(format);
  if (format.essence == Essence::video)
    add_video(resource, format, spare.revision != 0 ? spare.colour : plant_->flows[flow].colour);
  if (format.essence == Essence::audio) {
    resource["sample_rate"] = rational({kSampleRate, 1});
    resource["bit_depth"] = format.sample_bytes * 8;
  }
  return resource;
}

json::object Resources::sender(FlowId id, PlantTime version, const Subscription& subscription) const {
  const Flow& flow = plant_->flows[id];
  json::object resource = flow_core(Kind::sender, id, version);
  add_group_hint(resource, naming(id));
  resource["flow_id"] = flow_id(id);
  resource["transport"] = kTransport;
  resource["manifest_href"] = manifest_href(id);
  if (flow.format.compressed()) {
    resource["bit_rate"] = transport_kbit_rate(flow.format);
    resource["st2110_21_sender_type"] = "2110TPW";
  }
  resource["interface_bindings"] = json::value_from(sender_legs(id));
  resource["subscription"] = subscription_json("receiver_id", subscription);
  return resource;
}

json::object Resources::receiver(ReceiverRef receiver, PlantTime version,
                                 const Subscription& subscription) const {
  const Destination& destination = plant_->destinations[receiver.destination];
  const Level& level = destination.levels[receiver.level];
  json::object resource = core(receiver_id(receiver), version_after(version, plant_->edition.made),
                               naming(receiver).label(), naming(receiver).description);
  add_group_hint(resource, naming(receiver));
  resource["device_id"] = device_id(destination.node);
  resource["transport"] = kTransport;
  resource["interface_bindings"] = json::value_from(receiver_legs(receiver.destination));
  resource["subscription"] = subscription_json("sender_id", subscription);
  resource["format"] = format_urn(level.format.essence);
  json::object& caps = resource["caps"].emplace_object();
  caps["media_types"] = json::array{media_type(level.format)};
  caps["constraint_sets"].emplace_array().push_back(constraint_set(level.format));
  caps["version"] = tai_text(plant_->edition.made);
  return resource;
}

}  // namespace fabric::nmos
