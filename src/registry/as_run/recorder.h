// Keeps one replica's as-run log, and knows for which times it is whole. See journal/as-run-log.md.
#pragma once

#include "base/io/counters.h"
#include "registry/as_run/gap_filler.h"
#include "registry/as_run/outages.h"
#include "registry/as_run/query.h"
#include "registry/as_run/removals.h"

namespace fabric::as_run {

// Everything is called on the machine's thread, and nothing waits for the disk.
class Recorder {
 public:
  Recorder(const Plant& plant, ProcessId self, const registry::State& state,
           const registry::Evidence& evidence, Channel& channel, Options options);

  // The log's first entry is news to a replica that has caught up. Nothing else shows that the plant is new:
  // an empty disk or history is also what a replica finds that joins a plant which has been playing.
  void note_founding() { saw_founding_ = true; }
  void expect_entry(const pb::Entry& entry, registry::State& before);
  void on_entry();  // after the state has taken it

  // What a recovery or restore with another file does, if its epoch begins.
  void expect_moves(Moves moves) { expected_moves_ = std::move(moves); }

  // By a snapshot, which may lack salvos that this replica never saw. A `provisional` one is the first state
  // of an epoch that may never begin, so the takes that it has cancelled may air after all.
  void on_state_replaced(bool provisional);
  void on_message(ProcessId from, const std::string& bytes);
  Outages& outages() { return outages_; }

  // `informed`: it is in service, with a quorum and the time. `up_to_date`: it has applied every entry that
  // it knows to be committed. `era` is that of the registry's log.
  void poll(PlantTime now, bool informed, bool up_to_date, Era era);

  // A node runs a later edition, so it cannot tell yet whether the log has gone back.
  void await_node_ahead();

  // Gives the writer all that waits. Nothing may be called afterwards.
  void stop();

  View view();
  void count(const CounterSink& sink) const;

 private:
  struct Watch {
    PlantTime from;
    PlantTime through;
    SteadyTime seen;          // when that was
    PlantTime vouched;        // what is before this has been passed on to the ledger
    PlantTime borne_out;      // by then the nodes have had time to show that the log has gone back
    bool from_birth = false;  // of the plant, as far as is known; false once that has been passed on too
    bool resumed = false;  // `vouched` is from before a restart, and the nodes have yet to bear out the log
  };

  SteadyTime steady() const { return evidence_.clock().now(); }
  void gather(const std::shared_ptr<const registry::Record>& salvo);
  void import_history();
  void seal();
  void watch(PlantTime now, Era era);
  void resume_watch();
  void judge_rest();
  void doubt_absence(Nanos away);
  bool is_shunned(Era era) const;
  void vouch();
  void end_watch();
  std::int64_t first_lost_salvo() const;
  void doubt_lost_salvos(PlantTime now);
  void reopen(const pb::AsRunLedger& ledger);
  void on_stored(const pb::AsRunLedger& ledger);
  void renew_accounts();
  void load();
  void write(PlantTime now);
  void on_written(const std::optional<pb::AsRunLedger>& ledger, const std::string& error);
  void note_error(const std::string& error);
  void give_up_claims();
  void drop_waiting();
  Spans covered() const;
  Spans rests() const;
  Spans whole() const;  // with the rests

  const registry::State& state_;
  const registry::Evidence& evidence_;
  Options options_;
  Scribe scribe_{options_};
  GapFiller filler_;
  Batch gathered_;
  std::optional<Removals> removals_;  // while an entry that may have any is applied
  std::optional<Moves> expected_moves_;

  std::map<SalvoKey, std::int64_t> open_;  // salvos with a take that has yet to end, and their times
  std::set<SalvoKey> partly_ended_;        // those of them that have changed since the last write
  Batches waiting_;                        // oldest first, with those that are being written
  std::size_t weight_ = 0;                 // routes and events since the last write that succeeded
  struct {
    std::size_t batches = 0;
    std::size_t weight = 0;
    Outages::Places places;
  } in_hand_;  // of the write under way

  std::optional<pb::AsRunLedger> stored_;
  std::uint64_t writes_ = 0;  // the ledger's, when it was loaded or last given batches
  Vouching writing_;          // of the write under way, or of those that failed
  Vouching next_;
  Outages outages_;
  std::optional<Watch> watch_;
  std::optional<Span> unsettled_;  // when this replica last stopped, until it has been looked at
  bool was_stopped_ = false;       // and did not die
  bool may_resume_ = false;
  std::optional<Span> rest_;  // as that absence may prove to be
  std::optional<SteadyTime> last_watched_;
  PlantTime applied_;       // when it was last informed and up to date
  PlantTime history_from_;  // no snapshot has lacked a salvo that is later than this
  PlantTime last_edition_;  // when the latest was asked for of which it has applied the entry
  bool may_have_lost_salvos_ = false;
  bool may_lack_lines_ = false;
  bool provisional_ = false;
  bool has_state_ = false;       // the first comes from this replica's own disk
  bool may_lack_moves_ = false;  // since a later one stood for entries
  bool saw_founding_ = false;    // and has begun no watch since
  bool dropped_ = false;

  bool busy_ = false;
  SteadyTime next_write_;
  SteadyTime next_survey_;
  std::string error_;
};

}  // namespace fabric::as_run
