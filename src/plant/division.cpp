#include "plant/division.h"

#include <fmt/format.h>

#include "plant/sections.h"

namespace fabric::plant_file {
namespace {

constexpr std::uint32_t kUsualRegionPorts = 512;  // a Larkspur takes 333, and a hundred such blocks fit
constexpr std::string_view kDividedKinds[] = {"registry", "router",      "node",    "link",
                                              "source",   "destination", "audience"};

}  // namespace

Division::Division(const Fields& root) : root_(root) {
  for (const char* key : {"gateway", "tally"}) {
    if (root.has(key)) root.fail(key, "a plant with regions cannot have this yet");
  }
  for (const Fields& entry : root.entries("region", "region")) add_region(entry);
  if (parts_.empty()) root.fail("region", "the list is empty");
  for (const Role role : {Role::registry, Role::router, Role::node}) {
    for (Fields& entry : root.entries(name_of(role), "process")) add_processes(std::move(entry), role);
  }
  for (std::size_t region = 0; region < parts_.size(); ++region) {
    if (const std::size_t count = addresses_[region].replicas.size(); count % 2 == 0 || count > 5) {
      parts_[region].entry.fail("name",
                                fmt::format("a region has one, three or five replicas, but \"{}\" has {}",
                                            addresses_[region].name, count));
    }
  }
  for (Fields& entry : root.entries("link", "link")) add_links(std::move(entry));
  for (Fields& entry : root.entries("source", "source"))
    parts_[region_of_nodes(entry)].entries["source"].push_back(std::move(entry));
  for (Fields& entry : root.entries("destination", "destination")) {
    if (entry.text("link_offset", "") == "auto")
      entry.fail("link_offset", "in a plant with regions it cannot be \"auto\" yet");
    const std::uint16_t region = region_of_nodes(entry);
    std::ranges::move(entry.patterns("name"), std::back_inserter(addresses_[region].destinations));
    parts_[region].entries["destination"].push_back(std::move(entry));
  }
  for (Fields& entry : root.entries("audience", "audience"))
    parts_[stated_region(entry)].entries["audience"].push_back(std::move(entry));
}

std::uint16_t Division::number_of(const std::string& region) const {
  if (region.empty()) root_.fail("region", "the file names regions, so choose one with --region");
  return root_.id_of("region", "region", region, numbers_);
}

void Division::add_region(const Fields& entry) {
  entry.allow_only({"each", "name", "imports", "ports", "port_offset"});
  for (const std::string& name : entry.names("name")) {
    if (parts_.size() == kMaxRegions)
      entry.fail("name", fmt::format("a plant has {} regions at most", kMaxRegions));
    check_folder_name(entry, name);
    add_name(entry, name, numbers_);
    Part& part = parts_.emplace_back(Part{entry});
    for (const std::string_view kind : kDividedKinds) part.entries[std::string(kind)] = {};
    const std::uint32_t next =
        addresses_.empty() ? 0 : addresses_.back().first_port + addresses_.back().ports;
    const std::uint32_t first = entry.has("port_offset") ? entry.integer("port_offset", 0, 65'535) : next;
    addresses_.push_back({name, first, entry.integer("ports", 3, 65'535, kUsualRegionPorts)});
    port_count_ = std::max(port_count_, first + addresses_.back().ports);
  }
}

void Division::add_processes(Fields entry, Role role) {
  const std::uint16_t region = stated_region(entry);
  for (const std::string& name : entry.names("name")) {
    if (process_regions_.size() == kMaxFlows)
      entry.fail("name", fmt::format("a plant has {} of these at most", kMaxFlows));
    if (!process_regions_.emplace(name, region).second)
      entry.fail("name", fmt::format("\"{}\" is used twice", name));
    if (role != Role::registry) continue;
    addresses_[region].replicas.push_back(
        {entry.has("address") ? entry.parsed("address", checked_address) : Process().address,
         static_cast<std::uint16_t>(entry.integer("port", 1, 65'533, 0))});
  }
  parts_[region].entries[std::string(name_of(role))].push_back(std::move(entry));
}

void Division::add_links(Fields entry) {
  const bool mesh = entry.has("mesh");
  const std::vector<std::string> as = entry.names(mesh ? "mesh" : "a");
  const std::vector<std::string> bs = mesh ? std::vector<std::string>() : entry.names("b");
  const std::uint16_t first = region_of(entry, mesh ? "mesh" : "a", as.front());
  bool within = true;
  for (const std::string& name : as) within &= region_of(entry, mesh ? "mesh" : "a", name) == first;
  for (const std::string& name : bs) within &= region_of(entry, "b", name) == first;
  if (within) return parts_[first].entries["link"].push_back(std::move(entry));
  add_ties(entry, as, mesh ? as : bs);
}

void Division::add_ties(const Fields& entry, const std::vector<std::string>& as,
                        const std::vector<std::string>& bs) {
  for (std::size_t i = 0; i < as.size(); ++i) {
    for (std::size_t j = entry.has("mesh") ? i + 1 : 0; j < bs.size(); ++j) {
      const std::uint16_t a = process_regions_.at(as[i]);
      const std::uint16_t b = process_regions_.at(bs[j]);
      if (a == b) {
        entry.fail("link",
                   fmt::format(R"("{}" and "{}" are in one region: give tie lines an entry of their own)",
                               as[i], bs[j]));
      }
      if (std::max(parts_[a].ties.size(), parts_[b].ties.size()) == kMaxProcesses)
        entry.fail("link", fmt::format("a region has {} tie lines at most", kMaxProcesses));
      parts_[a].ties.push_back({entry, as[i], bs[j], b, true});
      parts_[b].ties.push_back({entry, bs[j], as[i], a, false});
    }
  }
}

std::uint16_t Division::stated_region(const Fields& entry) const {
  return entry.id_of("region", "region", entry.text("region"), numbers_);
}

std::uint16_t Division::region_of_nodes(const Fields& entry) const {
  const std::vector<std::string> nodes = entry.names("node");
  const std::uint16_t region = region_of(entry, "node", nodes.front());
  for (const std::string& node : nodes) {
    if (region_of(entry, "node", node) != region)
      entry.fail("node", fmt::format(R"("{}" and "{}" are in different regions)", nodes.front(), node));
  }
  return region;
}

std::uint16_t Division::region_of(const Fields& entry, std::string_view key,
                                  const std::string& process) const {
  return entry.id_of(key, "process", process, process_regions_);
}

}  // namespace fabric::plant_file
