// Backups, and what a restore or a recovery would change. A backup has names, so it outlives an edit of the
// plant file.
#pragma once

#include "control/salvo.h"
#include "registry/evidence/status.h"
#include "registry/log/log.h"
#include "registry/state/restored.h"
#include "web/api/json_text.h"
#include "web/api/names.h"

namespace fabric::api {

struct Backup {
  std::vector<RouteRequest> routes;
  std::vector<std::string> skipped;   // why, for each route that this plant cannot play
  registry::Restored rest;            // its locks, saved salvos and settings
  std::vector<std::string> may_lose;  // of third-party receivers
  std::string hosts;                  // see KeptHosts
};

// It states the whole destination, so a level that its `source` lacks is one with nothing routed.
void write_route(JsonText& json, const Names& names, DestinationId id, std::span<const FlowId> flows);

web::Response write_backup(const Names& names, const StatusSnapshot& status,
                           const std::vector<SettingPtr>& settings, std::string_view hosts = {});

// Throws BadRequest unless it is a whole backup.
Backup read_backup(std::string_view body, const Names& names);

// The destinations whose output would change, or might.
void write_differences(JsonText& json, const Names& names, const StatusSnapshot& status,
                       const std::vector<Route>& before, const std::vector<Route>& routes,
                       const registry::Locks& locks);

void write_log(JsonText& json, const Plant& plant, const log::Status& log,
               const std::function<std::string(ProcessId)>& url_of, bool of_another_life = false);

}  // namespace fabric::api
