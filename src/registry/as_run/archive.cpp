#include "registry/as_run/archive.h"

#include <spdlog/spdlog.h>
#include <zlib.h>

#include <boost/range/adaptor/reversed.hpp>

#include "registry/as_run/takes.h"
#include "registry/as_run/timing.h"
#include "registry/log/storage.h"

namespace fabric::as_run {
namespace {

// A question about one destination unpacks every block that has it, and smaller blocks compress worse.
constexpr int kItemsPerBlock = 256;
constexpr std::size_t kItemsPerWrite = 50'000;  // which bounds the memory that a whole history takes

void encode_span(Span span, pb::AsRunSpan& stored) {
  stored.set_from(span.lower());
  stored.set_until(span.upper());
}

std::uint32_t checksum_of(Second second, const std::string& block) {
  return crc32_z(static_cast<std::uint32_t>(second), reinterpret_cast<const Bytef*>(block.data()),
                 block.size());
}

void amend(pb::AsRunLedger& ledger, const Vouching& vouching) {
  encode_spans(decode_spans(ledger.covered()) - vouching.doubted + vouching.watched,
               *ledger.mutable_covered());
  if (vouching.born != 0 && (ledger.born() == 0 || vouching.born < ledger.born()))
    ledger.set_born(vouching.born);
  if (vouching.unsettled) encode_span(*vouching.unsettled, *ledger.mutable_unsettled());
  if (vouching.stops) {
    ledger.set_stopped(ledger.unsettled().until());
    *ledger.mutable_stopped_with() = {vouching.replicas.begin(), vouching.replicas.end()};
  }
  encode_spans(decode_spans(ledger.rests()) - vouching.doubted + vouching.rests, *ledger.mutable_rests());
  if (vouching.accounts.empty()) return;
  Accounts accounts = decode_accounts(ledger.accounts());
  merge(vouching.accounts, accounts);
  for (auto& [node, account] : accounts) account.trim(ledger.expired_before());
  encode_accounts(accounts, *ledger.mutable_accounts());
}

void unpack_sent(const google::protobuf::RepeatedPtrField<std::string>& blocks, Items& into) {
  for (const std::string& block : blocks) {
    if (!unpack(block, into)) throw log::StorageError("another replica sent a damaged block");
  }
}

// As 0.7.0 stored them: each replica has its own, under another time.
bool is_dated_by_its_replica(const Item& item) {
  return item.node().empty() &&
         (item.kind() == Item::UNHEARD || item.kind() == Item::HEARD || item.kind() == Item::REMOVED);
}

}  // namespace

Spans decode_spans(const StoredSpans& stored) {
  Spans spans;
  for (const pb::AsRunSpan& span : stored) spans += decode_span(span);
  return spans;
}

void encode_spans(const Spans& spans, StoredSpans& stored) {
  stored.Clear();
  for (const Span& span : spans) encode_span(span, *stored.Add());
}

bool unpack(const Found& found, const pb::AsRunLedger& ledger, Items& into) {
  bool is_sound = true;
  for (const std::string& block : found.blocks)
    is_sound &= unpack(block, into) || ledger.written_off().contains(checksum_of(found.second, block));
  return is_sound;
}

Spans written_off(const pb::AsRunLedger& ledger) {
  Spans spans;
  for (const auto& [checksum, second] : ledger.written_off()) spans += span_of(second);
  return spans;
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
    Vouching sound = ledger.writes() < vouching.after_writes ? Vouching() : vouching;
    sound.watched -= written_off(ledger);
    amend(next, sound);
    next.set_writes(ledger.writes() + 1);
    *next.mutable_open() = {open.begin(), open.end()};
    store(take_blocks(), next);
    return next;
  } catch (const log::StorageError&) {
    ledger.clear_stopped();  // this process may serve, and never get to say so
    store({}, ledger);       // so that a shorter retention makes room
    throw;
  }
}

// The block stays in the file, since it may be the only copy, and most of its bytes are right.
void Archive::write_off(Second second) const {
  pb::AsRunLedger ledger = load();
  const auto found = storage_->find({second, second});
  Items items;
  if (!found || unpack(*found, ledger, items)) return;
  spdlog::error("a second of the as-run log is damaged on this replica's disk");
  for (const std::string& block : found->blocks) {
    if (!unpack(block, items)) (*ledger.mutable_written_off())[checksum_of(second, block)] = second;
  }
  amend(ledger, {.doubted = Spans(span_of(second))});
  store({}, ledger);
}

pb::AsRunMessage::Page Archive::page_for(const Spans& held, const Spans& wanted, const Spans& doubted) const {
  const pb::AsRunLedger ledger = load();
  pb::AsRunMessage::Page page;
  const Spans covered = decode_spans(ledger.covered()) - doubted;
  const Spans lacking = covered - held + wanted;
  page.set_born(ledger.born());
  if (lacking.empty()) return page;
  Span span = *lacking.rbegin();
  Search search{span.lower() / kNanosPerSecond, (span.upper() - 1) / kNanosPerSecond};
  std::size_t bytes = 0;
  while (auto found = storage_->find(search)) {
    if (bytes >= kPageBytes) {
      span = {span_of(found->second).upper(), span.upper()};
      break;
    }
    for (std::string& block : found->blocks) {
      if (Items items; unpack(block, items)) {
        bytes += block.size();
        page.add_blocks(std::move(block));
      } else if (!ledger.written_off().contains(checksum_of(found->second, block))) {
        write_off(found->second);
        return {};
      }
    }
    search.last = found->second - 1;
  }
  encode_span(span, *page.mutable_span());
  encode_spans(covered & span, *page.mutable_covered());
  return page;
}

pb::AsRunLedger Archive::take_page(const pb::AsRunMessage::Page& page, const Spans& held) const {
  const Span span = decode_span(page.span());
  const Spans covered = decode_spans(page.covered());
  Items items;
  unpack_sent(page.blocks(), items);
  // Only a take can be filed under a time that had yet to come, and so be lacking from one that was watched.
  std::erase_if(items, [&](const Item& item) {
    return !boost::icl::contains(span, item.time()) ||
           (item.kind() != Item::TAKE && boost::icl::contains(held, item.time())) ||
           (is_dated_by_its_replica(item) && !boost::icl::contains(covered, item.time()));
  });
  unpack_sent(page.accounts().blocks(), items);
  pb::AsRunLedger ledger = load();
  amend(ledger, {.watched = covered - held,
                 .born = page.born(),
                 .rests = decode_spans(page.rests()),
                 .accounts = decode_accounts(page.accounts().accounts())});
  expire(ledger);
  store(pack_new(std::move(items), ledger.expired_before()), ledger);
  return ledger;
}

}  // namespace fabric::as_run
