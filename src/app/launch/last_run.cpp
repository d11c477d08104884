#include "app/launch/last_run.h"

#include <spdlog/spdlog.h>

#include "app/launch/edition.h"
#include "app/launch/occupants.h"
#include "host/security/durable_file.h"
#include "plant/load.h"
#include "plant/record.h"

namespace fabric::launch {
namespace {

namespace fs = std::filesystem;

fs::path note_path(const ProcessOptions& options) { return options.plant.dir / ("last-run." + options.name); }

// Those of the edition that the file stands for. None if it is half written, or gone.
std::vector<std::uint64_t> digests_of_file(PlantOptions options) try {
  options.join.clear();
  return starting_edition(options, false)->edition.digests;
} catch (const std::exception&) {
  return {};
}

}  // namespace

std::shared_ptr<Plant> edition_before_crash(const ProcessOptions& options) {
  const fs::path note = note_path(options);
  if (options.plant.as_kept || options.take_over || !fs::exists(note)) return nullptr;
  const std::string ran = read_text_file(note);
  const std::string kept = read_kept_edition(options.plant.dir);
  const std::vector<std::uint64_t> own = digests_in(ran);
  const std::vector<std::uint64_t> hosts = digests_in(kept);
  const std::vector<std::uint64_t> file = digests_of_file(options.plant);
  if (own.empty() || hosts.empty() || file == own || file == hosts) return nullptr;
  spdlog::warn(
      "it did not stop cleanly, so it ignores the edits to {}. To run them, stop it or delete {}, "
      "and start it again",
      options.plant.plant_file.string(), note.string());
  // They differ if it was started on a new file that no quorum has confirmed yet.
  std::shared_ptr<Plant> plant = read_record(own.front() == hosts.front() ? kept : ran, options.plant.seed);
  if (!file.empty()) plant->edition.started_with = file.back();  // it follows a quorum that runs the file
  return plant;
}

void note_run(const ProcessOptions& options, const Plant& plant) try {
  const fs::path note = note_path(options);
  const std::string record = record_of(plant);
  if (fs::exists(note) ? read_text_file(note) != record : !options.plant.as_kept)
    security::write_durably(note, record, fs::perms{0644}, options.plant.dir);
} catch (const std::exception& error) {
  spdlog::warn("cannot note which edition it runs: {}", error.what());
}

void note_clean_stop(const ProcessOptions& options) {
  std::error_code ignored;
  if (fs::exists(note_path(options), ignored) && !is_name_occupied(options.plant.dir, options.name))
    fs::remove(note_path(options), ignored);
}

}  // namespace fabric::launch
