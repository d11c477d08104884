#include "plant/region_change.h"

#include <fmt/format.h>

#include "plant/describe.h"
#include "plant/region.h"

namespace fabric {
namespace {

void compare_lists(const Region& running, const Region& next, std::vector<std::string>& causes) {
  for (std::size_t number = 0; number < running.all.size(); ++number) {
    const RegionAddress& was = running.all[number];
    const auto is = std::ranges::find(next.all, was.name, &RegionAddress::name);
    if (number < next.all.size() && next.all[number].name != was.name) {
      return causes.push_back(
          fmt::format(R"(another region has the place of "{}", and only the last may come or go)", was.name));
    }
    if (is != next.all.end() && is->first_port != was.first_port)
      causes.push_back(
          fmt::format(R"(the ports of the region "{}" move, for want of a `port_offset`)", was.name));
  }
}

bool is_found_elsewhere(const Process& was, const Process& is) {
  return was.address != is.address || was.interfaces != is.interfaces || was.first_port != is.first_port ||
         (is.first_port == 0 && was.id_at_home != is.id_at_home);
}

void compare_ends(const Plant& running, const Plant& next, std::vector<std::string>& causes) {
  for (ProcessId id = 0; id < next.processes.size(); ++id) {
    const Process& is = next.processes[id];
    const Process* was = id < running.processes.size() ? &running.processes[id] : nullptr;
    if (is.removed) continue;
    const bool is_sought = is.role == Role::registry || is_border(next, id);
    if (was != nullptr && was->region != is.region) {
      causes.push_back(fmt::format(R"(the region of "{}" differs)", is.name));
    } else if (is.remote && is_sought && was != nullptr && is_border(running, id) &&
               is_found_elsewhere(*was, is)) {
      causes.push_back(fmt::format(R"(the address or port of "{}" differs)", is.name));
    } else if (!is.remote && is_sought && is.first_port == 0 &&
               (is.id_at_home != id || id >= next.edition.first.processes)) {
      causes.push_back(fmt::format(
          R"(other regions would not find "{}": a replica or a tie line's router must keep its place among its )"
          "region's processes in the file, and a new one must state its `port`",
          is.name));
    }
  }
}

}  // namespace

PlantText for_same_region(const Plant& running, PlantText text) {
  if (names_regions(text) != (running.region != nullptr))
    throw PlantError("a plant cannot be divided into regions, or joined again, while it runs");
  text.region = running.edition.text.region;
  return text;
}

void check_offsets_for_imports(const Plant& file, const AskedOffsets& asked) {
  const auto imports = [](const TiedRegion& tied) { return !tied.imports.empty(); };
  if (!file.region || std::ranges::none_of(file.region->tied, imports)) return;
  Nanos longest{0};
  for (const Destination& each : file.destinations.stored()) longest = std::max(longest, each.link_offset);
  for (const auto& [destination, offset] : asked) {
    if (offset <= longest) continue;
    throw PlantError(
        fmt::format("other regions keep media for link offsets of up to {} here: state a longer one in "
                    "the plant file, and apply that",
                    describe_ms(longest)));
  }
}

bool lends_more(const Plant& running, const Plant& next) {
  if (!running.region) return false;
  const std::vector<std::int64_t>& was = running.region->lent;
  return !std::equal(was.begin(), was.end(), next.region->lent.begin(), std::greater_equal());
}

void compare_regions(const Plant& running, const Plant& next, std::vector<std::string>& causes) {
  compare_lists(*running.region, *next.region, causes);
  compare_ends(running, next, causes);
  // A second link between two routers would use ports that only their own regions can work out.
  for (const Link& link : std::span(next.links).subspan(running.links.size())) {
    if (!is_tie_line(next, link) ||
        std::ranges::count(next.processes[link.a].ports, link.b, &Port::peer) == 1)
      continue;
    causes.push_back(fmt::format(R"(the tie line from "{}" to "{}" differs from the one that they have had)",
                                 next.processes[link.a].name, next.processes[link.b].name));
  }
}

}  // namespace fabric
