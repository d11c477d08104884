#include "node/edge/likeness.h"

#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

// Sound is left in its sockets for some milliseconds, and then each is read to its end. Times are in ms.
bool differ_after_four_reads(int between_reads, int second_leads_by, int other_content) {
  const Format format = EdgeBench().plant.flows[1].format;
  edge::Likeness likeness;
  for (int read = 0; read < 4; ++read) {
    for (const int leg : {0, 1}) {
      for (int time = read * between_reads; time < (read + 1) * between_reads; ++time) {
        const std::int64_t ticks = std::int64_t{48} * (100 + time + leg * second_leads_by);
        likeness.compare(kBegin + time * 1ms, 140ms, leg, format, ticks,
                         words(48, ticks + (leg == 1 ? other_content : 0), 1));
      }
    }
  }
  return likeness.differ();
}

TEST(Likeness, ComparesLegsThatAreReadInTurns) {
  for (int leads_by = -14; leads_by <= 14; ++leads_by) {
    EXPECT_TRUE(differ_after_four_reads(15, leads_by, 1)) << leads_by;
    EXPECT_FALSE(differ_after_four_reads(15, leads_by, 0)) << leads_by;
  }
}

}  // namespace
}  // namespace fabric::scripted
