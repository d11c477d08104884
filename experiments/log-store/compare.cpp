// The time to append one entry durably, in SQLite and in LMDB, with the log trimmed as a snapshot would.
#include <lmdb.h>
#include <sqlite3.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <functional>
#include <string>
#include <vector>

namespace {

constexpr std::size_t kWrites = 3000;

void measure(const char* name, std::size_t bytes, const std::function<void(std::size_t)>& write) {
  std::vector<double> took;
  for (std::size_t index = 1; index <= kWrites; ++index) {
    const auto start = std::chrono::steady_clock::now();
    write(index);
    took.push_back(
        std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count());
  }
  std::ranges::sort(took);
  std::printf("%-6s %5zu bytes: p50 %.2f ms, p99 %.2f, worst %.2f\n", name, bytes, took[kWrites / 2],
              took[kWrites * 99 / 100], took.back());
}

void with_sqlite(const std::string& file, std::string data) {
  sqlite3* db = nullptr;
  sqlite3_open(file.c_str(), &db);
  sqlite3_exec(db,
               "PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL;"
               "PRAGMA secure_delete=OFF; PRAGMA wal_autocheckpoint=200; CREATE TABLE entries(id INTEGER "
               "PRIMARY KEY, data BLOB)",
               nullptr, nullptr, nullptr);
  sqlite3_stmt* insert = nullptr;
  sqlite3_prepare_v2(db, "INSERT INTO entries VALUES(?, ?)", -1, &insert, nullptr);
  measure("SQLite", data.size(), [&](std::size_t index) {
    if (index % 1000 == 0) sqlite3_exec(db, "DELETE FROM entries", nullptr, nullptr, nullptr);
    sqlite3_bind_int64(insert, 1, static_cast<sqlite3_int64>(index));
    sqlite3_bind_blob64(insert, 2, data.data(), data.size(), SQLITE_STATIC);
    sqlite3_step(insert);
    sqlite3_reset(insert);
  });
  sqlite3_finalize(insert);
  sqlite3_close(db);
}

void with_lmdb(const std::string& file, std::string data) {
  MDB_env* env = nullptr;
  mdb_env_create(&env);
  mdb_env_set_mapsize(env, 1U << 30U);
  mdb_env_open(env, file.c_str(), MDB_NOSUBDIR, 0600);
  measure("LMDB", data.size(), [&](std::size_t index) {
    MDB_txn* txn = nullptr;
    MDB_dbi table = 0;
    mdb_txn_begin(env, nullptr, 0, &txn);
    mdb_dbi_open(txn, nullptr, MDB_INTEGERKEY, &table);
    if (index % 1000 == 0) mdb_drop(txn, table, 0);
    MDB_val key{sizeof index, &index};
    MDB_val value{data.size(), data.data()};
    mdb_put(txn, table, &key, &value, MDB_APPEND);
    mdb_txn_commit(txn);
  });
  mdb_env_close(env);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  for (const std::size_t bytes : {100, 12'000}) {
    const std::string stem = std::string(argv[1]) + "/" + std::to_string(bytes);
    with_sqlite(stem + ".sqlite", std::string(bytes, 'x'));
    with_lmdb(stem + ".lmdb", std::string(bytes, 'x'));
  }
}
