// Replicas' accounts of a node, as they are copied and trimmed.
#include <gmock/gmock.h>

#include "registry/as_run/silences.h"
#include "registry/as_run/timing.h"

namespace fabric::as_run {
namespace {

class CopiedAccounts : public testing::Test {
 protected:
  static std::int64_t at(Nanos time) { return (1'800'000'000s + time).count(); }

  static Item item_at(Item::Kind kind, Nanos time) {
    Item item;
    item.set_kind(kind);
    item.set_time(at(time));
    item.set_node("out");
    item.add_lines();
    return item;
  }

  // Returns how many pages it took.
  int copy(const Batch& batch, const Account& account) const {
    Archive(first_).write({std::make_shared<const Batch>(batch)}, {.accounts = {{"out", account}}}, {});
    for (int pages = 0; pages < 100; ++pages) {
      pb::AsRunMessage::Ask ask;
      *ask.mutable_accounts() = Archive(second_).load().accounts();
      const auto page = Archive(first_).answer(ask, {});
      if (!page.has_accounts()) return pages;
      Archive(second_).take_page(page);
    }
    ADD_FAILURE() << "the copying never ends";
    return 0;
  }

  Accounts copied() const { return decode_accounts(Archive(second_).load().accounts()); }

  Options first_;
  Options second_;
};

TEST_F(CopiedAccounts, ALongStretchComesInPagesWithEveryItem) {
  Batch batch;
  for (Nanos time = 0s; time < 10'000s; time += 1s) batch.events.push_back(item_at(Item::MARKED, time));
  Account account;
  account.add({7, at(0s), at(10'000s), {1}});
  EXPECT_GT(copy(batch, account), 1);
  EXPECT_THAT(copied().at("out").lacks_of(account.stretches()[0]), testing::IsEmpty());
  for (const Item& item : batch.events)
    ASSERT_TRUE(second_.storage->find({second_of(time_of(item)), second_of(time_of(item))}));
}

TEST_F(CopiedAccounts, OneOfANodeThatKeepsFailingStaysSmallAndHidesNoOutage) {
  Account account;
  account.add({1, at(-2h), at(0s), {1}});
  for (int run = 2; run < 3'000; ++run)
    account.add({static_cast<std::uint64_t>(run), at(run * 5s), at(run * 5s + 1s), {1}});
  copy({}, account);
  EXPECT_EQ(copied().at("out").stretches().size(), kMostStretches + 1);
  const Silences silences(copied(), Spans(Span(0, at(24h))));
  for (int run = 2; run < 3'000; ++run) ASSERT_TRUE(silences.shows(item_at(Item::UNHEARD, run * 5s + 1s)));
  EXPECT_TRUE(silences.shows(item_at(Item::UNHEARD, 0s)));
  EXPECT_FALSE(silences.shows(item_at(Item::UNHEARD, -1h)));
}

}  // namespace
}  // namespace fabric::as_run
