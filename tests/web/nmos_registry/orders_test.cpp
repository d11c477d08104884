// Takes that wait for third-party receivers, and the calls that hand them over.
#include <gmock/gmock.h>

#include <boost/asio/steady_timer.hpp>
#include <future>

#include "plant/load.h"
#include "web/http/server.h"
#include "web/nmos_registry/caller.h"
#include "web/nmos_registry/third_parties.h"

namespace fabric::nmos {
namespace {

using testing::HasSubstr;

class Orders : public testing::Test {
 protected:
  Orders() { come(); }

  void commit(const stored::Change& change) {
    stored::Batch batch;
    batch.set_number(++batches_);
    *batch.add_changes() = change;
    ASSERT_LT(ledger.apply(batch, 1'000).at(0).status, 300);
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
    commit(change);
  }

  registry::Relay check() const {
    const RouteRequest route{.name = "speaker", .asked = R"({"source": null})"};
    return check_order(ledger, resources, route, false, now).value_or(registry::Relay{});
  }

  stored::Order order_in(Nanos time) const {
    stored::Order order;
    order.ParseFromString(check().order);
    order.set_salvo(time.count());
    order.set_time(epoch_ns(now + time));
    return order;
  }

  int waiting() const { return ledger.find("speaker")->routing().waiting_size(); }

  const Plant plant = load_plant(FABRIC_SOURCE_DIR "/tests/web/nmos_registry/plant.toml");
  const Resources resources{plant, [](ProcessId) { return "http://127.0.0.1"; }};
  const PlantTime now{1'800'000'000s};
  Ledger ledger{[](const Record&, bool) {}};

 private:
  std::uint64_t batches_ = 0;
};

TEST_F(Orders, WaitThroughASnapshotForAReceiverThatHasLeft) {
  ledger.add_order(order_in(5s));
  const stored::Order on_its_way = order_in(6s);
  leave(true);
  ledger.add_order(on_its_way);
  std::vector<std::string> pieces;
  for (const auto next = ledger.snapshot(); auto piece = next();) pieces.push_back(*piece);
  ledger.restore(pieces);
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
  for (int second = 1; second <= 12; ++second) ledger.add_order(order_in(second * 1s));
  EXPECT_EQ(check().earliest, now + 1s + kDeliveryTime);
}

class Calls : public testing::Test {
 protected:
  ~Calls() override { device_.stop(); }

  Called call() {
    std::promise<Called> called;
    caller.call(fmt::format("http://127.0.0.1:{}/", server_.port()), {}, 60s,
                [&](Called result) { called.set_value(std::move(result)); });
    return called.get_future().get();
  }

  std::atomic<Nanos> delay;
  std::atomic<int> patches = 0;
  Caller caller{{}};

 private:
  void answer(const web::Request& /*request*/, const web::Reply& reply) {
    ++patches;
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

TEST_F(Calls, DoNotLeaveOnceTheLeadIsInDoubt) {
  caller.allow_for(0s);
  const Called called = call();
  EXPECT_THAT(called.failure, HasSubstr("held back"));
  EXPECT_TRUE(called.worth_repeating);
  EXPECT_FALSE(called.may_have_it);
  EXPECT_EQ(patches, 0);
}

}  // namespace
}  // namespace fabric::nmos
