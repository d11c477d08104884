// Takes that wait for third-party receivers, and the calls that hand them over.
#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <future>

#include "plant/load.h"
#include "web/http/server.h"
#include "web/nmos_node/activation.h"
#include "web/nmos_registry/caller.h"
#include "web/nmos_registry/receiver_rows.h"

namespace fabric::nmos {
namespace {

using testing::HasSubstr;

class Orders : public testing::Test {
 protected:
  Orders() { come(); }

  void commit(const stored::Change& change, Stamp time = 1'000) {
    stored::Batch batch;
    batch.set_number(++batches_);
    *batch.add_changes() = change;
    ASSERT_LT(ledger.apply(batch, time).at(0).status, 300);
  }

  void come() {
    for (const auto& [kind, id, parent] : {std::tuple(Kind::node, "node", ""),
                                           {Kind::device, "box", "node"},
                                           {Kind::receiver, "speaker", "box"}}) {
      stored::Change change;
      stored::Resource& resource = *change.mutable_put();
      resource.set_kind(static_cast<std::uint32_t>(kind));
      resource.set_id(id);
      resource.set_parent(parent);
      resource.set_essence("audio");
      resource.set_rtp(true);
      resource.add_hrefs("http://127.0.0.1/");
      commit(change);
    }
  }

  void leave(bool keeps_orders) {
    stored::Change change;
    change.mutable_remove()->set_id("node");
    change.set_keeps_orders(keeps_orders);
    commit(change, epoch_ns(now));
  }

  void add_receiver(const std::string& id, const std::string& label) {
    stored::Change change;
    *change.mutable_put() = *ledger.find("speaker");
    change.mutable_put()->set_id(id);
    change.mutable_put()->set_label(label);
    commit(change);
  }

  // "PGM" leaves, and "pgm" stays.
  void leave_one_of_two_labels() {
    for (const std::string label : {"PGM", "pgm"}) add_receiver("id of " + label, label);
    stored::Change change;
    *change.mutable_remove() = *ledger.named(Kind::receiver, "PGM");
    commit(change);
  }

  void register_again(const std::string& id, Nanos in, const std::string& peer = "") {
    stored::Change change;
    stored::Resource& resource = *change.mutable_put() = *ledger.find(id);
    resource.clear_routing();
    resource.set_peer(peer);
    resource.set_json(fmt::format(R"({{"version": {}}})", in.count()));
    commit(change, epoch_ns(now + in));
  }

  void play_an_unnamed_stream() {
    stored::Change change;
    *change.mutable_put() = *ledger.find("speaker");
    change.mutable_put()->set_json(R"({"subscription": {"sender_id": null, "active": true}})");
    commit(change, epoch_ns(now));
  }

  registry::Relay check() const {
    const RouteRequest route{.name = "speaker", .asked = R"({"source": null})"};
    return check_order(ledger, names, route, false, now).value_or(registry::Relay{});
  }

  stored::Order order_in(Nanos time) const {
    stored::Order order;
    order.ParseFromString(check().order);
    order.set_salvo(time.count());
    order.set_time(epoch_ns(now + time));
    return order;
  }

  void hand_over(stored::Order order, const std::string& source, const std::string& failure = "") {
    order.set_source(source);
    order.set_sender(source);
    order.set_spare(source == "spare");
    ledger.add_order(order);
    stored::Change change;
    change.mutable_delivery()->set_receiver("speaker");
    change.mutable_delivery()->set_salvo(order.salvo());
    change.mutable_delivery()->set_failure(failure);
    commit(change);
  }

  ThirdParty row_in(Nanos time) {
    return list_receivers(names, ledger.freeze(), ledger.departed(), now + time).at(0);
  }

  bool borrows_in(Nanos time) const { return ledger.borrows("spare", epoch_ns(now + time)); }

  void pass_through_a_snapshot() {
    std::vector<std::string> pieces;
    for (const auto next = ledger.snapshot(); auto piece = next();) pieces.push_back(*piece);
    ledger.restore(pieces);
  }

  int waiting() const { return ledger.find("speaker")->routing().waiting_size(); }

