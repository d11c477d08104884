// Starting, polling, and going in and out of service.
#include "registry/core/replica.h"

#include <spdlog/spdlog.h>

#include "control/catalog.h"
#include "control/timing.h"
#include "plant/record.h"
#include "plant/timing.h"
#include "registry/as_run/recorder.h"
#include "registry/core/founding.h"
#include "registry/core/lineage_reader.h"
#include "registry/core/names_reader.h"
#include "registry/core/recovery.h"
#include "registry/core/timing.h"

namespace fabric::registry {
namespace {

constexpr Nanos kSameMoment = 2ms;  // reads this close together share a snapshot
constexpr Nanos kStall = 500ms;
constexpr Nanos kLongestSleep = 3 * timing::kSettlePeriod / 2;  // after more, others may have taken over

constexpr Nanos kSnapshotPause = 10s;
constexpr Nanos kTimeToPart = 1s;  // takes wait meanwhile

std::vector<Nanos> longest_stalls(const Context& context) {
  std::vector<Nanos> longest(context.plant.processes.size());
  for (ProcessId id = 0; id < longest.size(); ++id) {
    for (const Nanos stall : context.lateness.stalls(context.steady(), id))
      longest[id] = std::max(longest[id], stall);
  }
  return longest;
}

}  // namespace

Replica::Replica(const Plant& plant, ProcessId self, Io& io, const Clock& clock, const Paths& paths,
                 log::Storage& storage, as_run::Options as_run, LocalTime now)
    : own_plant(plant),
      context{.plant = own_plant,
              .shared_plant = &plant,
              .catalog = catalog_digest(plant),
              .self = self,
              .io = io,
              .clock = clock,
              .channel{io, plant},
              .transit{own_plant, paths},
              .evidence{own_plant, io.random(), now},
              .state = State(),
              .reservations{own_plant, paths, context.state, context.evidence, io},
              .now = now},
      chronicle(own_plant, self, paths),
      recorder(std::make_unique<as_run::Recorder>(own_plant, self, context.state, context.evidence,
                                                  context.channel, std::move(as_run))),
      paths_(paths),
      heartbeat_(plant, self, io, now) {
  const log::Options options{.self = self,
                             .roster = plant.replicas,
                             .round_trip = round_trip(),
                             .origin = plant.edition.digests.empty() ? 0 : plant.edition.digests.front(),
                             .name_of =
                                 [this](log::Replica id) {
                                   return id < own_plant.processes.size() ? own_plant.processes[id].name : "";
                                 },
                             .stored_names = names_reader(),
                             .is_gone = [this](log::Replica id) { return no_node_hears(context, id); },
                             .lineage = lineage_reader(),
                             .is_on_air =
                                 [this](std::uint64_t lineage) {
                                   return context.gleanings.lineages(context.steady()) == std::set{lineage};
                                 },
                             .snapshot_pause = kSnapshotPause};
  context.log = log::make_raft(options, io, storage, *this, [this](log::Replica to, std::string bytes) {
    pb::Control message;
    message.set_log(std::move(bytes));
    context.channel.send(to, message);
  });
  heartbeat_.add_to_report = [this](pb::Report& report) {
    add_to_report(report);
    report.set_open_for(tracker.open_for().count());
    report.set_judging(tracker.is_expecting());
  };
}

Replica::~Replica() = default;

// With every link up, so that all replicas find the same.
Nanos Replica::round_trip() const {
  Paths whole(own_plant);
  whole.set_measurements({.ways = ways_});
  return std::max(log::Options().round_trip, Transit(own_plant, whole).longest_round_trip());
}

// With timeouts that are shorter than the real round trip, no election ever ends.
void Replica::follow_links() {
  if (std::exchange(paths_version_, paths_.control_version()) == paths_.control_version()) return;
  if (ways_ == paths_.measurements().ways) return;
  for (const ProcessId id : present(own_plant.processes)) {
    if (const auto way = context.transit.between(context.self, id))
      context.lateness.set_round_trip(context.steady(), id, 2 * *way);
  }
  const Nanos before = round_trip();
  ways_ = paths_.measurements().ways;
  if (const Nanos now = round_trip(); now != before) context.log->set_round_trip(now);
}

void Replica::take_edition(const Plant& plant) {
  context.reservations.release_removed(plant);
  if (moves_flows(own_plant, plant)) checker_.expect_moves(extra_move_time(own_plant, plant));
  own_plant = plant;
  context.shared_plant = &plant;
  context.catalog = catalog_digest(plant);
  context.channel.take_edition(plant);
  context.evidence.take_edition();
  context.gleanings.take_edition();
  context.reservations.take_edition();
  chronicle.take_edition();
  heartbeat_.take_edition(plant);
  context.standby.take_edition();
  under_way_.take_edition();
  checker_.take_edition();
  frames_.take_edition();
  publisher_.take_edition();
  lamps.note_change();
  status_.reset();
  context.log->set_roster(plant.replicas, round_trip());
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    if (!context.log->has_vote(id)) publisher_.offer_edition(id);  // a voter has the log
  }
}

