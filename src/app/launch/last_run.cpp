#include "app/launch/last_run.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "app/launch/edition.h"
#include "app/launch/logging.h"
#include "app/launch/lookout.h"
#include "app/launch/occupants.h"
#include "host/runtime/layout.h"
#include "host/security/durable_file.h"
#include "host/store/store.h"
#include "plant/load.h"
#include "plant/record.h"

namespace fabric::launch {
namespace {

namespace fs = std::filesystem;

fs::path note_path(const fs::path& dir, const std::string& name) { return dir / ("last-run." + name); }
fs::path note_path(const ProcessOptions& options) { return note_path(options.plant.dir, options.name); }

// A note that is put aside is named for the boot in which that was done: last-run@BOOT.NAME.
constexpr std::string_view kNote = "last-run";

std::string aside_prefix() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return fmt::format("{}@{}", kNote, boot);
}

fs::path aside_path(const fs::path& note) {
  return note.parent_path() / (aside_prefix() + note.filename().string().substr(kNote.size()));
}

void put_aside(const fs::path& note) {
  std::error_code no_note;
  fs::rename(note, aside_path(note), no_note);
}

void write_note(const fs::path& note, const std::string& text) {
  security::write_durably(note, text, fs::perms{0644}, note.parent_path());
  fs::remove(aside_path(note));
}

// Any process that starts may do this, and several at once.
void bring_back_notes_of_earlier_boots(const fs::path& dir) {
  const std::string prefix = aside_prefix();
  std::error_code ignored;
  for (const auto& file : fs::directory_iterator(dir, ignored)) {
    const std::string name = file.path().filename();
    if (name.size() < prefix.size() || name.starts_with(prefix) ||
        !name.starts_with(fmt::format("{}@", kNote)))
      continue;
    fs::rename(file, dir / fmt::format("{}{}", kNote, name.substr(prefix.size())), ignored);
  }
}

// Those of the edition that the file stands for. None if it is half written, or gone.
std::vector<std::uint64_t> digests_of_file(PlantOptions options) try {
  options.join.clear();
  return starting_edition(options, false)->edition.digests;
} catch (const std::exception&) {
  return {};
}

// Null if the file stands for what ran, or for what the host has kept since.
std::shared_ptr<Plant> in_place_of_edits(const PlantOptions& options, const std::string& ran) {
  const std::string kept = read_kept_edition(options.dir);
  const std::vector<std::uint64_t> own = digests_in(ran);
  const std::vector<std::uint64_t> hosts = digests_in(kept);
  const std::vector<std::uint64_t> file = digests_of_file(options);
  if (own.empty() || hosts.empty() || file == own || file == hosts) return nullptr;
  // They differ if it was started on a new file that no quorum has confirmed yet.
  std::shared_ptr<Plant> plant = read_record(own.front() == hosts.front() ? kept : ran, options.seed);
  if (!file.empty()) plant->edition.started_with = file.back();  // it follows a quorum that runs the file
  return plant;
}

// The plant may have been changed while this host was down, even to this file, and have other replicas now.
void keep_missed_edition(const PlantOptions& options, const Plant& ran) try {
  const Credentials credentials = credentials_for(ran, {}, options.credentials);
  const auto answers = [&](const Plant& plant) {
    const Lookout::Sighting sighting = Lookout(plant, options, credentials).look(plant, Lookout::Later::any);
    if (follows(digests_in(sighting.record), ran.edition))
      keep_edition(options.dir, *read_record(sighting.record, options.seed));
    return sighting.confirmed || !sighting.record.empty();
  };
  if (!answers(ran)) answers(load_plant(options.plant_file, options.seed, {}, options.region));
} catch (const std::exception&) {
  return;  // the file may be half written
}

// `note` holds the record of what ran.
std::shared_ptr<Plant> in_place_of_edits(const PlantOptions& options, const fs::path& note, bool ask) {
  std::shared_ptr<Plant> plant =
      fs::exists(note) ? in_place_of_edits(options, read_text_file(note)) : nullptr;
  if (!plant || !ask) return plant;
  keep_missed_edition(options, *plant);
  return in_place_of_edits(options, read_text_file(note));
}

// The replicas of a host stand or fall together. One that had stopped cleanly would otherwise start on the
// edits, and then either lead the others to them or leave them without its vote.
void share_crash_among_replicas(const ProcessOptions& options) try {
  const fs::path& dir = options.plant.dir;
  const std::string kept = read_kept_edition(dir);
  const std::vector<std::uint64_t> hosts = digests_in(kept);
  if (hosts.empty() || digests_of_file(options.plant) == hosts) return;
  const std::shared_ptr<const Plant> plant = read_record(kept, options.plant.seed);
  bool any_crashed = false;
  std::vector<fs::path> missing;
  for (const ProcessId id : plant->replicas) {
    const std::string& name = plant->processes[id].name;
    if (is_name_occupied(dir, name) || !store::has_log(runtime::data_path(dir, name))) continue;
    if (const fs::path note = note_path(dir, name); !fs::exists(note)) {
      missing.push_back(note);
    } else if (const std::vector<std::uint64_t> ran = digests_in(read_text_file(note)); !ran.empty()) {
      any_crashed |= ran.front() == hosts.front();
    }
  }
  if (!any_crashed) return;
  for (const fs::path& note : missing) write_note(note, kept);
} catch (const std::exception& error) {
  spdlog::warn("cannot tell how the other replicas stopped: {}", error.what());
}

}  // namespace

