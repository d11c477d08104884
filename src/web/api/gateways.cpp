#include "web/api/gateways.h"

namespace fabric::api {

void write_gateway(JsonText& json, const GatewayPlace& gateway, const pb::GatewayReport& report) {
  json.open('{').key("name").text(gateway.name).key("node").text(gateway.node);
  if (!gateway.source.empty()) json.key("source").text(gateway.source);
  if (!gateway.destination.empty()) json.key("destination").text(gateway.destination);
  json.key("status").plain(diagnosis::kGatewayWords[report.status()]);
  if (!report.reason().empty()) json.key("reason").text(report.reason());
  if (report.has_round_trip_us())
    json.key("round_trip_ms")
        .number((report.round_trip_us() + 500) / 1000)
        .key("loss_ppm")
        .number(report.loss_ppm());
  if (report.status() != pb::GatewayReport::STALE) {
    json.key("pid").number(report.pid());
    for (const auto& [name, count] : kGatewayCounts) json.key(name).number((report.*count)());
  }
  json.close('}');
}

}  // namespace fabric::api
