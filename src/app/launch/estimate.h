// What a plant's first routes will ask of each link and process.
#pragma once

#include <span>

#include "plant/plant.h"

namespace fabric::launch {

struct Estimate {
  std::vector<double> link_bits;  // a second, both ways together
  std::vector<double> load;       // cores, by process
  std::vector<double> memory;     // bytes of media kept, by process, with room for one big salvo
};

Estimate estimate(const Plant& plant, bool shared_memory = false, std::span<const LinkId> udp_links = {});

bool may_carry_big_pictures(const Plant& plant, ProcessId self);

}  // namespace fabric::launch
