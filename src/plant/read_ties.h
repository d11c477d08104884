// Makes a plant of one region's entries into that region's whole view: see region.h.
#pragma once

#include "plant/division.h"
#include "plant/sections.h"

namespace fabric::plant_file {

// The seed from which one region's values are drawn, by whichever region reads them.
constexpr std::uint64_t seed_of_region(std::uint64_t seed, std::uint16_t region) { return mix(seed, region); }

// The routers of `part`, a region read by itself, at which tie lines end.
std::vector<ProcessId> borders_of(const Division& division, std::uint16_t region, const Plant& part);

// `blank` has only the file's top-level settings. `plant` has the region's own things too, and gets the rest.
void read_ties(const Division& division, std::uint16_t region, const Plant& blank, std::uint64_t seed,
               const Attachments& attached, Plant& plant);

}  // namespace fabric::plant_file
