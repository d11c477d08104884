#include "app/launch/kept_roster.h"

#include <spdlog/spdlog.h>

#include "host/security/durable_file.h"
#include "plant/load.h"

namespace fabric::launch {

KeptRoster::KeptRoster(const std::filesystem::path& dir, const std::string& process)
    : file_(dir / "hosts" / process) {
  try {
    pb::HostRoster kept;
    if (exists(file_) && !kept.ParseFromString(read_text_file(file_)))
      throw std::runtime_error("it is damaged");
    roster_.merge(kept);
  } catch (const std::exception& error) {
    spdlog::warn("cannot use {}, so hosts that dial in must wait for the others' word: {}", file_.string(),
                 error.what());
  }
}

void KeptRoster::write(const security::Roster& roster) const {
  create_directories(file_.parent_path());
  security::write_durably(file_, roster.all().SerializeAsString(), std::filesystem::perms{0644},
                          file_.parent_path());
}

void KeptRoster::commit(security::Roster next) {
  write(next);
  roster_ = std::move(next);
}

bool KeptRoster::merge(const pb::HostRoster& other) {
  const bool news = roster_.merge(other);
  try {
    if (news || unkept_) write(roster_);
    unkept_ = false;
  } catch (const std::exception& error) {
    if (!std::exchange(unkept_, true)) spdlog::warn("cannot keep which hosts may dial in: {}", error.what());
  }
  return news;
}

}  // namespace fabric::launch
