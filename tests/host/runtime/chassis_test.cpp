#include "host/runtime/chassis.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

class InChassis {
 public:
  InChassis(Chassis& chassis, std::size_t card, Chassis::Turn turn)
      : turn_(std::move(turn)),
        end_(std::async(std::launch::async, [this, &chassis, card] { chassis.run(card, bell(), turn_); })) {}

  int bell() const { return bell_.get(); }
  void await_end() { end_.get(); }

 private:
  Descriptor bell_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  Chassis::Turn turn_;
  std::future<void> end_;
};

TEST(Chassis, TurnsComeNoSoonerThanAskedAndNeverOverlap) {
  constexpr std::array<std::size_t, 8> kLanes{0, 0, 0, 0, 0, 0, 1, 2};
  Chassis chassis(kLanes);
  std::deque<InChassis> cards;
  for (std::size_t card = 0; card < kLanes.size(); ++card) {
    const auto busy = std::make_shared<std::atomic<bool>>();
    cards.emplace_back(chassis, card, [busy, due = TrueTime{}, left = 100](bool) mutable {
      EXPECT_FALSE(busy->exchange(true));
      EXPECT_GE(true_now(), due);
      std::this_thread::sleep_for(400us);  // so that the first lane needs help
      due = true_now() + 300us;
      const Chassis::Rest rest{.until = due, .for_good = --left == 0};
      *busy = false;
      return rest;
    });
  }
  for (InChassis& card : cards) card.await_end();
}

TEST(Chassis, NoRingIsMissed) {
  Chassis chassis(std::array<std::size_t, 1>{0});
  std::atomic<int> bell = -1;
  std::atomic<eventfd_t> heard = 0;
  constexpr eventfd_t kRings = 500;
  InChassis card(chassis, 0, [&](bool stirred) {
    if (eventfd_t rings = 0; stirred && eventfd_read(bell, &rings) == 0) heard += rings;
    return Chassis::Rest{.until = true_now() + 20s, .for_good = heard == kRings};
  });
  bell = card.bell();
  for (eventfd_t rings = 1; rings <= kRings; ++rings) {
    const TrueTime rung = true_now();
    eventfd_write(bell, 1);
    while (heard < rings && true_now() < rung + 10s) std::this_thread::yield();
    EXPECT_EQ(heard, rings);
  }
  card.await_end();
}

TEST(Chassis, ALaneThatIsHeldUpHasItsOtherCardsRunByAnother) {
  Chassis chassis(std::array<std::size_t, 3>{0, 0, 1});
  std::atomic<bool> holding = false;
  std::atomic<int> turns_meanwhile = 0;
  InChassis neighbour(chassis, 1, [&](bool) {
    turns_meanwhile += holding ? 1 : 0;
    return Chassis::Rest{.until = true_now() + 1ms, .for_good = turns_meanwhile >= 5};
  });
  InChassis holder(chassis, 0, [&](bool) {
    holding = true;
    for (const TrueTime until = true_now() + 10s; turns_meanwhile < 5 && true_now() < until;)
      std::this_thread::sleep_for(1ms);
    EXPECT_GE(turns_meanwhile, 5);
    return Chassis::Rest{.for_good = true};
  });
  holder.await_end();
  neighbour.await_end();
}

TEST(Chassis, ACardThatThrowsEndsWithItsCause) {
  Chassis chassis(std::array<std::size_t, 1>{0});
  InChassis card(chassis, 0, [](bool) -> Chassis::Rest { throw std::range_error("bad"); });
  EXPECT_THROW(card.await_end(), std::range_error);
}

}  // namespace
}  // namespace fabric::runtime
