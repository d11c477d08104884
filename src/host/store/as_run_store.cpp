// One SQLite file of compressed blocks. docs/as-run.md describes it.
#include "host/store/as_run_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <mutex>
#include <set>

#include "host/store/database.h"
#include "registry/as_run/items.h"

namespace fabric::store {
namespace {

using as_run::Second;

constexpr std::uint64_t kAsRunFormat = 1;

// The registry's log shares the disk, and takes stop if that fills. So the as-run log stops first: at this
// much room, or a tenth of a smaller disk.
constexpr std::uintmax_t kRoomLeft = 1U << 30U;

// `sightings` says which periods have a term at all, so a question about a quiet destination skips the rest.
constexpr Second kPeriod = 600;
constexpr std::uint64_t kDroppedPerWrite = 2'000;  // rows of each table, so that no one write is slow

// No term is this large. It is sighted in a period whose blocks are sealed, and whose sightings are kept
// twice.
constexpr std::uint64_t kAllSighted = 1ULL << 32U;
constexpr std::size_t kBytesSealedPerWrite = 1 << 20;

constexpr std::string_view kAsRunSettings[] = {
    "PRAGMA locking_mode = EXCLUSIVE",     "PRAGMA auto_vacuum = FULL",  "PRAGMA journal_mode = WAL",
    "PRAGMA synchronous = EXTRA",          "PRAGMA secure_delete = OFF", "PRAGMA wal_autocheckpoint = 250",
    "PRAGMA journal_size_limit = 2097152",
};

constexpr std::string_view kAsRunSchema[] = {
    "BEGIN",
    "CREATE TABLE ledger(id INTEGER PRIMARY KEY, data, sum)",
    "CREATE TABLE blocks(second INTEGER, terms, data)",
    "CREATE INDEX blocks_by_second ON blocks(second)",
    "CREATE TABLE sightings(period INTEGER, term INTEGER, PRIMARY KEY(period, term)) WITHOUT ROWID",
    "PRAGMA user_version = 1",
    "COMMIT",
};

std::uint64_t crc_of(std::string_view data) {
  boost::crc_32_type sum;
  sum.process_bytes(data.data(), data.size());
  return sum.checksum();
}

std::string bytes_of(std::span<const as_run::Term> terms) {
  std::string bytes(terms.size_bytes(), '\0');
  for (std::size_t i = 0; i < terms.size(); ++i)
    boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(&bytes[i * sizeof terms[i]]), terms[i]);
  return bytes;
}

// A block's `terms` end with its second, a checksum and one more byte, by which their length tells them from
// those that release 0.7.0 wrote.
constexpr std::size_t kSealBytes = 13;

std::string sealed(std::string terms, Second second) {
  const std::size_t length = terms.size();
  terms.resize(length + kSealBytes);
  auto* seal = reinterpret_cast<unsigned char*>(&terms[length]);
  boost::endian::store_little_s64(seal, second);
  boost::endian::store_little_u32(seal + sizeof second, crc_of(terms));
  return terms;
}

// Of a row that begins with its second, as the index has it, and its terms. False if they may be damaged.
bool check_seal(const Rows& row) {
  const std::string_view terms = row.bytes(1);
  if (terms.size() % sizeof(as_run::Term) == 0 || terms.size() < kSealBytes) return false;
  const std::size_t length = terms.size() - kSealBytes;
  const Second second =
      boost::endian::load_little_s64(reinterpret_cast<const unsigned char*>(&terms[length]));
  if (sealed(std::string(terms.substr(0, length)), second) != terms) return false;
  if (std::cmp_not_equal(row.number(0), second))
    throw Corrupt("a block is filed under another second than its own");
  return true;
}

Value number(Second second) { return static_cast<std::uint64_t>(second); }

void sight(Database& database, Second period, std::uint64_t term) {
  database.run("INSERT OR IGNORE INTO sightings VALUES(?, ?)", {number(period), term});
  database.run("INSERT OR IGNORE INTO sightings_again VALUES(?, ?)", {number(period), term});
}

bool is_sighted(Database& database, Second period, std::uint64_t term) {
  return database
      .query(
          "SELECT 1 FROM sightings WHERE period = ?1 AND term = ?2 UNION ALL SELECT 1 FROM "
          "sightings_again WHERE period = ?1 AND term = ?2",
          {number(period), term})
      .next();
}

class AsRunStore final : public as_run::Storage {
 public:
  explicit AsRunStore(const std::filesystem::path& folder) : file_(folder / "as-run.sqlite") {}

  std::string ledger() override {
    {
      const std::lock_guard lock(mutex_);
      if (!damage_.empty()) set_aside();
    }
    return ledger_as_it_is();
  }

  std::string ledger_as_it_is() override {
    return use([](Database& database) {
      Rows row = database.query("SELECT data, sum FROM ledger");
      return row.next() && crc_of(row.bytes(0)) == row.number(1) ? std::string(row.bytes(0)) : std::string();
    });
  }

