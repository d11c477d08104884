// What the registry answered.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/io/ids.h"
#include "base/time/rate.h"
#include "registry/migration/frozen/intent.h"
#include "registry/migration/frozen/take_state.h"
#include "registry/migration/frozen/timing.h"

namespace fabric::frozen {

// In a request's route: leave this level as it is. kNoFlow clears it.
inline constexpr FlowId kKeepFlow = kNoFlow - 1;
inline constexpr DestinationId kNoDestination = ~DestinationId{0};

bool is_seen(const auto& seen_locks, std::int64_t since) {
  return seen_locks.empty() || std::binary_search(seen_locks.begin(), seen_locks.end(), since);
}

enum class Outcome : std::uint8_t {
  accepted,   // durable, and at least one route was accepted; for a cancel, it was cancelled
  rejected,   // it never fires; for a cancel, it came too late
  unknown,    // no answer in time: look it up, or resend it
  not_found,  // lookup and cancel: no such id is on record
};

// Why a whole request was rejected.
enum class Refusal : std::uint8_t {
  none,
  invalid,      // the request, or its routes
  id_reused,    // the id is on record with other contents
  too_late,     // a past frame, or a cancel that cannot reach every node
  unavailable,  // no quorum, or a limit was reached: try again
};

// A level or flow that the plant no longer has is this plus its place among its salvo's `former` names.
inline constexpr std::uint32_t kFormer = 1U << 31U;
constexpr bool is_former(std::uint32_t id) { return id >= kFormer && id < kKeepFlow; }

// What a take did to one level, or would have done.
struct LevelChange {
  std::uint32_t level = 0;
  FlowId from = kNoFlow;
  FlowId to = kNoFlow;
  bool aired = false;

  bool operator==(const LevelChange&) const = default;
};

struct RouteResult {
  DestinationId destination = kNoDestination;
  std::string name;  // only where the destination is unknown
  TakeState state = TakeState::accepted;
  FrameNumber frame;         // named for it, at the destination's own rate, unless rejected
  bool rescheduled = false;  // it missed the salvo's frame, and `frame` is the one named since
  bool locked = false;       // a lock rejected it, or was overridden
  std::string reason;        // why it was rejected or failed; on an accepted route, a warning

  // The record has these once the take has left its timeline. Until then they are read from that.
  std::vector<LevelChange> levels;
  std::vector<LevelChange> cancelled;  // levels that were taken out of it, which it has from then on
  FrameNumber aired_from;              // if any level aired
  PlantTime aired_at;  // when that frame was due, if its destination's rate or link offset has changed since
};

// A take that a route of a lock found waiting.
struct Stoppage {
  std::uint32_t route = 0;  // of the lock
  std::string salvo;
  std::uint64_t key = 0;  // the digest of that id, which is not stored
  std::string who;
  std::uint32_t place = 0;  // among that salvo's routes
  bool whole = false;       // it required all its routes, so they all go
  TakeState state = TakeState::withdrawn;
};

// A setting that a salvo was to change, and now never will.
struct CalledOff {
  std::string key;
  std::string reason;
};

struct SalvoResult {
  std::string id;
  Outcome outcome = Outcome::unknown;
  Refusal refusal = Refusal::none;
  std::string reason;  // unless accepted

  // The named instant, and the house frame that starts then. Each destination cuts on its first frame due at
  // or after it.
  FrameNumber frame;
  PlantTime time;

  bool dry_run = false;
  bool resent = false;  // the id was already on record
  bool stale = false;   // unavailable, since it was read by names or saved routes that have changed
  std::string who;
  PlantTime asked;
  std::vector<RouteResult> routes;  // in the request's order; empty if the routes were never looked at

  Verb verb = Verb::take;
  std::string subject;
  bool require_all = false;
  std::vector<Stoppage> stopped;  // of a lock, in the order of its routes
  std::vector<std::string> former;
  std::vector<CalledOff> called_off;  // but for receivers', whose routes say so
};

inline std::uint32_t former(SalvoResult& salvo, const std::string& name) {
  const auto place = std::ranges::find(salvo.former, name) - salvo.former.begin();
  if (place == std::ssize(salvo.former)) salvo.former.push_back(name);
  return kFormer + place;
}

inline std::string_view former_name(const SalvoResult& salvo, std::uint32_t id) {
  return id - kFormer < salvo.former.size() ? std::string_view(salvo.former[id - kFormer]) : "(unknown)";
}

}  // namespace fabric::frozen
