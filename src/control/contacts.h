// A process's two-way contact with each replica. Reports and grants echo each other's tickets, so both ends
// measure age on their own clocks, and a delayed message proves only what it proved when it was made.
#pragma once

#include "base/io/io.h"
#include "base/time/stalls.h"
#include "control/steady.h"
#include "control/users.h"
#include "control/version.h"
#include "plant/plant.h"

namespace fabric {

class Contacts {
 public:
  struct Replica {
    ProcessId id = 0;
    pb::Ticket ticket;
    std::uint64_t report_number = 0;  // the last whose observations it holds
    SteadyTime answered;              // when the report that it last answered was sent
    SteadyTime heard;
    SteadyTime lease_ends;
    Nanos round_trip{0};
    SteadyTime next_report;
    SteadyTime reported;
    SteadyTime awaited_since;  // when the first report since `heard` was sent
    bool wants_cuts = false;
  };

  Contacts(const Plant& plant, ProcessId self, std::uint64_t run, Nanos period, LocalTime now);

  void take_edition(const Plant& plant);

  void carry_on(const SteadyClock& predecessor) { clock_ = predecessor; }

  void report_stalls(const Stalls& stalls) { stalls_ = &stalls; }

  // Whether the grant shows that more time has passed than this clock saw, as when a step back hid a stall.
  // Ask before on_grant().
  bool shows_lost_time(LocalTime now, ProcessId from, const pb::Grant& grant) const;

  // Whether the grant's plant time is of one date with `own`, which is this process's now.
  bool is_of_one_date(LocalTime now, const pb::Grant& grant, PlantTime own) const;

  void on_grant(LocalTime now, ProcessId from, const pb::Grant& grant);

  // A replica that has fallen behind gets it later, though within the period.
  void report_by(SteadyTime time);

  // A destination has cut. Only the replicas that have asked hear of it before their next report.
  void report_cut_by(SteadyTime time);

  // Calls `send(replica, report)` for each replica that is due a report, and returns when the next is.
  template <class Send>
  LocalTime poll(LocalTime now, Send send) {
    const SteadyTime steady = clock_.advance(now);
    SteadyTime next = steady + period_;
    for (Replica& replica : replicas_) {
      const bool periodic = replica.next_report >= replica.reported + period_;
      if (steady >= replica.next_report - (periodic ? period_ / kEarlyShare : 0ns)) {
        replica.next_report = (periodic ? std::max(steady, replica.next_report) : steady) + period_;
        if (replica.awaited_since <= replica.heard) replica.awaited_since = steady;
        replica.reported = steady;
        pb::Control message;
        clock_.issue(*message.mutable_report()->mutable_sent());
        *message.mutable_report()->mutable_echo() = replica.ticket;
        message.mutable_report()->set_edition(edition_);
        message.mutable_report()->set_version(program_version());
        message.mutable_report()->set_users_version(users_->version());
        users_->report_lost_revocations(*message.mutable_report());
        add_lateness(now, replica, *message.mutable_report());
        add_unanswering(*message.mutable_report());
        send(replica, message);
      }
      next = std::min(next, replica.next_report);
    }
    return clock_.local(next);
  }

  // Of the replicas whose lease holds, the one that answers soonest among those that still answer.
  const Replica* lessor(LocalTime now) const;

  // Tells a replica, by its own clock, when `life` from now will have passed. The ticket's way here only
  // makes that sooner.
  void set_life(LocalTime now, ProcessId to, Nanos life, pb::Request& request) const;

  // For a report. `oldest` is when its oldest unanswered request came.
  Nanos open_for(const Io& io, std::optional<SteadyTime> oldest) const;

  const std::shared_ptr<KnownUsers>& users() const { return users_; }

  const SteadyClock& clock() const { return clock_; }

 private:
  // A report goes this part of a period early, rather than need a wake-up of its own.
  static constexpr int kEarlyShare = 10;

  void add_lateness(LocalTime now, const Replica& replica, pb::Report& report) const;
  void add_unanswering(pb::Report& report) const;
  bool is_unanswering(const Replica& replica) const;

  const Stalls* stalls_ = nullptr;
  SteadyClock clock_;
  ProcessId self_;
  Nanos period_;
  std::uint32_t edition_ = 0;
  std::vector<Replica> replicas_;
  std::shared_ptr<KnownUsers> users_ = std::make_shared<KnownUsers>();
};

// The other end of `set_life`. Nothing if the ticket is not this clock's.
std::optional<SteadyTime> end_of_life(const SteadyClock& clock, const pb::Request& request);

}  // namespace fabric