std::shared_ptr<Plant> edition_before_crash(const ProcessOptions& options) {
  if (options.plant.as_kept || options.take_over) return nullptr;
  bring_back_notes_of_earlier_boots(options.plant.dir);
  if (options.role == Role::registry) share_crash_among_replicas(options);
  std::shared_ptr<Plant> plant = in_place_of_edits(options.plant, note_path(options), true);
  if (plant) {
    spdlog::warn(
        "it{} did not stop cleanly, or the host has rebooted, so it ignores the edits to {}. To run them, "
        "stop it, delete {}, "
        "and start it again",
        options.role == Role::registry ? ", or a replica beside it," : "", options.plant.plant_file.string(),
        note_path(options.plant.dir, "*").string());
  }
  return plant;
}

void note_run(const ProcessOptions& options, const Plant& plant) try {
  const fs::path note = note_path(options);
  const std::string record = record_of(plant);
  if (fs::exists(note) ? read_text_file(note) != record : !options.plant.as_kept) write_note(note, record);
  fs::remove(aside_path(note));  // it would be of an earlier run
} catch (const std::exception& error) {
  spdlog::warn("cannot note which edition it runs: {}", error.what());
}

void note_clean_stop(const ProcessOptions& options) {
  std::error_code ignored;
  if (fs::exists(note_path(options), ignored) && !is_name_occupied(options.plant.dir, options.name))
    put_aside(note_path(options));
}

void note_replica_stop(const ProcessOptions& options) { put_aside(note_path(options)); }

UpNote::UpNote(PlantOptions options)
    : options_(std::move(options)),
      path_(options_.dir / "last-run"),
      text_(fs::absolute(options_.plant_file).lexically_normal().string() + '\n') {}

bool UpNote::is_written() const { return fs::exists(path_) && read_text_file(path_) == text_; }

std::shared_ptr<Plant> UpNote::edition_before_crash(bool ask) {
  bring_back_notes_of_earlier_boots(options_.dir);
  if (!is_written()) return nullptr;
  std::shared_ptr<Plant> plant =
      options_.as_kept ? nullptr : in_place_of_edits(options_, edition_path(options_.dir), ask);
  ignores_edits_ = plant || options_.as_kept;
  if (plant && !is_occupied_by_up(options_.dir)) {
    const std::string warning = fmt::format(
        "The last run did not stop cleanly, or the host has rebooted, so the edits to {} are ignored. To run "
        "them, use `fabric apply`, "
        "or stop this and start it again. If this fails to start, delete {} first",
        options_.plant_file.string(), path_.string());
    Herald(options_.json).trouble("edits_ignored", warning);
  }
  return plant;
}

void UpNote::write() const { write_note(path_, text_); }

void UpNote::on_failed_start() const {
  if (!ignores_edits_ && is_written()) on_clean_stop();
}

void UpNote::on_clean_stop() const { put_aside(path_); }

}  // namespace fabric::launch
