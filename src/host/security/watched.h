// What some small files say, kept up to date while a process runs. For any thread.
#pragma once

#include <spdlog/spdlog.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

namespace fabric::security {

template <class Value>
class Watched {
 public:
  // `load` throws if the files are not as they should be. Only this first call passes that on: later, as
  // while they are being copied, the last good value stays.
  Watched(std::vector<std::filesystem::path> files, std::function<Value()> load)
      : files_(std::move(files)), load_(std::move(load)) {}

  std::shared_ptr<const Value> get() {
    const std::lock_guard lock(mutex_);
    const auto now = std::chrono::steady_clock::now();
    if (now < next_look_) return value_;
    next_look_ = now + std::chrono::seconds(1);
    if (const Times times = written(); std::exchange(seen_, times) != times || failed_) reload();
    return value_;
  }

 private:
  using Times = std::vector<std::filesystem::file_time_type>;

  Times written() const {
    Times times;
    std::error_code absent;
    for (const auto& file : files_) times.push_back(std::filesystem::last_write_time(file, absent));
    return times;
  }

  void reload() try {
    value_ = std::make_shared<const Value>(load_());
    failed_ = false;
    spdlog::info("took up a change to {}", files_.front().parent_path().string());
  } catch (const std::exception& error) {
    if (!std::exchange(failed_, true)) spdlog::warn("keeps the credentials that it had: {}", error.what());
  }

  const std::vector<std::filesystem::path> files_;
  const std::function<Value()> load_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point next_look_;
  Times seen_ = written();
  std::shared_ptr<const Value> value_ = std::make_shared<const Value>(load_());
  bool failed_ = false;
};

}  // namespace fabric::security
