#include "host/faults/fault.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <limits>
#include <span>

#include "host/faults/json_fields.h"

namespace fabric {
namespace {

constexpr std::string_view kKindNames[] = {"link_cut",       "link_impair", "partition",   "control_delay",
                                           "control_replay", "direct_cut",  "down",        "clock_step",
                                           "clock_rate",     "clock_rank",  "host_step",   "host_unsync",
                                           "disk_slow",      "disk_full",   "essence_loss"};
constexpr std::int64_t kLargest = std::numeric_limits<std::int64_t>::max();
constexpr double kLeastShare = 0.0001;
constexpr double kLargestPpm = 1000;

bool on_traffic(FaultKind kind) { return kind < FaultKind::down; }

bool is_step(FaultKind kind) { return kind == FaultKind::clock_step || kind == FaultKind::host_step; }

bool has_amount(FaultKind kind) {
  return kind == FaultKind::control_delay || kind == FaultKind::control_replay || is_step(kind) ||
         kind == FaultKind::disk_slow;
}

FaultKind kind_named(const std::string& name) {
  const auto* found = std::ranges::find(kKindNames, name);
  if (found == std::end(kKindNames)) {
    throw std::invalid_argument(
        fmt::format("unknown kind \"{}\": the faults are {}", name, fmt::join(kKindNames, ", ")));
  }
  return static_cast<FaultKind>(found - kKindNames);
}

// Each name is a source, or SOURCE/LEVEL.
std::vector<FlowId> read_flows(const Plant& plant, JsonFields& fields) {
  std::vector<FlowId> flows;
  for (const auto& name : fields.names("target")) {
    const std::size_t before = flows.size();
    for (const Source& source : plant.sources) {
      for (const FlowId id : source.flows) {
        if (name == source.name || name == source.name + "/" + plant.flows[id].level) flows.push_back(id);
      }
    }
    if (flows.size() == before) throw std::invalid_argument(fmt::format("no flow matches \"{}\"", name));
  }
  return flows;
}

Impairment read_impairment(JsonFields& fields) {
  return {.delay = fields.time("delay").value_or(0ns),
          .jitter = fields.time("jitter").value_or(0ns),
          .loss = fields.number("loss", 0, 1).value_or(0),
          .reorder = fields.number("reorder", 0, 1).value_or(0),
          .clump = fields.time("clump").value_or(0ns)};
}

void read_subjects(const Plant& plant, JsonFields& fields, Fault& fault) {
  if (fault.kind == FaultKind::essence_loss) {
    fault.flows = read_flows(plant, fields);
    for (const FlowId flow : fault.flows) fault.targets.push_back(plant.flows[flow].node);
  } else {
    fault.targets = fields.processes("target", plant);
  }
  if (fault.targets.empty()) throw std::invalid_argument("\"target\" is missing");
  if (!on_traffic(fault.kind)) return;
  fault.peers = fields.processes("peer", plant);
  fault.one_way = fields.flag("one_way");

  const auto covered = [&](const Link& link) {
    return fault.covers(link.a, link.b) || fault.covers(link.b, link.a);
  };
  if (fault.kind <= FaultKind::link_impair && std::ranges::none_of(plant.links, covered)) {
    throw std::invalid_argument("no link joins \"target\" and \"peer\"");
  }
}

boost::json::array process_names(const Plant& plant, const std::vector<ProcessId>& ids) {
  boost::json::array names;
  for (const ProcessId id : ids) names.emplace_back(plant.processes[id].name);
  return names;
}

boost::json::array flow_names(const Plant& plant, const std::vector<FlowId>& ids) {
  boost::json::array names;
  for (const FlowId id : ids) {
    names.emplace_back(plant.source_of(id).name + "/" + plant.flows[id].level);
  }
  return names;
}

}  // namespace

bool Fault::aims_at(ProcessId process) const { return std::ranges::find(targets, process) != targets.end(); }

bool Fault::covers(ProcessId from, ProcessId to) const {
  const auto is_peer = [this](ProcessId process) {
    return peers.empty() ? !aims_at(process) : std::ranges::find(peers, process) != peers.end();
  };
  return (aims_at(from) && is_peer(to)) || (!one_way && aims_at(to) && is_peer(from));
}

std::string_view name_of(FaultKind kind) { return kKindNames[static_cast<std::size_t>(kind)]; }

Fault fault_from_json(const Plant& plant, const boost::json::value& json, TrueTime now) {
  JsonFields fields(json);
  Fault fault;
  fault.kind = kind_named(required(fields.text("kind"), "kind"));
  fault.id = fields.integer("id", 0, kLargest).value_or(0);
  fault.start = TrueTime{Nanos{fields.integer("start_ns", 0, kLargest / 2).value_or(epoch_ns(now))}};
  if (const auto duration = fields.time("duration")) fault.end = fault.start + *duration;
  read_subjects(plant, fields, fault);

  if (has_amount(fault.kind)) {
    fault.amount = required(fields.time("amount", is_step(fault.kind)), "amount_ms");
  } else if (fault.kind == FaultKind::link_impair) {
    fault.impairment = read_impairment(fields);
    const auto share = fields.number("capacity_share", kLeastShare, 1);
    fault.queue = fields.flag("queue") || share;
    fault.capacity_share = share.value_or(1);
  } else if (fault.kind == FaultKind::partition) {
    fault.control_only = fields.flag("control_only");
  } else if (fault.kind == FaultKind::clock_rate) {
    fault.ppm = required(fields.number("ppm", -kLargestPpm, kLargestPpm), "ppm");
  } else if (fault.kind == FaultKind::clock_rank) {
    fault.priority = required(fields.integer("priority", 0, 255), "priority");
    fault.insist = fields.flag("insist");
  }
  fields.refuse_unread();
  return fault;
}

std::vector<Fault> parse_faults(const Plant& plant, std::string_view body, TrueTime now) {
  const auto json = parse_json(body);
  std::vector<Fault> faults;
  for (const auto& one : json.is_array() ? std::span{json.get_array()} : std::span{&json, 1}) {
    faults.push_back(fault_from_json(plant, one, now));
  }
  return faults;
}

boost::json::value to_json(const Plant& plant, const Fault& fault) {
  boost::json::object json{
      {"kind", name_of(fault.kind)}, {"id", fault.id}, {"start_ns", epoch_ns(fault.start)}};
  if (fault.end != TrueTime::max()) json["duration_ns"] = (fault.end - fault.start).count();
  json["target"] = fault.flows.empty() ? process_names(plant, fault.targets) : flow_names(plant, fault.flows);
  if (!fault.peers.empty()) json["peer"] = process_names(plant, fault.peers);
  if (fault.one_way) json["one_way"] = true;
  if (fault.control_only) json["control_only"] = true;
  if (has_amount(fault.kind)) json["amount_ns"] = fault.amount.count();
  if (fault.kind == FaultKind::clock_rate) json["ppm"] = fault.ppm;
  if (fault.kind == FaultKind::clock_rank)
    json.insert({{"priority", fault.priority}, {"insist", fault.insist}});
  if (fault.kind == FaultKind::link_impair) {
    const Impairment& impairment = fault.impairment;
    json.insert({{"delay_ns", impairment.delay.count()},
                 {"jitter_ns", impairment.jitter.count()},
                 {"loss", impairment.loss},
                 {"reorder", impairment.reorder},
                 {"clump_ns", impairment.clump.count()}});
    if (fault.queue) json.insert({{"queue", true}, {"capacity_share", fault.capacity_share}});
  }
  return json;
}

}  // namespace fabric
