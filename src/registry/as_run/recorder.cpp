#include "registry/as_run/recorder.h"

#include <spdlog/spdlog.h>

#include "registry/as_run/takes.h"
#include "registry/as_run/timing.h"

namespace fabric::as_run {
namespace {

void follow(Vouching& first, const Vouching& then) {
  first.doubted += then.doubted;
  first.watched = first.watched - then.doubted + then.watched;
  if (first.born == 0) first.born = then.born;
}

}  // namespace

Recorder::Recorder(const Plant& plant, ProcessId self, const registry::State& state,
                   const registry::Evidence& evidence, Channel& channel, Options options)
    : state_(state),
      evidence_(evidence),
      options_(std::move(options)),
      filler_(plant, self, channel, scribe_, [this](const pb::AsRunLedger& ledger) { stored_ = ledger; }),
      outages_(plant, evidence, state, gathered_.events) {}

// A record is gathered once its takes have ended: holding it sooner would make each of its entries copy it.
void Recorder::on_entry() {
  if (gathered_.catalog != state_.shared_catalog()) seal();
  std::vector<SalvoKey> keys = state_.history().touched();
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  for (const SalvoKey key : keys) {
    const auto salvo = state_.history().record(key);
    if (!salvo || is_edit(salvo->result.verb)) continue;
    if (!is_open(*salvo)) {
      open_.erase(key);
      partly_ended_.erase(key);
      gather(salvo);
    } else if (!open_.try_emplace(key, epoch_ns(salvo->result.time)).second) {
      partly_ended_.insert(key);
    }
  }
}

void Recorder::gather(const std::shared_ptr<const registry::Record>& salvo) {
  gathered_.salvos.push_back(salvo);
  weight_ += salvo->result.routes.size();
  if (salvo->result.outcome == Outcome::accepted)
    gathered_.earliest = std::min(gathered_.earliest, epoch_ns(salvo->result.time));
}

void Recorder::on_state_replaced(bool provisional) {
  end_watch();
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
  if (stored_) filler_.on_message(steady(), from, bytes);
}

void Recorder::poll(PlantTime now, bool informed, Era era) {
  scribe_.poll();
  if (informed && std::exchange(provisional_, false)) import_history();
  if (steady() < next_survey_) return;
  next_survey_ = steady() + kSurveyPeriod;
  if (informed) {
    watch(now, era);
    outages_.poll(now, watch_->from);
    if (stored_ && std::exchange(may_have_lost_salvos_, false)) doubt_lost_salvos(now);
    if (stored_ && error_.empty() && filler_.is_due(steady()))
      filler_.ask(steady(), covered() + Span(0, stored_->expired_before()));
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
    watch_ = {.from = now, .vouched = now, .from_birth = state_.history().ids() == 0};
    filler_.on_return(steady());
  }
  if (watch_->from_birth && has_a_past(era)) watch_->from_birth = false;
  watch_->through = now;
  watch_->seen = steady();
}

// An empty log may only have lost its disks. The nodes then play by another era's.
bool Recorder::has_a_past(Era era) const {
  return era.epoch > 0 ||
         std::ranges::any_of(evidence_.all(), [&](const auto& said) { return shuns(said.era, era); });
}

void Recorder::vouch() {
  if (!watch_ || watch_->through - kSettledAfter <= watch_->vouched) return;
  const PlantTime from = std::exchange(watch_->vouched, watch_->through - kSettledAfter);
  next_.watched += Span(epoch_ns(from), epoch_ns(watch_->vouched));
  if (std::exchange(watch_->from_birth, false)) next_.born = epoch_ns(watch_->from);
}

void Recorder::end_watch() {
  vouch();
  watch_.reset();
}

// A take is filed under the time when it played, which may be long before its node says so. If this replica
// was away by then, and the history has dropped the salvo since, only the others have that take.
void Recorder::doubt_lost_salvos(PlantTime now) {
  std::erase_if(open_, [&](const auto& each) {
    const auto salvo = state_.history().record(each.first);
    if (!salvo && each.second < epoch_ns(now))
      follow(next_, {.doubted = Spans(Span(each.second, epoch_ns(watch_->from)))});
    return !salvo || !is_open(*salvo);
  });
}

void Recorder::load() {
  busy_ = true;
  scribe_.run([](const Archive& archive) { return archive.load(); },
              [this](const std::optional<pb::AsRunLedger>& ledger, const std::string& error) {
                busy_ = false;
                note_error(error);
                if (!ledger) return;
                stored_ = ledger;
                open_.insert(ledger->open().begin(), ledger->open().end());
                may_have_lost_salvos_ = true;
              });
}

void Recorder::write(PlantTime now) {
  for (const SalvoKey key : std::exchange(partly_ended_, {})) {
    if (const auto salvo = state_.history().record(key)) gathered_.salvos.push_back(salvo);
  }
  seal();
  vouch();
  follow(writing_, std::exchange(next_, {}));
  if (waiting_.empty() && writing_.watched.empty() && writing_.doubted.empty()) return;
  std::map<SalvoKey, std::int64_t> due;
  for (const auto& [key, time] : open_) {
    if (time <= epoch_ns(now) || now == PlantTime{}) due.emplace_hint(due.end(), key, time);
  }
  busy_ = true;
  in_hand_ = {waiting_.size(), weight_};
  scribe_.run([batches = waiting_, vouching = writing_, due = std::move(due)](
                  const Archive& archive) { return archive.write(batches, vouching, due); },
              std::bind_front(&Recorder::on_written, this));
}

void Recorder::on_written(const std::optional<pb::AsRunLedger>& ledger, const std::string& error) {
  busy_ = false;
  note_error(error);
  if (!ledger) return;
  stored_ = ledger;
  writing_ = {};
  waiting_.erase(waiting_.begin(), waiting_.begin() + static_cast<std::ptrdiff_t>(in_hand_.batches));
  weight_ -= in_hand_.weight;
  if (std::exchange(dropped_, false)) import_history();
}

void Recorder::note_error(const std::string& error) {
  if (error == error_) return;
  error_ = error;
  error.empty() ? spdlog::info("the as-run log is being written again")
                : spdlog::error("the as-run log cannot be written: {}", error);
}

// A take that was dropped may be of any time since the earliest salvo that was waiting.
void Recorder::drop_waiting() {
  spdlog::error("too much of the as-run log was waiting for the disk, so this replica's now has a gap");
  std::int64_t earliest = kForever;
  for (const auto& batch : std::exchange(waiting_, {})) earliest = std::min(earliest, batch->earliest);
  end_watch();
  follow(next_, {.doubted = Spans(Span(earliest, kForever))});
  weight_ = 0;
  in_hand_ = {};
  writing_.watched.clear();
  next_.watched.clear();
  dropped_ = true;
}

Spans Recorder::covered() const {
  Vouching all{.watched = stored_ ? decode_spans(stored_->covered()) : Spans()};
  follow(all, writing_);
  follow(all, next_);
  if (watch_) all.watched += Span(epoch_ns(watch_->vouched), kForever);
  return all.watched;
}

View Recorder::view() {
  seal();
  View view{.storage = options_.storage,
            .reader = options_.reader,
            .catalog = state_.shared_catalog(),
            .waiting = waiting_,
            .covered = covered(),
            .expired_before = stored_ ? stored_->expired_before() : 0};
  if (watch_ && watch_->from_birth) view.born = epoch_ns(watch_->from);
  for (const std::int64_t born : {next_.born, writing_.born, stored_ ? stored_->born() : 0}) {
    if (born != 0) view.born = born;
  }
  return view;
}

void Recorder::count(const CounterSink& sink) const {
  const Spans whole = covered();
  sink("as_run_failing", error_.empty() ? 0 : 1);
  sink("as_run_gaps", std::max<std::size_t>(whole.iterative_size(), 1) - 1);
}

}  // namespace fabric::as_run
