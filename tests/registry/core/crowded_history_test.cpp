#include <gtest/gtest.h>

#include "registry/state/history.h"

namespace fabric::registry {
namespace {

TEST(CrowdedHistory, OnlyWhatStillWaitsCrowdsIt) {
  History history({.records = 4});
  constexpr SalvoKey kSalvos = 13;
  for (SalvoKey key = 1; key <= kSalvos; ++key) {
    EXPECT_FALSE(history.crowded());
    history.put({.key = key});
    history.trim([](const Record&) { return true; });
  }
  EXPECT_TRUE(history.crowded());
  for (SalvoKey key = 1; key <= kSalvos; ++key) {
    if (history.record(key)->aside) history.release(*history.edit(key));
  }
  EXPECT_FALSE(history.crowded());
}

}  // namespace
}  // namespace fabric::registry
