#include "lab/drill/editions.h"

#include <boost/json/serialize.hpp>

#include "control/catalog.h"
#include "host/faults/json_fields.h"
#include "lab/drill/errors.h"
#include "lab/judge/as_built.h"
#include "plant/change.h"
#include "web/api/plant_text.h"

namespace fabric::lab {
namespace {

template <class Row>
void revive(std::vector<Row>& whole, const auto& earlier) {
  for (const std::uint32_t id : present(earlier)) {
    if (whole[id].removed) whole[id] = earlier[id];
  }
}

template <class Table>
void note(std::map<std::uint32_t, Stay>& stays, const Table& before, const Table& after, Nanos at) {
  const Delta rows = delta(before, after);
  for (const std::uint32_t id : rows.added) stays[id].added = at;
  for (const std::uint32_t id : rows.removed) stays[id].removed = at;
}

}  // namespace

Editions::Editions(const Plant& first, const Drill& drill) : first_(first), whole_(first), lasting_(first) {
  for (const EventLine& line : drill.events) placed(line.where, [&] { read(drill, line.json); });
  if (!steps_.empty()) gather();
  for (FlowId id = 0; first.region && id < first.flows.size(); ++id) {
    const Process& node = first.processes[first.flows[id].node];
    if (node.remote && (drill.own_sources || node.region >= drill.regions_played))
      lasting_.flows.edit()[id].input.emplace();  // as in gather
  }
  whole_ = as_built(std::move(whole_));
  lasting_ = as_built(std::move(lasting_));
}

void Editions::read(const Drill& drill, const boost::json::value& event) {
  JsonFields fields(event);
  if (fields.text("kind") != "apply") return;
  const std::string id = required(fields.text("id"), "id");
  const Plant& running = steps_.empty() ? first_ : *steps_.back().plant;
  PlantText text = running.edition.text;
  const auto place_of = [&](const std::string& part) {
    const std::size_t place = text.toml.find(part);
    if (place == std::string::npos) throw std::invalid_argument("the plant file has no such text: " + part);
    return place;
  };
  const auto after = fields.text("after");
  if (const auto erased = fields.text("erase")) {
    const std::string lead = after.value_or("");
    text.toml.erase(place_of(lead + *erased) + lead.size(), erased->size());
  } else if (after) {
    text.toml.insert(place_of(*after) + after->size(), required(fields.text("insert"), "insert"));
  } else {
    text = load_plant(drill.plant_file.parent_path() / required(fields.text("plant"), "plant")).edition.text;
  }
  bodies_[id] = serialize(boost::json::object{
      {"id", id}, {"toml", text.toml}, {"files", api::files_of(text)}, {"force", fields.flag("force")}});
  if (fields.text("expect").value_or("accepted") != "accepted") return;

  const Nanos at = fields.time("at").value_or(0ns);
  if (fields.text("after_sent") || fields.text("after_ack") || (!steps_.empty() && at <= steps_.back().at))
    throw std::invalid_argument("changes to the plant are timed from the start, and listed in order");
  steps_.push_back({id, at, next_edition(running, first_catalog_digest(first_), text, {})});
}

void Editions::gather() {
  const Plant& last = *steps_.back().plant;
  Plant& whole = whole_ = last;
  const auto add = [&](const Plant& earlier) {
    revive(whole.processes, earlier.processes);
    revive(whole.links, earlier.links);
    revive(whole.sources, earlier.sources);
    revive(whole.flows.edit(), earlier.flows);
    revive(whole.destinations.edit(), earlier.destinations);
    whole.replicas.insert(whole.replicas.end(), earlier.replicas.begin(), earlier.replicas.end());
    whole.process_ids.insert(earlier.process_ids.begin(), earlier.process_ids.end());
    whole.source_ids.insert(earlier.source_ids.begin(), earlier.source_ids.end());
    whole.destination_ids.insert(earlier.destination_ids.begin(), earlier.destination_ids.end());
  };
  add(first_);
  for (const Step& step : steps_) add(*step.plant);
  std::ranges::sort(whole.replicas);
  whole.replicas.erase(std::unique(whole.replicas.begin(), whole.replicas.end()), whole.replicas.end());
  for (const SourceId id : present(whole.sources)) {
    for (const FlowId flow : whole.sources[id].flows) whole.flow_sources[flow] = id;
  }
  whole.source_levels = SourceLevels(whole);
  if (whole.destination_ids.size() != whole.destinations.size() ||
      whole.source_ids.size() != whole.sources.size())
    throw std::invalid_argument("a drill cannot replace a source or destination with another of its name");
  for (ProcessId id = 0; id < whole.processes.size(); ++id) {
    whole.processes[id].ports = last.processes[id].ports;
    whole.processes[id].flows.clear();
    whole.processes[id].destinations.clear();
  }
  for (const FlowId id : present(whole.flows)) whole.processes[whole.flows[id].node].flows.push_back(id);
  for (const DestinationId id : present(whole.destinations)) {
    for (const ProcessId node : whole.destinations[id].nodes())
      whole.processes[node].destinations.push_back(id);
  }
  for (const DestinationId id : present(first_.destinations))
    whole.destinations.edit()[id].first_route = first_.destinations[id].first_route;
  // The judge starts from each one's first link offset, and learns of changes from the plant's answers.
  for (Destination& destination : whole.destinations.edit()) {
    destination.link_offset = destination.times().offset_of(FrameNumber{});
    destination.offset_changes = {};
  }

  Plant& lasting = lasting_;
  const auto leaves = [&](ProcessId id) { return last.processes[id].removed; };
  if (!std::ranges::all_of(lasting.replicas, leaves)) std::erase_if(lasting.replicas, leaves);
  std::erase_if(lasting.destinations.edit(),
                [&](const Destination& each) { return !last.destination_ids.contains(each.name); });
  for (const FlowId id : delta(first_.flows, last.flows).removed)
    lasting.flows.edit()[id].input.emplace();  // traffic takes no foreign flow
}

const Plant* Editions::made_by(const std::string& id) const {
  const auto step = std::ranges::find(steps_, id, &Step::id);
  return step == steps_.end() ? nullptr : step->plant.get();
}

void Editions::note_stays(JudgeOptions& options) const {
  const Plant* before = &first_;
  for (const Step& step : steps_) {
    note(options.process_stays, before->processes, step.plant->processes, step.at);
    note(options.destination_stays, before->destinations, step.plant->destinations, step.at);
    note(options.link_stays, before->links, step.plant->links, step.at);
    before = step.plant.get();
  }
}

}  // namespace fabric::lab
