#include "lab/judge/judge.h"

#include <algorithm>
#include <boost/json/value.hpp>
#include <boost/json/value_to.hpp>
#include <thread>

#include "host/runtime/priority.h"
#include "lab/judge/crew.h"
#include "lab/judge/fallbacks.h"
#include "lab/judge/hearing.h"
#include "lab/judge/record.h"
#include "lab/judge/ring_reader.h"
#include "lab/judge/trace.h"

namespace fabric::lab {
namespace {

constexpr Nanos kLookInterval = 700us;
constexpr Nanos kReadInterval = 10ms;
constexpr Nanos kBehindAfter = 40ms;  // a ring lasts seven frames
constexpr Nanos kHurryFor = 1s;
constexpr Nanos kFirstLookup = 500ms;
constexpr Nanos kLookupGap = 4s;
constexpr Nanos kRescheduledBy = 2s;
constexpr Nanos kTakeFiresWithin = 200ms;
constexpr std::size_t kLastLookups = 100;
constexpr std::size_t kLastAsRun = 24;

// Only these can end the lookups for a take that they seem to have replaced. Any other may just name the old
// source, and yet be rejected or fail. The earlier take then gets a new frame, which only a lookup can tell.
std::vector<Take*> done_with(std::span<Take* const> timeline, const Tape& tape) {
  std::vector<Take*> done;
  std::ranges::copy_if(timeline, std::back_inserter(done), [&](const Take* take) {
    if (take->named.empty()) return false;
    return take->said_cut || tape.cuts_on(take->named.back());
  });
  return done;
}

}  // namespace

struct Judge::State {
  State(const Plant& plant, const JudgeOptions& options)
      : plant(plant),
        options(options),
        tapes(plant.destinations.begin(), plant.destinations.end()),
        rings(plant.processes.size()),
        ledger(plant, tapes),
        faults(plant) {
    const auto has_twin = [](const Destination& each) { return each.twin.has_value(); };
    if (std::any_of(plant.destinations.begin(), plant.destinations.end(), has_twin)) twins_tapes = tapes;
    for (DestinationId id = plant.edition.first.destinations; id < plant.destinations.size(); ++id) {
      for (const ProcessId node : plant.destinations[id].nodes()) {
        added[{id, node}] = std::make_unique<RingReader>(plant, node, 1, tapes, true_lead, twins_tapes);
        attached.push_back(added[{id, node}].get());
      }
    }
  }

  bool is_added(DestinationId id) const { return id >= plant.edition.first.destinations; }
  const std::unique_ptr<RingReader>& ring_of(DestinationId id) const {
    const ProcessId node = plant.destinations[id].node;
    return is_added(id) ? added.at({id, node}) : rings[node];
  }

  void look_until_stopped(const std::stop_token& stop, const std::function<TrueTime()>& clock);
  void read_until_stopped(const std::stop_token& stop, std::size_t reader);
  bool settled(const Salvo& salvo, TrueTime now) const;
  bool was_live_before_lookup(const Salvo& salvo, DestinationId destination) const;
  void stop_reading();

  const Plant& plant;
  const JudgeOptions options;
  std::atomic<Nanos> true_lead{0ns};
  std::vector<Tape> tapes;
  std::vector<Tape> twins_tapes;  // none in a plant without twins. At the end they are merged into `tapes`
  std::vector<std::unique_ptr<RingReader>> rings;  // by process
  std::map<std::pair<DestinationId, ProcessId>, std::unique_ptr<RingReader>> added;
  std::vector<RingReader*> attached;

  std::vector<ProcessId> malformed;  // nodes whose ring contradicts the plant

  std::mutex mutex;              // for the next five
  boost::json::array exchanges;  // of a witness
  std::optional<Trace> trace;
  Ledger ledger;
  FaultLog faults;
  Window measured{TrueTime::max(), TrueTime::max()};

