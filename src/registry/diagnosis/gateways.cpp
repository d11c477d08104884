#include "registry/diagnosis/gateways.h"

#include <fmt/format.h>

#include "registry/diagnosis/timing.h"

namespace fabric::diagnosis {
namespace {

using pb::GatewayReport;

constexpr std::string_view kGatewayRemedies[] = {
    "start it, with the same --dir as its node, and read its log",
    "raise its latency to four round trips or more, or lower the feed's bit rate",
    ("check that it is sent pictures, and every sound track that a feed has listed; a feed is MPEG-TS with "
     "H.264 or HEVC, and AAC, MPEG audio, AC-3, Opus or SMPTE 302M"),
    "have the other end call its address, with its passphrase",
    "check that the other end listens at that address, with the same passphrase; it keeps trying"};
static_assert(std::size(kGatewayRemedies) == std::size(kGatewayWords));

}  // namespace

GatewayReport gateway_status(const StatusSnapshot& status, const GatewayPlace& gateway) {
  const ProcessId node = status.plant().process_ids.at(gateway.node);
  if (const auto& reports = status.contents().latest[node].gateways) {
    const auto found = std::ranges::find(*reports, gateway.name, &GatewayReport::name);
    if (found != reports->end() && GatewayReport::Status_IsValid(found->status()) && found->age() >= 0 &&
        Nanos{found->age()} <= timing::kGatewayStaleAfter - status.age(node))
      return *found;
  }
  GatewayReport stale;
  stale.set_name(gateway.name);
  stale.set_reason(fmt::format("its node \"{}\" {}", gateway.node,
                               status.process(node).alive ? "has no word from it" : "is not reporting"));
  return stale;
}

std::vector<Finding> gateway_troubles(const StatusSnapshot& status, const Destination& destination,
                                      std::span<const FlowId> route) {
  const Plant& plant = status.plant();
  std::vector<Finding> findings;
  for (const GatewayPlace& gateway : plant.gateways) {
    const auto is_made = [&](FlowId flow) {
      return is_flow(flow) && plant.source_of(flow).name == gateway.source;
    };
    if (gateway.destination != destination.name && std::ranges::none_of(route, is_made)) continue;
    const GatewayReport report = gateway_status(status, gateway);
    const bool live = report.status() == GatewayReport::LIVE;
    if (live && !report.reason().empty())
      findings.push_back(
          {.hop = gateway.name,
           .cause = fmt::format("the gateway \"{}\" is live, but {}", gateway.name, report.reason()),
           .remedy = report.reason().find("backup feed") != std::string::npos
                         ? "check the encoder and the path of the other feed"
                         : "give its host more CPUs, or use a smaller picture or bit rate"});
    if (live && !report.lost_for_good()) continue;
    std::string cause = fmt::format("the gateway \"{}\" ", gateway.name);
    cause += live ? "loses packets that SRT has too little time to repair"
                  : fmt::format("is {}: {}", kGatewayWords[report.status()], report.reason());
    if (report.has_round_trip_us())
      cause += fmt::format("; its round trip is {:.0f} ms, and its loss {:.2f}%",
                           report.round_trip_us() / 1e3, report.loss_ppm() / 1e4);
    findings.push_back(
        {.hop = gateway.name, .cause = cause, .remedy = std::string(kGatewayRemedies[report.status()])});
  }
  return findings;
}

}  // namespace fabric::diagnosis
