#include "registry/registry.h"

#include <spdlog/spdlog.h>

#include "agent/heartbeat.h"
#include "control/catalog.h"
#include "control/codec.h"
#include "control/timing.h"
#include "plant/record.h"
#include "registry/desk.h"
#include "registry/loans.h"
#include "registry/mender.h"
#include "registry/recovery.h"

namespace fabric {

using namespace registry;

namespace {

constexpr Nanos kSameMoment = 2ms;        // reads this close together share a snapshot
constexpr Nanos kStatusPatience = 600ms;  // outlasts an election
constexpr Nanos kStall = 500ms;

std::optional<log::Replica> replica_number(const Plant& plant, ProcessId process) {
  const auto found = std::ranges::find(plant.replicas, process);
  return found == plant.replicas.end() ? std::nullopt
                                       : std::optional<log::Replica>(found - plant.replicas.begin());
}

}  // namespace

// Wires the parts to each other, to the log and to the network.
class Registry::Replica final : public log::Application {
 public:
  Replica(const Plant& plant, ProcessId self, Io& io, const Clock& clock, const Paths& paths,
          log::Storage& storage, LocalTime now)
      : own_plant(plant),
        context{.plant = own_plant,
                .shared_plant = &plant,
                .catalog = catalog_digest(make_catalog(plant)),
                .self = self,
                .io = io,
                .clock = clock,
                .channel{io, plant},
                .transit{own_plant, paths},
                .evidence{own_plant, io.random(), now},
                .state = State(),
                .reservations{own_plant, paths, context.state},
                .now = now},
        chronicle(own_plant, self, paths),
        heartbeat_(plant, self, io, now) {
    log::Options options{.self = replica_number(plant, self).value_or(0),
                         .replicas = static_cast<log::Replica>(plant.replicas.size())};
    options.round_trip = std::max(options.round_trip, context.transit.longest_round_trip());
    context.log = log::make_raft(options, io, storage, *this, [this](log::Replica to, std::string bytes) {
      pb::Control message;
      message.set_log(std::move(bytes));
      context.channel.send(context.plant.replicas[to], message);
    });
  }

  void replant(const Plant& plant) {
    context.reservations.release_removed(plant);
    own_plant = plant;
    context.shared_plant = &plant;
    context.catalog = catalog_digest(make_catalog(plant));
    context.channel.replant(plant);
    context.evidence.replant();
    context.reservations.replant();
    chronicle.replant();
    heartbeat_.replant(plant);
    planner_.replant();
    courier_.replant();
    status_.reset();
    for (ProcessId id = 0; id < plant.processes.size(); ++id) courier_.offer_edition(id);
  }

  // Every way in starts here.
  void wake(LocalTime now) {
    const bool stalled = now - context.now > kStall;
    context.advance(now);
    if (stalled || !context.log->has_quorum(now, kStall)) context.evidence.note_deafness();
    follow_service();
  }

  void on_control(ProcessId from, std::string_view bytes) {
    Pooled<pb::Control> message;
    const auto replica = replica_number(context.plant, from);
    if (from >= context.plant.processes.size() || !message.parse(bytes)) {
      ++context.counts.malformed;
    } else if (context.plant.processes[from].removed) {
      courier_.offer_edition(from);
    } else if (message->has_log() && replica) {
      context.log->on_message(context.now, *replica, message->log());
    } else if (message->has_annex() && replica) {
      if (context.annex != nullptr) context.annex->on_message(message->annex());
    } else if (message->has_grant()) {
      heartbeat_.on_control(context.now, from, bytes);
    } else if (!is_heartbeat(from, *message) && !context.channel.same_plant(*message)) {
      if (context.counts.other_plant++ == 0) {
        spdlog::warn("\"{}\" runs from another plant file, and is ignored",
                     context.plant.processes[from].name);
      }
    } else if (message->has_report()) {
      on_report(from, message->report());
    } else if (message->has_request()) {
      on_request(from, message->request());
    } else if (message->has_hint() && replica) {
      courier_.on_hinted(from, message->hint().key());
    }
  }

  LocalTime poll() {
    follow_edition();
    if (!behind_) leader_.store_catalog();
    hand_over_if_unfit();
    heartbeat_.set_locked(context.clock.locked());
    LocalTime next = heartbeat_.poll(context.now);
    const SteadyTime soonest =
        std::min({desk.poll(), mender_.poll(), poll_annex(), context.steady() + timing::kSettlePeriod});
    next = std::min({next, context.evidence.clock().local(soonest), context.log->poll(context.now)});
    follow_service();
    if (in_service_ && context.reservations.catch_up(context.time())) poll_again_ = true;
    if (context.clock.locked()) {
      const bool informed = in_service_ && context.log->has_quorum(context.now, timing::kEvidenceAge);
      chronicle.poll(context.time(), context.evidence, context.state, informed);
    }
    status_.reset();
    return std::exchange(poll_again_, false) ? context.now : next;
  }

