// Registered receivers as destinations.
#pragma once

#include "registry/planning/context.h"
#include "web/nmos/resources.h"
#include "web/nmos_registry/ledger.h"

namespace fabric::nmos {

// To fetch a sender's SDP and hand it to the receiver.
inline constexpr Nanos kDeliveryTime = 250ms;

inline PlantTime time_of(const stored::Order& order) { return PlantTime{Nanos{order.time()}}; }

// In its salvo's record, or null.
const RouteResult* route_of(const registry::State& state, const stored::Order& order);

// Why a take cannot be handed over just now, or nothing.
std::string obstacle_to(const registry::Context& context, const Ledger& ledger, const stored::Order& order);

// Nothing unless the route's destination is a registered receiver.
std::optional<registry::Relay> check_order(const Ledger& ledger, const Resources& resources,
                                           const RouteRequest& route, bool force, PlantTime now);

// Returns why a salvo's take of the receiver `route.name` is not to be undone, or else fills in the route.
std::string undo_order(const Ledger& ledger, const Resources& resources, SalvoKey salvo, RouteRequest& route,
                       PlantTime now);

// The flow of the plant that an order needs, or kNoFlow.
FlowId flow_of(const Plant& plant, const stored::Order& order, const std::string& essence);

// The first Connection API of the receiver's device that the plant may call, or nothing.
std::string connection_api(const Plant& plant, const Ledger& ledger, const stored::Resource& receiver);

// Whether `href` is a plain web address whose host is within the plant's allowed networks.
bool may_call(const Plant& plant, std::string_view href);

std::vector<ThirdParty> list_receivers(const Plant& plant, const registry::Paged<Record>& records,
                                       std::span<const Record> departed, PlantTime now);

}  // namespace fabric::nmos
