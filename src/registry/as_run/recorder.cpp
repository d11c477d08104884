#include "registry/as_run/recorder.h"

#include <spdlog/spdlog.h>

#include "control/codec.h"
#include "registry/as_run/reach.h"
#include "registry/as_run/rests.h"
#include "registry/as_run/rolls.h"
#include "registry/as_run/takes.h"
#include "registry/as_run/timing.h"

namespace fabric::as_run {
namespace {

void follow(Vouching& first, const Vouching& then) {
  first.doubted += then.doubted;
  first.watched = first.watched - then.doubted + then.watched;
  if (first.born == 0 || then.born == kBornLongAgo) first.born = then.born;
  if (then.unsettled) first.unsettled = then.unsettled;
  first.stops = then.stops;
  first.replicas = then.replicas;
  first.rests = first.rests - then.doubted + then.rests;
  merge(then.accounts, first.accounts);
}

}  // namespace

Recorder::Recorder(const Plant& plant, ProcessId self, const registry::State& state,
                   const registry::Evidence& evidence, Channel& channel, Options options)
    : state_(state),
      evidence_(evidence),
      options_(std::move(options)),
      filler_(plant, self, channel, scribe_, std::bind_front(&Recorder::on_stored, this)),
      outages_(plant, evidence, state, gathered_.events, next_.accounts) {}

void Recorder::expect_entry(const pb::Entry& entry, registry::State& before) {
  if (entry.has_catalog()) expected_moves_.reset();  // that epoch was given up
  if (Removals::may_come_of(entry)) removals_.emplace(entry, before);
  // A log's first catalog may have no date, so its roll has that of the next entry.
  if (before.revision() == 1 && entry.opens_sitting() && entry.format() >= kFirstFormatWithRolls)
    gathered_.events.push_back(roll_of(before, decode_time(entry.made()), true));
}

// A record is gathered once its takes have ended: holding it sooner would make each of its entries copy it.
void Recorder::on_entry() {
  if (removals_) {
    outages_.on_moves(removals_->moves(state_));
  }
  removals_.reset();
  if (gathered_.catalog != state_.shared_catalog()) seal();
  std::vector<SalvoKey> keys = state_.history().touched();
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  for (const SalvoKey key : keys) {
    const auto salvo = state_.history().record(key);
    if (salvo && salvo->result.verb == Verb::new_edition) last_edition_ = salvo->result.asked;
    if (!salvo || is_edit(salvo->result.verb)) continue;
    if (!is_open(*salvo)) {
      open_.erase(key);
      partly_ended_.erase(key);
      gather(salvo);
    } else if (!open_.insert_or_assign(key, epoch_ns(salvo->result.time)).second) {
      partly_ended_.insert(key);
    }
  }
}

void Recorder::gather(const std::shared_ptr<const registry::Record>& salvo) {
  gathered_.salvos.push_back(salvo);
  weight_ += salvo->result.routes.size();
}

// A restore gives every replica a snapshot at once, so the watch ends only if this one lacks something.
void Recorder::on_state_replaced(bool provisional) {
  const PlantTime from =
      std::max(history_whole_from(state_, open_), removals_whole_from(state_, last_edition_));
  history_from_ = std::max(history_from_, from);
  vouch();
  if (watch_ && from > watch_->vouched) end_watch();
  may_lack_moves_ = std::exchange(has_state_, true);
  provisional_ = provisional;
  if (!provisional) import_history();
  may_have_lost_salvos_ = true;
}

// It has no weight, since the history holds the same records.
void Recorder::import_history() {
  seal();
  const registry::History::Records& records = state_.history().records();
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    gathered_.salvos.push_back(records[at]);
    if (is_open(*records[at])) open_.try_emplace(records[at]->key, epoch_ns(records[at]->result.time));
  }
}

void Recorder::seal() {
  weight_ += gathered_.events.size();
  if (!gathered_.salvos.empty() || !gathered_.events.empty())
    waiting_.push_back(std::make_shared<const Batch>(std::move(gathered_)));
  gathered_ = {state_.shared_catalog()};
}

void Recorder::on_message(ProcessId from, const std::string& bytes) {
  if (!stored_) return;
  const bool may_be_doubted = unsettled_ && unsettled_->upper() != 0;
  filler_.on_message(steady(), from, bytes,
                     covered() - Span(may_be_doubted ? unsettled_->upper() : kForever, kForever));
}

