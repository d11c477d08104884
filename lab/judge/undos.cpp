// Works out from the outputs alone what each undo must cut to: what played just before its salvo cut.
#include "lab/judge/hearing.h"
#include "plant/channel_map.h"

namespace fabric::lab {
namespace {

// A withdrawn take that fired had no right to play, so an undo may pass over it.
bool may_have_strayed(const Hearing& hearing, DestinationId id, std::size_t level, FlowId flow,
                      std::int64_t frame) {
  return std::ranges::any_of(hearing.ledger.takes_for(id), [&](const Take* take) {
    return take->withdrawn() && take->flows[level] == flow && !take->named.empty() && take->planned <= frame;
  });
}

// Of a level that an undo never played, only the record says which of the two it was to cut to.
bool is_recorded(const Hearing& hearing, const Take& undo, std::size_t level, FlowId flow) {
  return std::ranges::any_of(hearing.ledger.as_run, [&](const AsRun& row) {
    return row.take == &undo && (!row.cut || !row.levels[level].frame) && row.levels[level].to == flow;
  });
}

// An open take may have cut on its pick, though it had been given its bound meanwhile. The history says
// which, and is held to the outputs elsewhere.
std::int64_t frame_of_cut(const Hearing& hearing, const Take& take, std::size_t level) {
  for (const AsRun& row : hearing.ledger.as_run) {
    if (row.take == &take && row.cut && std::ranges::count(take.named, row.levels[level].frame) != 0)
      return *row.levels[level].frame;
  }
  return take.named.back();
}

FlowId played_before(const Hearing& hearing, const Take& undone, const Take& undo, std::size_t level) {
  const Tape& tape = hearing.tapes[*undo.destination];
  const FrameSpan* after = tape.known_from(undo.named.back());
  const Route& first = hearing.plant.destinations[*undo.destination].first_route;
  // Of a take that had not played by the undo's frame, it is what played while the undo was on its way.
  const bool unplayed = undone.replaced || undone.stopped || undone.named.back() > undo.planned;
  const std::int64_t end = unplayed ? undo.planned : frame_of_cut(hearing, undone, level);
  for (auto run = tape.runs().rbegin(); run != tape.runs().rend(); ++run) {
    if (!run->route_known || run->frame >= end) continue;
    const FlowId flow = tape.route(*run)[level];
    const bool chosen = is_recorded(hearing, undo, level, flow) ||
                        (!undo.replaced && after != nullptr && tape.route(*after)[level] == flow);
    const bool meanwhile = unplayed && run->due > undo.salvo->due;
    if (chosen || (!meanwhile && !may_have_strayed(hearing, *undo.destination, level, flow, run->frame)))
      return flow;
  }
  return level < first.size() ? first[level] : kNoFlow;
}

// It sets the levels that its salvo changed, or all that it asked for if none changed.
void resolve(const Hearing& hearing, const Take& undone, Take& undo) {
  Route before = undone.flows;
  for (std::size_t level = 0; level < before.size(); ++level) {
    if (before[level] != kLeftAlone) before[level] = played_before(hearing, undone, undo, level);
  }
  for (std::size_t level = 0; level < before.size(); ++level) {
    if (before[level] != undone.flows[level] || before == undone.flows) undo.flows[level] = before[level];
  }
}

boost::json::object as_request(const Plant& plant, const Take& take) {
  if (!take.destination) return {};
  const Destination& destination = plant.destinations[*take.destination];
  boost::json::object route{{"destination", destination.name}};
  for (std::size_t level = 0; level < take.flows.size(); ++level) {
    if (plant.has_flow(take.flows[level]))
      route[destination.levels[level].name] =
          plant.source_of(take.flows[level]).name + channels_suffix(take.flows[level]);
  }
  return route;
}

// The undo of an undo may be answered first, but its flows follow from the other's.
void resolve_undo(Hearing& hearing, const std::string& id, std::set<std::string>& resolved) {
  Salvo* salvo = hearing.ledger.find(id);
  if (salvo == nullptr || !salvo->undoes || !resolved.insert(id).second) return;
  resolve_undo(hearing, *salvo->undoes, resolved);
  const Salvo* subject = hearing.ledger.find(*salvo->undoes);
  for (Take& undo : salvo->takes) {
    for (std::size_t i = 0; subject != nullptr && i < subject->takes.size(); ++i) {
      const Take& undone = subject->takes[i];
      if (undone.destination == undo.destination && !undone.named.empty() && !undo.named.empty())
        resolve(hearing, undone, undo);
    }
    hearing.verdict.undo_routes[id].push_back(as_request(hearing.plant, undo));
  }
}

}  // namespace

void resolve_undos(Hearing& hearing) {
  std::set<std::string> resolved;
  for (const Salvo& salvo : hearing.ledger.salvos) resolve_undo(hearing, salvo.id, resolved);
}

}  // namespace fabric::lab
