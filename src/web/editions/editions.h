// The editions of the plant that one process runs, one after another.
#pragma once

#include <mutex>

#include "base/io/io.h"
#include "base/io/lending_mutex.h"
#include "base/io/web.h"
#include "web/editions/drafts.h"

namespace boost::asio {
class io_context;
}

namespace fabric::editions {

// What a runtime adds to each change. Any may be unset.
struct Hooks {
  std::function<void(Plant&)> finish;      // before anything else sees the edition
  std::function<void(const Plant&)> keep;  // off the machine's thread, once it is known to be in the log
  std::function<void()> tidy;              // off it too, once the edition before is let go
  std::function<void()> on_removed;        // this process is no longer in the plant
  std::function<void(std::function<void()>)> in_a_while;  // runs it on the machine's thread
  std::function<PlantTime()> last_restart;                // as for Registry::learn_restarts
  PlantTime last_change = {};  // when the latest edition that this host knew of at its start was made

  // For a replica, off its thread: why the processes of `next` could not run, or nothing.
  std::function<std::string(const Plant& running, const Plant& next)> vet;
};

// All but `latest` and `drafts` run on the machine's thread.
class Editions {
 public:
  // What a role does with an edition. `prepare` is for slow work, and may throw. `take_up` may not.
  struct Steps {
    std::function<void(const Plant&)> prepare;
    std::function<void(LocalTime now, const Plant&)> take_up;
    std::function<void(LocalTime now, const Plant&)> leave;  // in its place, if it removes this process
  };

  // `first` must outlive the process.
  Editions(const Plant& first, ProcessId self, Io& io, Hooks hooks);

  void follow_with(Steps steps) { steps_ = std::move(steps); }

  // Takes the edition up, if it follows this one. `offer` builds it off the machine's thread. One that fails
  // is logged, and may be offered again.
  void offer(std::string record);
  void adopt(LocalTime now, const std::string& record);

  // Calls back once the edition that this process runs is kept, or with `next`, once the next has been tried.
  using Kept = std::function<void(const std::string& failure)>;  // empty if it is on disk
  void once_kept(bool next, Kept done);

  std::shared_ptr<const Plant> latest() const;
  Drafts& drafts() { return drafts_; }

 private:
  struct Built {
    std::shared_ptr<const Plant> plant;
    std::string failure;
  };

  Built build(const std::string& record);
  void take_up(LocalTime now, Built built);
  void keep(std::shared_ptr<const Plant> plant);
  std::string write_unkept();
  void clear_away(std::shared_ptr<const Plant> before);

  ProcessId self_;
  Io& io_;
  Hooks hooks_;
  Steps steps_;
  Drafts drafts_;
  mutable LendingMutex mutex_;  // for others to read the next
  std::shared_ptr<const Plant> latest_;
  bool busy_ = false;  // for good, once this process is removed
  std::string last_failure_;
  std::vector<Kept> awaiting_next_;
  std::shared_ptr<const Plant> unkept_;  // only for work that is done aside
};

// A handler that `make` builds afresh for each edition, at its first request. A reading that the next edition
// overtakes is begun again, on `context` if there is one, so that no reply mixes two.
web::Handler per_edition(const Editions& editions, boost::asio::io_context* context,
                         std::function<web::Handler(const Plant&)> make);

}  // namespace fabric::editions