void Replica::wake(LocalTime now) {
  const Nanos away = now - context.now;
  const bool stalled = away > kStall;
  context.advance(now);
  context.transit.set_voters(context.log->voters());
  if (context.knows_time()) dated_ = context.earliest_time();
  if (away > kLongestSleep) tracker.on_stall(away);
  if (stalled || !context.log->has_quorum(now, kStall)) context.evidence.note_deafness();
  follow_service();
}

LocalTime Replica::poll() {
  follow_links();
  // Once for a whole run of old entries, which come over many wake-ups.
  if (!std::exchange(replayed_, false)) follow_replay();
  follow_edition();
  if (!behind_ && (context.state.revision() > 0 || hosts_awaited(context, last_restart).empty()))
    leader_.store_catalog();
  if (stalls_ != nullptr && context.steady() >= next_stalls_) {
    next_stalls_ = context.steady() + timing::kReportPeriod;
    context.lateness.hear_stalls(context.steady(), context.self, stalls_->longest(context.now));
  }
  context.reservations.set_flooded(rush_.is_flood(context.steady()));
  publisher_.poll();
  const SteadyTime next_look = leader_.poll();
  numbering_.poll();
  absences_.poll();
  sweeper_.poll(context, leader_.active(), tracker);
  lamps.poll(leader_);
  hand_over_if_unfit();
  warn_of_strangers();
  while (!timers.empty() && timers.begin()->first <= context.steady())
    context.io.post(std::move(timers.extract(timers.begin()).mapped()));
  heartbeat_.set_locked(context.knows_time());
  for (const ProcessId silent : drain_watch_.poll(context)) publisher_.probe(silent);
  heartbeat_.set_stored(drain_watch_.stored(context), drain_watch_.unheard());
  LocalTime next = heartbeat_.poll(context.now);
  const SteadyTime soonest = std::min({next_look, tracker.poll(), reconciler_.poll(), poll_annex(),
                                       context.steady() + timing::kSettlePeriod});
  next = std::min(next, poll_log());
  next = std::min(next, context.evidence.clock().local(std::min(publisher_.poll(), soonest)));
  follow_service();
  if (in_service_ && context.reservations.catch_up(context.time())) poll_again_ = true;
  if (in_service_) context.standby.poll(context);
  if (in_service_) overbooking_.poll(context);
  if (context.knows_time()) {
    const bool informed = in_service_ && context.log->has_quorum(context.now, timing::kEvidenceAge);
    chronicle.poll(dated_, context.evidence, context.state, informed);
  }
  recorder->poll(dated_,
                 in_service_ && context.knows_time() && context.log->has_quorum(context.now, timing::kLease),
                 context.log->is_up_to_date(), context.era());
  if (tidy_at_ && context.steady() >= *tidy_at_) {
    tidy_at_.reset();
    context.io.aside(tidy, {});
  }
  listeners.poll();
  status_.reset();
  return std::exchange(poll_again_, false) || leader_.has_work() ? context.now : next;
}

LocalTime Replica::poll_log() {
  const bool gathers = context.log->leading() && rush_.is_flood(context.steady());
  if (gathers && context.steady() < next_log_poll_) return context.evidence.clock().local(next_log_poll_);
  next_log_poll_ = context.steady() + timing::kEntryGather;
  context.log->set_awaited(tracker.awaits_leader());
  return context.log->poll(context.now);
}

SteadyTime Replica::poll_annex() const {
  return context.annex != nullptr ? context.annex->poll() : SteadyTime::max();
}

