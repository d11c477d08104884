// The work on a replica's stored as-run log. None of it is for the machine's thread.
#pragma once

#include <boost/icl/interval_set.hpp>

#include "registry/as_run/items.h"
#include "registry/state/history.h"

namespace fabric::pb {
class Catalog;
}

namespace fabric::as_run {

using Span = boost::icl::right_open_interval<std::int64_t>;  // of plant time, in nanoseconds
using Spans = boost::icl::interval_set<std::int64_t, std::less, Span>;
inline constexpr std::int64_t kForever = std::numeric_limits<std::int64_t>::max();

using StoredSpans = google::protobuf::RepeatedPtrField<pb::AsRunSpan>;
Spans decode_spans(const StoredSpans& stored);
void encode_spans(const Spans& spans, StoredSpans& stored);

// What has yet to be written. Takes stay in their records until then, which costs a take next to nothing.
struct Batch {
  std::shared_ptr<const pb::Catalog> catalog;  // of the records' ids
  std::vector<std::shared_ptr<const registry::Record>> salvos;
  Items events;
  std::int64_t earliest = kForever;  // of the salvos that have just ended
};
using Batches = std::vector<std::shared_ptr<const Batch>>;

// What those batches add to the ledger.
struct Vouching {
  Spans doubted;  // taken away first
  Spans watched;
  std::int64_t born = 0;
};

// Every call may throw log::StorageError. Those that write return the ledger as it now is.
class Archive {
 public:
  explicit Archive(const Options& options) : storage_(options.storage), retention_(options.retention) {}

  pb::AsRunLedger load() const;
  pb::AsRunLedger write(const Batches& batches, const Vouching& vouching,
                        const std::map<SalvoKey, std::int64_t>& open) const;

  // Between replicas.
  pb::AsRunMessage::Page page_for(const Spans& held) const;
  pb::AsRunLedger take_page(const pb::AsRunMessage::Page& page) const;

 private:
  void expire(pb::AsRunLedger& ledger) const;
  std::vector<Block> pack_new(Items items, std::int64_t not_before) const;
  void store(std::span<const Block> blocks, const pb::AsRunLedger& ledger) const;

  std::shared_ptr<Storage> storage_;
  std::optional<Nanos> retention_;
};

}  // namespace fabric::as_run
