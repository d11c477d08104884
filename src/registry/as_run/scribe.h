// Runs the archive's work on its thread, and brings what came of it back to the machine's.
#pragma once

#include <mutex>

#include "registry/as_run/archive.h"
#include "registry/log/storage.h"

namespace fabric::as_run {

class Scribe {
 public:
  explicit Scribe(const Options& options) : archive_(options), thread_(options.writer) {}

  // A later `poll` calls `done` with the result, or with nothing and the disk's error.
  template <class Work, class Done>
  void run(Work work, Done done) {
    thread_([archive = archive_, tray = tray_, work = std::move(work), done = std::move(done)] {
      std::optional<std::invoke_result_t<Work, const Archive&>> result;
      std::string error;
      try {
        result = work(archive);
      } catch (const log::StorageError& failure) {
        error = failure.what();
      }
      const std::lock_guard lock(tray->mutex);
      tray->done.emplace_back(std::bind_front(done, std::move(result), std::move(error)));
    });
  }

  // For any thread. If the disk fails, the next reader of that second tries again.
  std::function<void(Second)> on_damage() const {
    return [scribe = *this](Second second) mutable {
      const auto write_off = [second](const Archive& archive) {
        archive.write_off(second);
        return true;
      };
      scribe.run(write_off, [](const auto&...) {});
    };
  }

  // A replica is polled ten times a second at least, so nothing needs to wake it.
  void poll() {
    std::vector<std::function<void()>> done;
    if (const std::unique_lock lock(tray_->mutex, std::try_to_lock); lock) done.swap(tray_->done);
    for (const auto& each : done) each();
  }

 private:
  struct Tray {
    std::mutex mutex;  // its other user has a low priority, so the machine never waits for it
    std::vector<std::function<void()>> done;
  };

  Archive archive_;
  Options::Thread thread_;
  std::shared_ptr<Tray> tray_ = std::make_shared<Tray>();
};

}  // namespace fabric::as_run
