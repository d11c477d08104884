// Bookings over a link that has room for two pictures, one of which plays from the start.
#include "web/api/bookings.h"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <random>

#include "control/digest.h"
#include "registry/planning/context.h"
#include "tests/registry/core/narrow.h"
#include "web/api/restoring.h"

namespace fabric::test {
namespace {

using api::BookingStage;
using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using BookedStep = pb::Booking::Step;

class Bookings : public testing::Test, public Narrow {
 protected:
  Bookings() : Narrow(kRoomForTwo) {}

  // On a whole second, and so on a frame.
  PlantTime in(Nanos time) const {
    return std::chrono::ceil<std::chrono::seconds>(PlantTime{sim.now().time_since_epoch()}) + time;
  }
  void run_to(PlantTime time) { sim.run_until(TrueTime{time.time_since_epoch()}); }

  SalvoRequest by(const std::string& user, Intent intent, std::vector<RouteRequest> routes = {}) {
    return {.id = fmt::format("b{}", ++requests_),
            .who = user + " at 127.0.0.1",
            .routes = std::move(routes),
            .intent = std::move(intent)};
  }
  SalvoRequest booking(const std::string& name, std::vector<RouteRequest> routes,
                       std::optional<PlantTime> start, PlantTime end, const std::string& then = "") {
    pb::Booking terms;
    if (start) terms.set_start(epoch_ns(*start));
    terms.set_end(epoch_ns(end));
    terms.set_then(then);
    return by("ada", ask::Book{name, terms.SerializeAsString()}, std::move(routes));
  }
  static SalvoRequest own(const std::string& user, SalvoRequest request) {
    request.who = fmt::format("{} at 127.0.0.1{}", user, kOwnToken);
    request.caller.token_hash = hash_of_token(user);
    return request;
  }
  Answer accepted(const SalvoRequest& request) {
    Answer answer = submit(request);
    EXPECT_EQ(answer->outcome, Outcome::accepted) << answer->reason;
    return answer;
  }
  std::string refusal(const SalvoRequest& request) {
    const Answer answer = submit(request);
    EXPECT_EQ(answer->outcome, Outcome::rejected);
    return answer->routes.empty() ? answer->reason : answer->routes[0].reason;
  }
  SalvoRequest take(const std::string& destination, const std::string& source) {
    return by("bob", ask::Take{},
              {source.empty() ? RouteRequest{plant.destination_ids.at(destination), {kNoFlow}}
                              : route(destination, source)});
  }
  SalvoRequest lock(const std::string& destination, Intent intent = ask::Lock{"on air"}) {
    return by("bob", std::move(intent), {{plant.destination_ids.at(destination)}});
  }
  void empty_the_link() {
    accepted(take("pgm", ""));
    run(1s);
  }

  api::SeenBooking seen(const std::string& name) {
    for (const api::SeenBooking& each : api::survey_bookings(*status(follower()))) {
      if (each.booking->name() == name) return each;
    }
    throw std::runtime_error("no booking " + name);
  }
  pb::Booking::Route first_route(const std::string& name) { return seen(name).booking->routes(0); }
  std::size_t salvos_of_bookings() {
    const auto records = status(follower())->contents().records;
    std::size_t count = 0;
    for (std::size_t at = records.first(); at < records.end(); ++at)
      count += records[at]->result.who.ends_with("(booking)") ? 1 : 0;
    return count;
  }

  // Its bookings go through their JSON, as a file's do.
  registry::Restored back_up() {
    api::JsonText json;
    api::back_up_bookings(json, *status(follower())->contents().bookings);
    registry::Restored backup{.bookings = api::read_bookings(boost::json::parse(json.take())),
                              .who = "admin"};
    on(leader(), [&, id = leader()](LocalTime time) {
      const registry::Salvaged held = registry(id).held_routes(time);
      backup.routes = held.routes;
      backup.locks = held.locks;
    });
    run(5ms);
    return backup;
  }
  void restore(const registry::Restored& backup) {
    on(leader(), [this, backup, id = leader()](LocalTime time) {
      registry(id).start_epoch(time, &backup, [](bool) {});
    });
    run(6s);
  }