  const Plant plant = load_plant(FABRIC_SOURCE_DIR "/tests/web/nmos_registry/plant.toml");
  const OwnNames names{Resources{plant, [](ProcessId) { return "http://127.0.0.1"; }}};
  const PlantTime now{1'800'000'000s};
  Ledger ledger{[](const Record&, bool) {}};

 private:
  std::uint64_t batches_ = 0;
};

TEST_F(Orders, ATakeFollowsOneThatWasAskedForAtOnceHoweverFarOffThatIs) {
  ledger.add_order(order_in(3s));
  EXPECT_EQ(check().earliest, now + 3s + kDeliveryTime);
}

TEST_F(Orders, OneThatIsWithdrawnLeavesWhatAnUndoNeedsAndRaisesAnAlarmIfItCut) {
  hand_over(order_in(-9s), "first");
  hand_over(order_in(-5s), "second");
  const stored::Order stopped = order_in(1s);
  hand_over(stopped, "third");
  ledger.withdraw_orders(stopped.salvo());
  EXPECT_EQ(ledger.find("speaker")->routing().delivered().source(), "second");
  EXPECT_EQ(ledger.find("speaker")->routing().before().source(), "first");

  stored::Change change;
  change.mutable_delivery()->set_receiver("speaker");
  change.mutable_delivery()->set_salvo(stopped.salvo());
  change.mutable_delivery()->set_recalls(1);
  change.mutable_delivery()->set_alarm("it cut");
  commit(change);
  EXPECT_EQ(row_in(2s).alarm, "it cut");
}

TEST_F(Orders, ALargeNodeGoesBitByBitThroughASnapshotAndCannotComeBackMeanwhile) {
  for (int number = 0; number < 25; ++number) add_receiver(std::to_string(number), "in");
  stored::Change back;
  *back.mutable_put() = *ledger.find("node");
  stored::Change removal;
  removal.mutable_remove()->set_id("node");
  removal.set_most(10);
  auto status_of = [&, run = 0](const stored::Change& change) mutable {
    stored::Batch batch;
    batch.set_run(++run);
    *batch.add_changes() = change;
    return ledger.apply(batch, 1'000).at(0).status;
  };
  EXPECT_EQ(status_of(removal), kStillLeaving);
  EXPECT_EQ(ledger.size(), 18);

  std::vector<std::string> pieces;
  for (const log::SnapshotPieces next = ledger.snapshot(); auto piece = next();) pieces.push_back(*piece);
  ledger.restore(pieces);
  EXPECT_THAT(ledger.leaving(), testing::ElementsAre("node"));
  EXPECT_EQ(ledger.look_up(Kind::node, 0, "node").status, 404);
  EXPECT_EQ(status_of(back), 503);

  removal.set_goes_on(true);
  EXPECT_EQ(status_of(removal), kStillLeaving);
  EXPECT_EQ(status_of(removal), 204);
  EXPECT_EQ(ledger.size(), 0);
  EXPECT_EQ(status_of(back), 201);
  EXPECT_EQ(status_of(removal), 204);
  EXPECT_TRUE(ledger.find("node")) << "a late entry of the old removal";
}

TEST_F(Orders, WaitThroughASnapshotForAReceiverThatHasLeft) {
  ledger.add_order(order_in(5s));
  const stored::Order on_its_way = order_in(6s);
  leave(true);
  ledger.add_order(on_its_way);
  pass_through_a_snapshot();
  EXPECT_TRUE(ledger.awaiting_orders().contains("speaker"));
  come();
  EXPECT_EQ(waiting(), 2);
  EXPECT_TRUE(ledger.departed().empty());
}

TEST_F(Orders, LeaveNothingOfADepartedReceiverOnceTheyHaveEnded) {
  ledger.add_order(order_in(5s));
  leave(true);
  ledger.drop_orders([](const stored::Order&) { return true; });
  EXPECT_TRUE(ledger.awaiting_orders().empty());
  EXPECT_TRUE(ledger.departed().empty());
}

TEST_F(Orders, GoWithTheirReceiverInALogOfAnEarlierRelease) {
  ledger.add_order(order_in(5s));
  leave(false);
  come();
  EXPECT_EQ(waiting(), 0);
}

TEST_F(Orders, HoldUpATakeOnlyIfTheDeviceMayHaveThem) {
  for (int second = 1; second <= 12; ++second) {
    stored::Order cue = order_in(second * 1s);
    cue.set_scheduled(true);
    ledger.add_order(cue);
  }
  EXPECT_EQ(check().earliest, now + 1s + kDeliveryTime);
}

TEST_F(Orders, ThatAreScheduledAreWantedFromTheirFrameThoughHandedOverBefore) {
  hand_over(order_in(-5s), "mic");
  stored::Order cue = order_in(1s);
  cue.set_scheduled(true);
  hand_over(cue, "sting");
  EXPECT_EQ(row_in(999ms).wanted, "mic");
  EXPECT_EQ(row_in(1s).wanted, "sting");
}

TEST_F(Orders, InASnapshotOfAnEarlierReleaseAreWantedFromTheirFrame) {
  hand_over(order_in(-5s), "mic");
  stored::Order cue = order_in(1h);
  cue.clear_outlasts();
  cue.set_source("sting");
  ledger.add_order(cue);
  pass_through_a_snapshot();
  EXPECT_EQ(row_in(0s).wanted, "mic");
  EXPECT_EQ(row_in(1h).wanted, "sting");
}

TEST_F(Orders, OfAnEarlierReleaseKeepASpare) {
  stored::Order order = order_in(-5s);
  order.clear_outlasts();
  order.set_own_sender(true);
  hand_over(order, "feed");
  EXPECT_TRUE(ledger.borrows("feed", epoch_ns(now)));
}

TEST_F(Orders, WaitAgainIfTheirReceiverLeavesBeforeTheCut) {
  hand_over(order_in(-5s), "mic");
  hand_over(order_in(1s), "sting");
  ledger.add_order(order_in(9s));
  leave(true);
  come();
  ASSERT_EQ(waiting(), 2);
  EXPECT_EQ(ledger.find("speaker")->routing().waiting(0).source(), "sting");
  EXPECT_EQ(ledger.find("speaker")->routing().delivered().source(), "mic");
}

TEST_F(Orders, WaitAgainIfTheirDeviceRestartsWithoutLeaving) {
  hand_over(order_in(1s), "sting");
  for (const char* id : {"node", "box", "speaker"}) {
    stored::Change change;
    *change.mutable_put() = *ledger.find(id);
    change.mutable_put()->set_version(epoch_ns(now));
    change.mutable_put()->set_json(R"({"subscription": {"sender_id": null, "active": false}})");
    commit(change, epoch_ns(now));
  }
  EXPECT_EQ(waiting(), 1);
}

TEST_F(Orders, WaitAgainIfTheirDeviceLeavesWhileItAnswers) {
  const stored::Order order = order_in(900ms);
  ledger.add_order(order);
  leave(true);
  come();
  stored::Change change;
  change.mutable_delivery()->set_receiver("speaker");
  change.mutable_delivery()->set_salvo(order.salvo());
  commit(change);
  ASSERT_EQ(waiting(), 1);
  change.mutable_delivery()->set_recalls(ledger.find("speaker")->routing().waiting(0).recalls());
  commit(change);
  EXPECT_EQ(waiting(), 0);
}

TEST_F(Orders, ThatDisconnectRaiseAnAlarmIfAnUnnamedStreamPlaysOn) {
  play_an_unnamed_stream();
  hand_over(order_in(1s), "");
  register_again("node", 5s);
  EXPECT_THAT(row_in(5s).alarm, HasSubstr("may have lost"));
}

TEST_F(Orders, OfAnEarlierReleaseAreNotRecalledByARegistration) {
  stored::Order order = order_in(1s);
  order.clear_watched();
  hand_over(order, "sting");
  register_again("node", 0s);
  register_again("speaker", 5s);
  EXPECT_EQ(waiting(), 0);
  EXPECT_EQ(row_in(1min).alarm, "");
}

TEST_F(Orders, RaiseAnAlarmIfTheirDeviceComesBackAfterTheCutWithoutThem) {
  hand_over(order_in(1s), "sting");
  register_again("speaker", 5s);
  pass_through_a_snapshot();
  EXPECT_THAT(row_in(5s).alarm, HasSubstr("may have lost"));
  ledger.clear_alarm("speaker");
  register_again("speaker", 6s);
  EXPECT_EQ(row_in(6s).alarm, "");
}

TEST_F(Orders, RaiseAnAlarmIfTheirDeviceGoesWithoutHavingSaidThatItCut) {
  hand_over(order_in(-5s), "sting");
  leave(true);
  EXPECT_THAT(row_in(0s).alarm, HasSubstr("may have lost"));
  come();
  EXPECT_THAT(row_in(0s).alarm, HasSubstr("may have lost"));
  register_again("speaker", 1s, "sting");
  EXPECT_EQ(row_in(1s).alarm, "");
}

TEST_F(Orders, RaiseNoAlarmOnceTheirDeviceHasSaidThatItCut) {
  hand_over(order_in(-9s), "sting");
  register_again("speaker", -9500ms, "mic");
  EXPECT_EQ(waiting(), 0);
  EXPECT_EQ(row_in(-8900ms).alarm, "");
  register_again("speaker", -8800ms, "sting");
  register_again("node", -5s);
  register_again("speaker", -5s, "another controller's");
  EXPECT_EQ(row_in(1min).alarm, "");
  leave(true);
  EXPECT_TRUE(ledger.empty());
}

TEST_F(Orders, DoNotGoToALabelInAnotherCaseOnceTheExactOneHasLeft) {
  leave_one_of_two_labels();
  pass_through_a_snapshot();
  EXPECT_EQ(ledger.named(Kind::receiver, "PGM"), nullptr);
  EXPECT_EQ(ledger.named(Kind::receiver, "Pgm"), ledger.find("id of pgm"));
}

TEST_F(Orders, AreNotShownForALabelInAnotherCaseOnceTheExactOneHasLeft) {
  leave_one_of_two_labels();
  const auto rows = list_receivers(names, ledger.freeze(), ledger.departed(), now);
  EXPECT_EQ(find_third_party(rows, "PGM"), nullptr);
  EXPECT_NE(find_third_party(rows, "Pgm"), nullptr);
}

TEST_F(Orders, AreNotShownForALabelInAnotherCaseIfSeveralHaveTheExactOne) {
  leave_one_of_two_labels();
  add_receiver("first", "PGM");
  add_receiver("second", "PGM");
  const auto rows = list_receivers(names, ledger.freeze(), ledger.departed(), now);
  EXPECT_EQ(find_third_party(rows, "PGM"), nullptr);
}

TEST_F(Orders, GoToAReceiverByItsOwnFormerSpelling) {
  add_receiver("booth", "Booth");
  stored::Change change;
  *change.mutable_put() = *ledger.find("booth");
  change.mutable_put()->set_label("BOOTH");
  change.mutable_put()->set_json("{}");
  commit(change);
  pass_through_a_snapshot();
  EXPECT_EQ(ledger.named(Kind::receiver, "Booth"), ledger.find("booth"));
  const auto rows = list_receivers(names, ledger.freeze(), ledger.departed(), now);
  EXPECT_NE(find_third_party(rows, "Booth"), nullptr);

  add_receiver("another", "Booth");
  *change.mutable_remove() = *ledger.find("another");
  commit(change);
  EXPECT_EQ(ledger.named(Kind::receiver, "Booth"), nullptr);
}

TEST_F(Orders, AreNotUndoneOverAStreamThatTheDeviceCannotName) {
  const stored::Order disconnect = order_in(-5s);
  hand_over(disconnect, "");
  play_an_unnamed_stream();
  RouteRequest route{.name = "speaker"};
  EXPECT_THAT(undo_order(ledger, names, disconnect.salvo(), route, now),
              HasSubstr("does not say that it plays"));
}

TEST_F(Orders, LeaveAnAlarmThatOutlastsTheRegistrationUntilItIsAcknowledged) {
  hand_over(order_in(-5s), "mic", "refused");
  leave(true);
  pass_through_a_snapshot();
  EXPECT_THAT(row_in(0s).alarm, HasSubstr("refused"));
  come();
  EXPECT_EQ(row_in(0s).alarm, "refused");
  leave(true);
  ledger.clear_alarm("speaker");
  EXPECT_TRUE(ledger.empty());
}

TEST_F(Orders, KeepASpareUntilTheNextHasCut) {
  hand_over(order_in(-5s), "spare");
  hand_over(order_in(1s), "mic");
  EXPECT_TRUE(borrows_in(999ms));
  EXPECT_FALSE(borrows_in(1s));
}

TEST_F(Orders, KeepASpareForAReceiverThatHasLeftUntilThatIsAcknowledged) {
  hand_over(order_in(-5s), "spare");
  leave(true);
  pass_through_a_snapshot();
  EXPECT_TRUE(borrows_in(0s));
  EXPECT_THAT(row_in(0s).alarm, HasSubstr("is kept for it"));
  ledger.clear_alarm("speaker");
  EXPECT_FALSE(borrows_in(0s));
}

class Calls : public testing::Test {
 protected:
  ~Calls() override { device_.stop(); }

  Called call(const Earlier& earlier = {}, const stored::Order& order = at(kDue)) {
    std::promise<Called> called;
    Device device{other_apis};
    device.apis.push_back(fmt::format("http://127.0.0.1:{}/", server_.port()));
    caller.call(device, order, earlier, 60s, [&](Called result) { called.set_value(std::move(result)); });
    return called.get_future().get();
  }

  static stored::Order at(std::int64_t second) {
    stored::Order order;
    order.set_time(second * kNanosPerSecond);
    return order;
  }

  static constexpr std::int64_t kDue = 100;
  std::atomic<std::int64_t> pending = 0;  // the second for which the device has an activation
  std::atomic<bool> has_cut = false;
  std::atomic<std::int64_t> activated = kDue;
  std::atomic<bool> shows_staged = true;
  std::atomic<Nanos> delay;
  std::atomic<int> patches = 0;
  std::vector<std::string> other_apis;  // listed before the one that works
  Caller caller{{}};

 private:
  void answer(const web::Request& request, const web::Reply& reply) {
    if (request.target.ends_with("/active")) {
      const std::string active =
          fmt::format(R"({{"master_enable": {}, "activation": {{"activation_time": "{}:0"}}}})", !has_cut,
                      activated.load());
      return reply(web::Ready{web::Response{.body = active}});
    }
    if (request.method == "GET") {
      const std::string staged =
          fmt::format(R"({{"activation": {{"requested_time": "{}:0"}}}})", pending.load());
      return reply(web::Ready{shows_staged ? web::Response{.body = staged} : web::Response{.status = 404}});
    }
    ++patches;
    if (request.body == R"({"activation":{"mode":null}})") pending = 0;
    if (pending != 0) return reply(web::Ready{web::Response{.status = 423}});
    timer_.expires_after(delay.load());
    timer_.async_wait([reply](auto) { reply(web::Ready{web::Response{.status = 202}}); });
  }

  runtime::Worker device_{"device"};
  boost::asio::steady_timer timer_{device_.context()};
  http::Server server_{device_.context(), {}, std::bind_front(&Calls::answer, this)};
};

TEST_F(Calls, WaitForASlowDevice) {
  delay = 800ms;
  caller.allow_for(60s);
  EXPECT_EQ(call().failure, "");
  EXPECT_EQ(patches, 1);
}

TEST_F(Calls, GoByTheAddressThatAnswersIfOthersRefuseOrSayNothing) {
  using boost::asio::ip::tcp;
  boost::asio::io_context idle;
  const tcp::endpoint any_port(boost::asio::ip::address_v4::loopback(), 0);
  const tcp::socket refuses(idle, any_port);
  const tcp::acceptor says_nothing(idle, any_port);
  for (const int port : {refuses.local_endpoint().port(), says_nothing.local_endpoint().port()})
    other_apis.push_back(fmt::format("http://127.0.0.1:{}/", port));
  caller.allow_for(60s);
  EXPECT_EQ(call().failure, "");
  EXPECT_EQ(patches, 1);
}

TEST_F(Calls, LeaveTheTakeBeforeToADeviceThatCutsALittleLate) {
  pending = kDue - 1;
  caller.allow_for(60s);
  for (const bool shows : {true, false}) {
    shows_staged = shows;
    EXPECT_TRUE(call({at(kDue - 1), true}).worth_repeating);
    EXPECT_EQ(pending, kDue - 1);
  }
}

TEST_F(Calls, SayThatTheyCancelledTheTakeBeforeOnceItWasOverdue) {
  pending = kDue - 1;
  caller.allow_for(60s);
  EXPECT_TRUE(call({at(kDue - 1), false}).displaced_earlier);
  EXPECT_EQ(pending, 0);
}

TEST_F(Calls, CancelAnotherControllersActivationAtOnce) {
  pending = kDue + 7;
  caller.allow_for(60s);
  EXPECT_FALSE(call({at(kDue - 1), true}).displaced_earlier);
  EXPECT_EQ(pending, 0);
}

TEST_F(Calls, LeaveWhatAFormerLeaderHandedOver) {
  pending = kDue;
  caller.allow_for(60s);
  EXPECT_EQ(call().failure, "");
  EXPECT_EQ(pending, kDue);
}

TEST_F(Calls, RepeatARecalledTakeOnlyIfTheDeviceHasLostIt) {
  stored::Order recalled = at(kDue);
  recalled.set_recalls(1);
  caller.allow_for(60s);
  for (const auto& [holds, cut] : {std::pair(true, false), {false, true}, {false, false}}) {
    pending = holds ? kDue : 0;
    has_cut = cut;
    EXPECT_EQ(call({}, recalled).failure, "");
    EXPECT_EQ(patches, holds || cut ? 0 : 1);
  }
}

TEST_F(Calls, RepeatARecalledTakeThatOnlyLooksLikeAnEarlierOne) {
  stored::Order recalled = at(kDue);
  recalled.set_recalls(1);
  has_cut = true;
  activated = kDue - 1;
  caller.allow_for(60s);
  EXPECT_EQ(call({}, recalled).failure, "");
  EXPECT_EQ(patches, 1);
}

TEST_F(Calls, DoNotLeaveOnceTheLeadIsInDoubt) {
  caller.allow_for(0s);
  const Called called = call();
  EXPECT_THAT(called.failure, HasSubstr("held back"));
  EXPECT_TRUE(called.worth_repeating);
  EXPECT_FALSE(called.may_have_it);
  EXPECT_EQ(patches, 0);
}

TEST(Redirects, AreFollowedByAGetAloneWithinTheAllowedNetworksAndNotForEver) {
  const Plant plant = parse_plant("allowed_networks = ['127.0.0.1']\nregistry = [{ name = 'r' }]");
  runtime::Worker device("device");
  std::atomic<int> port = 0;
  const auto answer = [&](const web::Request& request, const web::Reply& reply) {
    const auto to = [](int status, const std::string& where) {
      return web::Response{.status = status, .headers = {{"location", where}}};
    };
    const std::map<std::string, web::Response> pages{
        {"/a/sdp", {.body = "v=0"}},
        {"/a/relative", to(301, "sdp")},
        {"/twice", to(307, fmt::format("http://127.0.0.1:{}/a/relative", port.load()))},
        {"/outside", to(307, fmt::format("http://127.0.0.2:{}/a/sdp", port.load()))},
        {"/name", to(307, fmt::format("http://localhost:{}/a/sdp", port.load()))},
        {"/loop", to(302, "/loop")}};
    reply(web::Ready{pages.at(request.target)});
  };
  const http::Server server(device.context(), {}, answer);
  port = server.port();
  const auto status_of = [&](const std::string& method, std::string_view path) {
    std::promise<int> status;
    send_call(
        device.context(),
        {.href = fmt::format("http://127.0.0.1:{}{}", server.port(), path),
         .request = {.method = method},
         .deadline = std::chrono::steady_clock::now() + 60s,
         .may_follow = within_networks(plant)},
        [&](const http::Result& result) { status.set_value(result.response ? result.response->status : 0); });
    return status.get_future().get();
  };
  EXPECT_EQ(status_of("GET", "/twice"), 200);
  EXPECT_EQ(status_of("PATCH", "/twice"), 307);
  EXPECT_EQ(status_of("GET", "/outside"), 307);
  EXPECT_EQ(status_of("GET", "/name"), 307);
  EXPECT_EQ(status_of("GET", "/loop"), 302);
  device.stop();
}

TEST(OwnSender, RefusesATakeWithA423UnlessItIsOnlyBusy) {
  for (const std::string_view error : {nmos_node::kChangeOnItsWay, {"an activation is scheduled"}}) {
    const auto answer = [error](const web::Request& request, const web::Reply& reply) {
      const web::Response locked{.status = 423,
                                 .body = fmt::format(R"({{"code": 423, "error": "{}"}})", error)};
      reply(web::Ready{request.method == "GET" ? web::Response{.body = "{}"} : locked});
    };
    runtime::Worker node("node");
    const http::Server server(node.context(), {}, answer);
    stored::Order order;
    order.set_sender("cam");
    order.set_own_sender(true);
    order.set_manifest(fmt::format("http://127.0.0.1:{}/cam/transportfile", server.port()));
    std::promise<Called> promise;
    Caller caller({});
    caller.allow_for(60s);
    caller.call({{""}}, order, {}, 60s, [&](Called result) { promise.set_value(std::move(result)); });
    const Called called = promise.get_future().get();
    node.stop();
    EXPECT_TRUE(called.worth_repeating);
    EXPECT_EQ(called.refused, error != nmos_node::kChangeOnItsWay);
  }
}

}  // namespace
}  // namespace fabric::nmos