  // A quorum vouches for the log as it was when the read was `asked`. By now, a scheduled take that has since
  // come due may have been cancelled.
  std::shared_ptr<const StatusSnapshot> status(bool confirmed, PlantTime asked) {
    if (status_ && status_->confirmed() == confirmed && status_->revision() == context.state.revision() &&
        asked - status_->time() < kSameMoment)
      return status_;
    const auto leader =
        context.log->has_quorum(context.now, timing::kLease) ? context.log->leader() : std::nullopt;
    status_ = std::make_shared<const StatusSnapshot>(
        *context.shared_plant,
        StatusSnapshot::Contents{
            .timelines = context.same_plant() ? context.state.freeze_timelines() : Timelines{},
            .observations = context.evidence.freeze_observations(),
            .testimony = context.evidence.all(),
            .taken = context.steady(),
            .time = asked,
            .era = context.era(),
            .revision = context.state.revision(),
            .self = context.self,
            .leader = leader ? std::optional(context.plant.replicas[*leader]) : std::nullopt,
            .confirmed = confirmed,
            .third_parties = context.annex != nullptr ? context.annex->freeze_destinations() : nullptr,
            .third_party_locks = context.state.third_party_locks(),
            .records = context.same_plant() ? context.state.freeze_records() : History::Records{},
            .overrides = context.state.freeze_overrides(),
            .library = context.state.library(),
            .drains = context.state.drains(),
            .misses = context.evidence.misses()});
    return status_;
  }

  void apply(LocalTime now, const log::Committed& committed) override {
    wake(now);
    Pooled<pb::Entry> entry;
    if (!entry.parse(committed.data)) throw FormatError();
    const std::vector<DestinationId> changed = context.state.apply(*entry);
    if (in_service_ && !context.same_plant()) follow_edition();
    if (context.annex != nullptr) context.annex->apply(*entry, changed);
    if (entry->has_annex()) {
      poll_again_ = true;
      status_.reset();
      return;
    }
    if (entry->salvo().has_intent()) publish_library();
    if (entry->has_catalog() || !context.same_plant()) leave_service();
    if (in_service_) {
      if (!entry->has_settle()) courier_.push(*entry, changed);
      context.reservations.touch(changed);
      chronicle.on_entry(context.time(), *entry, context.state);
      if (context.state.drains()->revision == context.state.revision())
        probe(entry->salvo().result().subject());
    }
    if (entry->has_cancel()) leader_.note_cancel(entry->cancel().call());
    tally(*entry, changed.size());
    if (context.same_plant()) desk.on_applied(*entry);
  }

  log::SnapshotPieces snapshot() override {
    if (context.annex == nullptr) return context.state.snapshot();
    return [own = context.state.snapshot(), annexed = context.annex->snapshot()] {
      auto piece = own();
      return piece ? piece : annexed();
    };
  }

  void restore(LocalTime /*now*/, log::Index /*index*/, std::span<const std::string> pieces) override {
    context.state.restore(pieces);
    if (context.annex != nullptr) context.annex->restore(pieces);
    publish_library();
    leave_service();
  }

  void on_leading(LocalTime /*now*/, bool leading) override {
    spdlog::info("this replica {}", leading ? "leads" : "no longer leads");
    if (leading) desk.on_leading();
    poll_again_ = true;
  }

  void on_serving(LocalTime /*now*/, bool /*serving*/) override {
    leave_service();
    poll_again_ = true;
  }

  Plant own_plant;
  std::function<void(LocalTime now, const std::string& record)> adopt;
  Context context;
  Chronicle chronicle;
  std::mutex library_mutex;
  std::shared_ptr<const Library> library = context.state.library();

 private:
  // Not while it catches up, since an old entry may hold an edition that a restart has since done away with.
  void follow_edition() {
    if (context.same_plant()) behind_ = false;
    if (context.same_plant() || !adopt || !context.log->serving()) return;
    const std::uint64_t stored = context.state.catalog_digest();
    if (std::exchange(catalog_tried_, stored) == stored && context.steady() < next_try_) return;
    next_try_ = context.steady() + timing::kHeartbeatPeriod;
    const auto is_behind = [&] {
      return follows(digests_in(context.state.catalog().edition()), own_plant.edition);
    };
    if (is_behind()) adopt(context.now, context.state.catalog().edition());
    behind_ = is_behind();
  }

