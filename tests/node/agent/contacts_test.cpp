#include "control/contacts.h"

#include <gtest/gtest.h>

#include <deque>

#include "control/timing.h"
#include "plant/load.h"

namespace fabric {
namespace {

// The reports of one second, from a node that wants one sent every millisecond.
int reports_when_answered_after(Nanos lag) {
  const Plant plant = parse_plant(R"(
    registry = [{ name = "registry" }]
    router = [{ name = "hub" }]
    node = [{ name = "node" }]
    link = [{ a = "hub", b = ["registry", "node"] }])");
  const LocalTime start{1000s};
  Contacts contacts(plant, plant.process_ids.at("node"), 1, timing::kReportPeriod, start);
  std::deque<std::pair<LocalTime, pb::Grant>> answers;
  int reports = 0;
  for (LocalTime now = start; now < start + 2s; now += 1ms) {
    for (; !answers.empty() && answers.front().first <= now; answers.pop_front())
      contacts.on_grant(now, plant.replicas[0], answers.front().second);
    contacts.report_by({});
    contacts.poll(now, [&](const Contacts::Replica&, const pb::Control& message) {
      *answers.emplace_back(now + lag, pb::Grant{}).second.mutable_echo() = message.report().sent();
      reports += now >= start + 1s ? 1 : 0;
    });
  }
  return reports;
}

TEST(Contacts, HurryReportsOnlyToAReplicaThatKeepsUp) {
  EXPECT_EQ(reports_when_answered_after(30ms), 1000);
  for (const Nanos lag : {Nanos{300ms}, Nanos{1h}}) {
    EXPECT_GE(reports_when_answered_after(lag), 5);
    EXPECT_LE(reports_when_answered_after(lag), 10);
  }
}

}  // namespace
}  // namespace fabric
