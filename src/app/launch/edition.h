// Which edition of the plant a process starts with, and what it does about later ones.
#pragma once

#include "app/launch/access.h"
#include "app/launch/process.h"
#include "host/runtime/system.h"

namespace fabric::launch {

inline std::filesystem::path edition_path(const std::filesystem::path& dir) { return dir / "edition"; }
inline std::filesystem::path restart_path(const std::filesystem::path& dir) { return dir / "edition.since"; }

// The record of the latest edition that this host knows of. Empty if there is none.
std::string read_kept_edition(const std::filesystem::path& dir);

// Durably. Without `replace`, a record of the same edition or a later one is left as it is.
void keep_edition(const std::filesystem::path& dir, const Plant& plant, bool replace = false);

// For a process that starts, to hold while it runs. Its file may be a draft that the plant will ignore, so
// unless this is plainly a restart, the folder keeps its edition until a quorum confirms the new one.
[[nodiscard]] runtime::Descriptor use_edition(const std::filesystem::path& dir, const Plant& plant,
                                              ProcessId self);

void keep_restart(const std::filesystem::path& dir, PlantTime time);  // for last_restart

// What this host ran before it took a file for the `first` edition of a plant, until a quorum has borne that
// out. Null if there is none.
std::shared_ptr<const Plant> former_edition(const PlantOptions& options, const Plant& first);
void forget_former_edition(const std::filesystem::path& dir);

// When the latest edition that this host ran was made, even if it has since taken another file.
PlantTime last_change(const std::filesystem::path& dir);

// Gives the processes of a `file` the ports that they have in the `kept` record, which may be empty.
void inherit_ports(Plant& file, const std::string& kept, std::uint16_t base_port);

// The plant file, unless it is one of the editions of a plant that has been changed: then that plant's
// latest. The host's folder may know of one, and with `ask` so may a running process.
std::shared_ptr<Plant> starting_edition(const PlantOptions& options, bool ask);

// For a host or process that a change may have removed, and another put back. Returns an edition that
// `has_place` for it, as soon as one is known. Null once a quorum confirms that there is none, or if asked to
// stop. An edition is returned as it is if the file has no such place either.
std::shared_ptr<Plant> edition_with_place(std::shared_ptr<Plant> plant, const PlantOptions& options,
                                          const std::function<bool(const Plant&)>& has_place);

// A log is found by its replica's name. Throws if a file with other names would leave most of this host's
// unused, and most of the registry's.
void check_no_log_is_left(const PlantOptions& options, const Plant& plant,
                          const std::vector<ProcessId>& starting);

// A region's log is found by its folder, `home`. Throws if that has none, while `dir` or a folder in it has
// one of this plant's that no other region would use.
void check_no_folder_is_left(const std::filesystem::path& dir, const std::filesystem::path& home,
                             const Plant& plant);

// For a plant's only replica, before it opens its log. If that was written by several, and most of them lie
// stopped in this folder, it carries on from the fullest of their logs.
void inherit_log(const std::filesystem::path& dir, const Plant& plant);

// Which processes would not have the ports that they had in this folder's last plant, or nothing.
std::string moved_ports(const PlantOptions& options, const Plant& plant);

// The node's own, and those of the destinations that later editions gave it.
void remove_rings(const std::filesystem::path& dir, const Plant& plant, ProcessId node);

// Why the processes that `next` adds could not run, as far as this host can tell, or nothing.
std::string vet_edition(const Plant& running, const Plant& next, ProcessId self, const PlantOptions& options);

}  // namespace fabric::launch