// A quorum vouches for the log as it was when the read was `asked`. By now, a scheduled take that has since
// come due may have been cancelled.
std::shared_ptr<const StatusSnapshot> Replica::status(bool confirmed, PlantTime asked) {
  if (status_ && status_->confirmed() == confirmed && status_->revision() == context.state.revision() &&
      asked - status_->time() < kSameMoment)
    return status_;
  const auto leader =
      context.log->has_quorum(context.now, timing::kLease) ? context.log->leader() : std::nullopt;
  std::vector<LatestReport> latest = context.evidence.all();
  // A confirmed read has every entry that was committed before it was asked. So a node that was ahead by then
  // has followed a lost history, though no sitting has opened yet to show that.
  const SteadyTime before = context.steady() - (context.time() - asked) - kSameMoment;
  for (const auto& [node, of] : context.gleanings.all()) {
    if (confirmed && of.era == context.era() && of.revision > context.state.revision() &&
        of.revision_since < before)
      latest[node].era.lineage = ~of.era.lineage;
  }
  latest[context.self].stored = drain_watch_.stored(context);
  latest[context.self].unheard = drain_watch_.unheard();
  latest[context.self].silent = silent_nodes(context);
  std::vector<LinkId> links_down = present(context.shared_plant->links);
  std::erase_if(links_down, std::bind_front(&Paths::link_up, &paths_));
  std::vector<LinkId> links_narrow;
  std::ranges::copy_if(links_down, std::back_inserter(links_narrow),
                       std::bind_front(&Paths::is_narrow, &paths_));
  status_ = std::make_shared<const StatusSnapshot>(
      *context.shared_plant,
      StatusSnapshot::Contents{
          .timelines = context.same_plant() ? context.state.freeze_timelines() : Timelines{},
          .observations = context.evidence.freeze_observations(),
          .twins_observations = context.evidence.freeze_twins_observations(),
          .latest = std::move(latest),
          .taken = context.steady(),
          .time = asked,
          .guesswork = std::max(context.clock.rough_bound(context.now) - clock::kGuess, 0ns),
          .era = context.era(),
          .revision = context.state.revision(),
          .self = context.self,
          .leader = leader,
          .confirmed = confirmed,
          .third_parties = context.annex != nullptr ? context.annex->freeze_destinations() : nullptr,
          .third_party_locks = context.state.third_party_locks(),
          .records = context.same_plant() ? context.state.freeze_records() : History::Records{},
          .overrides = context.state.freeze_overrides(),
          .library = context.state.library(),
          .users = context.state.users(),
          .bookings = context.state.bookings(),
          .drains = context.state.drains(),
          .takes = context.evidence.takes(),
          .strains = paths_.strains(),
          .measured = paths_.measurements(),
          .links_down = std::move(links_down),
          .links_narrow = std::move(links_narrow),
          .stalls = longest_stalls(context),
          .overbooked = overbooking_.links(),
          .unadopted = context.unadopted(),
          .numbered = context.state.numbered(),
          .numbers = numbering_.numbers(),
          .lamps = lamps.lit(),
          .has_stored_lamps = lamps.has_caught_up(),
          .news = listeners.news()});
  return status_;
}

// Not while it catches up, since an old entry may hold an edition that a restart has since done away with.
// But it cannot catch up without the edition that names a voter of its log.
void Replica::follow_edition() {
  if (context.same_plant()) stay();
  if (context.same_plant() || !adopt || leaving_) return;
  if (!context.log->serving() && context.log->status().voters.back() < own_plant.processes.size()) return;
  const std::uint64_t stored = context.state.catalog_digest();
  const bool is_new = std::exchange(catalog_tried_, stored) != stored;
  if (is_new) parting_until_ = context.steady() + kTimeToPart;
  if (!is_new && (parting_ ? awaits_leavers() : context.steady() < next_try_)) return;
  next_try_ = context.steady() + timing::kHeartbeatPeriod;
  const auto is_behind = [&] {
    return follows(digests_in(context.state.catalog().edition()), own_plant.edition);
  };
  leaving_ = is_behind() && begin_leaving();
  parting_ = is_behind() && !leaving_ && awaits_leavers();
  if (is_behind() && !leaving_ && !parting_) adopt(context.now, context.state.catalog().edition());
  const bool lost = !is_behind() && runs_lost_edition();
  if (lost && !behind_)
    spdlog::error(
        "the log has carried on without the edition that this replica runs. If no other replica runs the "
        "right one, delete DIR/edition and start again");
  behind_ = is_behind() || lost;
}

