// What a drill tells the judge: its limits, what clients sent and got back, and the faults injected.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lab/judge/window.h"
#include "plant/plant.h"

namespace fabric::lab {

// When a drill changes the plant to add or remove something, from the start of the measured time.
struct Stay {
  std::optional<Nanos> added;
  std::optional<Nanos> removed;
};

struct JudgeOptions {
  // Whether limits on time are promises, as they are in simulation: then every frame that no fault excuses
  // must be clean. Otherwise unclean frames are counted, and a lasting mute is a violation.
  bool strict = false;

  // Whether, though not strict, frames lost to a fault and salvos split by one are violations unless the host
  // stalled.
  bool hitless = false;

  // Whether nothing tells when a real host stalled, so that it may have done so at any time.
  bool host_unwatched = false;
  bool may_be_strained = false;  // work takes time

  // Whether processes run on other hosts too, where nothing sees them held up.
  bool hold_ups_unseen = false;

  // The nodes that weather is aimed at. That excuses nothing, but the report counts the rest apart.
  std::set<ProcessId> slow_nodes;

  // A salvo of at least this many routes is reported under `salvo`.
  std::size_t big_salvo = 500;

  // How long a route that lost every plane may stay marked while another path exists.
  std::optional<Nanos> reroute_within;

  // How long audio from another clock may stay marked around a clock fault.
  std::optional<Nanos> clock_mute_within;

  // Whether packet loss on a route's paths must be repaired, and so excuses nothing.
  bool loss_is_repaired = false;

  // Whether it sees one host of several, and ends with Judge::testify.
  bool witness = false;

  // Of those that are not there throughout.
  std::map<ProcessId, Stay> process_stays;
  std::map<DestinationId, Stay> destination_stays;
  std::map<LinkId, Stay> link_stays;
};

// The registry's own salvos. Ask at the end, and then look up each.
inline constexpr std::string_view kListPutBacks = "/api/v1/history?who=registry&limit=1000";

// With a salvo's id, what it really did. Ask at the end, after the lookups.
inline constexpr std::string_view kAsRun = "/api/v1/history/";

// One request to the API and its reply: a salvo, undo, resend, cancel or lookup; a lock or drain; a list of
// destinations, nodes or put-backs; or a salvo's history. The judge ignores other targets.
struct Exchange {
  std::string method;
  std::string target;
  std::string body;
  ProcessId via = 0;  // the process that was asked
  TrueTime due;       // when the schedule wanted it sent
  TrueTime answered;  // or when the client gave up
  int status = 0;     // 0: no reply
  std::string reply;
  std::optional<ProcessId> far_desk;  // the router of an operator whose site has no replica
};

// By process, the times at which it had work and was kept from it: by weather, a lack of CPUs or the host.
using HoldUps = std::map<ProcessId, std::vector<Window>>;

// Weather held a link to this rate. On a shared line it is the link's equal part.
struct RateLimit {
  LinkId link = 0;
  Window window;
  double bits_per_s = 0;
};

// An injected fault, reduced to what it may excuse and what it must lead to.
struct FaultNote {
  enum class Kind : std::uint8_t {
    down,       // `processes` are killed or paused
    cut,        // `links` carry nothing, one way or both
    partition,  // `processes` lose control contact with all others, one way or both; `links` as for a cut
    loss,       // `links` lose packets
    delay,      // `links`, or the control messages of `processes`, are up to `amount` later
    clock,      // a step, drift or change of rank in `processes`, or asymmetry on `links`
    essence,    // `flows` are absent at their source
    disk,       // the disks of `processes` are old, empty, corrupt or full, or slower by `amount`
  };

  Kind kind = Kind::down;
  TrueTime from;
  TrueTime until = TrueTime::max();
  std::vector<ProcessId> processes;
  std::vector<LinkId> links;
  std::vector<FlowId> flows;
  Nanos amount{0};
  std::vector<ProcessId> peers;     // if any, a partition parts `processes` from these alone
  std::vector<ProcessId> hindered;  // of a cut: those whose control messages it delays or drops
  double loss = 0;                  // the share of datagrams
  bool one_way = false;             // then the loss is only of what `senders` send
  std::vector<ProcessId> senders;
};

}  // namespace fabric::lab
