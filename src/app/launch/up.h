// Starts and stops all the processes of a plant.
#pragma once

#include <boost/json/fwd.hpp>

#include "app/launch/process.h"

namespace fabric::launch {

struct UpOptions {
  PlantOptions plant;
  std::string host;      // starts only the processes on this machine; empty means all
  double seconds = 0;    // how long to play; 0 means until SIGINT or SIGTERM
  bool restart = false;  // a process that dies
};

// Writes DIR/plant.json once the plant plays, and removes it on stopping. Throws, with the cause, if the
// plant cannot start. Each process is this program run as:
//   fabric ROLE PLANT.toml --name NAME --dir DIR --base-port N --seed N --started NS --as-kept
// and then the options that apply to it. plant.json has each one's whole command line.
int run_up(UpOptions options);

void write_whole(const std::filesystem::path& file,
                 const boost::json::value& contents);  // never seen in part

}  // namespace fabric::launch
