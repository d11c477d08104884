#include "web/api/metrics.h"

#include <fmt/core.h>

#include "web/api/json_text.h"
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

void write_status(Exposition& out, const Plant& plant, ProcessId self, const StatusSnapshot& status) {
  std::array<std::uint64_t, std::size(kLivenessWords)> by_status{};
  std::array<std::uint64_t, std::size(kProtectionWords)> by_protection{};
  std::uint64_t lost_frames = 0;
  for (const DestinationId id : present(plant.destinations)) {
    const DestinationStatus destination = status.destination(id);
    ++by_status[static_cast<std::size_t>(destination.status)];
    lost_frames += destination.lost_frames;
    if (destination.status == Liveness::live)
      ++by_protection[static_cast<std::size_t>(destination.protection)];
  }
  std::uint64_t stale = 0;
  for (const ProcessId id : present(plant.processes)) stale += status.process(id).alive ? 0 : 1;

  out.tally("status_destinations", "status", kLivenessWords, by_status);
  out.tally("status_live_destinations", "protection", kProtectionWords, by_protection);
  out.gauge("status_lost_frames", lost_frames);
  out.gauge("status_failed_third_parties",
            std::ranges::count_if(status.third_parties(), &ThirdParty::failed));
  out.gauge("status_overbooked_links", status.contents().overbooked->size());
  out.gauge("status_stale_processes", stale);
  out.gauge("status_leader", status.process(self).leader ? 1 : 0);
  out.gauge("status_confirmed", status.confirmed() ? 1 : 0);
  out.gauge("status_revision", status.revision());
}

}  // namespace

Counts gather_counts(const ProcessView& process, LocalTime now) {
  Counts counts;
  process.count(now, [&](std::string_view name, std::uint64_t count) { counts[std::string(name)] += count; });
  return counts;
}

web::Response write_metrics(const Plant& plant, ProcessId self, const Counts& counts,
                            const StatusSnapshot* status) {
  Exposition out(plant.processes[self]);
  for (const auto& [name, count] : counts) {
    out.begin(name, "untyped");  // a sink is given both running totals and present levels
    out.sample(count);
  }
  if (status != nullptr) write_status(out, plant, self, *status);
  return out.finish();
}

}  // namespace fabric::api
