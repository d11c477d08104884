// Where a replica keeps its as-run log, and the threads that work on it.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace fabric::as_run {

using Second = std::int64_t;  // of plant time
using Term = std::uint32_t;   // a hash of a destination's or a user's name

// Some items of one second.
struct Block {
  Second second = 0;
  std::vector<Term> terms;
  std::string data;
};

struct Search {
  Second first = 0;
  Second last = 0;
  bool latest_first = true;
  std::vector<Term> terms;  // if there are any, a block is wanted only if it has one of them
};

struct Found {
  Second second = 0;
  std::vector<std::string> blocks;
};

// One thread writes, and any may search. Every call may throw log::StorageError.
class Storage {
 public:
  virtual ~Storage() = default;

  // The writer starts each job with this. A store that has proved to be damaged starts again here, empty.
  virtual std::string ledger() { return ledger_as_it_is(); }
  virtual std::string ledger_as_it_is() = 0;

  // All or nothing. Blocks before `keep_from` are dropped, though perhaps not all at once.
  virtual void write(std::span<const Block> blocks, const std::string& ledger, Second keep_from) = 0;

  // The wanted blocks of the first second that has any.
  virtual std::optional<Found> find(const Search& search) = 0;
};

// For a simulation.
class MemoryStorage final : public Storage {
 public:
  void set_full(bool full) { full_ = full; }
  void damage_latest();  // of its blocks

  std::string ledger_as_it_is() override { return ledger_; }
  void write(std::span<const Block> blocks, const std::string& ledger, Second keep_from) override;
  std::optional<Found> find(const Search& search) override;

 private:
  std::map<Second, std::vector<Block>> seconds_;
  std::string ledger_;
  bool full_ = false;
};

inline constexpr std::chrono::days kDefaultRetention{31};

struct Options {
  using Thread = std::function<void(std::function<void()>)>;
  static void at_once(const std::function<void()>& work) { work(); }

  std::shared_ptr<Storage> storage = std::make_shared<MemoryStorage>();

  // Without one it stays as it was last given, so a start that forgets it drops nothing.
  std::optional<std::chrono::nanoseconds> retention;

  // Each runs its work in order. They are apart so that a long question holds up no write.
  Thread writer = at_once;
  Thread reader = at_once;
};

}  // namespace fabric::as_run
