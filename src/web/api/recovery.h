// Backup, restore and forced recovery, under /api/v1/admin.
#pragma once

#include "web/api/handlers.h"
#include "web/api/names.h"

namespace fabric::api {

void add_recovery_routes(Router& router, const ProcessView& process, Registry& registry,
                         const std::shared_ptr<const Names>& names);

}  // namespace fabric::api
