// Status as the API shows it.
#pragma once

#include "registry/evidence/status.h"
#include "web/api/json_text.h"
#include "web/api/names.h"
#include "web/api/router.h"

namespace fabric::api {

// A member for each level: its source, or null.
JsonText& write_levels(JsonText& json, const Names& names, const Destination& destination,
                       std::span<const FlowId> flows);

void write_destination(JsonText& json, const Names& names, DestinationId id, const DestinationStatus& status);
void write_third_party(JsonText& json, const ThirdParty& row);
// Peaks change all the time, so events leave them out.
void write_source(JsonText& json, const Names& names, SourceId id, const StatusSnapshot& status,
                  bool with_peaks = false);
void write_process(JsonText& json, const Plant& plant, ProcessId id, const StatusSnapshot& status);

// Members that say when the snapshot was taken, and whether a quorum confirmed it.
JsonText& write_moment(JsonText& json, const Plant& plant, const StatusSnapshot& status);

// The error, or 503 if this replica may only have missed a change to the plant.
web::Response not_in_plant(const NotInPlant& error, const StatusSnapshot& status);

// A list stays a bare array, so what is true of the whole read goes in headers.
web::Response finish(JsonText& json, const StatusSnapshot& status);

// Writes one reply. It refers to the names that it was made with.
using StatusView = std::function<web::Response(const StatusSnapshot&)>;

// Each checks the call's arguments at once, and throws BadRequest.
StatusView plant_view(const Call& call, const Names& names);
StatusView destinations_view(const Call& call, const Names& names);
StatusView destination_view(const Call& call, const Names& names);
StatusView sources_view(const Call& call, const Names& names);
StatusView nodes_view(const Call& call, const Names& names);
StatusView links_view(const Call& call, const Names& names);

}  // namespace fabric::api
