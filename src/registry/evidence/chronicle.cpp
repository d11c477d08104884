#include "registry/evidence/chronicle.h"

#include "control/codec.h"
#include "control/digest.h"
#include "control/timing.h"
#include "plant/record.h"
#include "registry/evidence/announce.h"
#include "registry/evidence/timing.h"
#include "registry/state/miss_cause.h"

namespace fabric::registry {
namespace {

// A bound changes with every report. Only a wide one that has changed by a quarter is news.
bool is_news(std::int64_t before, std::int64_t after) {
  constexpr std::int64_t kNarrow = 2'000;
  const auto [low, high] = std::minmax(before, after);
  return high > kNarrow && high - low > low / 4;
}

}  // namespace

bool Annals::has_forgotten(Topic topic, PlantTime time) const {
  const Events& kept = of(topic);
  return time < complete_from || (kept.first() > 0 && time < kept[kept.first()].time);
}

std::vector<std::int64_t> Annals::values_at(Topic topic, PlantTime time) const {
  std::vector<std::int64_t> values = present[static_cast<std::size_t>(topic)];
  const Events& kept = of(topic);
  for (std::size_t at = kept.end(); at-- > kept.first() && kept[at].time > time;)
    values[kept[at].id] = kept[at].before;
  return values;
}

const Observation* Annals::observation_at(Topic topic, DestinationId destination, PlantTime time) const {
  const Observation* then = nullptr;
  const Events& kept = of(topic);
  for (std::size_t at = kept.end(); at-- > kept.first() && kept[at].time > time;) {
    if (kept[at].id == destination) then = kept[at].was.get();
  }
  return then;
}

Chronicle::Chronicle(const Plant& plant, ProcessId self, const Paths& paths)
    : plant_(plant), self_(self), paths_(paths) {
  take_edition();
}

void Chronicle::take_edition() {
  const Plant& plant = plant_;
  observed_.resize(plant.destinations.size(), std::make_shared<const Observation>());
  blemished_.resize(plant.destinations.size());
  ailing_.resize(plant.processes.size());
  runs_.resize(plant.processes.size());
  annals_.heard_through.resize(plant.processes.size());
  const auto begin = [&](Topic topic, std::size_t count, std::int64_t value) {
    std::vector<std::int64_t>& values = annals_.present[static_cast<std::size_t>(topic)];
    values.resize(std::max(count, values.size()), value);
  };
  begin(Topic::link, first_sizes(plant).links, 1);
  begin(Topic::link, plant.links.size(), 0);  // an added link starts down
  for (LinkId link = 0; link < plant.links.size(); ++link) {
    if (plant.links[link].removed) annals_.present[static_cast<std::size_t>(Topic::link)][link] = 0;
  }
  for (const Topic topic : {Topic::length, Topic::jitter, Topic::loss, Topic::rate})
    begin(topic, 2 * plant.links.size(), 0);
  begin(Topic::input, plant.flows.size(), 0);
  begin(Topic::flow, plant.flows.size(), 1);
  for (const Topic topic :
       {Topic::process, Topic::drain, Topic::clock, Topic::late_capture, Topic::early_output})
    begin(topic, plant.processes.size(), 0);
}

void Chronicle::add(Topic topic, Event event) {
  Annals::Events& events = annals_.events[static_cast<std::size_t>(topic)];
  events.push_back(std::move(event));
  if (events.size() > kMaxEventsPerTopic) events.pop_front();
}

void Chronicle::set(Topic topic, PlantTime now, std::uint32_t id, std::int64_t value) {
  const std::int64_t before = std::exchange(annals_.present[static_cast<std::size_t>(topic)][id], value);
  if (before == value) return;
  add(topic, {now, id, before, value});
  if (now - kFirstContact > annals_.complete_from) announce(plant_, self_, topic, {now, id, before, value});
}

void Chronicle::on_report(PlantTime now, ProcessId from, const pb::Report& report, const Evidence& evidence) {
  const auto its_own = [&](DestinationId id) {
    return id < observed_.size() && plant_.destinations[id].plays_on(from);
  };
  for (const pb::Observation& each : report.observations()) {
    if (its_own(each.destination()))
      observe(now, each.destination(), evidence.observation(each.destination()));
  }
  if (report.decided_through() != 0) note_account(now, from, report);
  for (const pb::Blemish& each : report.blemishes()) {
    if (its_own(each.destination()) && evidence.speaker(each.destination()) == from) note_blemish(each);
  }
  const LatestReport& said = evidence.of(from);
  if (is_news(present(Topic::clock, from), said.clock_bound.count()))
    set(Topic::clock, now, from, said.clock_bound.count());
  const bool ails = said.absent || !report.input_troubles().empty();
  if (ails || ailing_[from]) note_flows(now, from, report, said);
  ailing_[from] = ails;
}

// A take on a sound output is no event, or takes would soon crowd out everything else.
void Chronicle::observe(PlantTime now, DestinationId destination,
                        const std::shared_ptr<const Observation>& seen) {
  const Event event{
      .time = now, .id = destination, .was = std::exchange(observed_[destination], seen), .seen = seen};
  const Observation& was = *event.was;
  const bool rerouted = was.active != seen->active;
  const bool idle = std::ranges::none_of(was.active, is_flow) || std::ranges::none_of(seen->active, is_flow);
  if (was.mark != seen->mark || was.standin.rank != seen->standin.rank ||
      was.marked_level != seen->marked_level || (rerouted && (was.mark != Mark::none || idle)))
    add(Topic::mark, event);
  if (was.protection != seen->protection || (rerouted && was.protection != Protection::both))
    add(Topic::plane, event);
}

// A node that has restarted cannot tell how its last process ended, and one that was long away has forgotten.
void Chronicle::note_account(PlantTime now, ProcessId node, const pb::Report& report) {
  const PlantTime through = std::min(decode_time(report.decided_through()), now);
  const PlantTime heard = std::exchange(annals_.heard_through[node], through);
  const bool restarted = std::exchange(runs_[node], report.sent().run()) != report.sent().run();
  if (!restarted && through - heard < timing::kBlemishesKept) return;
  add(Topic::unheard, {.time = through, .id = node, .before = epoch_ns(heard)});
  for (const DestinationId id : plant_.processes[node].destinations) {
    blemished_[id] = {};
    auto open = annals_.open_blemishes.extract(id);
    if (open.empty()) continue;
    open.mapped().time = heard;
    open.mapped().after =
        (heard - decode_time(open.mapped().before)) / frame_period(plant_.destinations[id].rate) + 1;
    add(Topic::blemish, std::move(open.mapped()));
  }
}

void Chronicle::note_blemish(const pb::Blemish& blemish) {
  const Destination& destination = plant_.destinations[blemish.destination()];
  const FrameNumber last = decode_frame(blemish.last_frame());
  Observation seen{.active = decode_flows(blemish.active()),
                   .mark = decode_enum(blemish.mark(), kLastMark),
                   .marked_level = static_cast<std::uint8_t>(blemish.marked_level())};
  // The run does not say which flows stood in, and `why` asks only what failed.
  if (blemish.covered()) seen.standin = {seen.active, 1, seen.mark, seen.marked_level};
  const FrameNumber now = first_due(destination, surveyed_);
  const auto recent = [&](FrameNumber frame) { return std::clamp(frame, now - 100'000'000, now + 1'000); };
  // A node that was cut off repeats older runs too, for the as-run log. Here that time is unheard.
  const auto open = annals_.open_blemishes.find(blemish.destination());
  const PlantTime began = due_at(destination, recent(decode_frame(blemish.first_frame())));
  const bool is_awaited =
      blemish.open() || (open != annals_.open_blemishes.end() && open->second.before == epoch_ns(began));
  if (!is_awaited && annals_.heard_through[destination.node] - due_at(destination, recent(last)) >
                         timing::kFarAhead - timing::kEvidenceAge)
    return;
  // So one that is further back than the last on record means that the time has gone back.
  const std::int64_t behind = blemished_[blemish.destination()] - last;
  const bool is_known = behind >= 0 && behind < timing::kFarAhead / frame_period(destination.rate);
  if (is_known || !fits(plant_, destination, seen)) return;
  Event event{.time = due_at(destination, recent(last) + 1),
              .id = blemish.destination(),
              .before = epoch_ns(began),
              .after = blemish.frames(),
              .seen = std::make_shared<const Observation>(seen)};
  if (blemish.open()) {
    annals_.open_blemishes[event.id] = event;
    return;
  }
  blemished_[event.id] = last;
  annals_.open_blemishes.erase(event.id);
  add(Topic::blemish, std::move(event));
}

void Chronicle::note_flows(PlantTime now, ProcessId node, const pb::Report& report,
                           const LatestReport& said) {
  for (const FlowId flow : plant_.processes[node].flows) {
    set(Topic::flow, now, flow, said.reports_absent(flow) ? 0 : 1);
    const auto found = report.input_troubles().find(flow);
    set(Topic::input, now, flow, found == report.input_troubles().end() ? 0 : found->second);
  }
}

void Chronicle::on_entry(PlantTime now, const pb::Entry& entry, const State& state) {
  const bool locks = entry.salvo().has_intent() && entry.salvo().result().destinations_size() > 0 &&
                     entry.salvo().result().verb() != static_cast<std::uint32_t>(Verb::acknowledge);
  if (!locks && !entry.has_amend()) return;
  const auto record =
      state.history().record(locks ? digest(entry.salvo().result().id()) : entry.amend().key());
  if (!record) return;
  const SalvoResult& salvo = record->result;
  const auto text = std::make_shared<const std::string>(
      !locks ? salvo.id
      : salvo.verb == Verb::lock
          ? fmt::format("locked by {}: {}", user_of(salvo.who), entry.salvo().intent().note())
          : fmt::format("unlocked by {}", user_of(salvo.who)));
  for (int i = 0; i < entry.amend().rescheduled_size(); ++i) {
    add(Topic::miss, {.time = now,
                      .id = entry.amend().rescheduled(i),
                      .after = 1,
                      .text = text,
                      .cause = std::make_shared<const std::string>(cause_of_miss(entry.amend(), i))});
  }
  for (DestinationId id : entry.amend().failed()) {
    const auto cause = std::make_shared<const std::string>(
        entry.amend().node_behind() ? kNodeIsBehind : "the source was absent");
    add(Topic::miss, {.time = now, .id = id, .text = text, .cause = cause});
  }
  for (const RouteResult& route : salvo.routes) {
    if (locks && route.state == TakeState::accepted && route.destination != kNoDestination)
      add(Topic::lock, {.time = now, .id = route.destination, .text = text});
  }
}

void Chronicle::poll(PlantTime now, const Evidence& evidence, const State& state, bool has_quorum) {
  if (std::chrono::abs(now - surveyed_) < timing::kChronicleSurvey) return;
  // A replica that was stalled saw nothing meanwhile.
  if (annals_.complete_from < now && now - surveyed_ > timing::kEvidenceAge)
    set(Topic::process, surveyed_, self_, 0);
  surveyed_ = now;
  if (annals_.complete_from == PlantTime::max()) {
    annals_.complete_from = now;
    for (DestinationId id = 0; id < observed_.size(); ++id) observed_[id] = evidence.observation(id);
  }
  for (const LinkId link : fabric::present(plant_.links)) {
    set(Topic::link, now, link, paths_.link_up(link) ? 1 : 0);
    for (const std::uint32_t way : {2 * link, 2 * link + 1}) {
      const WayFigures& figures = paths_.measurements().ways[way];
      set(Topic::length, now, way, figures.excess.count());
      set(Topic::jitter, now, way, figures.jitter.count());
      set(Topic::loss, now, way, figures.loss_ppm);
      set(Topic::rate, now, way, figures.rate);
    }
  }
  for (const ProcessId id : fabric::present(plant_.processes)) {
    const Process& process = plant_.processes[id];
    const Nanos patience = process.role == Role::node ? timing::kEvidenceAge : timing::kProcessAge;
    set(Topic::process, now, id, (id == self_ ? has_quorum : evidence.age(id) <= patience) ? 1 : 0);
    set(Topic::late_capture, now, id, paths_.lean(id).captures_late.count());
    set(Topic::early_output, now, id, paths_.lean(id).outputs_early.count());
    set(Topic::drain, now, id, state.drains()->names.contains(process.name) ? 1 : 0);
  }
}

Annals Chronicle::freeze() {
  Annals copy{.complete_from = annals_.complete_from,
              .present = annals_.present,
              .open_blemishes = annals_.open_blemishes,
              .heard_through = annals_.heard_through};
  for (std::size_t topic = 0; topic < kTopics; ++topic) copy.events[topic] = annals_.events[topic].freeze();
  return copy;
}

}  // namespace fabric::registry