// A new epoch may have done without the edition that this replica was parting or leaving for.
void Replica::stay() {
  if (dismissed_) return;
  if (parting_ || leaving_) context.log->set_roster(own_plant.replicas, round_trip());
  if (leaving_) tracker.set_closed(false);
  behind_ = parting_ = leaving_ = false;
}

void Replica::leave_service() {
  in_service_ = false;
  status_.reset();
}

void Replica::follow_service() {
  if (std::exchange(in_service_, context.in_service()) || !in_service_) return;
  users()->offer(*context.state.users());
  publisher_.resume();
  context.reservations.touch_all();
  tracker.forward_all_again();
  const History::Records& records = context.state.history().records();
  for (std::size_t at = records.first(); own_plant.region && at < records.end(); ++at) pass_on(records[at]);
}

log::Roster Replica::kept_replicas() const {
  const auto is_kept = [&](ProcessId id) {
    const auto& names = context.state.catalog().processes();
    return id < static_cast<ProcessId>(names.size()) && !names[static_cast<int>(id)].empty();
  };
  log::Roster kept;
  std::ranges::copy_if(own_plant.replicas, std::back_inserter(kept), is_kept);
  return kept;
}

// A host that has taken up an edition starts no replica that it removes. So while the log could wait for such
// a one after a power cut, nobody hears of the edition.
bool Replica::awaits_leavers() {
  log::Roster kept = kept_replicas();
  const auto is_leaver = [&](ProcessId id) {
    return context.log->has_vote(id) && std::ranges::count(kept, id) == 0;
  };
  if (context.steady() >= parting_until_ || kept.size() < 2 ||
      std::ranges::none_of(own_plant.replicas, is_leaver))
    return false;
  if (!parting_) context.log->set_roster(std::move(kept), round_trip());
  poll_again_ = poll_again_ || !parting_;
  return true;
}

// The others may need its vote to agree that they no longer do. They then offer it the edition.
bool Replica::begin_leaving() {
  log::Roster kept = kept_replicas();
  if (kept.empty() || std::ranges::count(kept, context.self) != 0) return false;
  spdlog::info("this replica is removed, and stays until the others no longer need its vote");
  context.log->set_roster(std::move(kept), round_trip());
  tracker.set_closed(true);
  return true;
}

// One that was away may not know today's leader, and so cannot learn of the edition from the log.
void Replica::on_offer(const std::string& record) {
  const bool in_touch = context.log->leading() || context.log->has_quorum(context.now, timing::kLease);
  if (dismissed_ || !adopt || (!leaving_ && in_touch)) return;
  if (!leaving_ && has_ended(record)) return;
  dismissed_ = leaving_;
  adopt(context.now, record);
}

// Only a replica that knows plant time can name a frame, and one that is drained is about to stop.
bool Replica::may_lead(ProcessId replica) const {
  return context.log->hears(replica) && context.evidence.of(replica).locked &&
         context.evidence.age(replica) <= timing::kEvidenceAge &&
         !(context.knows_time() && context.is_drained(replica));
}

void Replica::hand_over_if_unfit() {
  if (!context.log->leading() || leaving_ || parting_ || context.steady() < next_hand_over_) return;
  const auto hand_over = [&](ProcessId to) {
    if (to == context.self || !may_lead(to) || !context.log->transfer(context.now, to)) return false;
    next_hand_over_ = context.steady() + timing::kHeartbeatPeriod;
    return true;
  };
  if (!context.knows_time() || behind_ || context.is_drained(context.self)) {
    for (const ProcessId other : context.plant.replicas) {
      if (hand_over(other)) return;
    }
  } else if (const auto keener = earshot_.keener(context); keener && hand_over(*keener)) {
    spdlog::warn("this replica cannot reach a node that \"{}\" can, so it hands the lead to that one",
                 context.plant.processes[*keener].name);
  } else if (const auto swifter = context.log->swifter();
             swifter && hears_as_well(context, *swifter) && hand_over(*swifter)) {
    spdlog::warn("this replica's host or disk keeps holding it up, so it hands the lead to \"{}\"",
                 context.plant.processes[*swifter].name);
  }
}

}  // namespace fabric::registry