  std::atomic<bool> counting_stalls = false;
  std::uint64_t stalls = 0;
  Nanos longest_stall{0};
  Crew crew;
  std::atomic<TrueTime> looked;
  std::vector<std::atomic<TrueTime>> rounds;  // by reader: when it began its last
  std::vector<std::jthread> readers;
  std::jthread looker;  // last, so that it stops hurrying the readers before they end
};

void Judge::State::look_until_stopped(const std::stop_token& stop, const std::function<TrueTime()>& clock) {
  runtime::run_in_real_time(runtime::Urgency::witness);
  TrueTime hurry_until;
  for (TrueTime last = clock(); !stop.stop_requested(); std::this_thread::sleep_for(kLookInterval)) {
    for (RingReader* ring : attached) ring->look(clock);
    const TrueTime now = clock();
    looked = now;
    const auto is_behind = [&](TrueTime round) { return round < now - kBehindAfter; };
    if (std::ranges::any_of(rounds, is_behind)) hurry_until = now + kHurryFor;
    crew.hurry(now < hurry_until);
    if (counting_stalls) {
      stalls += now - last > kLateAfter;
      longest_stall = std::max(longest_stall, now - last);
    }
    last = now;
  }
  crew.hurry(true);  // for the verdict, with nobody left to notice a hold-up
}

// Every reader visits every ring, so that one that is descheduled holds up only the ring that it is in.
void Judge::State::read_until_stopped(const std::stop_token& stop, std::size_t reader) {
  crew.enlist();
  const std::size_t first = reader * attached.size() / rounds.size();
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kReadInterval)) {
    rounds[reader] = looked.load();
    for (std::size_t i = 0; i < attached.size(); ++i) attached[(first + i) % attached.size()]->read();
  }
}

bool Judge::State::settled(const Salvo& salvo, TrueTime now) const {
  if (salvo.may_be_cancelled()) return false;
  if (!salvo.accepted())
    return salvo.all_attempts_rejected || salvo.found > salvo.due ||
           (salvo.forgotten > salvo.due + 10s && now > salvo.due + 30s);
  return std::ranges::all_of(salvo.takes, [&](const Take& take) {
    if (take.state != Take::State::accepted || !take.destination) return true;
    const auto& ring = ring_of(*take.destination);
    if (!ring)
      return salvo.found > salvo.due + kRescheduledBy && was_live_before_lookup(salvo, *take.destination);
    const auto held = ring->lock();
    const Tape& tape = tapes[*take.destination];
    const Standing standing = standing_of(take, tape, done_with(ledger.takes_for(*take.destination), tape));
    if (standing != Standing::applied && standing != Standing::superseded) return false;
    if (standing == Standing::applied && tape.cuts_on(take.named.back())) return true;
    // With no cut to be seen it may have missed, and only look settled because the sources are the same.
    // A node that stalled over that frame reports the miss only once it plays again.
    const std::int64_t played = std::max(take.named.back(), tape.known_from(cut_frame(take))->frame);
    return salvo.found > tape.due(played) + kRescheduledBy &&
           !faults.any({salvo.found - kRescheduledBy, salvo.found});
  });
}

// For a destination on another host. While that is cut off, its take may still be rescheduled.
bool Judge::State::was_live_before_lookup(const Salvo& salvo, DestinationId destination) const {
  for (std::size_t left = ledger.destination_answers.size(); left > 0; --left) {
    const StatusAnswer& answer = ledger.destination_answers[left - 1];
    if (answer.answered < salvo.acknowledged) break;
    if (answer.asked > salvo.acknowledged + kTakeFiresWithin && answer.answered < salvo.found &&
        answer.rows[destination].status == StatusAnswer::Status::live)
      return true;
  }
  return false;
}

void Judge::State::stop_reading() {
  looker = {};
  readers.clear();
  for (const auto& [output, ring] : added) {
    ring->read();
    if (ring->malformed()) malformed.push_back(output.second);
  }
  for (ProcessId node = 0; node < rings.size(); ++node) {
    if (!rings[node]) continue;
    rings[node]->read();
    if (rings[node]->malformed()) malformed.push_back(node);
  }
}

Judge::Judge(const Plant& plant, const JudgeOptions& options)
    : state_(std::make_unique<State>(plant, options)) {}

Judge::~Judge() = default;

void Judge::attach(ProcessId node, Bytes ring) {
  const std::size_t count = std::ranges::count_if(state_->plant.processes[node].destinations,
                                                  [&](DestinationId id) { return !state_->is_added(id); });
  if (state_->rings[node] || count == 0) return;
  state_->rings[node] = std::make_unique<RingReader>(state_->plant, node, count, state_->tapes,
                                                     state_->true_lead, state_->twins_tapes);
  state_->rings[node]->attach(ring);
  state_->attached.push_back(state_->rings[node].get());
}

void Judge::attach_added(DestinationId destination, ProcessId node, Bytes ring) {
  state_->added.at({destination, node})->attach(ring);
}

void Judge::scan(TrueTime now) {
  for (RingReader* ring : state_->attached) {
    ring->look([now] { return now; });
    ring->read();
  }
}

