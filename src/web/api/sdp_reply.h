// The SDP of each destination that is sent out as plain RTP.
#pragma once

#include "plant/sdp.h"
#include "web/api/names.h"
#include "web/api/router.h"

namespace fabric::api {

struct SdpRequest {
  DestinationId destination = 0;
  std::vector<Level> levels;  // those that have an output
};

// For the call's `name`, and its `level` or else all levels. Throws BadRequest.
SdpRequest read_sdp_request(const Call& call, const Names& names);

web::Response destination_sdp(const Plant& plant, const SdpRequest& request, const SpareColours& spares);

}  // namespace fabric::api
