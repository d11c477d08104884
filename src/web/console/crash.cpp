#include "web/console/crash.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <vector>

#include "host/runtime/system.h"

namespace fabric::console {
namespace {

constexpr const char* kCrashed = "FABRIC_CRASHED";

}  // namespace

void crash() {
  std::vector<std::string> arguments;
  std::ifstream file("/proc/self/cmdline");
  for (std::string word; std::getline(file, word, '\0');) arguments.push_back(word);
  std::erase(arguments, "--take-over");  // there will be nothing to take over from
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& word) { return word.data(); });

  std::string flag = std::string(kCrashed) + "=1";
  std::vector<char*> environment{flag.data()};
  for (char** setting = environ; *setting != nullptr; ++setting) {
    if (*setting != flag) environment.push_back(*setting);
  }
  environment.push_back(nullptr);

  spdlog::warn("killed from the console");
  spdlog::default_logger()->flush();
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  execvpe(argv[0], argv.data(), environment.data());
  spdlog::error("cannot start {} again, so it lives on: {}", argv[0], std::strerror(errno));
}

bool outlast_crash(const sigset_t& stop_signals) {
  const timespec life = runtime::to_timespec(kFaultLife);
  return std::getenv(kCrashed) == nullptr || sigtimedwait(&stop_signals, nullptr, &life) < 0;
}

}  // namespace fabric::console
