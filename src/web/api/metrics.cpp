#include "web/api/metrics.h"

#include <fmt/core.h>

#include "registry/evidence/contents.h"
#include "web/api/bookings.h"
#include "web/api/gateways.h"
#include "web/api/json_text.h"
#include "web/api/link_rows.h"
#include "web/api/words.h"

namespace fabric::api {
namespace {

class Exposition {
 public:
  // Names hold no control characters, and for the rest Prometheus escapes a label as JSON does.
  explicit Exposition(const Process& process)
      : labels_(fmt::format("process={},role=\"{}\"", quote(process.name), word(process.role))) {}

  void begin(std::string name, std::string_view type) {
    std::ranges::replace_if(
        name, [](unsigned char c) { return std::isalnum(c) == 0; }, '_');
    name_ = "fabric_" + name;
    text_ += fmt::format("# TYPE {} {}\n", name_, type);
  }

  void sample(std::uint64_t value, std::string_view more_labels = "") {
    text_ += fmt::format("{}{{{}{}}} {}\n", name_, labels_, more_labels, value);
  }

  void gauge(std::string name, std::uint64_t value) {
    begin(std::move(name), "gauge");
    sample(value);
  }

  // One sample for each word, so that a series never vanishes when its count is zero.
  template <std::size_t N>
  void tally(std::string name, std::string_view label, const std::string_view (&words)[N],
             const std::array<std::uint64_t, N>& counts) {
    begin(std::move(name), "gauge");
    for (std::size_t i = 0; i < N; ++i) sample(counts[i], fmt::format(",{}=\"{}\"", label, words[i]));
  }

  web::Response finish() { return {.body = std::move(text_), .content_type = "text/plain; version=0.0.4"}; }

