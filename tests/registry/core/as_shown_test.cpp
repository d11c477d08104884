// A request that says what its sender was shown acts on nothing else.
#include "tests/registry/core/operations.h"

namespace fabric::test {
namespace {

class AsShown : public Operations {
 protected:
  SalvoRequest overriding_lock_on(const std::string& destination, SalvoRequest request) {
    const auto now = status(leader());
    request.seen_locks = {now->contents().timelines[plant.destination_ids.at(destination)]->lock->since()};
    return overriding(std::move(request));
  }
};

TEST_F(AsShown, AnOverrideSparesALockThatWasNotSeen) {
  submit(lock("ada", "mon1"));
  submit(lock("ada", "mon2"));
  const Answer take =
      submit(overriding_lock_on("mon1", by("bob", {route("mon1", "cam2"), route("mon2", "cam2")})));
  EXPECT_EQ(take->routes.at(1).state, TakeState::rejected);
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
  EXPECT_EQ(submit(overriding_lock_on("mon1", lock("bob", "mon2", Verb::unlock)))->outcome,
            Outcome::rejected);
  EXPECT_EQ(submit(overriding_lock_on("mon2", lock("bob", "mon2", Verb::unlock)))->outcome,
            Outcome::accepted);
}

TEST_F(AsShown, AnUndoSaysWhatItWouldAirAndKeepsToTheDestinationsListed) {
  submit(by("bob", {route("mon1", "cam2"), route("mon2", "cam2")}));
  run(2s);
  SalvoRequest trial = by("bob", {}, ask::Undo{});
  trial.dry_run = true;
  const Answer preview = submit(trial);
  EXPECT_EQ(preview->routes.at(0).levels.at(0).to, route("mon1", "cam1").flows.at(0));

  submit(by("bob", {{plant.destination_ids.at("mon1")}}, ask::Undo{preview->subject}));
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

}  // namespace
}  // namespace fabric::test
