// What is asked of the registry, and what it answers.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/media/stream_tag.h"
#include "control/intent.h"
#include "control/take_state.h"
#include "control/timing.h"
#include "plant/plant.h"

namespace fabric {

namespace pb {
class Span;
}

// In a request's route: leave this level as it is. kNoFlow clears it.
inline constexpr FlowId kKeepFlow = kNoFlow - 1;
inline constexpr DestinationId kNoDestination = ~DestinationId{0};

inline constexpr std::size_t kMaxSalvoRoutes = 100'000;
inline constexpr std::size_t kMaxSalvoIdBytes = 128;

struct RouteRequest {
  DestinationId destination = kNoDestination;
  Route flows;  // one for each level of the destination

  // A route that the caller has already rejected, as for an unknown name. It is recorded with the others.
  std::string refusal;
  std::string name;   // as asked, where the destination is unknown
  std::string asked;  // then also the whole route as JSON, since a third party may have that name

  // The streams that it means on spare inputs. A level with no tag means the one that its spare has now.
  StreamTags tags;
};

inline constexpr std::size_t kMaxSettingBytes = 8192;

// See setting.h.
struct SettingChange {
  std::string node;
  std::string key;
  std::string value;
  std::optional<std::uint32_t> route;  // if given, it is made only if that route of the salvo is accepted
};

inline constexpr const char* kNotSentJustNow =
    "the request was held up, or its sender's clock is not the plant's, so it was not passed on";

// For how long one sending of a request may be taken up.
struct Patience {
  std::function<Nanos()> age;      // since it reached the plant; unset if it has only just come
  std::optional<PlantTime> until;  // by its sender's word

  // When it was sent, by its sender's own clock, and its age on top. The first replica checks this.
  std::function<PlantTime()> senders_time;

  std::function<void()> on_queued;  // as in web::Request; may be unset

  Nanos left() const { return timing::kRequestLife - (age ? age() : 0ns); }
  bool is_past(PlantTime now) const { return now > until.value_or(PlantTime::max()); }
  bool is_untimely(PlantTime now) const {
    return senders_time && abs(now - senders_time()) > timing::kTimeToArrive;
  }
};

// By which the registry finds the user whose limits apply. See users.h.
struct Caller {
  std::string token_hash;              // of a person's own token
  std::optional<std::uint32_t> panel;  // its IPv4 address

  bool is_anyone() const { return token_hash.empty() && !panel; }
};

// For a cancel, it has the id and who. If it has settings too, only those are withdrawn, with the levels that
// its routes do not keep.
struct SalvoRequest {
  std::string id;                    // a resend with the same id gets the first answer
  std::optional<FrameNumber> frame;  // at the house rate; none means as soon as all can make it
  bool require_all = false;
  bool force = false;  // take sources known to be absent
  bool dry_run = false;
  std::string who;
  std::vector<RouteRequest> routes;
  std::vector<SettingChange> settings;
  Intent intent;
  bool override_locks = false;
  std::vector<std::int64_t> seen_locks;  // if there are any, it overrides only locks made at these times
  std::optional<std::int64_t> timecode;  // frames since midnight, in place of `frame`

  // Stands for the request in telling a resend: a digest of the client's words, whatever they mean just now.
  std::uint64_t fingerprint = 0;
  std::uint64_t former_fingerprint = 0;  // as 0.5.0 stored it, if it took one

  std::optional<std::uint32_t> edition;  // of the plant by which its names were read
  std::optional<std::uint64_t> epoch;    // of the log by which it was judged, if it must not act in another
  Patience patience;

  std::string refusal;  // the registry's own, of the whole request

  PlantTime not_before;  // with no frame: when its streams can play. It keeps its turn among takes at once.
  bool forces_only_spares = false;  // `force` then holds only for receivers' spare inputs
  Caller caller;
  std::shared_ptr<const pb::Span> span;  // if it is one region's part of a salvo: see span.h

  bool forces_all() const { return force && !forces_only_spares; }
};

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
  bool transient = false;    // what rejected it passes by itself, so it is worth asking again
  std::string reason;        // why it was rejected or failed; on an accepted route, a warning

  // The record has these once the take has left its timeline. Until then they are read from that.
  std::vector<LevelChange> levels;
  std::vector<LevelChange> cancelled;  // levels that were taken out of it, which it has from then on
  FrameNumber aired_from;              // if any level aired
  PlantTime aired_at;  // when that frame was due, if its destination's rate or link offset has changed since
  std::string ended_fallback;  // that was on air until then, in place of each level's `from`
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
  std::shared_ptr<const pb::Span> span;
  std::uint32_t routes_elsewhere = 0;  // that `span` holds
};

inline std::uint32_t former(SalvoResult& salvo, const std::string& name) {
  const auto place = std::ranges::find(salvo.former, name) - salvo.former.begin();
  if (place == std::ssize(salvo.former)) salvo.former.push_back(name);
  return kFormer + place;
}

inline std::string_view former_name(const SalvoResult& salvo, std::uint32_t id) {
  return id - kFormer < salvo.former.size() ? std::string_view(salvo.former[id - kFormer]) : "(unknown)";
}

// Called once, on the machine's thread, perhaps before the call that took it returns.
using SalvoCallback = std::function<void(std::shared_ptr<const SalvoResult>)>;

}  // namespace fabric
