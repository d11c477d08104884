#include "registry/core/registry.h"

#include "registry/as_run/recorder.h"
#include "registry/core/founding.h"
#include "registry/core/recovery.h"
#include "registry/core/replica.h"

namespace fabric {

using namespace registry;

namespace {

constexpr Nanos kStatusPatience = 600ms;  // outlasts an election
constexpr Nanos kRedated = 1ms;

// So that the answer outlasts the loss of this replica. If time runs out, it says that the replica is alone.
void await_copies(Registry& registry, LocalTime now, LocalTime until, const std::function<void(bool)>& done) {
  if (!registry.log().status().alone || now >= until) return done(true);
  registry.after(now, NodeReports::kProbeRepeat,
                 [&registry, until, done](LocalTime later) { await_copies(registry, later, until, done); });
}

}  // namespace

Registry::Registry(const Plant& plant, ProcessId self, Io& io, const Clock& clock, const Paths& paths,
                   log::Storage& storage, as_run::Options as_run, LocalTime now)
    : replica_(std::make_unique<Replica>(plant, self, io, clock, paths, storage, std::move(as_run), now)) {}

Registry::~Registry() = default;

void Registry::on_restored(std::function<void()> tidy) { replica_->tidy = std::move(tidy); }

void Registry::on_edition(std::function<void(LocalTime now, const std::string& record)> adopt) {
  replica_->adopt = std::move(adopt);
}

void Registry::on_edition_notice(
    std::function<void(LocalTime now, ProcessId from, const pb::Control&)> hear) {
  replica_->hear_notice = std::move(hear);
}

void Registry::learn_restarts(std::function<PlantTime()> last_restart) {
  replica_->last_restart = std::move(last_restart);
}

void Registry::on_news_for_regions(TellRegions tell) { replica_->tell_regions = std::move(tell); }

void Registry::take_edition(const Plant& plant) { replica_->take_edition(plant); }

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
  if (const std::string cause = why_unfounded(replica_->context, replica_->last_restart); !cause.empty())
    return done(bare_result(request.id, Outcome::rejected, Refusal::unavailable, cause));
  replica_->tracker.submit(std::move(request), std::move(done));
}

void Registry::lookup(LocalTime now, std::string id, SalvoCallback done) {
  replica_->wake(now);
  replica_->tracker.lookup(std::move(id), std::move(done));
}

void Registry::find_stored(LocalTime now, std::string id, SalvoCallback done) {
  replica_->wake(now);
  replica_->tracker.lookup(std::move(id), std::move(done), false);
}

void Registry::cancel(LocalTime now, SalvoRequest request, SalvoCallback done) {
  replica_->wake(now);
  replica_->tracker.cancel(std::move(request), std::move(done));
}

std::shared_ptr<const StatusSnapshot> Registry::unconfirmed_status(LocalTime now) {
  const Context& context = wake(now);
  return replica_->status(false, context.knows_time() ? context.earliest_time() : PlantTime{});
}

void Registry::read_status(LocalTime now, StatusCallback done, std::optional<SalvoKey> sought) {
  replica_->wake(now);
  const Context& context = replica_->context;
  const PlantTime asked = context.knows_time() ? context.time() : PlantTime{};
  const PlantTime earliest = context.knows_time() ? context.earliest_time() : PlantTime{};
  auto answer = [this, &context, now, asked, earliest, sought, done = std::move(done)](bool confirmed) {
    if (confirmed && abs(context.clock.plant_time(now) - asked) > kRedated)
      return read_status(context.now, done, sought);  // it has only now learned the time
    done(replica_->status(confirmed, confirmed ? asked : earliest));
  };
  replica_->tracker.confirm(kStatusPatience, std::move(answer), now, sought);
}

void Registry::await_news(LocalTime now, std::uint64_t seen, std::function<void(LocalTime, bool)> task) {
  replica_->wake(now);
  replica_->listeners.await(seen, std::move(task));
}

void Registry::set_lamps(LocalTime now, const SourceLamps& lamps) {
  replica_->wake(now);
  if (replica_->lamps.hear_mixer(lamps)) replica_->listeners.note_news();
}

const SettingsByKey& Registry::settings(ProcessId node) const {
  return replica_->context.state.settings().of(replica_->context.plant.processes[node].name).by_key;
}

Context& Registry::wake(LocalTime now) {
  replica_->wake(now);
  return replica_->context;
}

void Registry::confirm(std::function<void(bool)> done) {
  replica_->tracker.confirm(kStatusPatience, std::move(done));
}

