// When one machine's CPUs and its network stood still. docs/drills.md gives the file's format.
#pragma once

#include <boost/json/value.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "base/io/ids.h"
#include "base/time/instant.h"

namespace fabric::lab {

// Whatever falls due from `from` on waits until `until`. Both count from the start of the trace.
struct Standstill {
  Nanos from{0};
  Nanos until{0};
};

// Starts and ends both rise. They may overlap, which is how a standing queue looks.
using Standstills = std::vector<Standstill>;

struct HostTrace {
  Nanos length{0};
  std::vector<Standstills> cpus;
  Standstills out;  // of what it sends to other machines
  Standstills in;
};

using HostTraces = std::vector<std::shared_ptr<const HostTrace>>;

// Throws std::invalid_argument.
HostTraces read_host_traces(const boost::json::value& json);

// A trace, played round and round on the processes of one host.
struct HostReplay {
  struct Stop {
    TrueTime from;
    TrueTime until;
  };

  std::vector<ProcessId> processes;
  std::shared_ptr<const HostTrace> trace;
  TrueTime origin;  // at which the trace starts; not after any time that is asked about
  TrueTime until;

  std::vector<ProcessId> on_cpu(std::size_t cpu) const;  // they are dealt out in turn
  TrueTime release(const Standstills& lane, TrueTime due) const;
  std::optional<Stop> first_after(const Standstills& lane, TrueTime time) const;
};

}  // namespace fabric::lab