void Recorder::poll(PlantTime now, bool informed, bool up_to_date, Era era) {
  scribe_.poll();
  filler_.set_lineage(era.lineage);
  if (informed && std::exchange(may_lack_moves_, false) && !expected_moves_) outages_.await_copies();
  if (informed && expected_moves_) outages_.on_moves(*std::exchange(expected_moves_, std::nullopt));
  if (informed && std::exchange(provisional_, false)) import_history();
  if (informed && up_to_date && stored_) {
    if (may_have_lost_salvos_) {
      watch(now, era);
      if (unsettled_) resume_watch();
      doubt_lost_salvos(now);
    }
    applied_ = now;
  }
  if (steady() < next_survey_) return;
  next_survey_ = steady() + kSurveyPeriod;
  if (informed) {
    watch(now, era);
    outages_.poll(now, watch_->from);
    if (rest_ && applied_ >= watch_->borne_out) judge_rest();
    if (outages_.take_change()) filler_.hurry(steady());
    if (std::exchange(may_lack_lines_, false)) filler_.on_return(steady(), now);
    if (stored_ && error_.empty() && filler_.is_due(steady()))
      filler_.ask(steady(), now, covered() + Span(0, stored_->expired_before()), outages_.expected_accounts(),
                  *stored_);
  } else if (watch_ && steady() - watch_->seen > kHarmlessAbsence) {
    end_watch();
  }
  if (steady() < next_write_) return;
  next_write_ = steady() + (error_.empty() ? kWritePeriod : kWriteRetry);
  seal();
  if (weight_ > kMostWaiting && (busy_ || !error_.empty())) drop_waiting();
  if (!busy_) stored_ ? write(now) : load();
}

// A step of the time, either way, ends a watch too.
void Recorder::watch(PlantTime now, Era era) {
  if (watch_ && (steady() - watch_->seen > kHarmlessAbsence || abs(now - watch_->through) > kHarmlessAbsence))
    end_watch();
  if (!watch_) {
    watch_ = {.from = now,
              .vouched = now,
              .borne_out = now + kSettledAfter,
              .from_birth = std::exchange(saw_founding_, false) && state_.history().ids() == 0};
    may_lack_lines_ = true;
    rest_.reset();
    if (last_watched_) doubt_absence(steady() - *last_watched_);
  }
  if (rest_ && is_shunned(era)) rest_.reset();
  if (watch_->from_birth && (era.epoch > 0 || is_shunned(era))) watch_->from_birth = false;
  const auto is_of_another_life = [&](const auto& said) {
    const std::uint64_t own = said.era.lineage;  // which is inverted while the node is estranged
    return own != 0 && ~own != 0 && own != era.lineage && ~own != era.lineage;
  };
  // That node may have been out of reach when the empty log began.
  if (std::ranges::any_of(evidence_.all(), is_of_another_life)) next_.born = kBornLongAgo;
  if (watch_->resumed && is_shunned(era)) watch_->vouched = std::max(watch_->vouched, watch_->from);
  watch_->through = now;
  last_watched_ = watch_->seen = steady();
}

void Recorder::await_node_ahead() {
  if (watch_ && watch_->through < watch_->borne_out) watch_->borne_out = watch_->through + kSettledAfter;
}

// If the time has gone back, this replica may have covered that absence when it first came.
void Recorder::doubt_absence(Nanos away) {
  if (away > kHarmlessAbsence && away < kLongestDoubtedAbsence)
    follow(next_, {.doubted = Spans(Span(epoch_ns(watch_->from - away), epoch_ns(watch_->from)))});
}

// A restart that is quick enough is an absence like any other.
void Recorder::resume_watch() {
  const Span before = *std::exchange(unsettled_, std::nullopt);
  const PlantTime from{Nanos{before.lower()}};
  const Nanos away = watch_->from - PlantTime{Nanos{before.upper()}};
  watch_->resumed = may_resume_ && away >= 0ns && away <= kHarmlessAbsence && history_from_ <= from;
  if (watch_->resumed) watch_->vouched = from;
  doubt_absence(away);
  if (was_stopped_ && away > kHarmlessAbsence && history_from_ <= from)
    rest_ = Span(before.lower(), epoch_ns(watch_->from));
}

