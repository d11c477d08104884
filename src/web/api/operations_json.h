// Locks, saved salvos and the history, as lists, events and backups show them.
#pragma once

#include <boost/json/value.hpp>

#include "registry/state/restored.h"
#include "web/api/status_json.h"

namespace fabric::api {

// Each writes members into an object that is open.
JsonText& write_lock(JsonText& json, const pb::Lock& lock);
JsonText& write_saved(JsonText& json, const pb::Saved& saved);
JsonText& write_summary(JsonText& json, const Names& names, const StatusSnapshot& status,
                        const registry::Record& salvo);

// Each writes a whole list.
JsonText& write_locks(JsonText& json, const Names& names, const StatusSnapshot& status);
JsonText& write_library(JsonText& json, const registry::Library& library, bool with_routes);

// Whether any of its routes is yet to be seen cutting.
bool is_open(const StatusSnapshot& status, const registry::Record& salvo);

// A list of names. Throws BadRequest for one that is unknown.
std::vector<RouteRequest> read_targets(const boost::json::value& list, const Names& names);  // with no flows
std::vector<DestinationId> read_destinations(std::string_view key, const boost::json::value& value,
                                             const Names& names);

// From a backup. Locks on destinations that are gone are noted in `skipped`.
void read_locks(const boost::json::value& list, const Names& names, registry::Restored& into,
                std::vector<std::string>& skipped);
registry::Library read_library(const boost::json::value& list, std::span<const pb::Setting> settings);

}  // namespace fabric::api
