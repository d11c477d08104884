// Runs one process of a plant on real sockets, timers and disks.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "plant/plant.h"

namespace fabric::launch {

// What all processes of one plant must be given alike.
struct PlantOptions {
  std::filesystem::path plant_file;
  std::filesystem::path dir;
  std::uint16_t base_port = 7000;
  std::uint64_t seed = 0;
  std::int64_t started_ns = 0;  // true time from which oscillators drift; 0 means now
  bool test_signal = false;
  std::optional<int> as_run_days;
  bool json = false;                  // for all that is printed or logged
  bool as_kept = false;               // run the edition that `dir` holds, whatever the file says by now
  bool new_plant = false;             // found it though some of its hosts have never answered
  std::string join;                   // the URL of a process that has the edition to start on
  std::filesystem::path credentials;  // needed to listen beyond loopback
  bool no_shared_memory = false;      // links within a host use UDP too

  // With it a router's core carries about 35 flows of 1080p50, and without it 4. It is off because it has run
  // only on veth, lost most packets at 56 flows, and trebled muting on a host that stalls. Turn it on for a
  // steady host whose routers are short of CPU for big pictures. See journal/kernel-forwarding.md.
  bool kernel_forwarding = false;

  std::string region = {};             // of a file that names some
  std::vector<LinkId> udp_links = {};  // use UDP even within a host
};

struct ProcessOptions {
  PlantOptions plant;
  Role role = Role::router;
  std::string name;
  std::size_t reserve_mib = 0;
  bool real_time = true;
  bool insist_on_real_time =
      false;                    // for a router in a plant of several hosts, if other work shares its CPUs
  bool take_over = false;       // from the process that now runs this node
  std::optional<int> cpu;       // for the thread that moves media
  std::optional<int> free_cpu;  // which that thread leaves to the disk
  std::vector<int> spare_cpus;  // for all the others
};

// Returns 0 after SIGINT or SIGTERM. Throws, with the cause, if the process cannot start.
int run_process(const ProcessOptions& options);

}  // namespace fabric::launch
