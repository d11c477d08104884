// The names of a node's settings, and what their values mean.
#pragma once

#include "control/connection.pb.h"
#include "control/setting.h"
#include "node/edge/inputs.h"
#include "web/nmos/resources.h"

namespace fabric::nmos_node {

// The last holds a co of samples. The others, like input_key, hold a pb::Connection.
std::string receiver_key(const Plant& plant, nmos::ReceiverRef receiver);
std::string sender_key(const Plant& plant, FlowId flow);
std::string colour_key(const Plant& plant, FlowId flow);
std::string delay_key(const Plant& plant, SourceId source);

// Nothing is enabled in one that cannot be read.
pb::Connection connection_of(const pb::Setting::Value& value);

// The newest value, which is the only one that counts for a spare input.
pb::Connection latest_connection(const SettingPtr& setting);

// Equal for formats that can feed each other. It is stored, so its spelling must stay.
std::string format_tag(const Format& format);

// The stream of a spare of that format. One that was stored for another format has no leg enabled, since it
// could play as noise.
pb::Connection input_of(const SettingPtr& setting, const Format& format);

// By its SDP. BT.709 if it has none.
Colorimetry colour_of(const pb::Connection& connection);

inline bool is_spare_picture(const Flow& flow) { return flow.spare && flow.format.essence == Essence::video; }

// Any other flow keeps the plant file's colour, with no revision.
nmos::SparePicture picture_of(const Plant& plant, FlowId flow, const SettingsByKey& settings, PlantTime now);

// IS-04 lets a sender name its receiver only while it sends by unicast.
nmos::Subscription sender_subscription(const pb::Connection& connection);

bool is_or_will_be_enabled(const SettingPtr& setting, PlantTime now);

// The flow that a receiver's activation plays, or kNoFlow.
FlowId flow_of(const Plant& plant, const pb::Connection& connection);

// Whether a receiver of `node` that plays `flow` does so as `connection` asked. `input` is that flow's
// stream.
bool still_holds(const nmos::Resources& resources, const Process& node, const pb::Connection& connection,
                 FlowId flow, const pb::Connection& input);

Plane plane_of(const pb::Connection::Leg& leg, std::size_t index);

// Where `node` listens for a receiver's stream.
edge::Binding binding_of(const pb::Connection& connection, const Process& node);

}  // namespace fabric::nmos_node
