// Registered receivers as destinations.
#pragma once

#include "registry/evidence/annex.h"
#include "web/nmos/resources.h"
#include "web/nmos_registry/ledger.h"

namespace fabric::nmos {

// To fetch a sender's SDP and hand it to the receiver.
inline constexpr Nanos kDeliveryTime = 250ms;

// Nothing unless the route's destination is a registered receiver.
std::optional<registry::Relay> check_order(const Ledger& ledger, const Resources& resources,
                                           const RouteRequest& route, PlantTime now);

// The first Connection API of the receiver's device that the plant may call, or nothing.
std::string connection_api(const Plant& plant, const Ledger& ledger, const stored::Resource& receiver);

// Whether `href` is a plain web address whose host is within the plant's allowed networks.
bool may_call(const Plant& plant, std::string_view href);

std::vector<ThirdParty> list_receivers(const Plant& plant, const registry::Paged<Record>& records,
                                       PlantTime now);

}  // namespace fabric::nmos
