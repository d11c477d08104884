// Whatever is worked out from a change alone must equal what is worked out from scratch.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "control/catalog.h"
#include "control/digest.h"
#include "plant/change.h"
#include "registry/admission/reach.h"
#include "registry/diagnosis/change.h"
#include "registry/diagnosis/remainder.h"
#include "registry/state/catalog.h"
#include "tests/web/editions/drawn_file.h"
#include "web/editions/drafts.h"

namespace fabric::test {
namespace {

// Calls `check(running, next)` for runs of edits that follow one another.
void for_each_edit(const std::function<void(const Plant&, const Plant&)>& check) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    DrawnFile file(seed, 150);
    std::shared_ptr<const Plant> running = std::make_shared<Plant>(parse_plant(file.text(), seed));
    for (int edit = 1; edit <= 20 && !testing::Test::HasFailure(); ++edit) {
      SCOPED_TRACE(fmt::format("seed {}, edit {}: {}", seed, edit, file.edit()));
      const auto next =
          next_edition(*running, first_catalog_digest(*running), file.text(), PlantTime{1min * edit});
      check(*running, *next);
      running = next;
    }
  }
}

void expect_same(const Plant& one, const Plant& other) {
  EXPECT_EQ(one.edition.record, other.edition.record);
  EXPECT_EQ(one.edition.made, other.edition.made);
  EXPECT_TRUE(one.links == other.links && one.sources == other.sources);
  EXPECT_TRUE(std::ranges::equal(one.flows, other.flows));
  EXPECT_TRUE(std::ranges::equal(one.destinations, other.destinations));
  EXPECT_TRUE(std::ranges::equal(one.destination_ids, other.destination_ids));
  const auto fields = [](const Process& of) {
    return std::tie(of.name, of.clock, of.flows, of.destinations, of.slot_phase);
  };
  EXPECT_TRUE(std::ranges::equal(one.processes, other.processes, {}, fields, fields));
  EXPECT_EQ(catalog_digest(one), digest(make_catalog(other).SerializeAsString()));
}

