// On the leader: hands each committed take for a third-party receiver to its device, and records how it went.
// A new leader starts from the log, and hands over again whatever has no record.
#pragma once

#include <deque>

#include "web/nmos_registry/caller.h"
#include "web/nmos_registry/outbox.h"
#include "web/nmos_registry/own_names.h"

namespace fabric::nmos {

class Dispatcher {
 public:
  using OnMachine = std::function<void(std::function<void()>)>;

  Dispatcher(registry::Context& context, const Ledger& ledger, const std::shared_ptr<const OwnNames>& names,
             Outbox& outbox, http::Access own_access, OnMachine on_machine)
      : context_(context),
        ledger_(ledger),
        names_(names),
        outbox_(outbox),
        own_access_(std::move(own_access)),
        on_machine_(std::move(on_machine)) {}

  void look_again() { next_look_ = {}; }
  void on_change(const stored::Resource& receiver, bool gone);
  void on_order(const stored::Order& order);
  SteadyTime poll();
  void count(const CounterSink& sink) const;

 private:
  // What this replica has done about a receiver's first waiting take.
  struct Attempt {
    SalvoKey salvo = 0;
    bool busy = false;         // with a call, or with the log
    bool followed = false;     // as in a Delivery
    bool may_have_it = false;  // as in Called
    std::optional<stored::Delivery> outcome;
    bool on_record = false;  // the salvo's record agrees with the outcome
    Caller::Halt halt;       // of its last call
    SteadyTime called;       // when that began
  };

  // A receiver that says it has left its last take.
  struct Stray {
    SalvoKey salvo = 0;
    int tries = 0;
    SteadyTime next_try;
    Caller::Halt halt;  // of the call that is under way
  };

  // In entries that are not yet applied.
  struct Stops {
    std::set<SalvoKey> cancelled;
    PlantTime locked = PlantTime::max();  // when the first lock was asked for
  };

  void consider(const stored::Resource& receiver);
  void note_change_of_leader();
  void put_right(const stored::Resource& receiver, Stray& stray);
  Device device_of(const stored::Resource& receiver, const stored::Order& order) const;
  std::set<PlantTime> instants_before(const stored::Order& order) const;
  void forget_stray(const std::string& receiver);
  bool may_displace(const stored::Order& later);
  bool may_be_stopped(const stored::Order& order);
  void take_back(const stored::Resource& receiver, const stored::Order& order, Attempt& attempt);
  void begin(const stored::Resource& receiver, Attempt& attempt) const;
  void call(const stored::Resource& receiver, const stored::Order& order, Attempt& attempt);
  void on_called(const stored::Order& order, const Called& called);
  bool has_cut(const stored::Order& order) const;
  void conclude(const stored::Order& order, Attempt& attempt, const std::string& failure,
                bool needless = false);
  bool is_too_late_to_repeat(const stored::Order& order, Nanos took) const;
  Nanos time_to_stop() const;
  bool stops_all(const stored::Order& order, const stored::Delivery& outcome) const;
  void record(const stored::Order& order, Attempt& attempt);

  registry::Context& context_;
  const Ledger& ledger_;
  const std::shared_ptr<const OwnNames>& names_;  // of the present edition
  Outbox& outbox_;
  const http::Access own_access_;
  const OnMachine on_machine_;
  std::map<std::string, Attempt> attempts_;  // by receiver
  std::map<std::string, Stray> strays_;
  std::deque<std::pair<std::string, PlantTime>> recent_takes_;  // their receivers and instants
  std::map<std::string, std::string> peers_;                    // the sender that each receiver last named
  // The receivers and senders of takes that a leader lost the lead over, and until when it may send them.
  std::map<std::pair<std::string, std::string>, SteadyTime> left_by_leaders_;
  std::uint64_t term_ = 0;
  std::size_t calls_to_strays_ = 0;
  std::map<std::string, std::size_t> calls_to_;  // by the servers that a call depends on
  std::size_t calls_ = 0;
  std::optional<Stops> stops_;                // read once a look, if needed
  std::map<SalvoKey, PlantTime> displacing_;  // salvos, until their instants
  SalvoKey stopped_ = 0;                      // the last one, which its other refusals need not stop again
  SteadyTime next_look_;
  std::uint64_t delivered_ = 0;
  std::uint64_t failed_ = 0;
  std::unique_ptr<Caller> caller_;  // from the first take on
};

}  // namespace fabric::nmos