  // As the API does it. Returns all that the destination plays meanwhile.
  std::set<std::string> watch_restore(const registry::Restored& rest, const std::string& destination) {
    api::Backup backup{.rest = rest};
    for (const DestinationId id : present(plant.destinations)) backup.routes.push_back({id, rest.routes[id]});
    registry::Salvaged held;
    on(leader(), [&, id = leader()](LocalTime time) { held = registry(id).held_routes(time); });
    run(5ms);
    api::lay_backup_over(plant, held, *status(leader()), Paths(plant), false, backup);
    on(leader(),
       [&, id = leader()](LocalTime time) { registry(id).start_epoch(time, &backup.rest, [](bool) {}); });
    std::set<std::string> played;
    for (int look = 0; look < 300; ++look) {
      run(20ms);
      played.insert(playing(destination));
    }
    return played;
  }

 private:
  int requests_ = 0;
};

TEST_F(Bookings, TwoMatchesShareALinkTomorrowAndTodayIsFree) {
  sim.kill(process("in2"), true);  // the truck
  accepted(lock("mon1"));
  run(13s);
  EXPECT_THAT(accepted(booking("early", {route("mon1", "cam1")}, in(24h), in(26h)))->reason, IsEmpty());
  accepted(booking("late", {route("mon1", "cam2"), route("mon2", "cam3")}, in(27h), in(29h)));
  EXPECT_THAT(refusal(booking("third", {route("mon3", "cam4")}, in(28h), in(30h))),
              AllOf(HasSubstr(R"(from "red1" to "red2")"), HasSubstr(R"(the booking "late" of ada)")));
  EXPECT_THAT(refusal(booking("same", {route("mon1", "cam1")}, in(25h), in(26h))),
              HasSubstr(R"("mon1" is in the booking "early")"));
  accepted(booking("shared", {route("mon3", "cam2")}, in(27h), in(28h)));  // a flow crosses once
  EXPECT_THAT(seen("early").trouble, IsEmpty());
  EXPECT_THAT(seen("late").trouble, HasSubstr(R"(routed to "pgm", with no booking)"));
  empty_the_link();
  EXPECT_THAT(seen("late").trouble, IsEmpty());
}

TEST_F(Bookings, ItCutsOnItsStartAndEndFrames) {
  const PlantTime start = in(4s);
  accepted(booking("match", {route("mon1", "cam1")}, start, start + 6s, "first"));
  run_to(start - 300ms);
  EXPECT_EQ(playing("mon1"), "-");
  run_to(start + 1s);
  EXPECT_EQ(playing("mon1"), "cam1");
  EXPECT_EQ(seen("match").stage, BookingStage::started);
  run_to(start + 7s);
  EXPECT_EQ(playing("mon1"), "first");
  EXPECT_EQ(seen("match").stage, BookingStage::ended);
  EXPECT_EQ(first_route("match").start().time(), epoch_ns(start));
  EXPECT_EQ(first_route("match").end().time(), epoch_ns(start + 6s));
  EXPECT_THAT(seen("match").trouble, IsEmpty());
  EXPECT_THAT(accepted(take("mon2", "cam2"))->routes[0].reason, IsEmpty());
}

TEST_F(Bookings, OneFollowsAnotherOnAFullLinkAsSoonAsThatHasLeftIt) {
  const PlantTime change = in(8s);
  accepted(booking("early", {route("mon1", "cam1")}, change - 5s, change));
  accepted(booking("late", {route("mon1", "cam2")}, change, change + 6s));
  run_to(change + 2s);
  EXPECT_EQ(playing("mon1"), "cam2");
  const BookedStep step = first_route("late").start();
  EXPECT_THAT(step.reason(), HasSubstr("lacks capacity"));
  EXPECT_GT(step.time(), epoch_ns(change));
  EXPECT_LT(step.time(), epoch_ns(change + 1s));
  RecordProperty("gap_ms", static_cast<int>((step.time() - epoch_ns(change)) / 1'000'000));
}

TEST_F(Bookings, WithRoomForBothOneFollowsAnotherOnTheFrame) {
  empty_the_link();
  const PlantTime change = in(8s);
  accepted(booking("z-early", {route("mon1", "cam1"), route("mon2", "cam1")}, change - 5s, change));
  accepted(booking("a-late", {route("mon1", "cam2"), route("mon2", "cam1")}, change, change + 6s));
  for (run_to(change - 3s); in(0s) < change + 3s; run(20ms)) {
    ASSERT_NE(playing("mon1"), "-");
    ASSERT_EQ(playing("mon2"), "cam1");
  }
  EXPECT_EQ(playing("mon1"), "cam2");
  EXPECT_EQ(first_route("a-late").start().time(), epoch_ns(change));
  EXPECT_EQ(seen("z-early").stage, BookingStage::ended);
}

TEST_F(Bookings, ATakeIsWarnedOfOneToComeAndRefusedTheRoomOfOneThatIsDue) {
  sim.kill(process("in2"), true);
  run(13s);
  const PlantTime start = in(10s);
  accepted(booking("match", {route("mon1", "cam1")}, start, start + 20s));
  EXPECT_THAT(accepted(take("aux1", "first"))->routes[0].reason, IsEmpty());  // it needs no more room
  sim.start(process("in2"));
  accepted(lock("mon1"));  // so the booking's room stays empty
  run(4s);
  EXPECT_THAT(accepted(take("mon2", "cam2"))->routes[0].reason, HasSubstr(R"(the booking "match")"));
  run(1s);
  EXPECT_THAT(seen("match").trouble, HasSubstr(R"("mon2")"));
  accepted(take("mon2", ""));
  run_to(start + 1s);
  SalvoRequest forced = take("mon2", "cam2");
  forced.force = true;
  EXPECT_THAT(refusal(forced), AllOf(HasSubstr("the room is booked"), HasSubstr("\"match\"")));
  SalvoRequest overriding = take("mon2", "cam2");
  overriding.override_locks = true;
  EXPECT_THAT(accepted(overriding)->routes[0].reason, HasSubstr("overrode a booking"));
}

TEST_F(Bookings, ATakeThatOnlySwapsItsOwnRoomIsNotWarned) {
  accepted(booking("match", {route("mon1", "cam1")}, in(24h), in(26h)));
  EXPECT_THAT(accepted(take("pgm", "cam2"))->routes[0].reason, IsEmpty());
}

TEST_F(Bookings, SharingABookedFlowIsWarnedOfTheNextBooking) {
  accepted(booking("early", {route("mon1", "cam1")}, std::nullopt, in(1h)));
  accepted(booking("late", {route("mon1", "cam2")}, in(2h), in(3h)));
  run(2s);
  EXPECT_THAT(seen("late").trouble, IsEmpty());
  EXPECT_THAT(accepted(take("mon2", "cam1"))->routes[0].reason, HasSubstr("\"late\""));
}

TEST_F(Bookings, OnlyALockThatStandsAtTheDueTimeCounts) {
  const PlantTime start = in(5s);
  accepted(booking("match", {route("mon1", "cam1"), route("mon2", "cam1"), route("mon3", "cam1")}, start,
                   start + 8s));
  accepted(lock("mon1"));
  accepted(lock("mon1", ask::Unlock{}));
  run_to(start - 1s);
  accepted(lock("mon2"));
  run_to(start + 1s);
  accepted(lock("mon2", ask::Unlock{}));
  accepted(lock("mon3"));
  run(2s);
  EXPECT_EQ(playing("mon1") + playing("mon2") + playing("mon3"), "cam1-cam1");
  EXPECT_THAT(seen("match").trouble, HasSubstr(R"("mon2" was not taken: locked by bob)"));
  run_to(start + 9s);
  accepted(lock("mon3", ask::Unlock{}));
  run(2s);
  EXPECT_EQ(playing("mon1") + playing("mon2") + playing("mon3"), "--cam1");
  EXPECT_THAT(seen("match").booking->routes(2).end().reason(), HasSubstr("locked by bob"));
}

TEST_F(Bookings, ALateTruckIsTakenWhenItComesUnlessSomebodyHasSwitchedSince) {
  sim.kill(process("in2"), true);
  run(13s);
  const PlantTime start = in(3s);
  accepted(booking("match", {route("mon1", "cam1"), route("mon2", "cam1")}, start, start + 25s));
  run_to(start + 8s);
  EXPECT_EQ(seen("match").stage, BookingStage::starting);
  EXPECT_THAT(seen("match").trouble, HasSubstr("absent"));
  EXPECT_EQ(salvos_of_bookings(), 0);
  accepted(take("mon2", "first"));
  sim.start(process("in2"));
  run(8s);
  EXPECT_EQ(playing("mon1") + playing("mon2"), "cam1first");
  run_to(start + 26s);
  EXPECT_EQ(playing("mon1") + playing("mon2"), "-first");
}

class LateFeed : public Bookings, public testing::WithParamInterface<int> {};

// The feed stops after the salvo is accepted, and is back that many milliseconds after the start.
TEST_P(LateFeed, IsTakenAsSoonAsItIsBack) {
  const PlantTime start = in(3s);
  const PlantTime back = start + GetParam() * 1ms;
  accepted(booking("match", {route("mon1", "cam1")}, start, start + 20s));
  run_to(start - 500ms);
  Fault loss{.kind = FaultKind::essence_loss, .start = sim.now(), .targets = {process("in2")}};
  loss.flows = route("mon1", "cam1").flows;
  loss.end = TrueTime{back.time_since_epoch()};
  sim.inject(loss);
  run_to(back + 600ms);
  EXPECT_EQ(playing("mon1"), "cam1");
  EXPECT_LE(salvos_of_bookings(), 2);
}

INSTANTIATE_TEST_SUITE_P(Returns, LateFeed,
                         testing::Values(700, 800, 900, 1000, 1100, 1200, 1500, 2200, 4100));

TEST_F(Bookings, ItIsExtendedAndCancelledOnAir) {
  const PlantTime end = in(6s);
  accepted(booking("match", {route("mon1", "cam1")}, std::nullopt, end));
  accepted(booking("next", {route("mon2", "cam2"), route("mon3", "cam3")}, in(1h), in(2h)));
  run(1s);
  EXPECT_THAT(refusal(booking("match", {route("mon1", "cam2")}, std::nullopt, end)), HasSubstr("has begun"));
  EXPECT_THAT(refusal(booking("match", {}, std::nullopt, in(90min))), HasSubstr("\"next\""));
  accepted(booking("match", {}, std::nullopt, in(30min)));
  run_to(end + 1s);
  EXPECT_EQ(playing("mon1"), "cam1");
  EXPECT_THAT(refusal(by("bob", ask::Unbook{"match"})), HasSubstr("only an override"));
  accepted(by("ada", ask::Unbook{"match"}));
  run(1s);
  EXPECT_EQ(playing("mon1"), "-");
  EXPECT_EQ(seen("match").stage, BookingStage::cancelled);
}

TEST_F(Bookings, OneThatIsCancelledInTheLastSecondNeverCuts) {
  accepted(take("mon2", "cam1"));
  const PlantTime start = in(4s);
  accepted(booking("match", {route("mon1", "cam1"), route("mon2", "cam1")}, start, start + 1h));
  run_to(start - 1s);
  accepted(by("ada", ask::Unbook{"match"}));
  for (; in(0s) < start + 3s; run(20ms)) ASSERT_EQ(playing("mon1") + playing("mon2"), "-cam1");
  EXPECT_EQ(seen("match").stage, BookingStage::cancelled);
}

TEST_F(Bookings, ItKeepsWithinItsOwnersLimits) {
  pb::User sam;
  sam.set_token_hash(hash_of_token("sam"));
  sam.add_sources("cam*");
  sam.add_destinations("mon[12]");
  sam.set_expires(epoch_ns(in(48h)));
  accepted(by("admin", ask::Enrol{"sam", sam.SerializeAsString()}));
  accepted(booking("others", {route("mon1", "cam1")}, in(1h), in(2h)));
  SalvoRequest overriding = by("", ask::Unbook{"others"});
  overriding.override_locks = true;
  for (const SalvoRequest& request : {booking("a", {route("pgm", "cam1")}, in(3h), in(4h)),
                                      booking("a", {route("mon1", "first")}, in(3h), in(4h)),
                                      booking("a", {route("mon1", "cam1")}, in(3h), in(4h), "first"),
                                      booking("a", {route("mon1", "cam1")}, in(47h), in(49h)), overriding})
    EXPECT_THAT(refusal(own("sam", request)), testing::StartsWith("not allowed"));
  accepted(own("sam", booking("a", {route("mon1", "cam1")}, in(3h), in(4h))));
  accepted(by("admin", ask::Revoke{"sam"}));
  run(1s);
  EXPECT_EQ(seen("a").stage, BookingStage::cancelled);
  EXPECT_EQ(seen("others").stage, BookingStage::booked);
}

TEST_F(Bookings, ItOutlastsAPowerCutAndSaysWhatWasMissed) {
  const PlantTime now = in(0s);
  accepted(booking("missed", {route("mon1", "cam1")}, now + 4s, now + 8s));
  accepted(booking("late", {route("mon2", "cam2")}, now + 8s, now + 1h));
  for (const ProcessId replica : plant.replicas) sim.kill(replica, true);
  run_to(now + 10s);
  for (const ProcessId replica : plant.replicas) sim.start(replica);
  run(8s);
  EXPECT_EQ(playing("mon1") + playing("mon2"), "-cam2");
  EXPECT_EQ(seen("missed").stage, BookingStage::missed);
  EXPECT_GT(first_route("late").start().time(), epoch_ns(now + 10s));

  registry::State copy;
  std::vector<std::string> pieces;
  const ProcessId replica = follower();
  on(replica, [&](LocalTime time) {
    auto next = registry(replica).wake(time).state.snapshot();
    while (auto piece = next()) pieces.push_back(*piece);
  });
  run(10ms);
  copy.restore(pieces);
  ASSERT_EQ(copy.bookings()->size(), 2);
  EXPECT_EQ(copy.bookings()->at("late")->SerializeAsString(), seen("late").booking->SerializeAsString());
}

// The end has been sent by then. Only a take within a few frames of it may be off air for a moment.
TEST_F(Bookings, ATakeJustBeforeTheEndIsLeftAndTheOtherRoutesEnd) {
  for (const Nanos before :
       {1900ms, 1000ms, 500ms, 300ms, 200ms, 160ms, 120ms, 80ms, 60ms, 40ms, 20ms, 1ms}) {
    SCOPED_TRACE(before / 1ms);
    const PlantTime end = in(5s);
    accepted(booking("match", {route("mon1", "cam1"), route("mon2", "cam1")}, std::nullopt, end));
    run_to(end - before);
    accepted(take("mon1", "first"));
    for (; in(0s) <= end + 2s; run(20ms)) ASSERT_TRUE(before < 300ms || playing("mon1") != "-");
    ASSERT_EQ(playing("mon1") + playing("mon2"), "first-");
    ASSERT_EQ(seen("match").stage, BookingStage::ended);
    const Nanos late{seen("match").booking->routes(1).end().time() - epoch_ns(end)};
    EXPECT_LE(late, before < 500ms ? 200ms : 0ms);
    RecordProperty(fmt::format("take_{}", before / 1ms),
                   fmt::format("{}; {} ms", first_route("match").end().reason(), late / 1ms));
  }
}

// For a few milliseconds a take still gets the frame before the end, and a cancel of the end is too late.
TEST_F(Bookings, ATakeThatTheEndCouldNotBeStoppedForIsPutBack) {
  int put_back = 0;
  for (Nanos before = 46ms; before < 76ms; before += 1ms) {
    const PlantTime end = in(5s);
    accepted(booking("match", {route("mon1", "cam1")}, std::nullopt, end));
    run_to(end - before);
    accepted(take("mon1", "first"));
    run_to(end + 900ms);
    ASSERT_EQ(playing("mon1"), "first") << before / 1ms;
    const BookedStep step = first_route("match").end();
    if (!step.reason().ends_with("put that back")) continue;
    ++put_back;
    RecordProperty(fmt::format("back_{}", before / 1ms),
                   static_cast<int>((step.time() - epoch_ns(end)) / 1'000'000));
  }
  EXPECT_GT(put_back, 0);
}

TEST_F(Bookings, OneThatNeverCutTakesNothingOff) {
  accepted(take("mon1", "cam1"));
  accepted(lock("mon1"));
  const PlantTime start = in(3s);
  accepted(booking("match", {route("mon1", "cam1")}, start, start + 6s));
  run_to(start + 1s);
  accepted(lock("mon1", ask::Unlock{}));
  run_to(start + 8s);
  EXPECT_EQ(playing("mon1"), "cam1");
  EXPECT_EQ(seen("match").stage, BookingStage::missed);
}

TEST_F(Bookings, ItEndsIfACueOnItsEndFails) {
  empty_the_link();
  const PlantTime end = in(7s);
  accepted(booking("match", {route("mon1", "cam1")}, std::nullopt, end, "cam2"));
  SalvoRequest cue = take("mon1", "first");
  cue.frame = frame_from(end, plant.house_rate);
  accepted(cue);
  run_to(end - 3s);
  sim.kill(process("in1"), true);
  run_to(end + 5s);
  EXPECT_EQ(playing("mon1"), "cam2");
  EXPECT_EQ(first_route("match").end().state(), BookedStep::CUT);
}

TEST_F(Bookings, WhatFollowsGetsTheBookingsOwnRoom) {
  const PlantTime end = in(5s);
  accepted(booking("match", {route("mon1", "cam1")}, std::nullopt, end, "cam2"));
  run_to(end + 2s);
  EXPECT_EQ(playing("mon1"), "cam2");
  EXPECT_EQ(seen("match").stage, BookingStage::ended);
  const BookedStep step = first_route("match").end();
  EXPECT_THAT(step.reason(), AllOf(HasSubstr("disconnected first"), HasSubstr("lacks capacity")));
  RecordProperty("late_ms", static_cast<int>((step.time() - epoch_ns(end)) / 1'000'000));
}

TEST_F(Bookings, ItEndsPromptlyIfWhatFollowsDiesAtTheLastMoment) {
  empty_the_link();
  const PlantTime end = in(5s);
  accepted(booking("match", {route("mon1", "cam1")}, std::nullopt, end, "first"));
  run_to(end - 1400ms);
  sim.kill(process("in1"), true);
  run_to(end + 2s);
  EXPECT_EQ(playing("mon1"), "-");
  const BookedStep step = first_route("match").end();
  EXPECT_THAT(step.reason(), HasSubstr("disconnected"));
  RecordProperty("late_ms", static_cast<int>((step.time() - epoch_ns(end)) / 1'000'000));
}

TEST_F(Bookings, ItEndsWithinAFewFramesIfWhatFollowsIsSeenToFailAtTheLastMoment) {
  empty_the_link();
  const PlantTime end = in(5s);
  accepted(booking("match", {route("mon1", "cam1")}, std::nullopt, end, "first"));
  run_to(end - 1400ms);
  Fault loss{.kind = FaultKind::essence_loss, .start = sim.now(), .targets = {process("in1")}};
  loss.flows = route("mon1", "first").flows;
  sim.inject(loss);
  run_to(end + 2s);
  EXPECT_EQ(playing("mon1"), "-");
  const BookedStep step = first_route("match").end();
  EXPECT_THAT(step.reason(), HasSubstr("absent"));
  EXPECT_LE((step.time() - epoch_ns(end)) / 1'000'000, 200);
}

TEST_F(Bookings, ARestoreNeitherInterruptsOneNorAirsOneThatHasEnded) {
  const PlantTime start = in(4s);
  accepted(booking("match", {route("mon1", "cam1")}, start, start + 15s, "first"));
  const registry::Restored before = back_up();
  run_to(start + 2s);
  EXPECT_THAT(watch_restore(before, "mon1"), testing::ElementsAre("cam1"));
  EXPECT_EQ(seen("match").stage, BookingStage::started);
  const registry::Restored during = back_up();
  run_to(start + 17s);
  EXPECT_THAT(watch_restore(during, "mon1"), testing::ElementsAre("first"));
  EXPECT_EQ(seen("match").stage, BookingStage::ended);
  EXPECT_THAT(seen("match").trouble, IsEmpty());
}

TEST_F(Bookings, ARestoreKeepsOneThatOverranUnderTheBackupsLock) {
  const PlantTime end = in(5s);
  accepted(booking("match", {route("mon1", "cam1")}, std::nullopt, end));
  run(1s);
  accepted(lock("mon1"));
  const registry::Restored locked = back_up();
  run_to(end + 1s);
  accepted(lock("mon1", ask::Unlock{}));
  EXPECT_THAT(watch_restore(locked, "mon1"), testing::ElementsAre("cam1"));
  EXPECT_THAT(first_route("match").end().reason(), HasSubstr("locked by bob"));
  accepted(lock("mon1", ask::Unlock{}));
  run(6s);
  EXPECT_EQ(playing("mon1"), "cam1");
}

TEST_F(Bookings, ARestoreDoesNotPutTheBackupsLockOnABookedSource) {
  const PlantTime start = in(4s);
  accepted(booking("match", {route("mon1", "cam1")}, start, start + 1h));
  accepted(lock("mon1"));
  const registry::Restored locked = back_up();
  accepted(lock("mon1", ask::Unlock{}));
  run_to(start + 1s);
  watch_restore(locked, "mon1");
  EXPECT_EQ(playing("mon1"), "-");
  EXPECT_THAT(first_route("match").start().reason(), HasSubstr("locked by bob"));
}

TEST_F(Bookings, ARestoreCutsStraightToOneThatHasBegunSince) {
  empty_the_link();
  const PlantTime start = in(4s);
  accepted(booking("match", {route("mon1", "cam1")}, start, start + 15s));
  const registry::Restored before = back_up();
  run_to(start + 1s);
  accepted(take("mon1", "cam2"));
  run(1s);
  EXPECT_THAT(watch_restore(before, "mon1"), testing::ElementsAre("cam1", "cam2"));
  EXPECT_EQ(playing("mon1"), "cam1");
  EXPECT_EQ(seen("match").stage, BookingStage::started);
  run_to(start + 16s);
  EXPECT_EQ(playing("mon1"), "-");
}

TEST_F(Bookings, ARestoreLeavesOneWaitingForItsSource) {
  accepted(take("mon1", "first"));
  const PlantTime start = in(5s);
  accepted(booking("match", {route("mon1", "cam1")}, start, start + 1h));
  run(1s);
  const registry::Restored before = back_up();
  Fault loss{.kind = FaultKind::essence_loss, .start = sim.now(), .targets = {process("in2")}};
  loss.flows = route("mon1", "cam1").flows;
  sim.inject(loss);
  run_to(start + 1s);
  EXPECT_THAT(watch_restore(before, "mon1"), testing::ElementsAre("first"));
  EXPECT_EQ(first_route("match").start().state(), BookedStep::WAITING);
}

TEST_F(Bookings, ARestoreKeepsOneOnAirAndOnRecord) {
  const PlantTime start = in(4s);
  accepted(booking("match", {route("mon1", "cam1")}, start, start + 15s, "first"));
  const registry::Restored before = back_up();
  run_to(start + 2s);
  restore(before);
  EXPECT_EQ(playing("mon1"), "cam1");
  EXPECT_EQ(seen("match").stage, BookingStage::started);
  const registry::Restored during = back_up();
  run_to(start + 17s);
  restore(during);
  EXPECT_EQ(playing("mon1"), "first");
  EXPECT_EQ(seen("match").stage, BookingStage::ended);
  restore(before);
  EXPECT_EQ(playing("mon1"), "-");
  EXPECT_EQ(seen("match").stage, BookingStage::ended);
}

TEST_F(Bookings, OnlyItsOwnerOrAnOverrideCancelsItsSalvo) {
  for (const std::string name : {"sam", "kim"}) {
    pb::User user;
    user.set_token_hash(hash_of_token(name));
    accepted(by("admin", ask::Enrol{name, user.SerializeAsString()}));
  }
  const PlantTime start = in(4s);
  accepted(own("sam", booking("match", {route("mon1", "cam1")}, start, start + 1h)));
  run_to(start - 1500ms);
  const std::string id = first_route("match").start().salvo();
  const auto cancel_as = [&](const std::string& user) {
    Answer answer;
    on(leader(), [&, replica = leader()](LocalTime time) {
      registry(replica).cancel(time, own(user, {.id = id}), [&](const Answer& given) { answer = given; });
    });
    run(300ms);
    return answer;
  };
  EXPECT_THAT(cancel_as("kim")->reason, HasSubstr("may not stop another's booking"));
  EXPECT_EQ(first_route("match").start().state(), BookedStep::SENT);
  cancel_as("sam");
  run_to(start + 1s);
  EXPECT_EQ(playing("mon1"), "-");
}

// The leader dies around the moments at which it sends a salvo, and at which that cuts.
TEST_F(Bookings, EachStepIsTakenOnceWheneverTheLeaderIsLost) {
  std::mt19937 random(7);
  for (int round = 0; round < 16; ++round) {
    const PlantTime start = in(3s);
    const PlantTime end = start + 5s;
    accepted(booking("match", {route("mon1", "cam1")}, start, end));
    const PlantTime edge = round % 2 == 0 ? start : end;
    run_to(edge - (round % 4 < 2 ? 2s : 0s) + 1ms * (random() % 160));
    const ProcessId lost = leader();
    sim.kill(lost, true);
    run(1s);
    sim.start(lost);
    run_to(end + 5s);
    const pb::Booking::Route done = first_route("match");
    ASSERT_EQ(done.start().time(), epoch_ns(start)) << round;
    ASSERT_EQ(done.end().time(), epoch_ns(end)) << round;
    ASSERT_EQ(salvos_of_bookings(), 2 * (round + 1));
    ASSERT_EQ(playing("mon1"), "-");
  }
}

// Against a count of the cameras and monitors in each hour.
TEST_F(Bookings, ExactlyThoseThatFitAreAccepted) {
  struct Held {
    unsigned monitor, camera, from, to;
  };
  std::map<std::string, Held> held;
  std::mt19937 random(3);
  const PlantTime day = in(24h);
  int refused = 0;
  for (int round = 0; round < 400; ++round) {
    const std::string name = std::to_string(random() % 30);
    if (random() % 6 == 0) {
      ASSERT_EQ(submit(by("ada", ask::Unbook{name}))->outcome == Outcome::accepted, held.erase(name) == 1);
      continue;
    }
    Held asked{.monitor = static_cast<unsigned>(1 + random() % 5),
               .camera = static_cast<unsigned>(1 + random() % 4),
               .from = static_cast<unsigned>(random() % 24)};
    asked.to = asked.from + 1 + random() % 4;
    bool fits = true;
    for (unsigned hour = asked.from; hour < asked.to; ++hour) {
      std::set<unsigned> cameras{asked.camera};
      for (const auto& [other_name, other] : held) {
        if (other_name == name || hour < other.from || hour >= other.to) continue;
        cameras.insert(other.camera);
        fits = fits && other.monitor != asked.monitor && cameras.size() <= 2;
      }
    }
    const Answer answer =
        submit(booking(name, {route(fmt::format("mon{}", asked.monitor), fmt::format("cam{}", asked.camera))},
                       day + 1h * asked.from, day + 1h * asked.to));
    ASSERT_EQ(answer->outcome == Outcome::accepted, fits) << round << ' ' << answer->reason;
    if (fits) held[name] = asked;
    refused += fits ? 0 : 1;
  }
  EXPECT_GT(refused, 50);
}

}  // namespace
}  // namespace fabric::test
