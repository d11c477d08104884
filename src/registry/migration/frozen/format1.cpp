#include "registry/migration/frozen/format1.h"

#include <map>
#include <set>

#include "control/digest.h"
#include "registry/migration/frozen/codec.h"
#include "registry/migration/frozen/state.h"

namespace fabric::frozen {
namespace {

constexpr std::uint32_t number_of(TakeState state) { return static_cast<std::uint32_t>(state); }

std::uint32_t state_of_doubt(std::uint32_t doubt) {
  constexpr std::array kStates{TakeState::cancelled, TakeState::withdrawn, TakeState::lost,
                               TakeState::reverted};
  return number_of(kStates[std::min<std::size_t>(doubt, kStates.size() - 1)]);
}

using HeldTakes =
    std::set<std::pair<std::uint32_t, Revision>>;  // destinations, as results write them, and entries

// An accepted route that no timeline held had cut.
void migrate_takes(pb::Record& record, const HeldTakes& held) {
  pb::Result& result = *record.mutable_result();
  std::map<std::uint32_t, pb::Note*> notes;
  for (pb::Note& note : *result.mutable_notes()) notes[note.route()] = &note;
  for (int route = 0; route < result.destinations_size(); ++route) {
    pb::Note& note = notes.contains(route) ? *notes[route] : *result.add_notes();
    note.set_route(route);
    if (note.state() == number_of(TakeState::cancelled)) note.set_state(state_of_doubt(note.format1_doubt()));
    if (note.state() != number_of(TakeState::accepted) ||
        held.contains({result.destinations(route), record.entry()}))
      continue;
    const bool unknown = note.reason().ends_with("before its cut was confirmed");  // by a forced removal
    note.set_state(number_of(note.format1_replaced() ? TakeState::replaced
                             : unknown               ? TakeState::unknown
                                                     : TakeState::cut));
  }
}

// The note's reason names the salvo.
void migrate_lock(pb::Result& lock) {
  for (const pb::Note& note : lock.notes()) {
    if (note.format1_doubt() == 0) continue;
    pb::Stoppage& stoppage = *lock.add_stopped();
    stoppage.set_route(note.route());
    stoppage.set_state(state_of_doubt(note.format1_doubt()));
  }
}

// So that the lock's record follows the take that it still waits to hear of.
void link_lock(pb::Record& lock, pb::Record& salvo, DestinationId destination,
               const pb::Withdrawal& withdrawal) {
  const auto& destinations = salvo.result().destinations();
  for (pb::Stoppage& stoppage : *lock.mutable_result()->mutable_stopped()) {
    if (stoppage.route() != withdrawal.format1_lock_route() || !stoppage.salvo().empty()) continue;
    stoppage.set_salvo(salvo.result().id());
    stoppage.set_who(salvo.result().who());
    stoppage.set_place(std::ranges::find(destinations, destination + 1) - destinations.begin());
    stoppage.set_whole(salvo.result().require_all());
    salvo.add_locks(withdrawal.format1_lock());
    for (pb::Note& note : *lock.mutable_result()->mutable_notes()) {
      if (note.route() == stoppage.route()) note.clear_reason();
    }
  }
}

}  // namespace

pb::Entry from_format1(pb::Entry entry) {
  entry.set_format(2);
  if (entry.salvo().has_intent()) entry.mutable_salvo()->set_format1_lock(true);
  for (int i = 0; i < entry.settle().reported_size(); ++i)
    entry.mutable_settle()->add_reports()->set_state(number_of(TakeState::replaced));
  const int words = std::min(entry.amend().format1_confirmed_size(), entry.amend().format1_doubts_size());
  for (int i = 0; i < words; ++i) {
    pb::TakeReport& reported = *entry.mutable_amend()->add_confirmed();
    reported.set_destination(entry.amend().format1_confirmed(i));
    reported.set_state(state_of_doubt(entry.amend().format1_doubts(i)));
  }
  return entry;
}

std::vector<std::string> from_format1(std::span<const std::string> pieces) {
  std::vector<pb::Piece> snapshot(pieces.size());
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    if (!snapshot[i].ParseFromString(pieces[i])) throw FormatError();
  }
  HeldTakes held;
  std::vector<std::pair<DestinationId, const pb::Withdrawal*>> withdrawn;
  std::map<SalvoKey, pb::Record*> records;
  for (pb::Piece& piece : snapshot) {  // timelines come before records
    for (const pb::Timeline& timeline : piece.timelines()) {
      for (const pb::Take& take : timeline.takes()) held.emplace(timeline.destination() + 1, take.entry());
      for (const pb::Withdrawal& each : timeline.withdrawn())
        withdrawn.emplace_back(timeline.destination(), &each);
    }
    for (pb::Record& record : *piece.mutable_records()) {
      is_edit(decode_enum(record.result().verb(), kLastVerb)) ? migrate_lock(*record.mutable_result())
                                                              : migrate_takes(record, held);
      records[digest(record.result().id())] = &record;
    }
  }
  for (const auto& [destination, each] : withdrawn) {
    if (records.contains(each->format1_lock()) && records.contains(each->key()))
      link_lock(*records[each->format1_lock()], *records[each->key()], destination, *each);
  }
  snapshot.front().set_format(2);
  std::vector<std::string> migrated;
  migrated.reserve(snapshot.size());
  for (const pb::Piece& piece : snapshot) migrated.push_back(piece.SerializeAsString());
  return migrated;
}

}  // namespace fabric::frozen
