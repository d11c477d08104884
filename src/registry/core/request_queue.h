// The one place where a request waits at the leader, each with its reason. Requests are judged in the order
// in which their replica took them. One that cannot be proposed yet keeps its place, and is judged again.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <set>

#include "registry/core/claims.h"
#include "registry/core/forwarded_request.h"

namespace fabric::registry {

struct Wait {
  Awaits reason;
  std::shared_ptr<const SalvoRequest> resolved;  // the request with an undo's routes, if those were found
};

class RequestQueue {
 public:
  // Returns nothing once the request needs no more of the queue. `waited` leaves out waits for mere commits.
  using Judge = std::function<std::optional<Wait>(const ForwardedRequest&, Nanos waited)>;

  explicit RequestQueue(Judge judge) : judge_(std::move(judge)) {}

  // `after` is the call of its replica's last request that is still unanswered, or 0. A copy of a request
  // that is here is dropped, and so is any when the queue is full: its replica forwards it again.
  void add(ForwardedRequest forwarded, std::uint64_t after);

  // Judges one request. False if none is due, or this turn has had its share of planning. If it must be
  // `brief`, it stops at a new request that would take more than that share by itself.
  bool judge_next(SteadyTime now, bool brief = false);
  void end_turn() { work_ = 0; }
  bool has_unjudged(bool brief = false) const;

  void look_again() { next_look_ = {}; }  // at those that wait, without a rest: what one awaits has come
  SteadyTime next_look() const { return claims_.routes() > 0 ? next_look_ : SteadyTime::max(); }

  // For the judge.
  const Claims& claims() const { return claims_; }  // of those ahead of the one that it is given
  const Claims& claims_on_cues() const { return claims_on_cues_; }  // less the takes that name no frame
  bool renew(const ForwardedRequest& read_again);  // false if no request holds a place for it

  bool holds_lock() const { return !held_locks_.empty(); }
  std::vector<DestinationId> to_be_locked() const;  // by those

  void forget_expired(SteadyTime now);
  void clear();

 private:
  using Place = std::uint64_t;
  struct Queued {
    ForwardedRequest forwarded;
    Awaits awaits = Awaits::turn;
    std::uint64_t after = 0;
    std::optional<SteadyTime> since;  // it has waited for more than a commit
  };
  using Line = std::map<Place, Queued>;

  void append(Queued queued);
  Queued remove(Line::iterator at);
  void hold(Place place, Queued& queued, const Wait& wait, SteadyTime now);
  void rewind();
  void note_arrived(std::uint64_t call);

  Judge judge_;
  Line queued_;
  Place end_ = 0;
  Place next_ = 0;     // to be judged. The claims are those of the requests before it
  Place reached_ = 0;  // the most that next_ has been
  Claims claims_;
  Claims claims_on_cues_;
  SteadyTime next_look_;
  SteadyTime next_sweep_;
  std::size_t work_ = 0;  // in routes, this turn

  boost::unordered_flat_map<std::uint64_t, Place> by_call_;
  std::map<std::uint64_t, Place> by_predecessor_;  // of those that await one
  std::map<SalvoKey, Place> held_for_reading_;     // before next_
  std::set<Place> held_locks_;
  boost::unordered_flat_set<std::uint64_t> arrived_;  // recent calls, each with all that came before it
  std::deque<std::uint64_t> arrivals_;                // the same, oldest first
};

}  // namespace fabric::registry
