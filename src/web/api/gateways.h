// Gateways as the API shows them.
#pragma once

#include "registry/diagnosis/gateways.h"
#include "web/api/status_json.h"

namespace fabric::api {

// Each counts from the gateway's start.
inline constexpr std::pair<std::string_view, std::uint64_t (pb::GatewayReport::*)() const> kGatewayCounts[] =
    {
        {"pictures", &pb::GatewayReport::pictures},
        {"malformed", &pb::GatewayReport::malformed},
        {"overruns", &pb::GatewayReport::overruns},
        {"connections", &pb::GatewayReport::connections},
        {"packets", &pb::GatewayReport::packets},
        {"packets_lost", &pb::GatewayReport::packets_lost},
        {"packets_unrecovered", &pb::GatewayReport::packets_unrecovered},
};

void write_gateway(JsonText& json, const GatewayPlace& gateway, const pb::GatewayReport& report);
StatusView gateways_view(const Call& call, const Names& names);

}  // namespace fabric::api
