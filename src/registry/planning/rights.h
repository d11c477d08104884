// What a named user may ask. Every interface's requests pass through here, and are judged by the log's own
// list of users, whatever copy the process had that let them in.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

// Null if it is nobody's in particular, or its token is no longer anyone's.
const pb::User* user_behind(const Context& context, const Caller& caller);

// The request, with a refusal on each route that its caller may not take, or on the whole. Any other request
// is returned as it is. A save has its routes only for this check, and loses them.
std::shared_ptr<const SalvoRequest> within_rights(const Context& context,
                                                  std::shared_ptr<const SalvoRequest> request);

// Whether it is a lock or unlock that its sender's limits forbid, whatever is routed or scheduled.
bool is_lock_beyond_limits(const Context& context, const SalvoRequest& request);

// Whether that entry, which is on its way, must be applied before the request can be judged.
bool bears_on_rights(const SalvoResult& proposed, const SalvoRequest& request);

// Why its caller may not cancel the salvo with that id, or nothing.
std::string check_cancel(const Context& context, const SalvoRequest& cancel);

// Whether the person who scheduled this salvo could no longer ask for it.
bool has_lost_its_right(const Context& context, const Record& cue);

// Why whoever made the booking could not now book these routes for its time, or nothing.
std::string check_booker(const Context& context, const pb::Booking& booking,
                         std::span<const RouteRequest> routes);

}  // namespace fabric::registry