  void write(std::span<const as_run::Block> blocks, const std::string& ledger, Second keep_from) override {
    const bool fits = has_room();
    if (!blocks.empty() && !fits)
      throw log::StorageError("the disk is nearly full, and what is left is kept for the routes");
    use([&](Database& database) {
      database.run("BEGIN");
      database.run("DELETE FROM blocks WHERE rowid IN (SELECT rowid FROM blocks WHERE second < ? LIMIT ?)",
                   {number(keep_from), kDroppedPerWrite});
      database.run(
          "DELETE FROM sightings WHERE (period, term) IN (SELECT period, term FROM sightings WHERE period < "
          "? LIMIT ?)",
          {number(keep_from / kPeriod), kDroppedPerWrite});
      database.run(
          "DELETE FROM sightings_again WHERE (period, term) IN (SELECT period, term FROM sightings_again "
          "WHERE period < ? LIMIT ?)",
          {number(keep_from / kPeriod), kDroppedPerWrite});
      for (const as_run::Block& block : blocks) {
        const Second period = block.second / kPeriod;
        if (!next_second(database, {period * kPeriod, (period + 1) * kPeriod - 1}))
          sight(database, period, kAllSighted);
        database.run("INSERT INTO blocks VALUES(?, ?, ?)",
                     {number(block.second), sealed(bytes_of(block.terms), block.second), block.data});
        for (const as_run::Term term : block.terms) sight(database, period, term);
      }
      database.run("REPLACE INTO ledger VALUES(0, ?, ?)", {ledger, crc_of(ledger)});
      database.run("COMMIT");
    });
    if (fits) seal_some();
  }

  // A period at a time, so that a long search lets the writer in.
  std::optional<as_run::Found> find(const as_run::Search& search) override {
    as_run::Search rest = search;
    std::optional<as_run::Found> found;
    while (!found && rest.first <= rest.last)
      use([&](Database& database) { found = find_near(database, rest); });
    return found;
  }

 private:
  template <class Work>
  auto use(Work work) -> std::invoke_result_t<Work, Database&> {
    const std::lock_guard lock(mutex_);
    try {
      if (!database_) database_ = connect();
      return work(*database_);
    } catch (const log::StorageError& error) {
      if (database_) database_->roll_back();
      if (dynamic_cast<const Corrupt*>(&error) != nullptr) damage_ = error.what();
      if (dynamic_cast<const Unreadable*>(&error) != nullptr) database_.reset();
      throw;
    }
  }

  std::unique_ptr<Database> connect() const {
    auto database = std::make_unique<Database>(file_);
    for (const std::string_view setting : kAsRunSettings) database->run(setting);
    const std::uint64_t format = database->number("PRAGMA user_version");
    if (format > kAsRunFormat)
      throw log::StorageError(fmt::format("{} was written by a later version of fabric", file_.string()));
    if (format == 0) {
      for (const std::string_view step : kAsRunSchema) database->run(step);
    }
    // A checksum would have every question read a period's terms whole. With a copy, damage hides nothing.
    database->run(
        "CREATE TABLE IF NOT EXISTS sightings_again(period INTEGER, term INTEGER, PRIMARY KEY(period, term)) "
        "WITHOUT ROWID");
    return database;
  }

  // Each damaged file gets a name of its own, since most of it can still be read.
  void set_aside() {
    database_.reset();
    std::error_code error;
    std::filesystem::path aside;
    for (int count = 1; aside.empty() || std::filesystem::exists(aside, error); ++count)
      aside = file_.parent_path() / fmt::format("as-run-damaged-{}.sqlite", count);
    std::filesystem::rename(file_.string() + "-wal", aside.string() + "-wal", error);  // if there is one
    std::filesystem::rename(file_, aside, error);
    if (error)
      throw log::StorageError(fmt::format("cannot set {} aside: {}", file_.string(), error.message()));
    spdlog::error("the as-run log was damaged ({}), and is set aside as {}", std::exchange(damage_, {}),
                  aside.string());
  }

  bool has_room() const {
    std::error_code error;
    const std::filesystem::space_info room = std::filesystem::space(file_.parent_path(), error);
    return error || room.available >= std::min(kRoomLeft, room.capacity / 10);
  }

  // Every question reads the blocks of an earlier release until this has reached them, the latest first.
  void seal_some() try {
    if (unsealed_through_ < 0) return;
    use([&](Database& database) {
      database.run("BEGIN");
      Second through = unsealed_through_;
      std::set<std::pair<Second, std::uint64_t>> sightings;
      for (std::size_t bytes = 0; through >= 0 && bytes < kBytesSealedPerWrite;) {
        const Second second = last_indexed(database, through);
        const Second period = second / kPeriod;
        through = period * kPeriod - 1;
        if (second < 0 || is_sighted(database, period, kAllSighted)) continue;
        bytes += seal(database, second, sightings);
        through = second - 1;
        if (!next_second(database, {period * kPeriod, through})) sightings.emplace(period, kAllSighted);
      }
      for (const auto& [period, term] : sightings) sight(database, period, term);
      database.run("COMMIT");
      unsealed_through_ = through;
    });
  } catch (const log::StorageError& error) {
    spdlog::warn("the older part of the as-run log stays slow to search: {}", error.what());
    unsealed_through_ = -1;
  }

