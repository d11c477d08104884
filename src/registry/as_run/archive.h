// The work on a replica's stored as-run log. None of it is for the machine's thread.
#pragma once

#include <boost/icl/interval_set.hpp>

#include "registry/as_run/accounts.h"
#include "registry/as_run/items.h"
#include "registry/state/history.h"

namespace fabric::registry {
class Catalog;
}

namespace fabric::as_run {

using Span = boost::icl::right_open_interval<std::int64_t>;  // of plant time, in nanoseconds
using Spans = boost::icl::interval_set<std::int64_t, std::less, Span>;
inline constexpr std::int64_t kForever = std::numeric_limits<std::int64_t>::max();

// For a birth that has proved to be none. It is before any real one, so every replica comes to keep it.
inline constexpr std::int64_t kBornLongAgo = -1;

using StoredSpans = google::protobuf::RepeatedPtrField<pb::AsRunSpan>;
Spans decode_spans(const StoredSpans& stored);
void encode_spans(const Spans& spans, StoredSpans& stored);
inline Span decode_span(const pb::AsRunSpan& stored) { return {stored.from(), stored.until()}; }
inline Span span_of(Second second) { return {second * kNanosPerSecond, (second + 1) * kNanosPerSecond}; }

// False if one of the blocks is damaged, and the ledger does not yet allow for that.
bool unpack(const Found& found, const pb::AsRunLedger& ledger, Items& into);
Spans written_off(const pb::AsRunLedger& ledger);

// What has yet to be written. Takes stay in their records until then, which costs a take next to nothing.
struct Batch {
  std::shared_ptr<const registry::Catalog> catalog;  // of the records' ids
  std::vector<std::shared_ptr<const registry::Record>> salvos;
  Items events;
};
using Batches = std::vector<std::shared_ptr<const Batch>>;

// What those batches add to the ledger.
struct Vouching {
  Spans doubted;  // taken away first
  Spans watched;
  std::int64_t born = 0;
  std::optional<Span> unsettled;
  bool stops = false;                 // with those, it has written all that it heard
  std::vector<std::string> replicas;  // that the plant then has
  Spans rests;
  Accounts accounts;
  std::uint64_t after_writes = 0;  // it rests on those too, and is void if the file has had fewer
};

// Every call may throw log::StorageError. Those that write return the ledger as it now is.
class Archive {
 public:
  explicit Archive(const Options& options) : storage_(options.storage), retention_(options.retention) {}

  pb::AsRunLedger load() const;
  pb::AsRunLedger write(const Batches& batches, const Vouching& vouching,
                        const std::map<SalvoKey, std::int64_t>& open) const;

  // Makes a gap of a second that has a damaged block, so that it is fetched again.
  void write_off(Second second) const;

  // Between replicas. The asker has all of `held`. A page vouches for nothing that is `doubted`.
  pb::AsRunMessage::Page page_for(const Spans& held, const Spans& wanted = {},
                                  const Spans& doubted = {}) const;
  pb::AsRunMessage::Page answer(const pb::AsRunMessage::Ask& ask,
                                const Spans& doubted) const;  // with accounts
  pb::AsRunLedger take_page(const pb::AsRunMessage::Page& page, const Spans& held = {}) const;

 private:
  void expire(pb::AsRunLedger& ledger) const;
  std::vector<Block> pack_new(Items items, std::int64_t not_before) const;
  void store(std::span<const Block> blocks, const pb::AsRunLedger& ledger) const;

  std::shared_ptr<Storage> storage_;
  std::optional<Nanos> retention_;
};

}  // namespace fabric::as_run