// The nodes have had time to show that the log has gone back.
void Recorder::judge_rest() {
  const Spans gaps = Spans(*rest_) - covered();
  if (!gaps.empty() && !filler_.do_most_lack(gaps, stored_->stopped_with())) return;
  for (const Span& gap : gaps) {
    if (epoch_ns(history_from_) <= gap.lower() && outages_.carry_over(gap.lower(), gap.upper()))
      next_.rests += gap;
  }
  rest_.reset();
}

void Recorder::stop() {
  if (!stored_) return;
  outages_.note_lone_runs(0ns);
  next_.stops = watch_.has_value();
  next_.replicas = filler_.replica_names();
  write(applied_);
}

// The log may have gone back with its disks, or be empty only since it has lost them.
bool Recorder::is_shunned(Era era) const {
  return std::ranges::any_of(evidence_.all(), [&](const auto& said) { return shuns(said.era, era); });
}

// One that has fallen behind may get a snapshot in place of the entries that it lacks.
void Recorder::vouch() {
  if (!watch_) return;
  const PlantTime known = std::min(watch_->through, applied_);
  if (known <= watch_->vouched || (watch_->resumed && known < watch_->borne_out)) return;
  const PlantTime from = std::exchange(watch_->vouched, std::max(watch_->vouched, known - kSettledAfter));
  next_.unsettled = Span(epoch_ns(watch_->vouched), epoch_ns(known));
  if (from == watch_->vouched) return;
  next_.watched += Span(epoch_ns(from), epoch_ns(watch_->vouched));
  if (std::exchange(watch_->from_birth, false)) next_.born = epoch_ns(from);
}

void Recorder::end_watch() {
  vouch();
  watch_.reset();
}

std::int64_t Recorder::first_lost_salvo() const {
  std::int64_t first = kForever;
  if (!may_have_lost_salvos_) return first;
  for (const auto& [key, time] : open_) {
    if (!state_.history().record(key)) first = std::min(first, time);
  }
  return first;
}

// A take is filed under the time when it played, which may be long before its node says so. If this replica
// was away by then, and the history has dropped the salvo since, only the others have that take.
void Recorder::doubt_lost_salvos(PlantTime now) {
  if (const std::int64_t first = first_lost_salvo(); first < epoch_ns(now)) {
    vouch();
    follow(next_, {.doubted = Spans(Span(first, epoch_ns(now))), .unsettled = Span()});
    watch_->vouched = now;
    rest_.reset();
  }
  seal();
  std::erase_if(open_, [&](const auto& each) {
    const auto salvo = state_.history().record(each.first);
    if (salvo && is_open(*salvo)) return false;
    if (salvo) gather(salvo);
    return true;
  });
  may_have_lost_salvos_ = false;
  may_lack_lines_ = true;
}

// What a ledger covers is whole but for these, so each must still be written or doubted.
void Recorder::reopen(const pb::AsRunLedger& ledger) {
  open_.insert(ledger.open().begin(), ledger.open().end());
  may_have_lost_salvos_ = true;
}

void Recorder::on_stored(const pb::AsRunLedger& ledger) {
  if (stored_ && ledger.written_off_size() > stored_->written_off_size()) may_lack_lines_ = true;
  stored_ = ledger;
  renew_accounts();
}

void Recorder::renew_accounts() {
  Accounts accounts = stored_ ? decode_accounts(stored_->accounts()) : Accounts();
  merge(writing_.accounts, accounts);
  merge(next_.accounts, accounts);
  outages_.set_accounts(std::move(accounts));
}

void Recorder::load() {
  busy_ = true;
  scribe_.run([](const Archive& archive) { return archive.load(); },
              [this](const std::optional<pb::AsRunLedger>& ledger, const std::string& error) {
                busy_ = false;
                note_error(error);
                if (!ledger) return;
                on_stored(*ledger);
                writes_ = ledger->writes();
                if (!dropped_) unsettled_ = decode_span(ledger->unsettled());
                was_stopped_ = ledger->stopped() != 0 && ledger->stopped() == ledger->unsettled().until();
                // A node may have begun to play since that write, and have died with no account to end.
                may_resume_ = was_stopped_ || outages_.has_every_node(decode_accounts(ledger->accounts()));
                // A file that noted no stop may be an old copy, from a replica that served on.
                filler_.set_watched_until(was_stopped_ ? ledger->stopped() : 0);
                reopen(*ledger);
              });
}

