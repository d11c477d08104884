#include "app/launch/edition.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <set>

#include "app/launch/logging.h"
#include "app/launch/lookout.h"
#include "app/launch/signals.h"
#include "app/launch/timing.h"
#include "host/runtime/layout.h"
#include "host/runtime/shared_memory.h"
#include "host/runtime/system.h"
#include "host/runtime/true_clock.h"
#include "host/security/durable_file.h"
#include "host/store/store.h"
#include "plant/change.h"
#include "plant/region.h"
#include "registry/core/lineage_reader.h"
#include "registry/core/names_reader.h"
#include "registry/log/bequest.h"

namespace fabric::launch {
namespace {

namespace fs = std::filesystem;
using runtime::checked;
using runtime::Descriptor;

Descriptor open_file(const fs::path& file, int flags) {
  return Descriptor(checked(open(file.c_str(), flags | O_CLOEXEC, 0644), "cannot open " + file.string()));
}

// Every process on the host writes these at about the same moment.
Descriptor lock_edition(const fs::path& dir) {
  fs::create_directories(dir);
  Descriptor lock = open_file(dir / "edition.lock", O_RDWR | O_CREAT);
  checked(flock(lock.get(), LOCK_EX), "cannot lock " + edition_path(dir).string());
  return lock;
}

fs::path former_path(const fs::path& dir) { return dir / "edition.former"; }
fs::path name_path(const fs::path& dir) { return dir / "edition.name"; }

std::string read_former_edition(const fs::path& dir) try {
  return fs::exists(former_path(dir)) ? read_text_file(former_path(dir)) : read_kept_edition(dir);
} catch (const std::exception&) {
  return "";  // another process has just forgotten it
}

// Release 0.5.0 kept none, and could leave an edition behind that has another name than the running plant.
std::string kept_name(const fs::path& dir) {
  return fs::exists(name_path(dir)) ? read_text_file(name_path(dir)) : "";
}

// Each process locks the byte of `edition.users` that stands for its plant's first edition.
struct flock byte_of(const std::vector<std::uint64_t>& digests, short type) {
  return {
      .l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(digests.front() >> 2), .l_len = 1};
}

bool is_in_use(const Descriptor& users, const std::vector<std::uint64_t>& digests) {
  struct flock byte = byte_of(digests, F_WRLCK);
  checked(fcntl(users.get(), F_OFD_GETLK, &byte), "cannot tell who runs the kept edition");
  return byte.l_type != F_UNLCK;
}

bool is_replica_beside_most(const Plant& plant, ProcessId self) {
  const auto is_here = [&](ProcessId id) {
    return runtime::share_host(plant.processes[id], plant.processes[self]);
  };
  return plant.processes[self].role == Role::registry &&
         2 * std::ranges::count_if(plant.replicas, is_here) > std::ssize(plant.replicas);
}

// Then the others have the routes, and the plant may well have replaced this host's replica on air.
bool keeps_most_replicas(const Plant& former, const Plant& plant) {
  const auto stays = [&](ProcessId old) {
    return std::ranges::any_of(
        plant.replicas, [&](ProcessId id) { return plant.processes[id].name == former.processes[old].name; });
  };
  return 2 * std::ranges::count_if(former.replicas, stays) > std::ssize(former.replicas);
}

}  // namespace

std::string read_kept_edition(const fs::path& dir) {
  return fs::exists(edition_path(dir)) ? read_text_file(edition_path(dir)) : "";
}

void keep_edition(const fs::path& dir, const Plant& plant, bool replace) {
  const Descriptor lock = lock_edition(dir);
  const std::string record = read_kept_edition(dir);
  const std::vector<std::uint64_t> kept = digests_in(record);
  if (!replace && follows(kept, plant.edition)) return;
  if (kept_name(dir) != plant.name) security::write_durably(name_path(dir), plant.name, fs::perms{0644}, dir);
  if (!replace && kept == plant.edition.digests && name_in(record) == plant.name &&
      port_offsets_in(record) == plant.edition.port_offsets)
    return;
  if (plant.edition.number() > 0) {
    forget_former_edition(dir);
  } else if (!kept.empty() && kept != plant.edition.digests && !fs::exists(former_path(dir))) {
    security::write_durably(former_path(dir), record, fs::perms{0644}, dir);
  }
  security::write_durably(edition_path(dir), record_of(plant), fs::perms{0644}, dir);
}

Descriptor use_edition(const fs::path& dir, const Plant& plant, ProcessId self) {
  fs::create_directories(dir);
  Descriptor users = open_file(dir / "edition.users", O_RDONLY | O_CREAT);
  struct flock byte = byte_of(plant.edition.digests, F_RDLCK);
  checked(fcntl(users.get(), F_OFD_SETLK, &byte), "cannot lock edition.users in " + dir.string());
  const std::vector<std::uint64_t> kept = digests_in(read_kept_edition(dir));
  if (kept.empty() || kept == plant.edition.digests || plant.edition.number() > 0 ||
      (is_replica_beside_most(plant, self) && !is_in_use(users, kept)))
    keep_edition(dir, plant);
  return users;
}

void keep_restart(const fs::path& dir, PlantTime time) {
  const Descriptor lock = lock_edition(dir);
  security::write_durably(restart_path(dir), fmt::format("{}\n", epoch_ns(time)), fs::perms{0644}, dir);
}

std::shared_ptr<const Plant> former_edition(const PlantOptions& options, const Plant& first) try {
  const std::string record = read_former_edition(options.dir);
  return record.empty() || digests_in(record) == first.edition.digests ? nullptr
                                                                       : read_record(record, options.seed);
} catch (const std::exception&) {
  return nullptr;  // another release wrote it
}

PlantTime last_change(const fs::path& dir) { return made_in(read_former_edition(dir)); }

void forget_former_edition(const fs::path& dir) {
  std::error_code ignored;
  fs::remove(former_path(dir), ignored);
}

namespace {

// What has run from this folder plays on, whatever this release would say of it as a new file.
void refuse_if_new_and_unfit(const Plant& file, const std::string& kept, const PlantOptions& options) {
  const std::array own{file.edition.digests.front(), file.edition.verbatim_digest};
  const std::vector<std::uint64_t> digests = digests_in(kept);
  const auto has_data = [&](const Process& process) {
    return fs::exists(runtime::data_path(options.dir, process.name));
  };
  const bool has_run = kept.empty() ? std::ranges::any_of(file.processes, has_data)
                                    : std::ranges::find_first_of(digests, own) != digests.end();
  if (!has_run && !file.edition.objections.empty())
    throw PlantError(fmt::format("{}: {}", options.plant_file.string(), file.edition.objections.front()));
}

}  // namespace

void inherit_ports(Plant& file, const std::string& kept, std::uint16_t base_port) try {
  if (kept.empty()) return;
  file.edition.port_offsets =
      digests_in(kept) == file.edition.digests
          ? port_offsets_in(kept)
          : runtime::PortLayout::inherit(*read_record(kept, file.edition.seed), file, base_port);
} catch (const PlantError&) {
  return;  // the file may have been edited because this release cannot read the last one
}

std::shared_ptr<Plant> starting_edition(const PlantOptions& options, bool ask) {
  const std::string kept = read_kept_edition(options.dir);
  if (!kept.empty() && digests_in(kept).empty()) {
    throw PlantError(
        fmt::format("{} is damaged: copy another host's, or delete it", edition_path(options.dir).string()));
  }
  if (options.as_kept && !kept.empty()) return read_record(kept, options.seed);

  auto file = std::make_shared<Plant>(load_plant(options.plant_file, options.seed,
                                                 kept.empty() ? "" : kept_name(options.dir), options.region));
  const std::array own{file->edition.digests.front(), file->edition.verbatim_digest};
  const auto includes_file = [&](const std::string& record) {
    const std::vector<std::uint64_t> digests = digests_in(record);
    return digests.size() > 1 && std::ranges::find_first_of(digests, own) != digests.end();
  };
  const auto resume = [&](const std::string& record) {
    std::shared_ptr<Plant> plant = read_record(record, options.seed);
    plant->edition.started_with = std::ranges::count(plant->edition.digests, own[1]) != 0 ? own[1] : own[0];
    return plant;
  };
  const bool resumes = includes_file(kept);
  if (resumes) file = resume(kept);
  if (!resumes && options.join.empty()) {
    refuse_if_new_and_unfit(*file, kept, options);
    inherit_ports(*file, kept, options.base_port);
  }
  if (!ask && (resumes || options.join.empty())) return file;

  const Credentials credentials = credentials_for(*file, {}, options.credentials);
  if (!resumes && !options.join.empty()) {
    http::check_address(options.join);
    const std::string record =
        ask_for_record(options.join, access_as(security::Rank::admin, credentials), timing::kTimeToJoinPlant);
    if (includes_file(record) || digests_in(record) == file->edition.digests) return resume(record);
    throw PlantError(
        record.empty()
            ? fmt::format("cannot join: no process at {} answered and took these credentials", options.join)
            : fmt::format("cannot join: the plant at {} has never run {}; apply it first", options.join,
                          options.plant_file.string()));
  }
  const Lookout::Sighting sighting = Lookout(*file, options, credentials).look(*file, Lookout::Later::any);
  // Giving up a kept edition is left to the lookout, which also replaces it in the folder.
  return sighting.record.empty() || (resumes && sighting.must_move) ? file : resume(sighting.record);
}

std::shared_ptr<Plant> edition_with_place(std::shared_ptr<Plant> plant, const PlantOptions& options,
                                          const std::function<bool(const Plant&)>& has_place) {
  if (has_place(*plant) || plant->edition.number() == 0) return plant;
  if (!options.as_kept && !has_place(load_plant(options.plant_file, options.seed, {}, options.region)))
    return plant;
  const sigset_t stop_signals = block_stop_signals();
  const Herald herald(options.json);
  Lookout lookout(*plant, options, credentials_for(*plant, {}, options.credentials));
  for (bool first = true;; first = false) {
    const Lookout::Sighting sighting = lookout.look(*plant, Lookout::Later::any);
    if (!sighting.record.empty()) {
      plant = read_record(sighting.record, options.seed);
      keep_edition(options.dir, *plant, sighting.must_move);
    }
    if (has_place(*plant)) return plant;
    if (sighting.confirmed) break;
    if (first)
      herald.trouble("waiting", "Waiting: a change removed this, and no quorum says whether it is back");
    const timespec pause = runtime::to_timespec(lookout.pause());
    if (sigtimedwait(&stop_signals, nullptr, &pause) >= 0) return nullptr;
  }
  herald.news("removed", fmt::format("A change has removed this from {}, so it stops.", plant->name));
  return nullptr;
}

void check_no_log_is_left(const PlantOptions& options, const Plant& plant,
                          const std::vector<ProcessId>& starting) {
  const fs::path& dir = options.dir;
  check_no_folder_is_left(dir, dir, plant);
  const auto has_log = [&](const std::string& name) {
    return store::has_used_log(runtime::data_path(dir, name));
  };
  const auto empty = std::ranges::find_if(starting, [&](ProcessId id) {
    return plant.processes[id].role == Role::registry && !has_log(plant.processes[id].name);
  });
  if (plant.edition.number() > 0 || empty == starting.end()) return;
  std::set<std::string> left;
  std::size_t in_use = 0;
  std::error_code no_folder;
  for (const auto& folder : fs::directory_iterator(runtime::data_path(dir, ""), no_folder)) {
    const std::string name = folder.path().filename();
    if (!has_log(name)) continue;
    const auto id = plant.process_ids.find(name);
    if (id != plant.process_ids.end() && plant.processes[id->second].role == Role::registry) {
      ++in_use;
    } else {
      left.insert(name);
    }
  }
  if (left.size() <= in_use) return;
  if (const auto former = former_edition(options, plant); former && keeps_most_replicas(*former, plant))
    return;
  throw PlantError(fmt::format(
      "\"{}\" would start empty, while {} holds the routes of a replica that the plant file no longer names. "
      "Rename that folder to {}, in place of any that is there, to keep them, or move it out of {} to do "
      "without",
      plant.processes[*empty].name, runtime::data_path(dir, *left.begin()).string(),
      runtime::data_path(dir, plant.processes[*empty].name).string(), runtime::data_path(dir, "").string()));
}

void check_no_folder_is_left(const fs::path& dir, const fs::path& home, const Plant& plant) {
  std::error_code no_folder;
  const auto holds_log = [&](const fs::path& folder) {
    return std::any_of(fs::directory_iterator(runtime::data_path(folder, ""), no_folder),
                       fs::directory_iterator(), store::has_used_log);
  };
  if (!plant.region || holds_log(home)) return;
  const std::string& region = plant.region->name();
  if (dir != home && holds_log(dir)) {
    throw PlantError(fmt::format(
        R"(the region "{}" would start empty, while {} holds routes. To divide them among regions, make a )"
        "backup, give another --dir, and restore that in each region",
        region, runtime::data_path(dir, "").string()));
  }
  for (const auto& entry : fs::directory_iterator(dir, no_folder)) {
    const fs::path& folder = entry.path();
    const std::string name = folder.filename();
    const bool is_anothers =
        name != region && std::ranges::count(plant.region->all, name, &RegionAddress::name) != 0;
    if (is_anothers || !holds_log(folder) || kept_name(folder) != plant.name) continue;
    throw PlantError(fmt::format(
        R"(the region "{}" would start empty, while {} holds routes. {} to keep them, or move it out of {} )"
        "to do without",
        region, folder.string(), home == dir ? "Give that as --dir" : "Rename it to " + home.string(),
        dir.string()));
  }
}

void inherit_log(const fs::path& dir, const Plant& plant) {
  const std::string& heir = plant.processes[plant.replicas.front()].name;
  const auto has_other_log = [&](const fs::path& folder) {
    return folder.filename() != heir && store::has_log(folder);
  };
  if (!store::has_log(runtime::data_path(dir, heir)) ||
      std::none_of(fs::directory_iterator(runtime::data_path(dir, "")), fs::directory_iterator(),
                   has_other_log))
    return;
  std::vector<std::unique_ptr<log::Storage>> opened;
  std::map<std::string, log::Storage*> disks;
  const auto open_disk = [&](const std::string& name) {
    opened.push_back(store::open(runtime::data_path(dir, name)));
    disks[name] = opened.back().get();
  };
  open_disk(heir);
  for (const std::string& name :
       log::former_voters(*disks.at(heir), plant.edition.digests.front(), registry::names_reader())) {
    try {
      if (name != heir && store::has_log(runtime::data_path(dir, name))) open_disk(name);
    } catch (const log::StorageError& error) {
      spdlog::warn("{}", error.what());  // as when that replica still runs
    }
  }
  if (disks.size() > 1 && log::bequeath(disks, heir, registry::lineage_reader(), registry::names_reader()))
    spdlog::info("this replica carries on alone, from the fullest of {} logs in its folder", disks.size());
}

std::string moved_ports(const PlantOptions& options, const Plant& plant) try {
  const std::string kept = read_kept_edition(options.dir);
  if (kept.empty() ||
      (digests_in(kept) == plant.edition.digests && port_offsets_in(kept) == plant.edition.port_offsets))
    return {};
  const auto former = read_record(kept, options.seed);
  const runtime::PortLayout was(*former, options.base_port), is(plant, options.base_port);
  std::vector<std::string> moves;
  for (const ProcessId id : present(plant.processes)) {
    const std::string& name = plant.processes[id].name;
    if (!former->process_ids.contains(name)) continue;
    if (const std::uint16_t port = was.http_port(former->process_ids.at(name)); port != is.http_port(id))
      moves.push_back(fmt::format("{} from {} to {}", name, port, is.http_port(id)));
  }
  return fmt::format("{}", fmt::join(moves, ", "));
} catch (const std::exception&) {
  return {};  // a plant that could not be laid out had no ports
}

void remove_rings(const fs::path& dir, const Plant& plant, ProcessId node) {
  runtime::remove_ring(dir, plant.processes[node].name);
  for (const DestinationId id : plant.processes[node].destinations) {
    if (id >= plant.edition.first.destinations)
      runtime::remove_ring(dir, runtime::added_ring_name(plant.processes[node].name, id));
  }
}

std::string vet_edition(const Plant& running, const Plant& next, ProcessId self,
                        const PlantOptions& options) try {
  const runtime::PortLayout layout(next, options.base_port);
  const runtime::PortLayout before(running, options.base_port);
  const Credentials credentials = credentials_for(next, present(next.processes), options.credentials);
  for (const ProcessId id : present(next.processes)) {
    const Process& process = next.processes[id];
    const bool added = id >= running.processes.size();
    if (runtime::share_host(process, next.processes[self]))
      runtime::check_ports_free(next, layout, id, added ? 0 : before.set_count(id));
    if (added && credentials && process.host == next.processes[self].host)
      check_certificate(*credentials, process);
  }
  runtime::check_input_ports(running, next, layout, self);
  return {};
} catch (const std::exception& error) {
  return error.what();
}

}  // namespace fabric::launch
