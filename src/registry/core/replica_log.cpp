// What the log tells a replica, and asks of it.
#include <spdlog/spdlog.h>

#include "control/codec.h"
#include "control/digest.h"
#include "registry/as_run/recorder.h"
#include "registry/core/replica.h"
#include "registry/core/strangers.h"
#include "registry/state/soundness.h"

namespace fabric::registry {
namespace {

constexpr Nanos kTimeToLetGo = 2s;  // of the snapshot before

}  // namespace

void Replica::apply(LocalTime now, const log::Committed& committed) {
  wake(now);
  Pooled<pb::Entry> entry;
  if (!entry.parse(committed.data)) throw FormatError();
  if (Migration::is_old(entry->format())) return replay(committed.data);
  if (context.migration.end(context.state)) on_state_replaced();
  if (entry->has_lamps()) {
    context.stored_lamps.apply(entry->lamps());
    return lamps.note_change();
  }
  if (entry->has_vote()) {
    if (!context.same_plant()) return;
    leader_.on_applied(*entry);
    return tracker.on_vote(entry->vote());
  }
  void_if_flawed(*entry, context.state);
  if (context.state.revision() == 0 && context.log->serving()) recorder->note_founding();
  recorder->expect_entry(*entry, context.state);
  const std::vector<DestinationId> changed = context.state.apply(*entry);
  recorder->on_entry();
  if (!entry->salvo().passed().empty())
    context.passings.note(context.steady(), digest(entry->salvo().result().id()), entry->salvo());
  if (in_service_ && !context.same_plant()) follow_edition();
  if (context.annex != nullptr) {
    context.annex->apply({*entry, context.state.revision(), changed,
                          [this](SalvoKey key) { return context.state.history().record(key); }});
  }
  if (entry->has_annex()) {
    poll_again_ = true;
    status_.reset();
    return;
  }
  if (context.sittings.apply(*entry, context.state.revision())) {
    for (ProcessId node = 0; node < context.evidence.all().size(); ++node) check_history(node);
    poll_again_ = true;
  }
  if (entry->salvo().orders_size() + entry->salvo().settings_size() > 0 || entry->has_cancel())
    context.used_off_timelines = context.state.revision();
  if (entry->salvo().has_intent()) publish_library();
  if (entry->salvo().has_intent() || entry->has_number_names()) listeners.note_news();
  if (entry->has_catalog() || !context.same_plant()) leave_service();
  if (in_service_) {
    if (entry->salvo().has_intent()) users()->offer(*context.state.users());
    publisher_.push(*entry, changed);
    // What this replica planned is reserved already.
    if (!entry->has_salvo() || !leader_.has_planned(entry->salvo())) context.reservations.touch(changed);
    if (entry->has_salvo()) rush_.note(context.steady(), changed.size());
    chronicle.on_entry(dated_, *entry, context.state);
    if (entry->salvo().immediate()) phases.note_stored(context.time(), digest(entry->salvo().result().id()));
    if (entry->amend().has_picked()) phases.note_picked(entry->amend().key(), entry->amend().picked());
    if (context.state.drains()->revision == context.state.revision())
      probe(entry->salvo().result().subject());
    if (entry->has_adopt()) probe(entry->adopt().node());  // its report fetches its routes
  }
  if (own_plant.region && context.same_plant() && (entry->has_salvo() || entry->has_cancel())) {
    leader_.on_applied(*entry);
    for (const SalvoKey key : context.state.history().touched()) pass_on(context.state.history().record(key));
  }
  if (entry->has_adopt()) leader_.on_adoption();
  if (entry->has_cancel()) leader_.note_cancel(entry->cancel().call());
  tally(*entry, changed.size());
  if (!context.state.closing().empty()) reconciler_.on_news();
  if (context.same_plant() || ((leaving_ || parting_) && entry->has_salvo())) tracker.on_applied(*entry);
}

// Every replica does, so that the loss of one delays no region.
void Replica::pass_on(const std::shared_ptr<const Record>& record) const {
  if (!in_service_ || !record || !record->result.span || !tell_regions) return;
  const pb::Span& span = *record->result.span;
  const PlantTime cut = frame_start(decode_frame(span.frame()), own_plant.house_rate);
  if (std::max(cut, record->result.asked) + timing::kLatePart < context.time()) return;
  const bool stops = stops_other_parts(record->result, !record->cancelled_by.empty());
  if (span.step() == pb::Span::DECIDE || (stops && span.step() == pb::Span::TELL))
    tell_regions({record, &record->result}, stops);
}

// Of an earlier release. Nobody waits for its answer, and the nodes get what comes of it as of a snapshot.
void Replica::replay(std::string_view bytes) {
  const auto [entry, revision, changed] = context.migration.replay(bytes, context.state);
  if (context.annex != nullptr)
    context.annex->apply({entry, revision, changed, std::bind_front(&Migration::record, &context.migration)});
  if (!entry.has_annex()) context.sittings.apply(entry, revision);
  replayed_ = poll_again_ = true;
  if (context.log->serving()) follow_replay();
}

void Replica::follow_replay() {
  if (context.migration.update(context.state)) on_state_replaced();
}

void Replica::on_state_replaced() {
  recorder->on_state_replaced(context.log->may_give_up_epoch());
  context.used_off_timelines = context.state.revision();
  publish_library();
  leave_service();
}

log::SnapshotPieces Replica::snapshot() {
  // The snapshot that was installed is let go only when the next is built.
  if (std::exchange(tidy_again_, false)) tidy_at_ = context.steady() + kTimeToLetGo;
  return [own = context.migration.snapshot(context.state),
          annexed = context.annex != nullptr ? context.annex->snapshot() : nullptr,
          lit = context.stored_lamps.pieces(), last = std::optional(context.sittings.piece())]() mutable {
    auto piece = own();
    if (!piece && annexed) piece = annexed();
    if (!piece && !lit.empty()) {
      piece = std::move(lit.back());
      lit.pop_back();
    }
    return piece ? piece : std::exchange(last, std::nullopt);
  };
}

void Replica::restore(LocalTime /*now*/, log::Index /*index*/, std::span<const std::string> pieces) {
  context.migration.restore(pieces, context.state);
  context.sittings.restore(pieces);
  context.stored_lamps.restore(pieces);
  lamps.note_change();
  if (context.annex != nullptr) context.annex->restore(pieces);
  on_state_replaced();
  if (!tidy || pieces.empty()) return;
  tidy_at_ = context.steady() + kTimeToLetGo;
  tidy_again_ = true;
}

void Replica::on_leading(LocalTime /*now*/, bool leading) {
  spdlog::info("this replica {}", leading ? "leads" : "no longer leads");
  follow_replay();
  if (!leading) {
    leader_.on_deposed();
    tracker.forward_all_again();  // that emptied the queue, and a hand-over may fail and leave it the lead
  }
  poll_again_ = true;
}

void Replica::on_serving(LocalTime /*now*/, bool /*serving*/) {
  follow_replay();
  leave_service();
  poll_again_ = true;
}

void Replica::warn_of_strangers() {
  if (context.steady() < next_warning_) return;
  const log::Status log = context.log->status();
  std::string trouble = describe_strangers(context.plant, log);
  if (trouble.empty()) trouble = describe_need_of_recovery(log);
  if (!trouble.empty()) spdlog::error("{}", trouble);
  next_warning_ = context.steady() + (trouble.empty() ? 1s : 60s);
}

void Replica::publish_library() {
  const std::lock_guard lock(library_mutex);
  library = context.state.library();
}

// A router learns that it is drained from the answer to its next report.
void Replica::probe(const std::string& name) {
  const auto process = context.plant.process_ids.find(name);
  if (process != context.plant.process_ids.end() && process->second != context.self)
    publisher_.probe(process->second);
}

void Replica::tally(const pb::Entry& entry, std::size_t changed) {
  Counts& counts = context.counts;
  counts.takes_rescheduled += entry.amend().rescheduled_size();
  const pb::Result& result = entry.salvo().result();
  const auto is_of_limits = [](const auto& refused) { return is_forbidden(refused.reason()); };
  if (is_of_limits(result) || std::ranges::any_of(result.notes(), is_of_limits))
    ++users()->requests_forbidden;
  counts.takes_failed += entry.amend().failed_size();
  if (entry.salvo().repair()) {
    counts.repairs += changed;
  } else if (entry.has_salvo() && !entry.salvo().has_intent()) {
    ++counts.salvos;
    const auto rejected = std::ranges::count(
        entry.salvo().result().notes(), static_cast<std::uint32_t>(TakeState::rejected), &pb::Note::state);
    const std::size_t accepted = entry.salvo().result().destinations_size() - rejected;
    counts.routes_accepted += accepted;
    counts.routes_rejected += rejected;
  }
}

}  // namespace fabric::registry
