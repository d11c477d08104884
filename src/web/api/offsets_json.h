// A destination's link offset, as members of the object that is being written.
#pragma once

#include "plant/offset_need.h"
#include "web/api/json_text.h"

namespace fabric::api {

// The offset in force at `time`, and its latest change, which may be still to come.
void write_offset(JsonText& json, const Destination& destination, PlantTime time);

// What `route` needs, and why. For an offset that is "auto", the reason is what its reach needs.
void write_offset_need(JsonText& json, const Plant& plant, const Destination& destination,
                       std::span<const FlowId> route, OffsetNeeds& needs);

}  // namespace fabric::api
