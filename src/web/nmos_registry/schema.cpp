// The rules follow the schemas of IS-04 v1.3, less what an older version did not require.
#include "web/nmos_registry/schema.h"

#include <algorithm>
#include <regex>

#include "web/api/field.h"

namespace fabric::nmos {
namespace {

using api::Field;

constexpr std::string_view kVideo = "urn:x-nmos:format:video";
constexpr std::string_view kAudio = "urn:x-nmos:format:audio";
constexpr std::string_view kData = "urn:x-nmos:format:data";
constexpr std::string_view kMux = "urn:x-nmos:format:mux";
constexpr std::size_t kMaxPatternText = 256;  // std::regex recurses on each character

class Pattern {
 public:
  Pattern(const char* expression, std::string_view wanted) : expression_(expression), wanted_(wanted) {}

  void operator()(const Field& field) const {
    const std::string_view text = field.text();
    field.require(text.size() <= kMaxPatternText && std::regex_match(text.begin(), text.end(), expression_),
                  wanted_);
  }

 private:
  std::regex expression_;
  std::string_view wanted_;
};

struct Patterns {
  Pattern api_version{"v[0-9]+\\.[0-9]+", "such as v1.3"};
  Pattern clock_name{"clk[0-9]+", "such as clk0"};
  Pattern gmid{"([0-9a-f]{2}-){7}[0-9a-f]{2}", "eight hex bytes with dashes"};
  Pattern mac{"([0-9a-f]{2}-){5}[0-9a-f]{2}", "six hex bytes with dashes"};
  Pattern hex_byte{"0x[0-9a-fA-F]{2}", "such as 0x41"};
  Pattern word{"\\S+", "one word"};
  Pattern channel{
      "[LRCS]|LFE|[LR](s|ss|rs|c|t|st)|Cs|HI|VIN|M[12]|NSC(0[0-9][0-9]|1[01][0-9]|12[0-8])|"
      "U(0[1-9]|[1-5][0-9]|6[0-4])",
      "a channel symbol"};
};

const Patterns& patterns() {
  static const Patterns compiled;
  return compiled;
}

void text(const Field& field) { field.text(); }
void flag(const Field& field) { field.flag(); }
void integer(const Field& field) { field.integer(); }
void uuid(const Field& field) {
  field.require(is_uuid(field.text()), "a UUID in lower case, of version 1 to 5");
}
void some_text(const Field& field) { field.require(!field.text().empty(), "a string that is not empty"); }

void uri(const Field& field) {
  const std::size_t colon = field.text().find(':');
  field.require(colon != 0 && colon != std::string_view::npos, "a URI");
}

template <class Check>
void optional(const Field& parent, std::string_view key, const Check& check) {
  if (const auto field = parent.find(key)) check(*field);
}

template <class Check>
void nullable(const Field& field, const Check& check) {
  if (!field.is_null()) check(field);
}

void urn(const Field& field, std::string_view family) {
  uri(field);
  field.require(!field.text().starts_with("urn:x-nmos:") || field.text().starts_with(family),
                "a URN of its own family");
}

void rational(const Field& field) {
  field["numerator"].integer();
  optional(field, "denominator", integer);
}

void link(const Field& field) {
  uri(field["href"]);
  uri(field["type"]);
  optional(field, "authorization", flag);
}

void media_type_of_format(const Field& field, std::string_view format) {
  const std::string_view type = field.text();
  const std::size_t slash = type.find('/');
  field.require(slash != 0 && slash < type.size() - 1 && !type.empty() && slash == type.rfind('/') &&
                    type.find_first_of(" \t\r\n") == std::string_view::npos,
                "a media type");
  if (format == kVideo) field.require(type.starts_with("video/"), "a video type");
  if (format == kAudio) field.require(type.starts_with("audio/"), "an audio type");
}

std::string_view format_of(const Field& resource) {
  resource["format"].one_of({kVideo, kAudio, kData, kMux});
  return resource["format"].text();
}

void check_core(const Field& resource) {
  uuid(resource["id"]);
  resource["version"].require(parse_tai(resource["version"].text()).has_value(), "SECONDS:NANOSECONDS");
  resource["label"].text();
  resource["description"].text();
  const Field tags = resource["tags"];
  for (const auto& tag : tags.object()) tags[tag.key()].each(text);
}

void check_endpoint(const Field& endpoint) {
  endpoint["host"].text();
  endpoint["port"].require(endpoint["port"].integer() >= 1 && endpoint["port"].integer() <= 65535,
                           "1 to 65535");
  endpoint["protocol"].one_of({"http", "https"});
  optional(endpoint, "authorization", flag);
}

void check_clock(const Field& clock) {
  patterns().clock_name(clock["name"]);
  clock["ref_type"].one_of({"internal", "ptp"});
  if (clock["ref_type"].text() == "internal") return;
  clock["traceable"].flag();
  clock["locked"].flag();
  clock["version"].one_of({"IEEE1588-2008"});
  patterns().gmid(clock["gmid"]);
}

void check_interface(const Field& interface) {
  nullable(interface["chassis_id"], some_text);
  patterns().mac(interface["port_id"]);
  interface["name"].text();
  optional(interface, "attached_network_device", [](const Field& device) {
    some_text(device["chassis_id"]);
    some_text(device["port_id"]);
  });
}

void check_node(const Field& node, Minor minor) {
  uri(node["href"]);
  optional(node, "hostname", text);
  node["caps"].object();
  node["api"]["versions"].each(std::cref(patterns().api_version));
  node["api"]["endpoints"].each(check_endpoint);
  node["services"].each(link);
  node["clocks"].each(check_clock);
  if (minor >= 2) node["interfaces"].each(check_interface);
}

void check_device(const Field& device) {
  urn(device["type"], "urn:x-nmos:device:");
  uuid(device["node_id"]);
  device["senders"].each(uuid);
  device["receivers"].each(uuid);
  device["controls"].each(link);
}

void check_content(const Field& content) {
  uuid(content["device_id"]);
  content["parents"].each(uuid);
  optional(content, "grain_rate", rational);
  optional(content, "event_type", text);
}

void check_source(const Field& source) {
  check_content(source);
  source["caps"].object();
  nullable(source["clock_name"], patterns().clock_name);
  if (format_of(source) != kAudio) return;
  source["channels"].each(
      [](const Field& channel) {
        channel["label"].text();
        optional(channel, "symbol", patterns().channel);
      },
      1);
}

void check_video_flow(const Field& flow) {
  flow["frame_width"].integer();
  flow["frame_height"].integer();
  patterns().word(flow["colorspace"]);
  optional(flow, "transfer_characteristic", patterns().word);
  optional(flow, "interlace_mode", [](const Field& mode) {
    mode.one_of({"progressive", "interlaced_tff", "interlaced_bff", "interlaced_psf"});
  });
  if (flow["media_type"].text() != "video/raw") return;
  flow["components"].each(
      [](const Field& component) {
        component["name"].one_of({"Y", "Cb", "Cr", "I", "Ct", "Cp", "A", "R", "G", "B", "DepthMap"});
        for (const std::string_view key : {"width", "height", "bit_depth"}) component[key].integer();
      },
      1);
}

bool is_linear_audio(std::string_view type) {
  constexpr std::string_view kPrefix = "audio/L";
  return type.starts_with(kPrefix) && type.size() > kPrefix.size() &&
         type.find_first_not_of("0123456789", kPrefix.size()) == std::string_view::npos;
}

void check_flow(const Field& flow) {
  check_content(flow);
  uuid(flow["source_id"]);
  const std::string_view format = format_of(flow);
  media_type_of_format(flow["media_type"], format);
  if (format == kVideo) check_video_flow(flow);
  if (format == kAudio) rational(flow["sample_rate"]);
  if (is_linear_audio(flow["media_type"].text())) flow["bit_depth"].integer();
  optional(flow, "DID_SDID", [](const Field& list) {
    list.each([](const Field& pair) {
      for (const std::string_view key : {"DID", "SDID"}) optional(pair, key, patterns().hex_byte);
    });
  });
}

void check_port(const Field& port, std::string_view peer_key, Minor minor) {
  uuid(port["device_id"]);
  urn(port["transport"], "urn:x-nmos:transport:");
  if (minor < 2) return;
  port["interface_bindings"].each(text);
  nullable(port["subscription"][peer_key], uuid);
  port["subscription"]["active"].flag();
}

void check_sender(const Field& sender, Minor minor) {
  check_port(sender, "receiver_id", minor);
  nullable(sender["flow_id"], uuid);
  minor >= 3 ? nullable(sender["manifest_href"], text) : text(sender["manifest_href"]);
  optional(sender, "caps", [](const Field& caps) { caps.object(); });
}

void check_receiver(const Field& receiver, Minor minor) {
  check_port(receiver, "sender_id", minor);
  nullable(receiver["subscription"]["sender_id"], uuid);
  const std::string_view format = format_of(receiver);
  optional(receiver["caps"], "event_types", [](const Field& types) { types.each(text, 1); });
  optional(receiver["caps"], "media_types", [format](const Field& types) {
    types.each([format](const Field& type) { media_type_of_format(type, format); }, 1);
  });
}

}  // namespace

void check_resource(Kind kind, Minor minor, const boost::json::value& resource) {
  const Field root(resource, "data");
  check_core(root);
  if (kind == Kind::node) check_node(root, minor);
  if (kind == Kind::device) check_device(root);
  if (kind == Kind::source) check_source(root);
  if (kind == Kind::flow) check_flow(root);
  if (kind == Kind::sender) check_sender(root, minor);
  if (kind == Kind::receiver) check_receiver(root, minor);
}

}  // namespace fabric::nmos
