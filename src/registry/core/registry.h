// One replica of the registry: what plays where, and the evidence that it does.
#pragma once

#include "clock/clock.h"
#include "control/salvo.h"
#include "control/setting.h"
#include "plant/paths.h"
#include "registry/as_run/storage.h"
#include "registry/evidence/chronicle.h"
#include "registry/evidence/phase_book.h"
#include "registry/evidence/status.h"
#include "registry/state/restored.h"

namespace fabric {

class Stalls;

namespace as_run {
struct View;
}

namespace registry {
struct Context;
class Replica;
}  // namespace registry

using StatusCallback = std::function<void(std::shared_ptr<const StatusSnapshot>)>;

// Every call is made on the machine's thread, and must be followed by a poll. Every callback runs there,
// once, within three seconds.
class Registry {
 public:
  Registry(const Plant& plant, ProcessId self, Io& io, const Clock& clock, const Paths& paths,
           log::Storage& storage, as_run::Options as_run, LocalTime now);
  ~Registry();

  // Called, inside any other call, when the log holds a later edition than this replica runs. It should lead
  // to `take_edition`, after the paths have taken the edition up.
  void on_edition(std::function<void(LocalTime now, const std::string& record)> adopt);
  void take_edition(const Plant& plant);

  // For what other replicas say of an edition that is not yet in the log.
  void on_edition_notice(std::function<void(LocalTime now, ProcessId from, const pb::Control&)> hear);

  // When the plant was last known to run its first edition. Those made before that have ended.
  void learn_restarts(std::function<PlantTime()> last_restart);

  // Run off the machine's thread after a snapshot has replaced the state. For a moment the replica held both,
  // and the allocator would keep those pages for good.
  void on_restored(std::function<void()> tidy);

  // Called, inside any other call, with this region's record of a salvo across regions: once the others must
  // be told of its frame, or that they are to stop. It is called again after each break in service.
  using TellRegions = std::function<void(std::shared_ptr<const SalvoResult>, bool stops)>;
  void on_news_for_regions(TellRegions tell);

  void watch_stalls(const Stalls& stalls);  // this process's own

  void on_control(LocalTime now, ProcessId from, std::string_view message);
  LocalTime poll(LocalTime now);
  void count(const CounterSink& sink) const;

  void submit(LocalTime now, SalvoRequest request, SalvoCallback done);
  void lookup(LocalTime now, std::string id, SalvoCallback done);
  void find_stored(LocalTime now, std::string id,
                   SalvoCallback done);  // as that, but blind to other processes' sendings
  void cancel(LocalTime now, SalvoRequest request, SalvoCallback done);
  void cancel(LocalTime now, std::string id, std::string who, SalvoCallback done) {
    cancel(now, {.id = std::move(id), .who = std::move(who)}, std::move(done));
  }

  // Destinations, sources and processes. Reads that wait together share one snapshot.
  void read_status(LocalTime now, StatusCallback done, std::optional<SalvoKey> sought = {});
  std::shared_ptr<const StatusSnapshot> unconfirmed_status(LocalTime now);

  // Runs the task once there is more news of cuts, locks or lamps than a status had `seen`, or after a short
  // while with none. Nodes report each cut at once for as long as this keeps being called.
  void await_news(LocalTime now, std::uint64_t seen, std::function<void(LocalTime, bool has_news)> task);

  void set_lamps(LocalTime now, const SourceLamps& lamps);

  // A node's settings, as this replica has them.
  const SettingsByKey& settings(ProcessId node) const;

  // For an annex, as in annex.h. `done` is told whether a quorum confirmed that this replica is current.
  registry::Context& wake(LocalTime now);
  void confirm(std::function<void(bool)> done);

  // The saved salvos as this replica has them, which no quorum has confirmed. Any thread may call this.
  std::shared_ptr<const registry::Library> library() const;

  const std::shared_ptr<KnownUsers>& users() const;

  // What this replica has seen change. It may be called from a status callback, and needs no poll.
  registry::Annals annals();
  std::optional<registry::SalvoPhases> phases(SalvoKey key) const;  // likewise
  as_run::View as_run_view();                                       // likewise
  void stop_as_run();  // as the last call of a process that was told to stop

  void after(LocalTime now, Nanos delay, std::function<void(LocalTime now)> task);

  // While a request is being judged, before it is submitted, its id is not called unknown to the plant.
  void expect(LocalTime now, SalvoKey key);
  void stop_expecting(SalvoKey key);

  // Whether a request that this replica has yet to answer may switch one of them.
  bool is_switching(std::span<const DestinationId> destinations) const;

  // A replica that has just started, woken or rejoined takes for down what it has not yet heard from.
  Nanos time_to_hear_all() const;

  // For forced recovery and restore, as in recovery.h. `done` is told whether the new epoch has begun.
  log::Log& log();
  bool nodes_are_estranged() const;
  void fetch_holdings(LocalTime now);
  bool is_gleaning() const;                         // it has yet to fetch some of what the nodes hold
  std::optional<ProcessId> fuller_replica() const;  // that it hears
  bool holds_later_edition() const;                 // in its log, than it runs: a new epoch would undo that
  bool is_of_another_life() const;  // than the nodes that it hears, so its log ranks last in a recovery
  registry::Salvaged held_routes(LocalTime now, const registry::Restored* restored = nullptr,
                                 bool preview = false);
  void start_epoch(LocalTime now, const registry::Restored* restored, std::function<void(bool)> done,
                   log::Beginning beginning = log::Beginning::forced);

 private:
  void await_epoch(LocalTime now, LocalTime until, log::Epoch epoch, std::function<void(bool)> done);

  std::unique_ptr<registry::Replica> replica_;
};

}  // namespace fabric
