// The little of SQLite that the store uses, with errors as exceptions.
#pragma once

#include <filesystem>
#include <initializer_list>
#include <map>
#include <memory>
#include <string_view>
#include <variant>

#include "registry/log/storage.h"

struct sqlite3;
struct sqlite3_stmt;

namespace fabric::store {

class Corrupt : public log::StorageError {
 public:
  using log::StorageError::StorageError;
};

// The disk failed a read, which says nothing of what the file holds. The connection is of no more use.
class Unreadable : public log::StorageError {
 public:
  using log::StorageError::StorageError;
};

using Value = std::variant<std::uint64_t, std::string_view>;

// The rows of a running statement.
class Rows {
 public:
  explicit Rows(sqlite3_stmt* statement);

  bool next();
  std::uint64_t number(int column) const;
  std::string_view bytes(int column) const;

 private:
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
};

class Database {
 public:
  explicit Database(const std::filesystem::path& file);

  // `sql` is a literal, and is prepared once. The values must outlive the rows.
  Rows query(std::string_view sql, std::initializer_list<Value> values = {});
  void run(std::string_view sql, std::initializer_list<Value> values = {}) { query(sql, values).next(); }
  std::uint64_t number(std::string_view sql);
  bool forbids_writing();  // by its header, which SQLite never writes so
  void roll_back();

  // Throws Unreadable if any read has failed. SQLite's own checks take that for damage.
  void check_reads();

  // Closing a database folds its write-ahead file in, and deletes it with whatever SQLite passed over.
  void leave_files_at_close(bool leave);

  // Lengthens the write-ahead file, if the disk has room.
  void reserve_wal(std::int64_t bytes);

 private:
  using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<std::string_view, Statement> statements_;
};

}  // namespace fabric::store
