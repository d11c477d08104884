// Answers a question from a replica's stored log, from what waits to be written, and from takes under way.
#pragma once

#include "registry/as_run/archive.h"
#include "registry/evidence/status.h"

namespace fabric::as_run {

// A recorder's log at one moment. Any thread may use it.
struct View {
  std::shared_ptr<Storage> storage;
  Options::Thread reader;  // on which to answer
  std::shared_ptr<const registry::Catalog> catalog;
  Batches waiting;
  Spans covered;
  Spans rests;
  Accounts accounts;
  std::int64_t expired_before = 0;
  std::int64_t born = 0;
  pb::AsRunLedger ledger;                                 // as it was last written
  std::function<void(Second)> on_damage = [](Second) {};  // that the ledger does not allow for
};

struct Question {
  // If there are any, the names under which the destination may be filed, in any case, and the final test.
  std::vector<std::string> names;
  std::function<bool(const std::string&)> is_destination = [](const std::string&) { return true; };
  std::optional<std::string> user;
  std::optional<PlantTime> since;
  std::optional<PlantTime> until;  // not included. With this, the limit is rounded up to a whole instant
  std::size_t limit = 0;           // in lines, rounded up to a whole item
  bool only_takes = false;
};

// A time that the question reaches, and for which the answer may lack items.
struct Gap {
  enum class Cause : std::uint8_t { horizon, unwatched, unreadable };

  Cause cause = Cause::unwatched;
  PlantTime from;  // 0 if it has no start
  PlantTime until;
};

struct Answer {
  Items items;                           // the latest first
  std::vector<Gap> gaps;                 // likewise
  PlantTime horizon;                     // the log is whole from then on, but for its gaps
  std::optional<PlantTime> more_before;  // if the limit left out earlier items
};

// `status` is of the same moment as `view`.
Answer answer(const Question& question, const View& view, const StatusSnapshot& status);

}  // namespace fabric::as_run
