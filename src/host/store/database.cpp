#include "host/store/database.h"

#include <sqlite3.h>

#include <system_error>

namespace fabric::store {
namespace {

void check_reads_of(sqlite3* connection) {
  for (const int which : {SQLITE_FCNTL_FILE_POINTER, SQLITE_FCNTL_JOURNAL_POINTER}) {
    sqlite3_file* file = nullptr;
    sqlite3_file_control(connection, "main", which, &file);
    if (file == nullptr || file->pMethods == nullptr) continue;
    int cause = 0;
    file->pMethods->xFileControl(file, SQLITE_FCNTL_LAST_ERRNO, &cause);
    if (cause != 0) throw Unreadable("the disk failed: " + std::generic_category().message(cause));
  }
}

int check(sqlite3* connection, int result) {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return result;
  // The statements are fixed, so a plain error means that the tables are not the ones we made.
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB || result == SQLITE_ERROR) {
    check_reads_of(connection);
    throw Corrupt(sqlite3_errmsg(connection));
  }
  throw log::StorageError(sqlite3_errmsg(connection));
}

int bind(sqlite3_stmt* statement, int place, const Value& value) {
  if (const auto* number = std::get_if<std::uint64_t>(&value)) {
    return sqlite3_bind_int64(statement, place, static_cast<sqlite3_int64>(*number));
  }
  const auto bytes = std::get<std::string_view>(value);
  return sqlite3_bind_blob64(statement, place, bytes.data(), bytes.size(), SQLITE_STATIC);
}

}  // namespace

Rows::Rows(sqlite3_stmt* statement) : statement_(statement, sqlite3_reset) {}

bool Rows::next() {
  return check(sqlite3_db_handle(statement_.get()), sqlite3_step(statement_.get())) == SQLITE_ROW;
}

std::uint64_t Rows::number(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(statement_.get(), column));
}

std::string_view Rows::bytes(int column) const {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_.get(), column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

Database::Database(const std::filesystem::path& file) : connection_(nullptr, sqlite3_close) {
  sqlite3* connection = nullptr;
  const int result = sqlite3_open(file.c_str(), &connection);
  connection_.reset(connection);
  check(connection, result);
}

Rows Database::query(std::string_view sql, std::initializer_list<Value> values) {
  auto found = statements_.find(sql);
  if (found == statements_.end()) {
    sqlite3_stmt* prepared = nullptr;
    check(connection_.get(), sqlite3_prepare_v2(connection_.get(), sql.data(), static_cast<int>(sql.size()),
                                                &prepared, nullptr));
    found = statements_.emplace(sql, Statement(prepared, sqlite3_finalize)).first;
  }
  int place = 0;
  for (const Value& value : values) check(connection_.get(), bind(found->second.get(), ++place, value));
  return Rows(found->second.get());
}

std::uint64_t Database::number(std::string_view sql) {
  Rows rows = query(sql);
  return rows.next() ? rows.number(0) : 0;
}

bool Database::forbids_writing() {
  constexpr sqlite3_int64 kWriteVersionAt = 18;
  sqlite3_file* file = nullptr;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_FILE_POINTER, &file);
  unsigned char version = 0;
  return file->pMethods->xRead(file, &version, 1, kWriteVersionAt) == SQLITE_OK && version > 2;
}

// Its result is of no use: it fails if SQLite has already rolled back, as it may on a full disk.
void Database::roll_back() { sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr); }

void Database::check_reads() { check_reads_of(connection_.get()); }

void Database::leave_files_at_close(bool leave) {
  sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, leave ? 1 : 0, nullptr);
}

// SQLite stops reading at a frame whose checksum fails. Zeros might complete one that a power cut had torn.
void Database::reserve_wal(std::int64_t bytes) {
  sqlite3_file* wal = nullptr;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_JOURNAL_POINTER, &wal);
  if (wal == nullptr || wal->pMethods == nullptr) return;
  const std::string filler(4096, '\xa5');
  const int step = static_cast<int>(filler.size());
  sqlite3_int64 size = 0;
  if (wal->pMethods->xFileSize(wal, &size) != SQLITE_OK) return;
  while (size < bytes && wal->pMethods->xWrite(wal, filler.data(), step, size) == SQLITE_OK) size += step;
  wal->pMethods->xSync(wal, SQLITE_SYNC_NORMAL);
}

}  // namespace fabric::store
