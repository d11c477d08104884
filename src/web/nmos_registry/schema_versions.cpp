// Reading a registration, and showing a resource to an older client.
#include <fmt/core.h>

#include <boost/json.hpp>
#include <span>

#include "web/api/field.h"
#include "web/api/json_text.h"
#include "web/api/router.h"
#include "web/nmos_registry/schema.h"

namespace fabric::nmos {
namespace {

using api::Field;

namespace json = boost::json;

constexpr std::size_t kMaxResourceBytes = 256 << 10;  // a device may list 6,000 ids

struct Addition {
  Kind kind;
  Minor minor;
  std::string_view path;
};

constexpr Addition kAdditions[] = {{Kind::node, 2, "interfaces"},
                                   {Kind::sender, 2, "caps"},
                                   {Kind::sender, 2, "interface_bindings"},
                                   {Kind::sender, 2, "subscription"},
                                   {Kind::receiver, 2, "interface_bindings"},
                                   {Kind::receiver, 2, "subscription.active"},
                                   {Kind::node, 3, "interfaces.attached_network_device"},
                                   {Kind::node, 3, "api.endpoints.authorization"},
                                   {Kind::node, 3, "services.authorization"},
                                   {Kind::device, 3, "controls.authorization"},
                                   {Kind::source, 3, "event_type"},
                                   {Kind::flow, 3, "event_type"}};

// NOLINTNEXTLINE(misc-no-recursion): as deep as the path is long
void erase_path(json::object& object, std::string_view path) {
  const std::size_t dot = path.find('.');
  if (dot == std::string_view::npos) {
    object.erase(path);
    return;
  }
  json::value* inner = object.if_contains(path.substr(0, dot));
  if (inner == nullptr) return;
  for (json::value& item : inner->is_array() ? std::span(inner->get_array()) : std::span(inner, 1)) {
    if (item.is_object()) erase_path(item.get_object(), path.substr(dot + 1));
  }
}

std::string text_or_nothing(const Field& field) { return field.is_null() ? "" : std::string(field.text()); }

// What a salvo needs to know of it.
void read_connections(Kind kind, const Field& data, stored::Resource& resource) {
  if (kind == Kind::device) {
    data["controls"].each([&](const Field& control) {
      if (control["type"].text().starts_with("urn:x-nmos:control:sr-ctrl/v1."))
        resource.add_hrefs(std::string(control["href"].text()));
    });
  }
  if (kind == Kind::flow || kind == Kind::receiver) {
    const std::string_view format = data["format"].text();
    resource.set_essence(std::string(format.substr(format.rfind(':') + 1)));
  }
  const auto add_type = [&](const Field& type) { resource.add_media_types(std::string(type.text())); };
  if (kind == Kind::flow) add_type(data["media_type"]);
  if (kind == Kind::receiver) {
    const Field caps = data["caps"];
    if (const auto types = caps.find("media_types")) types->each(add_type);
  }
  if (kind == Kind::sender || kind == Kind::receiver)
    resource.set_rtp(data["transport"].text().starts_with("urn:x-nmos:transport:rtp"));
  if (kind == Kind::sender) {
    resource.set_peer(text_or_nothing(data["flow_id"]));
    resource.add_hrefs(text_or_nothing(data["manifest_href"]));
  }
  if (kind == Kind::receiver && (resource.minor() < 2 || data["subscription"]["active"].flag()))
    resource.set_peer(text_or_nothing(data["subscription"]["sender_id"]));
}

}  // namespace

stored::Resource read_registration(std::string_view body, Minor minor) {
  if (body.size() > kMaxResourceBytes)
    throw api::BadRequest(fmt::format("a resource may have {} bytes at most", kMaxResourceBytes), 413);
  json::monotonic_resource memory(4 * body.size());
  const json::value parsed = api::parse_description(body, &memory);
  const Field root(parsed, "the body");
  const auto kind = kind_of_singular(root["type"].text());
  if (!kind) throw api::BadRequest("\"type\" must be node, device, source, flow, sender or receiver");
  const Field data = root["data"];
  check_resource(*kind, minor, parsed.at("data"));

  stored::Resource resource;
  resource.set_kind(static_cast<std::uint32_t>(*kind));
  resource.set_minor(minor);
  resource.set_id(std::string(data["id"].text()));
  if (kind != Kind::node)
    resource.set_parent(std::string(data[kind == Kind::device ? "node_id" : "device_id"].text()));
  resource.set_version(epoch_ns(parse_tai(data["version"].text()).value_or(PlantTime{})));
  resource.set_label(std::string(data["label"].text()));
  resource.set_json(json::serialize(data.object()));
  json::error_code error;
  json::parse(resource.json(), error, &memory);  // infinity is read, and then written as no JSON
  data.require(!error, "free of numbers too large to hold");
  read_connections(*kind, data, resource);
  return resource;
}

void downgrade(Kind kind, Minor minor, json::object& resource) {
  for (const Addition& addition : kAdditions) {
    if (addition.kind == kind && addition.minor > minor) erase_path(resource, addition.path);
  }
}

}  // namespace fabric::nmos
