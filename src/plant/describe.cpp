#include "plant/describe.h"

#include <fmt/format.h>

namespace fabric {

std::string describe(Rate rate) {
  return fmt::format("{:.5g}", static_cast<double>(scale_floor(rate.num, 1000, rate.den)) / 1000);
}

std::string describe(const Format& format) {
  if (format.essence == Essence::video) {
    std::string text = fmt::format("{}x{}{}{}", format.width, format.height, format.interlaced ? 'i' : 'p',
                                   describe(format.rate));
    if (format.codec != Codec::h264) text += fmt::format(" {}-bit", format.depth);
    if (format.compressed()) text += fmt::format(" {}", names_of(format.codec).title);
    if (format.max_bit_rate != 0)
      text += fmt::format(" up to {:g} Mbit/s", static_cast<double>(format.max_bit_rate) / 1e6);
    return text;
  }
  if (format.essence == Essence::data) return fmt::format("data at {} frames/s", describe(format.rate));
  return fmt::format("L{} {}-channel", format.sample_bytes * 8, format.channels);
}

std::string describe_ms(Nanos time) {
  return fmt::format("{} ms",
                     static_cast<double>(std::chrono::round<std::chrono::microseconds>(time).count()) / 1000);
}

std::string describe_link(const Plant& plant, LinkId link) {
  return plant.processes[plant.links[link].a].name + " - " + plant.processes[plant.links[link].b].name;
}

std::string describe_flow(const Plant& plant, FlowId flow) {
  return fmt::format("the {} of \"{}\"", plant.flows[flow].level, plant.source_of(flow).name);
}

}  // namespace fabric