  // It reads no block, so a start leaves the sealed part of the file alone. -1 if there is none.
  static Second last_indexed(Database& database, Second through) {
    Rows row =
        database.query("SELECT second FROM blocks WHERE second <= ? ORDER BY second DESC", {number(through)});
    return row.next() ? std::min(static_cast<Second>(row.number(0)), through) : -1;
  }

  // By their items, which have a checksum. Returns how many bytes it read.
  static std::size_t seal(Database& database, Second second,
                          std::set<std::pair<Second, std::uint64_t>>& sightings) {
    std::size_t bytes = 0;
    std::map<std::uint64_t, std::string> seals;
    for (Rows rows = database.query("SELECT rowid, data FROM blocks WHERE second = ?", {number(second)});
         rows.next();) {
      bytes += rows.bytes(1).size();
      as_run::Items items;
      if (!as_run::unpack(std::string(rows.bytes(1)), items) || items.empty()) continue;
      const std::vector<as_run::Term> terms = as_run::terms_of(items);
      for (const as_run::Term term : terms) sightings.emplace(second / kPeriod, term);
      seals[rows.number(0)] = sealed(bytes_of(terms), as_run::second_of(as_run::time_of(items.front())));
    }
    for (const auto& [row, terms] : seals)
      database.run("UPDATE blocks SET terms = ? WHERE rowid = ?", {terms, row});
    return bytes;
  }

  // The blocks from that second on, or back. The caller stops, so that it sees the row at which it does.
  static Rows blocks_from(Database& database, Second second, bool back) {
    return database.query(
        back ? "SELECT second, terms, rowid FROM blocks WHERE second < ? ORDER BY second DESC"
             : "SELECT second, terms, rowid FROM blocks WHERE second >= ? ORDER BY second",
        {number(back ? second + 1 : second)});
  }

  // If a damaged key leads a search of the index astray, the search ends beside it. So both sides are
  // checked.
  static std::optional<Second> next_second(Database& database, const as_run::Search& search) {
    const bool back = search.latest_first;
    if (Rows behind = blocks_from(database, back ? search.last + 1 : search.first - 1, !back); behind.next())
      check_seal(behind);
    Rows row = blocks_from(database, back ? search.last : search.first, back);
    if (!row.next()) return std::nullopt;
    check_seal(row);
    const auto second = static_cast<Second>(row.number(0));
    return second >= search.first && second <= search.last ? std::optional(second) : std::nullopt;
  }

  static bool may_have(Database& database, Second period, std::span<const as_run::Term> terms) {
    return terms.empty() || !is_sighted(database, period, kAllSighted) ||
           std::ranges::any_of(terms, [&](as_run::Term term) { return is_sighted(database, period, term); });
  }

  // Looks in the next period that has blocks, and takes that period out of `rest`.
  static std::optional<as_run::Found> find_near(Database& database, as_run::Search& rest) {
    const auto next = next_second(database, rest);
    if (!next) {
      rest.first = rest.last + 1;
      return std::nullopt;
    }
    const Second period = *next / kPeriod;
    const Second first = std::max(rest.first, period * kPeriod);
    const Second last = std::min(rest.last, (period + 1) * kPeriod - 1);
    const Second start = rest.latest_first ? rest.last : rest.first;
    rest.latest_first ? rest.last = first - 1 : rest.first = last + 1;
    if (!may_have(database, period, rest.terms)) return std::nullopt;

    std::vector<std::string> wanted;
    for (const as_run::Term& term : rest.terms) wanted.push_back(bytes_of({&term, 1}));
    std::optional<as_run::Found> found;
    Rows rows = blocks_from(database, start, rest.latest_first);
    while (rows.next()) {
      const bool has_sound_terms = check_seal(rows);
      const auto second = static_cast<Second>(rows.number(0));
      if (second < first || second > last || (found && second != found->second)) break;
      const auto is_there = [&](const std::string& term) {
        return rows.bytes(1).find(term) != std::string::npos;
      };
      if (has_sound_terms && !wanted.empty() && std::ranges::none_of(wanted, is_there)) continue;
      if (!found) found = {second};
      Rows block = database.query("SELECT data FROM blocks WHERE rowid = ?", {rows.number(2)});
      found->blocks.emplace_back(block.next() ? block.bytes(0) : "");
    }
    return found;
  }

  std::filesystem::path file_;
  std::mutex mutex_;
  std::unique_ptr<Database> database_;
  std::string damage_;                                             // that has been met, and not yet set aside
  Second unsealed_through_ = as_run::second_of(PlantTime::max());  // the writer's alone
};

}  // namespace

std::shared_ptr<as_run::Storage> open_as_run(const std::filesystem::path& folder) {
  return std::make_shared<AsRunStore>(folder);
}

}  // namespace fabric::store
