#include <fmt/format.h>

#include "plant/describe.h"
#include "plant/fallbacks.h"
#include "registry/diagnosis/inputs.h"
#include "registry/diagnosis/scene.h"
#include "registry/diagnosis/timing.h"

namespace fabric::diagnosis {
namespace {

using registry::Event;
using registry::kFirstContact;
using registry::Topic;

constexpr std::int64_t kWideBoundNs = 8'000;  // two narrower ones always play together
constexpr std::size_t kMaxHappenings = 30;

struct Teller {
  std::string marked(const Observation& seen) const {
    return fmt::format("{} was marked ({})", plant.destinations[destination].levels[seen.marked_level].name,
                       describe(seen.mark));
  }

  std::string of_destination(Topic topic, const Event& event) const {
    constexpr std::string_view kPlaneCounts[] = {"no plane", "one path", "both planes"};
    switch (topic) {
      case Topic::mark:
        if (event.seen->mark != Mark::none) return marked(*event.seen);
        if (event.seen->standin.rank != 0)
          return fmt::format(
              "it played the fallback \"{}\"",
              fallback_name(plant, {event.seen->standin.flows.data(), event.seen->standin.flows.size()}));
        if (event.was->standin.rank != 0) return "it was back on its route";
        return event.was->mark == Mark::none ? "" : "the output was clean again";
      case Topic::blemish:
        if (event.seen->mark == Mark::none) return fmt::format("{} frames had been skipped", event.after);
        if (event.seen->standin.rank != 0)
          return fmt::format("{} frames had been of a fallback", event.after);
        return fmt::format("{} in {} frames of the {} before", marked(*event.seen), event.after,
                           describe_ms(Nanos{epoch_ns(event.time) - event.before}));
      case Topic::plane:
        if (event.was->protection == event.seen->protection) return {};
        return fmt::format("it was fed by {}", kPlaneCounts[static_cast<int>(event.seen->protection)]);
      case Topic::miss:
        if (event.after == 0)
          return fmt::format("its take in salvo \"{}\" failed: {}", *event.text, *event.cause);
        return fmt::format("its take in salvo \"{}\" missed, and was given a new frame{}{}", *event.text,
                           event.cause->empty() ? "" : ": ", *event.cause);
      default:
        return "it was " + *event.text;
    }
  }

  std::string tell(Topic topic, const Event& event) const {
    if (topic <= Topic::lock) return event.id == destination ? of_destination(topic, event) : "";
    const bool on = event.after != 0;
    if (topic == Topic::link) {
      return links.contains(event.id)
                 ? fmt::format("the link {} {}", describe_link(plant, event.id), on ? "came up" : "went down")
                 : "";
    }
    if (topic == Topic::length)
      return links.contains(event.id / 2) ? describe_length(plant, event.id, Nanos{event.after}) : "";
    if (topic == Topic::jitter || topic == Topic::loss || topic == Topic::rate)
      return {};  // findings give these
    if (topic == Topic::input) {
      const InputTrouble trouble = InputTrouble::unpack(event.after);
      const bool news =
          trouble.fault != InputFault::none && trouble.fault != InputTrouble::unpack(event.before).fault;
      return news && uses_flow(route, event.id) ? explain_input(plant, event.id, trouble).cause : "";
    }
    if (topic == Topic::flow) {
      return !uses_flow(route, event.id)
                 ? ""
                 : describe_flow(plant, event.id) + (on ? " came back" : " went absent");
    }
    if (topic == Topic::unheard || !processes.contains(event.id)) return {};
    const std::string& name = plant.processes[event.id].name;
    if (topic == Topic::clock) {
      if (std::max(event.before, event.after) < kWideBoundNs) return {};
      return fmt::format("the clock of \"{}\" was {}", name, describe_bound(event.after));
    }
    if (topic == Topic::late_capture)
      return fmt::format("\"{}\" began to capture {} late", name, describe_ms(Nanos{event.after}));
    if (topic == Topic::early_output)
      return fmt::format("\"{}\" began to output {} early", name, describe_ms(Nanos{event.after}));
    if (topic == Topic::drain) return fmt::format("\"{}\" was {}", name, on ? "drained" : "undrained");
    return fmt::format("\"{}\" {}", name, on ? "was heard from" : "had fallen silent");
  }

  const Plant& plant;
  DestinationId destination;
  std::span<const FlowId> route;
  std::set<LinkId> links;
  std::set<ProcessId> processes;
};

}  // namespace

std::vector<Happening> happenings(const Plant& plant, const registry::Annals& annals, const Scene& scene,
                                  DestinationId destination, std::span<const FlowId> route, PlantTime time) {
  Teller teller{plant, destination, route, scene.links_of(route)};
  for (LinkId link : teller.links) teller.processes.insert({plant.links[link].a, plant.links[link].b});

  std::vector<Happening> told;
  for (std::size_t topic = 0; topic < registry::kTopics; ++topic) {
    const registry::Annals::Events& events = annals.events[topic];
    for (std::size_t at = events.first(); at < events.end(); ++at) {
      if (events[at].time < time - timing::kHappenedBefore || events[at].time > time + timing::kHappenedAfter)
        continue;
      if (Topic(topic) == Topic::process && events[at].time < annals.complete_from + kFirstContact) continue;
      std::string text = teller.tell(static_cast<Topic>(topic), events[at]);
      if (!text.empty()) told.push_back({events[at].time, std::move(text)});
    }
  }
  std::ranges::stable_sort(told, {},
                           [&](const Happening& each) { return std::chrono::abs(each.time - time); });
  told.resize(std::min(told.size(), kMaxHappenings));
  std::ranges::stable_sort(told, {}, &Happening::time);
  return told;
}

}  // namespace fabric::diagnosis