  void publish_library() {
    const std::lock_guard lock(library_mutex);
    library = context.state.library();
  }

  // It holds no ids, so it need not say which plant file they are from.
  bool is_heartbeat(ProcessId from, const pb::Control& message) const {
    return message.has_report() && context.plant.processes[from].role != Role::node;
  }

  SteadyTime poll_annex() const {
    return context.annex != nullptr ? context.annex->poll() : SteadyTime::max();
  }

  // A router learns that it is drained from the answer to its next report.
  void probe(const std::string& name) {
    const auto process = context.plant.process_ids.find(name);
    if (process != context.plant.process_ids.end() && process->second != context.self)
      courier_.probe(process->second);
  }

  void leave_service() {
    in_service_ = false;
    status_.reset();
  }

  void follow_service() {
    if (std::exchange(in_service_, context.in_service()) || !in_service_) return;
    courier_.resume();
    context.reservations.touch_all();
    desk.on_leading();
  }

  // Only a replica that knows plant time can name a frame, and one that is drained is about to stop.
  void hand_over_if_unfit() {
    const bool fit = context.clock.locked() && !behind_ && !context.is_drained(context.self);
    if (!context.log->leading() || fit || context.steady() < next_hand_over_) return;
    for (log::Replica other = 0; other < context.plant.replicas.size(); ++other) {
      const ProcessId process = context.plant.replicas[other];
      if (!context.evidence.of(process).locked || context.evidence.age(process) > timing::kEvidenceAge)
        continue;
      if (context.clock.locked() && context.is_drained(process)) continue;
      context.log->transfer(context.now, other);
      next_hand_over_ = context.steady() + timing::kHeartbeatPeriod;
      return;
    }
  }

  void on_report(ProcessId from, const pb::Report& report) {
    if (report.edition() < context.plant.edition.number()) courier_.offer_edition(from);
    pb::Control answer;
    if (context.evidence.hear(from, report, *answer.mutable_grant())) {
      mender_.on_report();
      if (context.clock.locked()) chronicle.on_report(context.time(), from, report, context.evidence);
    } else {
      ++context.counts.stale_reports;
    }
    const bool has_quorum = in_service_ && context.log->has_quorum(context.now, timing::kQuorumAge);
    answer.mutable_grant()->set_lease(has_quorum);
    if (context.plant.processes[from].role == Role::router) {
      answer.mutable_grant()->set_drained(context.is_drained(from));
      answer.mutable_grant()->set_epoch(context.log->epoch());
      answer.mutable_grant()->set_drains_revision(context.state.drains()->revision);
    }
    if (has_quorum) loans_.tell(context, from, *answer.mutable_grant());
    context.channel.send(from, answer);
    if (has_quorum) courier_.catch_up(from, report);
  }

  void on_request(ProcessId from, const pb::Request& message) {
    auto request = decode(message);
    if (!request) {
      ++context.counts.malformed;
    } else if (context.plant.processes[from].role == Role::node) {
      on_activation(from, message, std::move(*request));
    } else if (!request->dry_run && check_request(*request, message.cancel()).empty()) {
      Errand errand{std::make_shared<const SalvoRequest>(std::move(*request)), message.cancel(),
                    message.call()};
      if (message.has_asked()) errand.asked = decode_time(message.asked());
      if (message.has_hinted()) errand.hinted = Hinted{from, decode_time(message.hinted())};
      leader_.consider(errand);
    }
  }

  void on_activation(ProcessId node, const pb::Request& message, SalvoRequest request) {
    auto answer = [this, node, call = message.call()](const std::shared_ptr<const SalvoResult>& result) {
      pb::Control out;
      out.mutable_answer()->set_call(call);
      encode(*result, *out.mutable_answer()->mutable_result());
      // The network may hand this replica the node's request again, when it could be passed on.
      if (result->refusal == Refusal::unavailable) {
        out.mutable_answer()->mutable_result()->set_outcome(static_cast<std::uint32_t>(Outcome::unknown));
        out.mutable_answer()->mutable_result()->clear_refusal();
      }
      context.channel.send(node, out);
    };
    // A request that the network held back for long is one whose client has stopped waiting.
    const auto ticket = context.evidence.clock().redeem(message.echo());
    if (!ticket || context.steady() - *ticket > timing::kContact) return;
    message.cancel() ? desk.cancel(request.id, request.who, answer) : desk.submit(std::move(request), answer);
  }

  void tally(const pb::Entry& entry, std::size_t changed) {
    Counts& counts = context.counts;
    counts.takes_renamed += entry.amend().renamed_size();
    counts.takes_failed += entry.amend().failed_size();
    if (entry.salvo().put_back()) {
      counts.put_backs += changed;
    } else if (entry.has_salvo() && !entry.salvo().has_intent()) {
      ++counts.salvos;
      counts.routes_accepted += changed;
      counts.routes_rejected += entry.salvo().result().destinations_size() - changed;
    }
  }

