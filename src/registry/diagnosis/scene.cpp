#include "registry/diagnosis/scene.h"

#include <fmt/format.h>

#include "plant/describe.h"
#include "plant/offset_need.h"
#include "plant/readiness.h"
#include "plant/region.h"
#include "plant/timing.h"
#include "registry/diagnosis/inputs.h"
#include "registry/diagnosis/timing.h"

namespace fabric::diagnosis {
namespace {

using registry::Topic;

}  // namespace

std::string describe_bound(std::int64_t nanoseconds) {
  if (nanoseconds >= kNanosPerSecond) return "not known";
  return fmt::format("within about {:.1f} us",
                     static_cast<double>(std::max<std::int64_t>(nanoseconds, 2'000)) / 1e3);
}

std::string describe_length(const Plant& plant, std::size_t way, Nanos excess) {
  const Link& link = plant.links[way / 2];
  const bool forward = way % 2 == 0;
  const Nanos stated = (forward ? link.a_to_b : link.b_to_a).steady;
  return fmt::format("the link {} measures {} toward \"{}\", and the plant file states {}",
                     describe_link(plant, way / 2), describe_ms(std::max(stated + excess, 0ns)),
                     plant.processes[forward ? link.b : link.a].name, describe_ms(stated));
}

Scene::Scene(const Plant& plant, const registry::Annals& annals, const Destination& destination,
             PlantTime time)
    : plant_(plant),
      destination_(destination),
      whole_(plant),
      paths_(plant),
      heard_(annals.values_at(Topic::process, time)),
      drained_(annals.values_at(Topic::drain, time)),
      bounds_(annals.values_at(Topic::clock, time)),
      sent_(annals.values_at(Topic::flow, time)),
      inputs_(annals.values_at(Topic::input, time + timing::kInputReportLag)) {
  const std::vector<std::int64_t> up = annals.values_at(Topic::link, time);
  for (LinkId link = 0; link < up.size(); ++link) paths_.set_link_up(link, up[link] != 0);
  for (ProcessId id = 0; id < drained_.size(); ++id) paths_.set_drained(id, drained_[id] != 0);
  const std::vector<std::int64_t> lengths = annals.values_at(Topic::length, time);
  // These change often on a noisy network, and an answer can do without them.
  const auto if_known = [&](Topic topic) {
    return annals.has_forgotten(topic, time) ? std::vector<std::int64_t>(lengths.size())
                                             : annals.values_at(topic, time);
  };
  const std::vector<std::int64_t> jitters = if_known(Topic::jitter);
  const std::vector<std::int64_t> lost = if_known(Topic::loss);
  const std::vector<std::int64_t> rates = if_known(Topic::rate);
  for (std::size_t way = 0; way < lengths.size(); ++way) {
    paths_.set_figures(way, {.deviation = Nanos{lengths[way] + lengths[way ^ 1U]} / 2,
                             .excess = Nanos{lengths[way]},
                             .jitter = Nanos{jitters[way]},
                             .loss_ppm = static_cast<std::int32_t>(lost[way]),
                             .rate = rates[way]});
  }
  const std::vector<std::int64_t> late = annals.values_at(Topic::late_capture, time);
  const std::vector<std::int64_t> early = annals.values_at(Topic::early_output, time);
  for (ProcessId id = 0; id < late.size(); ++id) paths_.set_lean(id, {Nanos{late[id]}, Nanos{early[id]}});
}

bool Scene::is_cut_off(ProcessId process) const {
  return std::ranges::none_of(plant_.processes[process].ports,
                              [&](const Port& port) { return paths_.link_up(port.link); });
}

Finding Scene::silent(ProcessId node) const {
  if (is_cut_off(node)) {
    return {.hop = name(node),
            .cause = fmt::format("node \"{}\" has stopped, or all of its links are down", name(node)),
            .remedy = fmt::format(
                "start \"{}\" again, or mend its links; if it runs, it plays on with what reaches it",
                name(node))};
  }
  return {.hop = name(node),
          .cause = fmt::format("node \"{}\" does not report to the registry", name(node)),
          .remedy = fmt::format("check that \"{}\" runs from the same plant file, and can reach the replicas",
                                name(node))};
}

std::optional<Finding> Scene::break_in(FlowId flow, Plane plane) const {
  if (!destination_.planes.has(plane) || !paths_.path(destination_.node, flow, plane).empty())
    return std::nullopt;
  for (const Port& port : whole_.path(destination_.node, flow, plane)) {
    const std::string& peer = name(port.peer);
    const bool router = plant_.processes[port.peer].role == Role::router;
    const auto finding = [&](const std::string& hop, const std::string& cause, std::string remedy) {
      return Finding{.hop = hop,
                     .cause = fmt::format("the {} plane has no path: {}", name_of(plane), cause),
                     .remedy = std::move(remedy)};
    };
    if (router && drained_[port.peer] != 0)
      return finding(peer, fmt::format("router \"{}\" is drained", peer),
                     "when its maintenance is over: fabric undrain " + peer);
    if (paths_.link_up(port.link)) continue;
    if (is_cut_off(port.peer)) {
      return finding(peer, fmt::format("\"{}\" has stopped, or all of its links are down", peer),
                     fmt::format("start \"{}\" again, or mend its links", peer));
    }
    const std::string link = describe_link(plant_, port.link);
    return finding(link, fmt::format("the link {} is down", link),
                   "mend that link; flows return to it by themselves");
  }
  return std::nullopt;
}

std::vector<Finding> Scene::obstacles(FlowId flow) const {
  const Flow& spec = plant_.flows[flow];
  // Another region's node reports only there, so all that can be seen of it is the way from it.
  const bool reports_here = !plant_.processes[spec.node].remote;
  if (reports_here && !heard(spec.node)) return {silent(spec.node)};
  if (const InputTrouble trouble = input_trouble(flow); sent_[flow] == 0 && stops_playing(trouble.fault))
    return {explain_input(plant_, flow, trouble)};
  if (reports_here && sent_[flow] == 0) {
    return {{.hop = name(spec.node),
             .cause = fmt::format("source \"{}\" is absent: no signal comes into node \"{}\"",
                                  plant_.source_of(flow).name, name(spec.node)),
             .remedy = "restore the signal, or take another source"}};
  }
  std::vector<Finding> findings;
  for (const Plane plane : kPlanes) {
    if (auto broken = break_in(flow, plane)) findings.push_back(std::move(*broken));
  }
  const Transits ways = transits(plant_, paths_, destination_, flow);
  if (!ways.fastest()) return findings;
  const std::optional<Need> unmet = readiness(plant_, destination_, {&ways, 1}).unmet;
  if (!unmet) return {};
  findings.push_back(too_late(*unmet));
  return findings;
}

// The plant file shows none of what is measured, so the link that differs most from it is named.
Finding Scene::too_late(const Need& need) const {
  const Nanos enough = std::chrono::ceil<std::chrono::milliseconds>(need.link_offset);
  Finding finding{
      .cause = describe_late(plant_, need, destination_),
      .remedy = fmt::format("mend the shorter path, or raise the destination's link_offset to {} or more",
                            describe_ms(enough))};
  const std::vector<Port> path = paths_.path(destination_.node, need.flow, need.plane);
  // A hop that seems longer than its round trip only shows that a clock is out.
  const auto excess = [&](const Port& port) {
    return std::min(paths_.figures_in(port).excess, 2 * port.deviation);
  };
  const auto longest = std::ranges::max_element(path, {}, excess);
  if (longest != path.end() && excess(*longest) > 0ns) {
    finding.hop = describe_link(plant_, longest->link);
    finding.cause += "; " + describe_length(plant_, paths_.way_in(*longest), excess(*longest));
  }
  if (need.lean == 0ns) return finding;
  const ProcessId source = plant_.flows[need.flow].node;
  const bool at_source = paths_.lean(source).captures_late > paths_.lean(destination_.node).outputs_early;
  finding.clock = name(at_source ? source : destination_.node);
  finding.remedy = fmt::format(
      "raise the destination's link_offset to {} or more; or make the clock of \"{}\" surer: state the "
      "latency "
      "and max_asymmetry of each long link, or use host clocks",
      describe_ms(enough), finding.clock);
  return finding;
}

InputTrouble Scene::input_trouble(FlowId flow) const {
  return heard(plant_.flows[flow].node) ? InputTrouble::unpack(inputs_[whole_flow(flow)]) : InputTrouble{};
}

Finding Scene::losses(FlowId flow) const {
  if (const InputTrouble trouble = input_trouble(flow); costs_frames(trouble.fault))
    return explain_input(plant_, flow, trouble);
  Finding finding{.cause = "packets were lost or late",
                  .remedy =
                      "see which process counts late or dropped packets in /metrics; relieve that machine or "
                      "link, or raise the destination's link_offset"};
  std::vector<std::string> ways;
  for (const Plane plane : kPlanes) {
    std::string way = name(destination_.node);
    const std::vector<Port> path = paths_.path(destination_.node, flow, plane);
    if (path.empty() || !destination_.planes.has(plane)) continue;
    for (const Port& port : path) way.insert(0, name(port.peer) + " > ");
    ways.push_back(fmt::format("{}: {}", name_of(plane), way));
  }
  if (const ProcessId node = plant_.flows[flow].node; plant_.processes[node].remote) {
    finding.cause +=
        fmt::format(R"(, or never sent: this region cannot see into "{}")", region_of(plant_, node));
    finding.remedy.insert(0, "see `fabric status --sources`; if the source is present, ");
  } else if (!ways.empty()) {
    finding.cause += fmt::format(", though the source sends and a path is up ({})", fmt::join(ways, "; "));
  }
  const std::optional<Finding> link = worst_link(flow);
  if (!link) return finding;
  return {.hop = link->hop, .cause = finding.cause + "; " + link->cause, .remedy = link->remedy};
}

std::optional<Finding> Scene::worst_link(FlowId flow) const {
  std::vector<Port> ports;
  for (const Plane plane : kPlanes) {
    if (destination_.planes.has(plane))
      std::ranges::copy(paths_.path(destination_.node, flow, plane), std::back_inserter(ports));
  }
  const auto worst = std::ranges::max_element(ports, {}, [&](const Port& port) {
    const WayFigures& way = paths_.figures_in(port);
    return std::tuple(way.rate > 0, way.loss_ppm, way.jitter);
  });
  if (worst == ports.end()) return std::nullopt;
  const WayFigures& way = paths_.figures_in(*worst);
  std::vector<std::string> faults;
  if (way.rate > 0)
    faults.push_back(fmt::format("is full at {:g} Mbit/s", static_cast<double>(way.rate) / 1e6));
  if (way.loss_ppm > 0) faults.push_back(fmt::format("loses about {:.3g}%", way.loss() * 100));
  if (way.jitter > 0ns) faults.push_back("jitters by " + describe_ms(way.jitter));
  if (faults.empty()) return std::nullopt;
  const std::string link = describe_link(plant_, worst->link);
  Finding finding{.hop = link,
                  .cause = fmt::format("on the way from \"{}\", the link {} {}", name(worst->peer), link,
                                       fmt::join(faults, " and ")),
                  .remedy = "mend that link, or raise the destination's link_offset"};
  const Nanos need =
      OffsetNeeds(plant_, paths_.measurements(), {}).of_route(destination_, {&flow, 1}).link_offset;
  if (2 * need <= destination_.link_offset)
    finding.remedy = "mend that link, and look for a host that stalls, since the link offset is ample";
  if (way.rate > 0) finding.remedy = "take routes off that link, and state its real capacity";
  return finding;
}

Finding Scene::clocks(FlowId flow, std::span<const FlowId> route, Mark mark) const {
  const ProcessId own = plant_.flows[flow].node;
  const auto other_flow = std::ranges::find_if(
      route, [&](FlowId each) { return is_flow(each) && plant_.flows[each].node != own; });
  const ProcessId other = other_flow == route.end() ? own : plant_.flows[*other_flow].node;
  const std::string& wider = name(bounds_[other] > bounds_[own] ? other : own);
  const std::string why = mark == Mark::clock_unconfirmed
                              ? "one of them was not confirmed in time, as after a step or a lost link"
                          : destination_.tolerance > 0ns ? "together they exceed the destination's tolerance"
                                                         : "together they do not prove one sample (20.8 us)";
  return {.clock = wider,
          .cause = fmt::format(
              R"(it comes from the clock of "{}" ({}) and the rest from that of "{}" ({}), and {})",
              name(own), describe_bound(bounds_[own]), name(other), describe_bound(bounds_[other]), why),
          .remedy = fmt::format(
              "take every level from one node, or mend the clock of \"{}\": look at its "
              "links' state, jitter and max_asymmetry, and run `fabric measure` on one that was recabled",
              wider)};
}

std::vector<Finding> Scene::weaknesses(FlowId flow) const {
  std::vector<Finding> findings;
  std::set<ProcessId> passed;
  for (const Plane plane : kPlanes) {
    if (auto broken = break_in(flow, plane)) return {std::move(*broken)};
    if (!destination_.planes.has(plane) || whole_.path(destination_.node, flow, plane).empty()) {
      if (plant_.flows[flow].node == destination_.node) return {};
      return {{.cause = fmt::format("the plant file gives it no path in the {} plane", name_of(plane)),
               .remedy = "add one, if it must survive the loss of a router or link"}};
    }
    for (const Port& port : paths_.path(destination_.node, flow, plane)) {
      if (passed.insert(port.peer).second || plant_.processes[port.peer].role != Role::router) continue;
      findings.push_back({.hop = name(port.peer),
                          .cause = fmt::format("both planes pass through router \"{}\"", name(port.peer)),
                          .remedy = "give one plane a way around it; `fabric check` lists such points"});
    }
    Transits alone = transits(plant_, paths_, destination_, flow);
    alone.in_plane[1 - static_cast<int>(plane)].reset();
    if (const auto unmet = readiness(plant_, destination_, {&alone, 1}).unmet)
      findings.push_back(too_late(*unmet));
  }
  return findings;
}

std::set<LinkId> Scene::links_of(std::span<const FlowId> route) const {
  std::set<LinkId> links;
  for (const Port& port : plant_.processes[destination_.node].ports) {
    if (!plant_.links[port.link].removed) links.insert(port.link);
  }
  for (FlowId flow : route) {
    if (!is_flow(flow)) continue;
    for (const Plane plane : kPlanes) {
      for (const Paths* paths : {&whole_, &paths_}) {
        for (const Port& port : paths->path(destination_.node, flow, plane)) links.insert(port.link);
      }
    }
  }
  return links;
}

}  // namespace fabric::diagnosis
