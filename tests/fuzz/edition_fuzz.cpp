// The input is an edited plant file. It is refused, or makes an edition in which what survives keeps its id.
// The first file is then applied to that.
#include <cassert>

#include "plant/change.h"
#include "tests/fuzz/tiny_plant.h"
#include "web/editions/summary.h"

namespace fabric {
namespace {

template <class Table>
void check_rows(const Table& before, const Table& after) {
  assert(after.size() >= before.size());
  for (std::size_t id = 0; id < before.size(); ++id)
    assert(after[id].removed || (!before[id].removed && after[id].name == before[id].name));
}

std::shared_ptr<const Plant> follow(const Plant& running, const PlantText& text) {
  auto next = next_edition(running, 1, text, {});
  assert(follows(digests_in(next->edition.record), running.edition));
  check_rows(running.processes, next->processes);
  check_rows(running.sources, next->sources);
  check_rows(running.destinations, next->destinations);
  needs_restart(running, *next);
  editions::summarise(editions::differences(running, *next));
  make_catalog(*next);
  return next;
}

}  // namespace
}  // namespace fabric

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  static const Plant first = parse_plant(test::kTiny);
  try {
    const PlantText text{"plant.toml", {reinterpret_cast<const char*>(data), size}};
    const Plant file = parse_plant(text, 0);
    if (file.flows.size() + file.destinations.size() + file.links.size() + file.processes.size() > 1000)
      return -1;
    follow(*follow(first, text), first.edition.text);
  } catch (const PlantError&) {
  }
  return 0;
}
