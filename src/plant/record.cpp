#include "plant/record.h"

#include <fmt/format.h>

#include <boost/crc.hpp>

#include "plant/edition.pb.h"
#include "plant/link_offsets.h"
#include "plant/renumber.h"

namespace fabric {
namespace {

using Record = pb::EditionRecord;

void require(bool sound) {
  if (!sound) throw PlantError("the record of the plant's edition is damaged");
}

Record parsed_or_empty(std::string_view bytes) {
  Record record;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) record.Clear();
  return record;
}

void write_ids(const Numbering::Ids& ids, Record::Ids& out) {
  out.set_rows(ids.rows);
  for (std::size_t at = 0, end = 0; at < ids.of.size(); at = end) {
    for (end = at + 1; end < ids.of.size() && ids.of[end] == ids.of[end - 1] + 1;) ++end;
    out.add_firsts(ids.of[at]);
    out.add_lengths(end - at);
  }
}

Numbering::Ids read_ids(const Record::Ids& runs, std::size_t most) {
  require(runs.rows() <= most && runs.firsts_size() == runs.lengths_size());
  Numbering::Ids ids{.rows = runs.rows()};
  std::vector<bool> used(ids.rows);
  for (int run = 0; run < runs.firsts_size(); ++run) {
    for (std::uint32_t id = runs.firsts(run), left = runs.lengths(run); left > 0; ++id, --left) {
      require(id < ids.rows && !used[id]);
      used[id] = true;
      ids.of.push_back(id);
    }
  }
  return ids;
}

std::vector<std::uint32_t> read_port_offsets(const Record& record) {
  require(std::ranges::all_of(record.port_offsets(), [](std::uint32_t offset) { return offset < 65'536; }));
  return {record.port_offsets().begin(), record.port_offsets().end()};
}

// It follows a record's own bytes, which must stay as they were written, since the log knows it by those.
std::string ports_trailer(const std::vector<std::uint32_t>& offsets) {
  Record ports;
  ports.mutable_port_offsets()->Assign(offsets.begin(), offsets.end());
  return ports.SerializeAsString();
}

Record with_text(const PlantText& text) {
  Record record;
  record.set_file_name(text.file_name);
  record.set_toml(text.toml);
  record.set_region(text.region);
  for (const auto& [name, content] : text.files) {
    Record::File& file = *record.add_files();
    file.set_name(name);
    file.set_content(content);
  }
  return record;
}

std::vector<bool> kept(const Numbering::Ids& ids) {
  std::vector<bool> kept(ids.rows);
  for (const std::uint32_t id : ids.of) kept[id] = true;
  return kept;
}

void write_remains(const Plant& running, const Numbering& numbering, Record& record) {
  const std::vector<bool> links = kept(numbering.links);
  for (LinkId id = 0; id < running.links.size(); ++id) {
    if (links[id]) continue;
    Record::RemovedLink& link = *record.add_removed_links();
    link.set_id(id);
    link.set_a(running.links[id].a);
    link.set_b(running.links[id].b);
  }
  const std::vector<bool> processes = kept(numbering.processes);
  for (ProcessId id = 0; id < running.processes.size(); ++id) {
    if (!processes[id] && running.processes[id].remote) record.add_removed_remote(id);
  }
  std::map<DestinationId, Vacancy> vacancies = running.edition.vacancies;
  const std::vector<bool> destinations = kept(numbering.destinations);
  for (DestinationId id = 0; id < record.first_destinations(); ++id) {
    const Destination& destination = running.destinations[id];
    if (destinations[id] || destination.removed) continue;
    Vacancy& vacancy = vacancies[id] = {.node = destination.node, .twin = destination.twin};
    for (const Level& level : destination.levels)
      vacancy.frame_bytes.push_back(level.format.max_frame_bytes());
  }
  for (const auto& [id, vacancy] : vacancies) {
    Record::Vacancy& out = *record.add_vacancies();
    out.set_destination(id);
    out.set_node(vacancy.node);
    if (vacancy.twin) out.set_twin(*vacancy.twin);
    out.mutable_frame_bytes()->Assign(vacancy.frame_bytes.begin(), vacancy.frame_bytes.end());
  }
}

Numbering read_numbering(const Record& record) {
  return {read_ids(record.processes(), kMaxProcesses),
          read_ids(record.links(), kMaxProcesses * kMaxPorts / 2), read_ids(record.sources(), kMaxFlows),
          read_ids(record.flows(), kMaxFlows), read_ids(record.destinations(), kMaxFlows)};
}

std::shared_ptr<Plant> owning_itself(Plant plant, std::string record) {
  auto owned = std::make_shared<Plant>(std::move(plant));
  owned->edition.record = std::move(record);
  owned->edition.owner = owned;
  return owned;
}

Plant later_edition(const Record& record, const Numbering& ids, Plant file) {
  require(file.processes.size() == ids.processes.of.size() && file.links.size() == ids.links.of.size() &&
          file.sources.size() == ids.sources.of.size() && file.flows.size() == ids.flows.of.size() &&
          file.destinations.size() == ids.destinations.of.size() &&
          (ids.flows.rows > file.flows.size()) == (ids.sources.rows > file.sources.size()));
  RemovedLinks removed;
  for (const Record::RemovedLink& link : record.removed_links()) {
    require(link.id() < ids.links.rows && std::max(link.a(), link.b()) < ids.processes.rows);
    removed[link.id()] = {link.a(), link.b()};
  }
  require(removed.size() + file.links.size() == ids.links.rows);

  Plant plant = renumber(std::move(file), ids, removed);
  require(read_offsets(record, plant));
  for (const ProcessId id : record.removed_remote()) {
    require(plant.region && id < plant.processes.size() && plant.processes[id].removed);
    plant.processes[id].remote = true;
  }
  Edition& edition = plant.edition;
  edition.digests.assign(record.digests().begin(), record.digests().end());
  edition.first = {record.first_processes(), record.first_links(), record.first_flows(),
                   record.first_destinations()};
  edition.first_catalog = record.first_catalog();
  edition.first_fingerprint = record.first_fingerprint();
  edition.made = PlantTime{Nanos{record.made()}};
  for (const Record::Vacancy& vacancy : record.vacancies()) {
    edition.vacancies[vacancy.destination()] = {vacancy.node(),
                                                {vacancy.frame_bytes().begin(), vacancy.frame_bytes().end()}};
    if (vacancy.has_twin()) edition.vacancies[vacancy.destination()].twin = vacancy.twin();
  }
  return plant;
}

}  // namespace

std::shared_ptr<Plant> make_edition(const Plant& running, std::uint64_t first_catalog, Plant file,
                                    const Numbering& numbering, PlantTime made, const AskedOffsets& asked) {
  const Edition& edition = running.edition;
  Record record = with_text(file.edition.text);
  record.mutable_digests()->Assign(edition.digests.begin(), edition.digests.end());
  record.add_digests(file.edition.digests.back());
  record.set_name(running.name);
  record.set_made(epoch_ns(made));
  write_ids(numbering.processes, *record.mutable_processes());
  write_ids(numbering.links, *record.mutable_links());
  write_ids(numbering.sources, *record.mutable_sources());
  write_ids(numbering.flows, *record.mutable_flows());
  write_ids(numbering.destinations, *record.mutable_destinations());

  record.set_first_catalog(first_catalog);
  record.set_first_fingerprint(fingerprint(running));
  const Edition::Sizes first = first_sizes(running);
  record.set_first_processes(first.processes);
  record.set_first_links(first.links);
  record.set_first_flows(first.flows);
  record.set_first_destinations(first.destinations);
  write_remains(running, numbering, record);
  write_offsets(running, file, numbering, asked, record);
  file.edition.port_offsets = edition.port_offsets;
  return owning_itself(later_edition(record, numbering, std::move(file)), record.SerializeAsString());
}

std::shared_ptr<Plant> redated(const Plant& plant, PlantTime made) {
  auto copy = owning_itself(plant, with_date(plant.edition.record, made));
  copy->edition.made = made;
  copy->edition.catalog.reset();
  return copy;
}

std::string record_of(const Plant& plant) {
  const Edition& edition = plant.edition;
  if (edition.number() > 0) return edition.record + ports_trailer(edition.port_offsets);
  Record record = with_text(edition.text);
  record.add_digests(edition.digests.at(0));
  record.set_name(plant.name);
  return record.SerializeAsString() + ports_trailer(edition.port_offsets);
}

std::shared_ptr<Plant> read_record(std::string_view bytes, std::uint64_t seed) {
  Record record;
  require(record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) && record.digests_size() > 0);
  PlantText text{record.file_name(), record.toml(), {}, record.region()};
  for (const Record::File& file : record.files()) text.files[file.name()] = file.content();

  const auto with_ports = [offsets = read_port_offsets(record)](Plant file) {
    file.edition.port_offsets = offsets;
    return file;
  };
  const std::string trailer = ports_trailer(read_port_offsets(record));
  if (bytes.ends_with(trailer)) bytes.remove_suffix(trailer.size());

  if (record.digests_size() == 1)
    return owning_itself(with_ports(parse_plant(text, seed, {record.name()})), "");
  const Numbering ids = read_numbering(record);
  const auto read_topology = [&](const TopologyReader& read) {
    return read({ids.processes.of, ids.links.of});
  };
  return owning_itself(
      later_edition(record, ids, with_ports(parse_plant(text, seed, {record.name(), read_topology}))),
      std::string(bytes));
}

std::vector<std::uint64_t> digests_in(std::string_view bytes) {
  const Record record = parsed_or_empty(bytes);
  return {record.digests().begin(), record.digests().end()};
}

std::vector<std::uint32_t> port_offsets_in(std::string_view bytes) {
  return read_port_offsets(parsed_or_empty(bytes));
}

std::string name_in(std::string_view bytes) {
  const Record record = parsed_or_empty(bytes);
  return record.name().empty() ? std::filesystem::path(record.file_name()).stem().string() : record.name();
}

std::string with_name(std::string_view bytes, const std::string& name) {
  Record record = parsed_or_empty(bytes);
  record.set_name(name);
  return record.SerializeAsString();
}

std::string with_date(std::string_view bytes, PlantTime made) {
  Record record = parsed_or_empty(bytes);
  record.set_made(epoch_ns(made));
  return record.SerializeAsString();
}

PlantTime made_in(std::string_view bytes) { return PlantTime{Nanos{parsed_or_empty(bytes).made()}}; }

bool keeps_process(std::string_view bytes, ProcessId process) {
  const Record::Ids runs = parsed_or_empty(bytes).processes();
  for (int run = 0; run < std::min(runs.firsts_size(), runs.lengths_size()); ++run) {
    if (process - runs.firsts(run) < runs.lengths(run)) return true;
  }
  return false;
}

bool follows(std::span<const std::uint64_t> digests, const Edition& edition) {
  return digests.size() > edition.digests.size() &&
         std::ranges::equal(digests.first(edition.digests.size()), edition.digests);
}

Edition::Sizes first_sizes(const Plant& plant) {
  const Edition::Sizes& first = plant.edition.first;
  return {std::min<std::uint32_t>(first.processes, plant.processes.size()),
          std::min<std::uint32_t>(first.links, plant.links.size()),
          std::min<std::uint32_t>(first.flows, plant.flows.size()),
          std::min<std::uint32_t>(first.destinations, plant.destinations.size())};
}

std::uint32_t fingerprint(const Plant& plant) {
  if (plant.edition.first_fingerprint) return *plant.edition.first_fingerprint;
  boost::crc_32_type crc;
  const auto add = [&](std::string_view word, char ending = 0) {
    crc.process_bytes(word.data(), word.size());
    crc.process_byte(ending);
  };
  for (const Process& process : plant.processes) add(process.name);
  for (const Link& link : plant.links) add(fmt::format("{} {}", link.a, link.b));
  const auto add_level = [&](const std::string& owner, const std::string& level) {
    add(owner, ' ');
    add(level);
  };
  for (FlowId id = 0; id < plant.flows.size(); ++id)
    add_level(plant.source_of(id).name, plant.flows[id].level);
  for (const Destination& destination : plant.destinations) {
    for (const Level& level : destination.levels) add_level(destination.name, level.name);
  }
  return crc.checksum();
}

}  // namespace fabric
