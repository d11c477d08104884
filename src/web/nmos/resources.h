// The plant as IS-04 v1.3 resources. Each node process is a node with one device. Each flow is a source, a
// flow and a sender, and each level of a destination is a receiver. Ids follow from names alone.
#pragma once

#include <boost/json/object.hpp>
#include <functional>

#include "plant/plant.h"
#include "web/nmos/ids.h"

namespace fabric::nmos {

inline constexpr std::string_view kGroupHintTag = "urn:x-nmos:tag:grouphint/v1.0";
inline constexpr std::string_view kConnectionControl = "urn:x-nmos:control:sr-ctrl/v1.1";

// A process's web address, such as "http://127.0.0.1:8000".
using UrlOf = std::function<std::string(ProcessId)>;

struct ReceiverRef {
  DestinationId destination = 0;
  std::size_t level = 0;

  auto operator<=>(const ReceiverRef&) const = default;
};

// Of a sender or receiver. `peer` is the id at the other end, or empty.
struct Subscription {
  bool active = false;
  std::string peer;
};

// What a spare input's stream says of its picture.
struct SparePicture {
  Colorimetry colour;
  std::uint64_t revision = 0;  // of the log, when its input last changed; 0 if it never has
  PlantTime since = {};        // when its colour's setting last did

  // It grows with either.
  std::uint64_t order() const { return revision + epoch_ns(since); }
};

// A level of a source or destination, in words.
struct Naming {
  std::string_view group;
  std::string_view level;
  std::string_view description;

  std::string label() const;
  std::string group_hint() const;
};

// Of a resource, by its last cut and the making of its edition.
PlantTime version_after(PlantTime cut, PlantTime made);

// A MAC address that stands for a node's "red" or "blue".
std::string port_id(ProcessId node, std::string_view interface);

// "urn:x-nmos:format:video", and "video/raw" or "audio/L24".
std::string_view format_urn(Essence essence);
std::string_view media_type(const Format& format);

// Each cut of such a destination gives its device a new version, which is how IS-08 tells of a changed map.
bool has_sound(const Destination& destination);

// Holds nothing but its arguments, and any thread may use it.
class Resources {
 public:
  Resources(const Plant& plant, UrlOf url_of)
      : plant_(&plant), url_of_(std::move(url_of)), mark_(name_uuid(plant.name).substr(0, 8)) {}

  Resources of_edition(const Plant& plant) const { return {plant, url_of_}; }

  // All the plant's ids end alike, so that this needs no table of them.
  bool owns(std::string_view id) const { return id.ends_with(mark_); }

  std::string node_id(ProcessId node) const;
  std::string device_id(ProcessId node) const;
  std::string source_id(FlowId flow) const { return id_of(Kind::source, flow); }
  std::string flow_id(FlowId flow) const { return id_of(Kind::flow, flow); }
  std::string sender_id(FlowId flow) const { return id_of(Kind::sender, flow); }
  std::string receiver_id(ReceiverRef receiver) const;

  Naming naming(FlowId flow) const;
  Naming naming(ReceiverRef receiver) const;
  std::string manifest_href(FlowId flow) const;

  // One interface name a leg: "red", "blue" or both.
  std::vector<std::string_view> sender_legs(FlowId flow) const;
  std::vector<std::string_view> receiver_legs(DestinationId destination) const;

  boost::json::object node(ProcessId node, PlantTime version, bool locked = true) const;
  boost::json::object device(ProcessId node, PlantTime last_audio_cut) const;
  boost::json::object source(FlowId flow, PlantTime version) const;
  boost::json::object flow(FlowId flow, const SparePicture& spare) const;
  boost::json::object sender(FlowId flow, PlantTime version, const Subscription& subscription) const;
  boost::json::object receiver(ReceiverRef receiver, PlantTime version,
                               const Subscription& subscription) const;

  const Plant& plant() const { return *plant_; }
  std::string url_of(ProcessId process) const { return url_of_(process); }

 private:
  std::string id_of(Kind kind, std::string_view name, std::string_view level) const;
  std::string id_of(Kind kind, FlowId flow) const;
  boost::json::object flow_core(Kind kind, FlowId flow, PlantTime version) const;

  const Plant* plant_;
  std::shared_ptr<const Plant> edition_ = keep_alive(*plant_);
  UrlOf url_of_;
  std::string mark_;
};

}  // namespace fabric::nmos