std::shared_ptr<const Library> Registry::library() const {
  const std::lock_guard lock(replica_->library_mutex);
  return replica_->library;
}

const std::shared_ptr<KnownUsers>& Registry::users() const { return replica_->users(); }

void Registry::watch_stalls(const Stalls& stalls) { replica_->watch_stalls(stalls); }

Annals Registry::annals() { return replica_->chronicle.freeze(); }

std::optional<SalvoPhases> Registry::phases(SalvoKey key) const {
  return replica_->phases.find(replica_->context.time(), key);
}

as_run::View Registry::as_run_view() { return replica_->recorder->view(); }

void Registry::stop_as_run() { replica_->recorder->stop(); }

void Registry::after(LocalTime now, Nanos delay, std::function<void(LocalTime)> task) {
  replica_->timers.emplace(wake(now).steady() + delay, std::move(task));
}

void Registry::expect(LocalTime now, SalvoKey key) {
  replica_->wake(now);
  replica_->tracker.expect(key);
}

void Registry::stop_expecting(SalvoKey key) { replica_->tracker.stop_expecting(key); }

bool Registry::is_switching(std::span<const DestinationId> destinations) const {
  return replica_->tracker.is_switching(destinations);
}

Nanos Registry::time_to_hear_all() const {
  constexpr Nanos kRoundOfReports = 1500ms;
  return std::max(kRoundOfReports - replica_->context.evidence.listening_for(), 0ns);
}

log::Log& Registry::log() { return *replica_->context.log; }
bool Registry::nodes_are_estranged() const { return registry::nodes_are_estranged(replica_->context); }
bool Registry::is_gleaning() const { return replica_->is_gleaning(); }
bool Registry::holds_later_edition() const { return replica_->holds_later_edition(); }
bool Registry::is_of_another_life() const { return replica_->is_of_another_life(); }
std::optional<ProcessId> Registry::fuller_replica() const { return replica_->fuller_replica(); }

void Registry::fetch_holdings(LocalTime now) {
  replica_->wake(now);
  replica_->fetch_holdings();
}

Salvaged Registry::held_routes(LocalTime now, const Restored* restored, bool preview) {
  replica_->wake(now);
  return registry::held_routes(replica_->context, restored, preview);
}

void Registry::start_epoch(LocalTime now, const Restored* restored, std::function<void(bool)> done,
                           log::Beginning beginning) {
  replica_->wake(now);
  // An epoch that is written at the last moment is announced before the answer leaves.
  constexpr Nanos kTimeToAnnounce = 500ms;
  const log::Epoch epoch = registry::start_epoch(replica_->context, *replica_->recorder, restored, beginning);
  const LocalTime until = now + log::kTimeToWriteEpoch + kTimeToAnnounce;
  await_epoch(now, until, epoch, [this, until, beginning, done = std::move(done)](bool begun) {
    begun&& beginning == log::Beginning::with_quorum ? await_copies(*this, replica_->context.now, until, done)
                                                     : done(begun);
  });
}

// The whole state goes to disk, which on a busy host outlasts one read's patience.
void Registry::await_epoch(LocalTime now, LocalTime until, log::Epoch epoch, std::function<void(bool)> done) {
  log().read(now, [this, now, until, epoch, done = std::move(done)](LocalTime later, bool current) {
    if (log().status().epoch != epoch) return done(false);
    const bool waited = later > now;
    current || !waited || later >= until ? done(current) : await_epoch(later, until, epoch, done);
  });
}

void Registry::count(const CounterSink& sink) const {
  const Context& context = replica_->context;
  const Counts& counts = context.counts;
  sink("salvos", counts.salvos);
  sink("routes_accepted", counts.routes_accepted);
  sink("routes_rejected", counts.routes_rejected);
  sink("reservation_changes", context.reservations.changes());
  sink("takes_renamed", counts.takes_rescheduled);
  sink("takes_failed", counts.takes_failed);
  sink("takes_put_back", counts.repairs);
  sink("entries_unsound", counts.unsound_entries);
  sink("entries_late", counts.late_entries);
  sink("requests_unanswered", counts.requests_unanswered);
  sink("requests_shed", counts.requests_shed);
  sink("reports_unproven", counts.stale_reports);
  sink("control_malformed", counts.malformed);
  sink("control_from_other_plant", counts.other_plant);
  users()->count(sink);
  context.log->report(sink);
  replica_->recorder->count(sink);
  if (context.annex != nullptr) context.annex->count(sink);
}

}  // namespace fabric