void Judge::scan(TrueTime now, ProcessId node) {
  const auto scan_ring = [now](RingReader& ring) {
    ring.unchanged_until(now);
    ring.look([now] { return now; });
    ring.read();
  };
  if (state_->rings[node]) scan_ring(*state_->rings[node]);
  for (const auto& [output, ring] : state_->added) {
    if (output.second == node) scan_ring(*ring);
  }
}

void Judge::watch(std::function<TrueTime()> clock, unsigned readers) {
  State& state = *state_;
  state.rounds = std::vector<std::atomic<TrueTime>>(std::max(readers, 1U));
  state.looked = clock();
  for (auto& round : state.rounds) round = state.looked.load();
  state.looker = std::jthread([&state, clock = std::move(clock)](const std::stop_token& stop) {
    state.look_until_stopped(stop, clock);
  });
  for (std::size_t i = 0; i < state.rounds.size(); ++i)
    state.readers.emplace_back(
        [&state, i](const std::stop_token& stop) { state.read_until_stopped(stop, i); });
}

void Judge::enlist() { state_->crew.enlist(); }

bool Judge::all_playing() const {
  for (DestinationId id = 0; id < state_->tapes.size(); ++id) {
    if (state_->is_added(id)) continue;
    const Destination& destination = state_->plant.destinations[id];
    for (const ProcessId node : destination.nodes()) {
      if (!state_->rings[node]) return false;
      const auto held = state_->rings[node]->lock();
      const auto& runs = (node == destination.twin ? state_->twins_tapes : state_->tapes)[id].runs();
      if (runs.empty() || runs.back().marked_levels != 0) return false;
    }
  }
  return true;
}

void Judge::begin(TrueTime now) {
  const std::lock_guard held(state_->mutex);
  state_->measured.from = now;
  state_->counting_stalls = true;
}

void Judge::end(TrueTime now) {
  const std::lock_guard held(state_->mutex);
  state_->measured.until = now;
}

void Judge::trace_to(const std::filesystem::path& folder) {
  const std::lock_guard held(state_->mutex);
  state_->trace.emplace(state_->plant, folder);
}

void Judge::record(const Exchange& exchange) {
  const boost::json::value reply = parse_or_null(exchange.reply);
  const std::lock_guard held(state_->mutex);
  state_->ledger.record(exchange, reply);
  if (state_->trace) state_->trace->add(exchange);
  if (state_->options.witness) state_->exchanges.push_back(save_exchange(exchange));
}

void Judge::note(const FaultNote& fault) {
  const std::lock_guard held(state_->mutex);
  state_->faults.add(fault);
}

void Judge::note_host_stalls(std::vector<Window> stalls) {
  const std::lock_guard held(state_->mutex);
  state_->faults.set_host_stalls(std::move(stalls));
}

void Judge::note_hold_ups(HoldUps hold_ups) {
  const std::lock_guard held(state_->mutex);
  for (auto& [process, times] : hold_ups) times = merged(std::move(times));
  state_->faults.hold_ups = std::move(hold_ups);
}

void Judge::note_starvation(HoldUps starvation) {
  const std::lock_guard held(state_->mutex);
  state_->faults.starvation = std::move(starvation);
}

void Judge::note_rate_limits(std::vector<RateLimit> limits) {
  const std::lock_guard held(state_->mutex);
  state_->faults.rate_limits = std::move(limits);
}

void Judge::note_full_cpus(Window window) {
  const std::lock_guard held(state_->mutex);
  add_window(state_->faults.full_cpus, window);
}

std::vector<std::string> Judge::lookups(TrueTime now, bool last) {
  const std::lock_guard held(state_->mutex);
  std::vector<std::string> ids;
  // A witness asks after every salvo, and no earlier answer would settle one.
  const Nanos first = state_->options.witness ? kRescheduledBy : kFirstLookup;
  std::size_t later = state_->ledger.salvos.size();
  for (Salvo& salvo : state_->ledger.salvos) {
    const bool recent = later-- <= kLastLookups;
    if (!salvo.posted) continue;
    if (!last && (salvo.settled || now < std::max(salvo.due + first, salvo.next_lookup))) continue;
    salvo.settled = salvo.settled || state_->settled(salvo, now);
    // Ever more seldom, or in an overloaded plant the unsettled ones would pile up and add to the load.
    const Nanos age = now - salvo.due;
    salvo.next_lookup = now + std::max(std::min(age / 2, kLookupGap), age / 4);
    if (!salvo.settled || (last && recent)) ids.push_back(salvo.id);
  }
  return ids;
}

