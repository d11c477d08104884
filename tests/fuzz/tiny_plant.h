// The plant that is played, or changed, while a fuzzer talks to it.
#pragma once

#include "control/catalog.h"
#include "plant/change.h"

namespace fabric::test {

inline constexpr std::string_view kTiny = R"(
  formats.small = { width = 32, height = 2 }
  formats.mono = { channels = 1, encoding = "L16", packet_time = "4ms" }
  tick = "4ms"
  house_rate = 50
  registry = [{ name = "reg" }]
  router = [{ name = "hub" }]
  node = [{ name = "node" }]
  link = [{ a = "{reg,node}", b = "hub" }]
  source = [{ name = "cam{1..2}", node = "node", video = "small", audio = "mono" }]
  destination = [{ name = "mon{1..2}", node = "node", video = "small", audio = "mono", link_offset = "40ms", route = "cam1" }]
)";

// The record of an edition of it that adds to every table, and takes from all but the processes.
inline std::string changed_record(const Plant& tiny) {
  PlantText text = tiny.edition.text;
  for (const auto& [from, to] :
       {std::pair<std::string_view, std::string_view>{"cam{1..2}", "cam{0..1}"},
        {"mon{1..2}", "mon{0..1}"},
        {R"(name = "hub")", R"(name = "{far,hub}")"},
        {R"({ a = "{reg,node}",)", R"({ a = "node", b = "far" }, { a = "{far,reg}",)"}})
    text.toml.replace(text.toml.find(from), from.size(), to);
  return next_edition(tiny, first_catalog_digest(tiny), text, {})->edition.record;
}

}  // namespace fabric::test
