// The nodes' settings, as a backup holds them.
#pragma once

#include <boost/json/value.hpp>

#include "registry/evidence/status.h"
#include "registry/state/restored.h"
#include "web/api/json_text.h"

namespace fabric::api {

// Writes a list of the values in force. Those that are scheduled are left out, as their takes are.
JsonText& write_settings(JsonText& json, const Plant& plant, const StatusSnapshot& status,
                         const std::vector<SettingPtr>& settings);

// Those of nodes that are gone are noted in `skipped`. Throws BadRequest.
std::vector<pb::Setting> read_settings(const boost::json::value& list, const Plant& plant,
                                       std::vector<std::string>& skipped);

// Writes a list of the settings that a restore of `after` would add, change or remove.
JsonText& write_setting_differences(JsonText& json, PlantTime now, const std::vector<SettingPtr>& before,
                                    const std::vector<pb::Setting>& after);

}  // namespace fabric::api
