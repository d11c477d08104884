// Registered receivers as destinations.
#pragma once

#include "registry/planning/context.h"
#include "web/nmos_registry/ledger.h"
#include "web/nmos_registry/own_names.h"

namespace fabric::nmos {

// To fetch a sender's SDP and hand it to the receiver.
inline constexpr Nanos kDeliveryTime = 250ms;

// After its instant: a take must not fire when nobody expects it any more.
inline constexpr Nanos kGiveUp = 2s;

inline PlantTime time_of(const stored::Order& order) { return PlantTime{Nanos{order.time()}}; }

// In its salvo's record, or null.
const RouteResult* route_of(const registry::Record* record, const stored::Order& order);

using FindRecord = std::function<Record(const std::string& id)>;

inline FindRecord finder(const Ledger& ledger) { return std::bind_front(&Ledger::find, &ledger); }

inline constexpr const char* kDeparted = "the receiver is no longer registered";

// Gives the order the address that its sender has now. Returns why it cannot be handed over yet, or nothing.
std::string renew(const registry::Context& context, const Ledger& ledger, const OwnNames& names,
                  stored::Order& order);

using StreamOf = std::function<StreamTag(FlowId spare)>;

// Nothing unless the route's destination is a registered receiver.
std::optional<registry::Relay> check_order(const Ledger& ledger, const OwnNames& names,
                                           const RouteRequest& route, bool force, PlantTime now,
                                           const StreamOf& stream_of = {});

// Whether a route could give it that sender, or none.
bool can_take(const OwnNames& names, const FindRecord& find, const stored::Resource& receiver,
              const std::string& sender);

// Returns why a salvo's take of the receiver `route.name` is not to be undone, or else fills in the route.
std::string undo_order(const Ledger& ledger, const OwnNames& names, SalvoKey salvo, RouteRequest& route,
                       PlantTime now, const StreamOf& stream_of = {});

// The flow of the plant that an order needs, or kNoFlow.
FlowId flow_of(const OwnNames& names, const stored::Order& order, const std::string& essence);

// The Connection APIs of the receiver's device that the plant may call: the first on each of its servers.
// Each ends in a slash.
std::vector<std::string> connection_apis(const Plant& plant, const FindRecord& find,
                                         const stored::Resource& receiver);

}  // namespace fabric::nmos