  Heartbeat heartbeat_;
  Planner planner_{context};
  Courier courier_{context};
  Leader leader_{context, planner_, courier_};
  Mender mender_{context, planner_, courier_, leader_};
  Loans loans_;
  std::shared_ptr<const StatusSnapshot> status_;  // for the reads of this wake-up
  SteadyTime next_hand_over_;
  bool behind_ = false;  // the log holds a later edition, which it has failed to take up
  std::uint64_t catalog_tried_ = 0;
  SteadyTime next_try_;
  bool in_service_ = false;
  bool poll_again_ = false;

 public:
  Desk desk{context, planner_, courier_, leader_};
};

Registry::Registry(const Plant& plant, ProcessId self, Io& io, const Clock& clock, const Paths& paths,
                   log::Storage& storage, LocalTime now)
    : replica_(std::make_unique<Replica>(plant, self, io, clock, paths, storage, now)) {}

Registry::~Registry() = default;

void Registry::on_edition(std::function<void(LocalTime now, const std::string& record)> adopt) {
  replica_->adopt = std::move(adopt);
}

void Registry::replant(const Plant& plant) { replica_->replant(plant); }

void Registry::on_control(LocalTime now, ProcessId from, std::string_view message) {
  replica_->wake(now);
  replica_->on_control(from, message);
}

LocalTime Registry::poll(LocalTime now) {
  replica_->wake(now);
  return replica_->poll();
}

void Registry::submit(LocalTime now, SalvoRequest request, SalvoCallback done) {
  replica_->wake(now);
  replica_->desk.submit(std::move(request), std::move(done));
}

void Registry::lookup(LocalTime now, std::string id, SalvoCallback done) {
  replica_->wake(now);
  replica_->desk.lookup(std::move(id), std::move(done));
}

void Registry::cancel(LocalTime now, std::string id, std::string who, SalvoCallback done) {
  replica_->wake(now);
  replica_->desk.cancel(std::move(id), std::move(who), std::move(done));
}

void Registry::read_status(LocalTime now, StatusCallback done) {
  replica_->wake(now);
  const PlantTime asked = replica_->context.clock.locked() ? replica_->context.time() : PlantTime{};
  replica_->desk.confirm(kStatusPatience, [this, asked, done = std::move(done)](bool confirmed) {
    if (confirmed && asked == PlantTime{})
      return read_status(replica_->context.now, done);  // it has only now locked
    done(replica_->status(confirmed, asked));
  });
}

const SettingsByKey& Registry::settings(ProcessId node) const {
  return replica_->context.state.settings().of(replica_->context.plant.processes[node].name).by_key;
}

Context& Registry::wake(LocalTime now) {
  replica_->wake(now);
  return replica_->context;
}

void Registry::confirm(std::function<void(bool)> done) {
  replica_->desk.confirm(kStatusPatience, std::move(done));
}

std::shared_ptr<const Library> Registry::library() const {
  const std::lock_guard lock(replica_->library_mutex);
  return replica_->library;
}

Annals Registry::annals() { return replica_->chronicle.freeze(); }

log::Log& Registry::log() { return *replica_->context.log; }
bool Registry::nodes_are_estranged() const { return registry::nodes_are_estranged(replica_->context); }

std::vector<Route> Registry::held_routes(LocalTime now) {
  replica_->wake(now);
  return registry::held_routes(replica_->context);
}

void Registry::start_epoch(LocalTime now, const Restored* restored, std::function<void(bool)> done) {
  replica_->wake(now);
  registry::start_epoch(replica_->context, restored);
  log().read(now, [done = std::move(done)](LocalTime, bool current) { done(current); });
}

void Registry::count(const CounterSink& sink) const {
  const Context& context = replica_->context;
  const Counts& counts = context.counts;
  sink("salvos", counts.salvos);
  sink("routes_accepted", counts.routes_accepted);
  sink("routes_rejected", counts.routes_rejected);
  sink("takes_renamed", counts.takes_renamed);
  sink("takes_failed", counts.takes_failed);
  sink("takes_put_back", counts.put_backs);
  sink("entries_late", counts.late_entries);
  sink("requests_unanswered", counts.requests_unanswered);
  sink("reports_unproven", counts.stale_reports);
  sink("control_malformed", counts.malformed);
  sink("control_from_other_plant", counts.other_plant);
  context.log->report(sink);
  if (context.annex != nullptr) context.annex->count(sink);
}

}  // namespace fabric
