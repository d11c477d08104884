// What another replica lacks of the nodes' accounts, with the items that came of those reports.
#include "registry/as_run/archive.h"
#include "registry/as_run/timing.h"

namespace fabric::as_run {
namespace {

class AccountPager {
 public:
  explicit AccountPager(Storage& storage) : storage_(storage) {}

  bool is_full() const { return bytes_ >= kPageBytes || searched_ > kMostSearched; }

  void add(const std::string& node, const Account& own, const Account& held, std::int64_t expired_before) {
    const std::int64_t exact_from = held.exact_from();
    std::optional<std::int64_t> last_word;
    for (const Stretch& stretch : own.by_time()) {
      const bool is_kept =
          stretch.from >= exact_from || Nanos{stretch.through - stretch.from} >= kLongStretch;
      for (Stretch& part : held.lacks_of(stretch)) {
        if (!is_kept || part.through < expired_before || is_full()) continue;
        // A node that is back tells of all that happened since its last word.
        const bool is_return = part.from - kToldWithin.count() < stretch.from;
        const std::int64_t from = std::min(part.from, is_return ? last_word.value_or(kForever) : kForever);
        add_part(node, std::move(part), std::max(from - kToldWithin.count(), expired_before));
      }
      if (stretch.run != Stretch::kNeverHeard || !last_word) last_word = stretch.through;
    }
  }

  pb::AsRunMessage::Accounts finish() {
    encode_accounts(sent_, *page_.mutable_accounts());
    return std::move(page_);
  }

 private:
  void add_part(const std::string& node, Stretch part, std::int64_t from) {
    Search search{from / kNanosPerSecond,
                  (part.through + kToldWithin.count()) / kNanosPerSecond,
                  false,
                  {node_term(node)}};
    while (const auto found = storage_.find(search)) {
      const std::int64_t reached = span_of(found->second).lower();
      if (is_full() && part.from < reached && reached < part.through) {
        part = {part.run, part.from, reached};
        break;
      }
      Items items;
      // No page of times vouches for a second that is damaged.
      for (const std::string& block : found->blocks) unpack(block, items);
      pb::AsRunItems its;
      for (Item& item : items) {
        if (item.node() == node) its.mutable_items()->Add(std::move(item));
      }
      page_.add_blocks(pack(found->second, its).data);
      bytes_ += page_.blocks().rbegin()->size();
      search.first = found->second + 1;
    }
    searched_ += Nanos{part.through - part.from};
    sent_[node].add(std::move(part));
  }

  Storage& storage_;
  pb::AsRunMessage::Accounts page_;
  Accounts sent_;
  std::size_t bytes_ = 0;
  Nanos searched_{0};
};

}  // namespace

// The accounts go first. A replica that covered a time without them would say that its nodes were unheard.
pb::AsRunMessage::Page Archive::answer(const pb::AsRunMessage::Ask& ask, const Spans& doubted) const {
  const pb::AsRunLedger ledger = load();
  Accounts held = decode_accounts(ask.accounts());
  AccountPager pager(*storage_);
  for (const auto& [node, own] : decode_accounts(ledger.accounts()))
    pager.add(node, own, held[node], ask.expired_before());
  pb::AsRunMessage::Page page;
  page.set_born(ledger.born());
  if (!pager.is_full()) page = page_for(decode_spans(ask.held()), decode_spans(ask.wanted()), doubted);
  if (auto accounts = pager.finish(); !accounts.accounts().empty())
    *page.mutable_accounts() = std::move(accounts);
  if (page.has_span() || page.has_accounts()) return page;
  encode_spans(decode_spans(ledger.rests()) - decode_spans(ask.rests()) - Span(0, ask.expired_before()),
               *page.mutable_rests());
  return page;
}

}  // namespace fabric::as_run
