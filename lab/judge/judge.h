// Judges a plant from its output rings and from what its clients saw. docs/judge.md gives the method.
#pragma once

#include <boost/json/fwd.hpp>
#include <filesystem>
#include <functional>
#include <memory>

#include "base/io/bytes.h"
#include "lab/judge/evidence.h"
#include "lab/judge/verdict.h"

namespace fabric::lab {

struct LogAsRead;
class Tape;

// A run goes: attach the rings; watch or scan until all_playing; begin; traffic and faults; end; a few
// quiet seconds with lookups and a last list of destinations; finish. Any thread may make any call.
class Judge {
 public:
  Judge(const Plant& plant, const JudgeOptions& options);
  ~Judge();

  // The ring may still be all zeros. It must stay mapped until finish, through the node's restarts too.
  void attach(ProcessId node, Bytes ring);

  // The same for a destination that a change to the plant adds, at any time.
  void attach_added(DestinationId destination, ProcessId node, Bytes ring);

  // In virtual time: reads what the nodes have written. Call it at least every 2 ms, or for one node after
  // each of its wake-ups, and then the frames count as written at that very time.
  void scan(TrueTime now);
  void scan(TrueTime now, ProcessId node);

  // In real time, after attaching every ring: reads on threads of its own until finish.
  void watch(std::function<TrueTime()> clock, unsigned readers);

  // The calling thread outranks media while a reader is held up, and from finish on. It must live until then.
  void enlist();

  // Whether the latest frame of every routed destination had no mark.
  bool all_playing() const;

  // Frames due between these two instants are counted. Promises are checked from begin to finish.
  void begin(TrueTime now);
  void end(TrueTime now);

  // From now on writes the evidence into this folder, which must exist.
  void trace_to(const std::filesystem::path& folder);

  // Call once for every request, when it is answered or given up. It parses the reply.
  void record(const Exchange& exchange);

  // Faults may be noted at any time before finish.
  void note(const FaultNote& fault);
  void note_host_stalls(std::vector<Window> stalls);  // in order, and apart
  void note_hold_ups(HoldUps hold_ups);
  void note_starvation(HoldUps starvation);
  void note_rate_limits(std::vector<RateLimit> limits);
  void note_full_cpus(Window window);

  // The salvos to look up now with GET /api/v1/salvos/ID: those with no known outcome, or not seen to cut
  // on their frame. Ask about once a second. With `last`, recent acknowledged ones are included too.
  std::vector<std::string> lookups(TrueTime now, bool last = false);

  // Those whose history to ask for at the end.
  std::vector<std::string> last_accepted();

  Verdict finish(TrueTime now);

  // After `finish`: what is false in a replica's as-run log, or lacking of the frames that were due by
  // `until`.
  std::vector<Violation> audit(const LogAsRead& log, TrueTime until);

  const Tape& tape(DestinationId destination) const;  // after `finish`

  // Across hosts: a witness on each ends with `testify`, and one judge hears them all and then finishes.
  boost::json::object testify();
  void hear(const boost::json::value& host_record);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace fabric::lab