// All that counts in it, whichever way its shapes are numbered.
std::vector<std::string> lines_of(const registry::Catalog& catalog, int first_added) {
  std::vector<std::string> lines{catalog.edition(),
                                 fmt::format("{} {} {} {}", catalog.digest(), catalog.flows(),
                                             catalog.shapes().size(), fmt::join(catalog.processes(), ","))};
  const auto add = [&](const pb::Catalog::Item& item, bool with_flows) {
    lines.push_back(
        fmt::format("{} {} {}", item.name(), item.node(), catalog.shapes(item.shape()).SerializeAsString()));
    if (with_flows) lines.push_back(fmt::to_string(fmt::join(item.flows(), ",")));
  };
  for (const pb::Catalog::Item& source : catalog.sources()) add(source, true);
  for (int id = 0; id < catalog.destinations_size(); ++id) {
    add(catalog.destinations(id), id >= first_added);
    lines.push_back(std::to_string(epoch_ns(catalog.times_of(id).due(FrameNumber{30'000}))));
  }
  return lines;
}

TEST(DrawnEdits, AnEditionIsTheSameWhetherItIsMadeReadOrRedated) {
  for_each_edit([](const Plant& running, const Plant& next) {
    const Edition& edition = next.edition;
    expect_same(*read_record(edition.record, edition.seed), next);
    editions::Drafts own;
    editions::Drafts others;
    others.of_record(own.of_file(running, edition.text, edition.made - 1s, {})->edition.record, edition.seed);
    expect_same(*own.of_file(running, edition.text, edition.made, {}), next);
    expect_same(*others.of_record(edition.record, edition.seed), next);
    expect_same(*others.take(edition.record, edition.seed), next);
  });
}

TEST(DrawnEdits, ACatalogThatIsChangedEqualsOneThatIsMadeWhole) {
  const auto whole = [](const Plant& plant) {
    return registry::Catalog::read(make_catalog(plant).SerializeAsString()).value();
  };
  registry::Catalog stored;
  for_each_edit([&](const Plant& running, const Plant& next) {
    if (running.edition.number() == 0) stored = whole(running);
    const int added = stored.destinations_size();
    const std::vector<std::string> before = lines_of(stored, added);
    const auto changed = stored.next(make_catalog_change(running, next).SerializeAsString()).value();
    const auto as_once_stored = stored.next(make_catalog(next).SerializeAsString()).value();
    EXPECT_EQ(lines_of(stored, added), before);
    for (const registry::Catalog::Next* each : {&changed, &as_once_stored}) {
      EXPECT_EQ(lines_of(each->catalog, added), lines_of(whole(next), added));
      EXPECT_EQ(each->sources.removed, delta(running.sources, next.sources).removed);
      EXPECT_EQ(each->destinations.removed, delta(running.destinations, next.destinations).removed);
    }
    stored = next.edition.number() % 3 == 0 ? registry::Catalog::read(changed.catalog.bytes()).value()
                                            : changed.catalog;
    EXPECT_EQ(lines_of(stored, added), lines_of(whole(next), added));
  });
}

// Every process is heard, and each destination is on its first route. Some have a take waiting.
StatusSnapshot status_of(const Plant& plant, Admission& books) {
  StatusSnapshot::Contents contents{.latest = std::vector<registry::LatestReport>(plant.processes.size()),
                                    .taken = SteadyTime{1h},
                                    .self = plant.replicas[0],
                                    .leader = plant.replicas[0],
                                    .confirmed = true,
                                    .drains = std::make_shared<registry::Drains>()};
  for (registry::LatestReport& said : contents.latest) {
    said.proved = contents.taken;
    said.edition = plant.edition.number();
    said.stored = 0;
  }
  const std::vector<SourceId> sources = present(plant.sources);
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
    const Route& route = plant.destinations[id].first_route;
    Timeline timeline{.base = {route.begin(), route.end()}};
    for (const FlowId flow : route) books.reserve(id, flow, Use::playing);
    if (id % 4 == 1 && route.size() == 2) {
      timeline.takes.push_back({.flows = {plant.sources[sources[id % sources.size()]].flows[0], kKeepFlow}});
      books.reserve(id, timeline.takes[0].flows[0], Use::planned);
    }
    contents.timelines.push_back(std::make_shared<Timeline>(timeline));
    contents.observations.push_back(std::make_shared<Observation>());
  }
  return {plant, std::move(contents)};
}

TEST(DrawnEdits, JudgingOnlyWhatAChangeAffectsGivesTheVerdictOfJudgingAll) {
  std::map<std::string, int> narrowed;
  Dice dice(1);
  for_each_edit([&](const Plant& running, const Plant& next) {
    Paths paths(running);
    if (dice.next() % 2 == 0) paths.set_link_up(dice.next() % running.links.size(), false);
    std::vector<std::int64_t> links_up;
    for (LinkId id = 0; id < running.links.size(); ++id) links_up.push_back(paths.link_up(id) ? 1 : 0);
    Admission books(running, paths);
    const StatusSnapshot status = status_of(running, books);
    const auto judge = std::bind_front(diagnosis::judge_change, std::cref(running), std::cref(next),
                                       std::cref(status), links_up);
    const diagnosis::Harm quick = judge(books.sure_room());
    const diagnosis::Harm whole = judge(diagnosis::kTryEveryRoute);
    EXPECT_EQ(quick.objection, whole.objection);
    EXPECT_EQ(quick.unprotected, whole.unprotected);
    if (quick.room_needed)
      ++narrowed[!quick.objection.empty() ? "harms" : quick.unprotected > 0 ? "weakens" : "harmless"];
  });
  for (const char* verdict : {"harms", "weakens", "harmless"}) EXPECT_GT(narrowed[verdict], 10) << verdict;
}

TEST(DrawnEdits, ItWarnsJustWhenASurveyOfEveryReachFindsANewGap) {
  int warned = 0;
  for_each_edit([&](const Plant& running, const Plant& next) {
    std::map<DestinationId, std::vector<SourceId>> before;
    for (const ShortReach& reach : find_short_reaches(running)) {
      for (const DestinationId id : reach.destinations) before[id] = reach.beyond;
    }
    std::set<std::pair<ProcessId, ProcessId>> gaps;
    for (const ShortReach& reach : find_short_reaches(next)) {
      for (const SourceId source : reach.beyond) {
        if (std::ranges::count(before[reach.destinations[0]], source) == 0)
          gaps.emplace(next.sources[source].node, next.destinations[reach.destinations[0]].node);
      }
    }
    EXPECT_EQ(warn_of_reach(running, next).size(), std::min<std::size_t>(gaps.size(), 21));
    warned += gaps.empty() ? 0 : 1;
  });
  EXPECT_GT(warned, 50);
}

}  // namespace
}  // namespace fabric::test