std::vector<std::string> Judge::last_accepted() {
  const std::lock_guard held(state_->mutex);
  std::vector<std::string> ids;
  const auto& salvos = state_->ledger.salvos;
  for (auto salvo = salvos.rbegin(); salvo != salvos.rend() && ids.size() < kLastAsRun; ++salvo) {
    if (salvo->accepted()) ids.push_back(salvo->id);
  }
  return ids;
}

Verdict Judge::finish(TrueTime now) {
  State& state = *state_;
  state.stop_reading();
  const std::lock_guard held(state.mutex);
  std::vector<KeptOffsets> kept;
  kept.reserve(state.tapes.size());
  for (DestinationId id = 0; id < state.tapes.size(); ++id) {
    const Destination& destination = state.plant.destinations[id];
    kept.push_back(settle_offsets(state.tapes[id], destination.node, state.faults));
    if (!destination.twin) continue;
    settle_offsets(state.twins_tapes[id], *destination.twin, state.faults);
    state.tapes[id].merge(state.twins_tapes[id]);
  }
  state.ledger.close(std::move(kept));
  for (Tape& tape : state.tapes) tape.close(now - 100ms);

  const Window measured{std::min(state.measured.from, now), std::min(state.measured.until, now)};
  state.faults.set_stays(state.options.link_stays, state.options.process_stays, measured.from);
  Hearing hearing{state.plant, state.options, state.tapes, state.ledger, state.faults, measured, now};
  for (const ProcessId node : state.malformed) {
    hearing.accuse("P2", "malformed_ring", state.plant.processes[node].name, now,
                   "its ring does not match the plant");
  }
  resolve_undos(hearing);
  check_cuts(hearing);
  check_frames(hearing);
  check_fallbacks(hearing);
  check_salvos(hearing);
  check_refusals(hearing);
  check_withdrawals(hearing);
  check_as_run(hearing);
  check_status(hearing);
  check_warnings(hearing);
  time_takes(hearing);

  Verdict& verdict = hearing.verdict;
  verdict.seconds = to_seconds(measured.until - measured.from);
  for (const Window& stall : state.faults.host_stalls()) {
    ++verdict.host_stalls;
    verdict.host_stalled += stall.until - stall.from;
  }
  verdict.judge_stalls = state.stalls;
  verdict.longest_judge_stall = state.longest_stall;
  std::ranges::stable_sort(verdict.violations, {}, &Violation::at_s);
  if (state.trace) state.trace->close(hearing);
  return std::move(verdict);
}

const Tape& Judge::tape(DestinationId destination) const { return state_->tapes.at(destination); }

std::vector<Violation> Judge::audit(const LogAsRead& log, TrueTime until) {
  State& state = *state_;
  Hearing hearing{state.plant, state.options, state.tapes, state.ledger, state.faults, state.measured, until};
  check_as_run_log(hearing, log);
  return std::move(hearing.verdict.violations);
}

boost::json::object Judge::testify() {
  State& state = *state_;
  state.stop_reading();
  const std::lock_guard held(state.mutex);
  const auto save = [&](const std::vector<Tape>& tapes) {
    boost::json::object saved;
    for (DestinationId id = 0; id < tapes.size(); ++id) {
      if (!tapes[id].runs().empty()) saved[state.plant.destinations[id].name] = tapes[id].save();
    }
    return saved;
  };
  boost::json::array malformed;
  for (const ProcessId node : state.malformed) malformed.emplace_back(state.plant.processes[node].name);
  return {{"tapes", save(state.tapes)},
          {"twins_tapes", save(state.twins_tapes)},
          {"exchanges", std::move(state.exchanges)},
          {"malformed", std::move(malformed)},
          {"stalls", state.stalls},
          {"longest_stall_ns", state.longest_stall.count()}};
}

void Judge::hear(const boost::json::value& host_record) {
  State& state = *state_;
  for (const auto& entry : host_record.at("tapes").as_object()) {
    state.tapes[state.plant.destination_ids.at(entry.key())].load(entry.value());
  }
  for (const auto& entry : host_record.at("twins_tapes").as_object())
    state.twins_tapes.at(state.plant.destination_ids.at(entry.key())).load(entry.value());
  for (const auto& exchange : host_record.at("exchanges").as_array())
    record(load_exchange(state.plant, exchange));
  for (const auto& node : host_record.at("malformed").as_array()) {
    state.malformed.push_back(state.plant.process_ids.at(value_to<std::string>(node)));
  }
  state.stalls += value_to<std::uint64_t>(host_record.at("stalls"));
  state.longest_stall = std::max(state.longest_stall, Nanos{host_record.at("longest_stall_ns").as_int64()});
}

}  // namespace fabric::lab
