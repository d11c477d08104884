#include "registry/as_run/archive.h"

#include <spdlog/spdlog.h>

#include <boost/range/adaptor/reversed.hpp>

#include "registry/as_run/takes.h"
#include "registry/as_run/timing.h"
#include "registry/log/storage.h"

namespace fabric::as_run {
namespace {

// A question about one destination unpacks every block that has it, and smaller blocks compress worse.
constexpr int kItemsPerBlock = 256;
constexpr std::size_t kItemsPerWrite = 50'000;  // which bounds the memory that a whole history takes

void amend(pb::AsRunLedger& ledger, const Vouching& vouching) {
  encode_spans(decode_spans(ledger.covered()) - vouching.doubted + vouching.watched,
               *ledger.mutable_covered());
  if (vouching.born != 0 && (ledger.born() == 0 || vouching.born < ledger.born()))
    ledger.set_born(vouching.born);
}

}  // namespace

Spans decode_spans(const StoredSpans& stored) {
  Spans spans;
  for (const pb::AsRunSpan& span : stored) spans += Span(span.from(), span.until());
  return spans;
}

void encode_spans(const Spans& spans, StoredSpans& stored) {
  stored.Clear();
  for (const Span& span : spans) {
    pb::AsRunSpan& added = *stored.Add();
    added.set_from(span.lower());
    added.set_until(span.upper());
  }
}

pb::AsRunLedger Archive::load() const {
  pb::AsRunLedger ledger;
  if (!ledger.ParseFromString(storage_->ledger())) ledger.Clear();  // and so it vouches for nothing
  if (retention_) ledger.set_retention(retention_->count());
  return ledger;
}

void Archive::store(std::span<const Block> blocks, const pb::AsRunLedger& ledger) const {
  storage_->write(blocks, ledger.SerializeAsString(), ledger.expired_before() / kNanosPerSecond);
}

// Only the time that is covered counts, so neither a wrong date nor a month switched off empties the log.
void Archive::expire(pb::AsRunLedger& ledger) const {
  std::int64_t left = ledger.retention() != 0 ? ledger.retention() : Nanos(kDefaultRetention).count();
  for (const pb::AsRunSpan& span : boost::adaptors::reverse(ledger.covered())) {
    left -= span.until() - span.from();
    if (left >= 0) continue;
    ledger.set_expired_before(std::max(ledger.expired_before(), span.from() - left));
    break;
  }
  amend(ledger, {.doubted = Spans(Span(0, ledger.expired_before()))});
}

// The same item comes again whenever the log is replayed, or a gap is filled.
std::vector<Block> Archive::pack_new(Items items, std::int64_t not_before) const {
  put_in_order(items);
  std::vector<Block> blocks;
  for (auto item = std::ranges::lower_bound(items, not_before, {}, &Item::time); item != items.end();) {
    const Second second = second_of(time_of(*item));
    Items held;
    if (const auto found = storage_->find({second, second})) {
      for (const std::string& block : found->blocks) unpack(block, held);
    }
    put_in_order(held);
    pb::AsRunItems fresh;
    for (; item != items.end() && second_of(time_of(*item)) == second; ++item) {
      const auto same = std::ranges::lower_bound(held, *item, is_before);
      if (same != held.end() && !is_before(*item, *same) && !supersedes(*item, *same)) continue;
      fresh.mutable_items()->Add(std::move(*item));
      if (fresh.items_size() == kItemsPerBlock) blocks.push_back(pack(second, std::exchange(fresh, {})));
    }
    if (!fresh.items().empty()) blocks.push_back(pack(second, fresh));
  }
  return blocks;
}

pb::AsRunLedger Archive::write(const Batches& batches, const Vouching& vouching,
                               const std::map<SalvoKey, std::int64_t>& open) const {
  pb::AsRunLedger ledger = load();
  expire(ledger);
  try {
    Items items;
    const auto take_blocks = [&] { return pack_new(std::exchange(items, {}), ledger.expired_before()); };
    for (const auto& batch : batches) {
      std::ranges::copy(batch->events, std::back_inserter(items));
      if (batch->salvos.empty()) continue;
      const TakeNames names(batch->catalog);
      for (const auto& salvo : batch->salvos) {
        names.add_ended(
            *salvo, [](const std::string&) { return true; }, items);
        if (items.size() >= kItemsPerWrite) store(take_blocks(), ledger);
      }
    }
    pb::AsRunLedger next = ledger;
    amend(next, vouching);
    *next.mutable_open() = {open.begin(), open.end()};
    store(take_blocks(), next);
    return next;
  } catch (const log::StorageError&) {
    store({}, ledger);  // so that a shorter retention makes room
    throw;
  }
}

pb::AsRunMessage::Page Archive::page_for(const Spans& held) const {
  pb::AsRunLedger ledger = load();
  pb::AsRunMessage::Page page;
  const Spans lacking = decode_spans(ledger.covered()) - held;
  if (lacking.empty()) return page;
  const Span span = *lacking.rbegin();
  page.set_born(ledger.born());
  page.mutable_span()->set_from(span.lower());
  page.mutable_span()->set_until(span.upper());
  Search search{span.lower() / kNanosPerSecond, (span.upper() - 1) / kNanosPerSecond};
  std::size_t bytes = 0;
  while (auto found = storage_->find(search)) {
    const Span second(found->second * kNanosPerSecond, (found->second + 1) * kNanosPerSecond);
    if (bytes >= kPageBytes) {
      page.mutable_span()->set_from(second.upper());
      break;
    }
    for (std::string& block : found->blocks) {
      if (Items items; !unpack(block, items)) {
        spdlog::error("a second of the as-run log is damaged on this replica's disk");
        amend(ledger, {.doubted = Spans(second)});
        store({}, ledger);
        return {};
      }
      bytes += block.size();
      page.add_blocks(std::move(block));
    }
    search.last = found->second - 1;
  }
  return page;
}

pb::AsRunLedger Archive::take_page(const pb::AsRunMessage::Page& page) const {
  const Span span(page.span().from(), page.span().until());
  Items items;
  for (const std::string& block : page.blocks()) {
    if (!unpack(block, items)) throw log::StorageError("another replica sent a damaged block");
  }
  std::erase_if(items, [&](const Item& item) { return !boost::icl::contains(span, item.time()); });
  pb::AsRunLedger ledger = load();
  amend(ledger, {.watched = Spans(span), .born = page.born()});
  expire(ledger);
  store(pack_new(std::move(items), ledger.expired_before()), ledger);
  return ledger;
}

}  // namespace fabric::as_run