 private:
  const std::string labels_;
  std::string name_;
  std::string text_;
};

void write_links(Exposition& out, const std::vector<LinkRow>& rows) {
  const auto each = [&](std::string name, auto value) {
    out.begin(std::move(name), "gauge");
    for (const LinkRow& row : rows)
      out.sample(value(row),
                 fmt::format(",link=\"{}\",from={},to={}", row.link, quote(row.from), quote(row.to)));
  };
  each("link_delay_ns", [](const LinkRow& row) { return row.delay.count(); });
  each("link_jitter_ns", [](const LinkRow& row) { return row.jitter.count(); });
  each("link_loss_ppm", [](const LinkRow& row) { return row.figures.loss_ppm; });
  each("link_burst_ns", [](const LinkRow& row) { return row.figures.burst.count(); });
  each("link_full_at_bits_per_s", [](const LinkRow& row) { return row.figures.rate; });
}

void write_gateways(Exposition& out, const StatusSnapshot& status) {
  using pb::GatewayReport;
  std::vector<GatewayReport> reports;
  for (const GatewayPlace& gateway : status.plant().gateways)
    reports.push_back(diagnosis::gateway_status(status, gateway));
  const auto each = [&](std::string_view name, auto value) {
    out.begin(fmt::format("gateway_{}", name), "untyped");
    for (const GatewayReport& report : reports)
      out.sample(std::invoke(value, report), ",gateway=" + quote(report.name()));
  };
  out.begin("gateway_status", "gauge");
  for (const GatewayReport& report : reports)
    out.sample(1, fmt::format(",gateway={},status=\"{}\"", quote(report.name()),
                              diagnosis::kGatewayWords[report.status()]));
  out.begin("gateway_trouble", "gauge");
  for (const GatewayReport& report : reports) {
    if (!report.reason().empty())
      out.sample(1, fmt::format(",gateway={},reason={}", quote(report.name()), quote(report.reason())));
  }
  // What is not known has no sample, since zero would be a good figure.
  std::erase_if(reports, [](const GatewayReport& report) { return report.status() == GatewayReport::STALE; });
  for (const auto& [name, count] : kGatewayCounts) each(name, count);
  std::erase_if(reports, std::not_fn(&GatewayReport::has_round_trip_us));
  each("round_trip_ns",
       [](const GatewayReport& report) { return std::uint64_t{1000} * report.round_trip_us(); });
  each("loss_ppm", &GatewayReport::loss_ppm);
}

void write_bookings(Exposition& out, const StatusSnapshot& status) {
  std::array<std::uint64_t, std::size(kBookingWords)> counts{};
  std::uint64_t troubled = 0;
  out.begin("booking_in_trouble", "gauge");
  for (const SeenBooking& seen : survey_bookings(status)) {
    ++counts[static_cast<std::size_t>(seen.stage)];
    troubled += seen.is_in_trouble() ? 1 : 0;
    if (seen.is_in_trouble()) out.sample(1, ",booking=" + quote(seen.booking->name()));
  }
  out.tally("status_bookings", "status", kBookingWords, counts);
  out.gauge("status_bookings_in_trouble", troubled);
}

// The machine may have taken up a later edition, with things that this one cannot name.
void write_each(Exposition& out, const Plant& plant, const Counts& counts) {
  for (const auto& [name, flows] : counts.flows) {
    out.begin(fmt::format("source_{}", name), "untyped");
    for (const auto& [id, count] : flows) {
      if (plant.has_flow(id))
        out.sample(count, fmt::format(",source={},level=\"{}\"", quote(plant.source_of(id).name),
                                      plant.flows[id].level));
    }
  }
  for (const auto& [name, destinations] : counts.destinations) {
    out.begin(fmt::format("destination_{}", name), "untyped");
    for (const auto& [id, count] : destinations) {
      if (id < plant.destinations.size())
        out.sample(count, ",destination=" + quote(plant.destinations[id].name));
    }
  }
}

// It names only what is in trouble. A line for every destination would hold up the thread that serves takes.
void write_status(Exposition& out, const Plant& plant, ProcessId self, const StatusSnapshot& status) {
  std::array<std::uint64_t, std::size(kLivenessWords)> by_status{};
  std::array<std::uint64_t, std::size(kProtectionWords)> by_protection{};
  std::uint64_t lost_frames = 0;
  out.begin("source_in_trouble", "gauge");
  for (const SourceId id : present(plant.sources)) {
    if (const Presence presence = status.source(id); presence != Presence::present)
      out.sample(1, fmt::format(",source={},status=\"{}\"", quote(plant.sources[id].name), word(presence)));
  }
  out.begin("source_content_alarm", "gauge");
  for (FlowId id = 0; status.has_content_faults() && id < plant.flows.size(); ++id) {
    const ContentFault fault = content_fault(status, id);
    if (fault == ContentFault::none) continue;
    out.sample(1, fmt::format(R"(,source={},level="{}",alarm="{}")", quote(plant.source_of(id).name),
                              plant.flows[id].level, name_of(fault)));
  }
  std::uint64_t lost_twins = 0;
  out.begin("destination_in_trouble", "gauge");
  for (const DestinationId id : present(plant.destinations)) {
    const DestinationStatus destination = status.destination(id);
    ++by_status[static_cast<std::size_t>(destination.status)];
    lost_frames += destination.lost_frames;
    lost_twins += destination.lost_twin ? 1 : 0;
    if (destination.status != Liveness::live && destination.status != Liveness::idle)
      out.sample(1, fmt::format(",destination={},status=\"{}\"", quote(plant.destinations[id].name),
                                word(destination.status)));
    if (destination.status == Liveness::live)
      ++by_protection[static_cast<std::size_t>(destination.protection)];
  }
  std::uint64_t stale = 0;
  for (const ProcessId id : present(plant.processes)) stale += status.process(id).alive ? 0 : 1;

  out.tally("status_destinations", "status", kLivenessWords, by_status);
  out.tally("status_live_destinations", "protection", kProtectionWords, by_protection);
  out.gauge("status_lost_frames", lost_frames);
  out.gauge("status_lost_twins", lost_twins);
  out.gauge("status_failed_third_parties",
            std::ranges::count_if(status.third_parties(), &ThirdParty::failed));
  out.gauge("status_overbooked_links", status.contents().overbooked->size());
  out.gauge("status_stale_processes", stale);
  out.gauge("status_isolated_processes", std::ranges::count_if(present(plant.processes), [&](ProcessId id) {
              return status.is_isolated(id);
            }));
  out.gauge("status_leader", status.process(self).leader ? 1 : 0);
  out.gauge("status_confirmed", status.confirmed() ? 1 : 0);
  out.gauge("status_revision", status.revision());
  write_gateways(out, status);
  write_bookings(out, status);
  write_links(out, link_rows(plant, status.contents().measured));
}

}  // namespace

Counts gather_counts(const ProcessView& process, LocalTime now) {
  Counts counts;
  process.count(
      now, [&](std::string_view name, std::uint64_t count) { counts.totals[std::string(name)] += count; });
  const auto into = [](Counts::ById& table) {
    return [&table](std::string_view name, std::uint32_t id, std::uint64_t count) {
      table[name].emplace_back(id, count);
    };
  };
  if (process.count_flows) process.count_flows(into(counts.flows));
  if (process.count_destinations) process.count_destinations(into(counts.destinations));
  return counts;
}

web::Response write_metrics(const Plant& plant, ProcessId self, const Counts& counts,
                            const StatusSnapshot* status) {
  Exposition out(plant.processes[self]);
  for (const auto& [name, count] : counts.totals) {
    out.begin(name, "untyped");  // a sink is given both running totals and present levels
    out.sample(count);
  }
  write_each(out, plant, counts);
  if (status != nullptr) write_status(out, plant, self, *status);
  return out.finish();
}

}  // namespace fabric::api
