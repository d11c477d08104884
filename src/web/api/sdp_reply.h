// The SDP of each destination that is sent out as plain RTP.
#pragma once

#include "web/api/names.h"
#include "web/api/router.h"

namespace fabric::api {

// For the call's `name`, and its `level` or else all levels. Throws BadRequest.
web::Response destination_sdp(const Call& call, const Names& names);

}  // namespace fabric::api