void Recorder::write(PlantTime now) {
  for (const SalvoKey key : std::exchange(partly_ended_, {})) {
    if (const auto salvo = state_.history().record(key)) gathered_.salvos.push_back(salvo);
  }
  seal();
  vouch();
  follow(writing_, std::exchange(next_, {}));
  if (waiting_.empty() && !writing_.unsettled && !writing_.stops && writing_.accounts.empty()) return;
  writing_.after_writes = writes_;
  std::map<SalvoKey, std::int64_t> due;
  for (const auto& [key, time] : open_) {
    // While the log is replayed, salvos are open that were written long ago.
    if (applied_ == PlantTime{} ? stored_->open().contains(key) : time <= epoch_ns(now))
      due.emplace_hint(due.end(), key, time);
  }
  busy_ = true;
  in_hand_ = {waiting_.size(), weight_, outages_.places()};
  scribe_.run([batches = waiting_, vouching = writing_, due = std::move(due)](
                  const Archive& archive) { return archive.write(batches, vouching, due); },
              std::bind_front(&Recorder::on_written, this));
}

void Recorder::on_written(const std::optional<pb::AsRunLedger>& ledger, const std::string& error) {
  busy_ = false;
  note_error(error);
  if (!ledger) return;
  on_stored(*ledger);
  writing_ = {};
  waiting_.erase(waiting_.begin(), waiting_.begin() + static_cast<std::ptrdiff_t>(in_hand_.batches));
  weight_ -= in_hand_.weight;
  outages_.note_stored(in_hand_.places);
  // Items are written before their time is vouched for, so the file that was set aside has the latest.
  const bool is_new_file = std::exchange(writes_, ledger->writes()) >= ledger->writes();
  if (is_new_file) give_up_claims();
  if (!std::exchange(dropped_, false) && !is_new_file) return;
  reopen(*ledger);
  if (!provisional_) import_history();
}

void Recorder::note_error(const std::string& error) {
  if (error == error_) return;
  error_ = error;
  error.empty() ? spdlog::info("the as-run log is being written again")
                : spdlog::error("the as-run log cannot be written: {}", error);
}

// Those that have yet to be written.
void Recorder::give_up_claims() {
  watch_.reset();
  unsettled_.reset();
  filler_.set_watched_until(0);
  outages_.read_again();
  writing_ = {.doubted = writing_.doubted};
  next_ = {.doubted = next_.doubted, .unsettled = Span()};
  renew_accounts();
}

// That spoils nothing on the disk.
void Recorder::drop_waiting() {
  spdlog::error("too much of the as-run log was waiting for the disk, so this replica's now has a gap");
  waiting_.clear();
  weight_ = 0;
  in_hand_ = {};
  give_up_claims();
  if (stored_) reopen(*stored_);
  dropped_ = true;
}

Spans Recorder::covered() const {
  Vouching pending = writing_;
  follow(pending, next_);
  if (watch_) {
    const bool lags = watch_->through - applied_ > kHarmlessAbsence;
    pending.watched += Span(epoch_ns(watch_->vouched), lags ? epoch_ns(watch_->vouched) : kForever);
  }
  if (!stored_) return pending.watched;
  const Spans all =
      decode_spans(stored_->covered()) - pending.doubted + (pending.watched - written_off(*stored_));
  return all - Span(first_lost_salvo(), kForever);
}

Spans Recorder::rests() const {
  return stored_ ? decode_spans(stored_->rests()) + writing_.rests + next_.rests : Spans();
}

Spans Recorder::whole() const {
  return stored_ ? with_rests(covered(), rests() - written_off(*stored_)) : covered();
}

View Recorder::view() {
  seal();
  View view{.storage = options_.storage,
            .reader = options_.reader,
            .catalog = state_.shared_catalog(),
            .waiting = waiting_,
            .covered = whole(),
            .rests = rests(),
            .accounts = outages_.accounts(),
            .expired_before = stored_ ? stored_->expired_before() : 0};
  if (stored_) view.ledger = *stored_;
  view.ledger.set_writes(writes_);
  view.on_damage = scribe_.on_damage();
  if (watch_ && watch_->from_birth) view.born = epoch_ns(watch_->vouched);
  for (const std::int64_t born : {next_.born, writing_.born, stored_ ? stored_->born() : 0}) {
    if (born != 0 && view.born != kBornLongAgo) view.born = born;
  }
  return view;
}

void Recorder::count(const CounterSink& sink) const {
  sink("as_run_failing", error_.empty() ? 0 : 1);
  sink("as_run_gaps", std::max<std::size_t>(whole().iterative_size(), 1) - 1);
}

}  // namespace fabric::as_run
