// A replica's or a hub's roster of the hosts that dial in, with its file.
#pragma once

#include <chrono>
#include <filesystem>

#include "host/security/roster.h"

namespace fabric::launch {

inline constexpr const char* kHostsPath = "/api/v1/hosts";
inline constexpr const char* kAdminHostsPath = "/api/v1/admin/hosts";  // hubs post their rosters to it

inline std::uint64_t unix_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

class KeptRoster {
 public:
  // It starts empty if the file is missing or damaged. That admits nobody, until the others have told it.
  KeptRoster(const std::filesystem::path& dir, const std::string& process);

  const security::Roster& get() const { return roster_; }
  void commit(security::Roster next);  // throws, with nothing changed, if it cannot be kept

  // It is taken up even if it cannot be kept, since it may be a revocation. Returns whether it was news.
  bool merge(const pb::HostRoster& other);

 private:
  void write(const security::Roster& roster) const;

  std::filesystem::path file_;
  security::Roster roster_;
  bool unkept_ = false;
};

}  // namespace fabric::launch
