#include "web/nmos_registry/dispatcher.h"

#include "control/timing.h"
#include "web/nmos_node/keys.h"
#include "web/nmos_registry/third_parties.h"
#include "web/nmos_registry/timing.h"

namespace fabric::nmos {
namespace {

constexpr const char* kMayHaveCut = "; it may have cut all the same";
constexpr const char* kSalvoStopped = "all routes were required, and another was refused";
constexpr const char* kCutAlone = "its salvo was stopped, but it had cut already";
// A refusal that is worth repeating stops a salvo if it still stands this long before the cut. That leaves
// time for a change of leader before kTimeToStop, and comes before kLastWord.
constexpr Nanos kLastRefusal = 500ms;
constexpr Nanos kLastWord =
    400ms;  // before its frame: until then, a take is kept in case its successor is stopped
constexpr Nanos kTimeToStop = 100ms;  // and two round trips; with less, the rest would cut and be put back

// Devices that hang may use up the shared calls, but never another's own.
constexpr std::size_t kOwnCalls = 8;
constexpr std::size_t kCallsEach = 128;
constexpr std::size_t kSharedCalls = 384;
constexpr std::size_t kMaxCalls = 768;

constexpr std::size_t kCallsToStrays = 16;
constexpr int kTriesOfAStray = 10;
constexpr std::size_t kRecentTakes = 20'000;

// The next take that shares the first one's frame and has not been withdrawn, or null.
const stored::Order* next_on_its_frame(const stored::Routing& routing) {
  for (int at = 1; at < routing.waiting_size() && routing.waiting(at).time() == routing.waiting(0).time();
       ++at) {
    if (!routing.waiting(at).withdrawn()) return &routing.waiting(at);
  }
  return nullptr;
}

// The entry that puts a take's failure in its salvo's record.
std::string undelivered(const stored::Order& order, const std::string& reason, bool stops_all = false) {
  pb::Entry entry;
  entry.set_format(registry::kStoredFormat);
  entry.mutable_amend()->set_stops_all(stops_all);
  entry.mutable_amend()->set_key(order.salvo());
  pb::Note& note = *entry.mutable_amend()->add_undelivered();
  note.set_name(order.name());
  note.set_reason(reason);
  return entry.SerializeAsString();
}

}  // namespace

SteadyTime Dispatcher::poll() {
  if (std::exchange(term_, context_.log->applied_term()) != context_.log->applied_term())
    note_change_of_leader();
  const std::set<std::string>& awaiting = ledger_.awaiting_orders();
  const bool has_work = !awaiting.empty() || !strays_.empty();
  if (context_.steady() < next_look_ && has_work) return next_look_;
  next_look_ = context_.steady() + timing::kDispatchLook;
  const bool leads = context_.log->leading() && context_.in_service();
  std::erase_if(attempts_, [&](const auto& each) {
    return !each.second.busy && (!context_.log->leading() || !awaiting.contains(each.first));
  });
  if (!has_work || !leads) return SteadyTime::max();
  if (!context_.log->has_quorum(context_.now, timing::kHeardQuorum + context_.transit.longest_round_trip()))
    return next_look_;
  if (!caller_) caller_ = std::make_unique<Caller>(own_access_);
  caller_->allow_for(timing::kCallsAllowed);
  stops_.reset();
  for (const std::string& id : awaiting) consider(*ledger_.find_or_departed(id));
  std::erase_if(strays_, [&](const auto& each) {
    return !ledger_.find(each.first) || (each.second.tries >= kTriesOfAStray && !each.second.halt);
  });
  for (auto& [id, stray] : strays_) put_right(*ledger_.find(id), stray);
  return next_look_;
}

void Dispatcher::note_change_of_leader() {
  std::erase_if(left_by_leaders_, [&](const auto& each) { return each.second < context_.steady(); });
  for (const std::string& id : ledger_.awaiting_orders()) {
    const stored::Order& order = ledger_.find_or_departed(id)->routing().waiting(0);
    if (time_of(order) <= context_.time() + timing::kRelayLead)
      left_by_leaders_[{id, order.sender()}] = context_.steady() + timing::kLongestLeaderPause;
  }
}

// Every replica keeps count of them, since any may lead next.
void Dispatcher::on_change(const stored::Resource& receiver, bool gone) {
  const stored::Order& last = receiver.routing().delivered();
  // A take that the device never played has failed, and must not air later.
  const auto before = peers_.extract(receiver.id());
  const bool has_played =
      (before && before.mapped() == last.sender()) ||
      (strays_.contains(receiver.id()) && strays_.at(receiver.id()).salvo == last.salvo());
  if (!gone) peers_[receiver.id()] = receiver.peer();
  forget_stray(receiver.id());
  if (!gone && last.salvo() != 0 && has_played && has_spoken_since(receiver, last) && !plays(receiver, last))
    strays_[receiver.id()].salvo = last.salvo();
}

void Dispatcher::on_order(const stored::Order& order) {
  recent_takes_.emplace_back(order.receiver(), time_of(order));
  if (recent_takes_.size() > kRecentTakes) recent_takes_.pop_front();
}

std::set<PlantTime> Dispatcher::instants_before(const stored::Order& order) const {
  std::set<PlantTime> instants;
  for (const auto& [receiver, instant] : recent_takes_) {
    if (instant < time_of(order) && receiver == order.receiver()) instants.insert(instant);
  }
  return instants;
}

void Dispatcher::forget_stray(const std::string& receiver) {
  const auto stray = strays_.extract(receiver);
  if (stray && stray.mapped().halt) *stray.mapped().halt = true;
}

// IS-05 cannot refuse a stale request, so one that a paused leader or the network has held up still acts.
// It is known by its instant, which tells it from another controller's. A device that gives no instant
// is put right only if it has gone to the sender of a take that a leader left unfinished, and only once.
void Dispatcher::put_right(const stored::Resource& receiver, Stray& stray) {
  if (stray.halt || context_.steady() < stray.next_try || calls_to_strays_ >= kCallsToStrays) return;
  stray.next_try = context_.steady() + timing::kLastAnswer;
  stored::Order last = receiver.routing().delivered();
  const bool has_next = attempts_.contains(receiver.id()) && attempts_.at(receiver.id()).salvo != 0;
  if (has_next || stray.salvo != last.salvo() || !renew(context_, ledger_, *names_, last).empty()) return;
  ++stray.tries;
  ++calls_to_strays_;
  const std::pair route{receiver.id(), receiver.peer()};
  const bool was_left = left_by_leaders_.contains(route) && context_.steady() < left_by_leaders_.at(route);
  stray.halt = std::make_shared<std::atomic<bool>>();
  const auto done = [this, route, halt = stray.halt](const Called& called) {
    on_machine_([this, route, halt, again = called.worth_repeating] {
      --calls_to_strays_;
      if (!again) left_by_leaders_.erase(route);
      const auto found = strays_.find(route.first);
      if (found == strays_.end() || found->second.halt != halt) return;
      found->second.halt = nullptr;
      if (!again) strays_.erase(found);
    });
  };
  caller_->put_right(device_of(receiver, last), last, {instants_before(last), was_left}, kGiveUp, done,
                     stray.halt);
}

Device Dispatcher::device_of(const stored::Resource& receiver, const stored::Order& order) const {
  const Plant& plant = context_.plant;
  Device device{connection_apis(plant, finder(ledger_), receiver), within_networks(plant)};
  const FlowId flow = flow_of(*names_, order, receiver.essence());
  if (flow >= plant.flows.size()) return device;
  const auto& settings = context_.state.settings().of(plant.processes[plant.flows[flow].node].name);
  const pb::Connection sender =
      nmos_node::latest_connection(find_setting(settings.by_key, nmos_node::sender_key(plant, flow)));
  for (int leg = 0; leg < sender.legs_size(); ++leg) {
    if (!sender.legs(leg).automatic()) device.stated_legs.insert(leg);
  }
  return device;
}

void Dispatcher::consider(const stored::Resource& receiver) {
  const stored::Routing& routing = receiver.routing();
  const stored::Order& order = routing.waiting(0);
  const PlantTime now = context_.time();
  const PlantTime held = time_of(routing.delivered());
  const bool overtaken = time_of(order) < held;
  if (now + timing::kRelayLead < time_of(order) || (!overtaken && now < held + timing::kDispatchLook)) return;
  Attempt& attempt = attempts_[receiver.id()];
  if (attempt.busy && attempt.halt && order.withdrawn() && order.salvo() == attempt.salvo)
    *attempt.halt = true;
  if (attempt.busy) return;
  if (attempt.salvo != order.salvo()) begin(receiver, attempt);
  if (attempt.outcome) return record(order, attempt);
  attempt.may_have_it = attempt.may_have_it || order.recalls() > 0;
  if (order.withdrawn()) return take_back(receiver, order, attempt);

  const stored::Order* rival = next_on_its_frame(routing);
  if (!attempt.may_have_it && !overtaken && rival != nullptr && !may_displace(*rival)) return;
  if (!attempt.may_have_it && (overtaken || rival != nullptr))
    return conclude(order, attempt, "it never played, since a later take has its place", true);
  if ((attempt.may_have_it || now > time_of(order) + kGiveUp) && has_cut(order))
    return conclude(order, attempt, "");
  if (now > time_of(order) + kGiveUp)
    return conclude(order, attempt, "the receiver was not known to have the take in time");
  stored::Order renewed = order;
  const std::string obstacle = renew(context_, ledger_, *names_, renewed);
  if (obstacle.empty()) return may_be_stopped(order) ? void() : call(receiver, renewed, attempt);
  // An end that is away counts as a refusal, unless the device may have the take and cut alone.
  const bool is_away = !ledger_.find(receiver.id()) || (!order.own_sender() && !order.sender().empty());
  const bool is_final = is_away && !attempt.may_have_it &&
                        !left_by_leaders_.contains({receiver.id(), order.sender()}) &&
                        is_too_late_to_repeat(order, 0ns) && stops_all(order, {});
  if (is_final || now > time_of(order) + timing::kLastAnswer)
    conclude(order, attempt, obstacle + (attempt.may_have_it ? kMayHaveCut : ""));
}

// The take that it displaces cannot come back, so its salvo is not stopped from then on.
bool Dispatcher::may_displace(const stored::Order& later) {
  const auto salvo = context_.state.history().record(later.salvo());
  if (!salvo || !salvo->result.require_all) return true;
  if (context_.time() + kLastWord < time_of(later) || later.salvo() == stopped_) return false;
  std::erase_if(displacing_, [&](const auto& each) { return each.second < context_.time(); });
  displacing_[later.salvo()] = time_of(later);
  return true;
}

// By a cancel or a lock that was in time, and that a slow disk has held up. Nothing would tell the device.
bool Dispatcher::may_be_stopped(const stored::Order& order) {
  if (!order.scheduled()) return false;
  if (!stops_) {
    stops_ = Stops();
    for (const auto& bytes : context_.log->unapplied()) {
      pb::Entry entry;
      if (!entry.ParseFromString(*bytes)) continue;
      if (entry.has_cancel() && !entry.cancel().near()) stops_->cancelled.insert(entry.cancel().key());
      if (entry.salvo().intent().verb() == static_cast<std::uint32_t>(Verb::lock))
        stops_->locked = std::min(stops_->locked, PlantTime{Nanos{entry.salvo().result().asked()}});
    }
  }
  return stops_->cancelled.contains(order.salvo()) ||
         stops_->locked <= time_of(order) - 2 * timing::kRelayLead;
}

void Dispatcher::take_back(const stored::Resource& receiver, const stored::Order& order, Attempt& attempt) {
  // It was never sent, and what a device with a slow clock has pending for that frame is another take.
  if (time_of(order) <= time_of(receiver.routing().delivered()))
    return conclude(order, attempt, kSalvoStopped, true);
  if (context_.time() > time_of(order) + kGiveUp)
    return conclude(order, attempt, std::string(kSalvoStopped) + kMayHaveCut);
  if (ledger_.find(receiver.id()) && !connection_apis(context_.plant, finder(ledger_), receiver).empty())
    call(receiver, order, attempt);
}

// A former leader may have recorded its failure in the salvo, and stopped before it had told the ledger.
void Dispatcher::begin(const stored::Resource& receiver, Attempt& attempt) const {
  const stored::Order& order = receiver.routing().waiting(0);
  const stored::Order& last = receiver.routing().delivered();
  attempt = {.salvo = order.salvo(), .followed = last.salvo() != 0 && plays(receiver, last)};
  const RouteResult* route = route_of(context_.state.history().record(order.salvo()).get(), order);
  if (route == nullptr || route->state == TakeState::relayed) return;
  attempt.outcome.emplace().set_failure(route->reason);
  attempt.on_record = true;
}

void Dispatcher::call(const stored::Resource& receiver, const stored::Order& order, Attempt& attempt) {
  const Device device = device_of(receiver, order);
  const std::string servers = server_of(device.apis.front()) + ' ' + server_of(order.manifest());
  const auto known = calls_to_.find(servers);
  const std::size_t open = known == calls_to_.end() ? 0 : known->second;
  if (open >= kCallsEach || calls_ >= (open < kOwnCalls ? kMaxCalls : kSharedCalls)) return;
  forget_stray(receiver.id());
  ++calls_;
  ++calls_to_[servers];
  attempt.busy = true;
  attempt.called = context_.steady();
  const Nanos patience =
      std::max(time_of(order) + timing::kLastAnswer - context_.time(), timing::kLeastPatience);
  const stored::Order& last = receiver.routing().delivered();
  const bool is_over = has_spoken_since(receiver, last) && plays(receiver, last);
  const Earlier earlier{last, !is_over && context_.time() < time_of(last) + kGiveUp};
  attempt.halt = order.withdrawn() ? nullptr : std::make_shared<std::atomic<bool>>();
  const auto done = [this, order, last, servers](Called called) {
    on_machine_([this, order, last, servers, called = std::move(called)] {
      if (called.displaced_earlier)
        context_.log->propose(context_.now,
                              undelivered(last, "its device had still not cut when the next take was due"));
      --calls_;
      if (!called.worth_repeating && calls_to_[servers] >= kOwnCalls) look_again();  // others may be waiting
      if (--calls_to_[servers] == 0) calls_to_.erase(servers);
      on_called(order, called);
    });
  };
  caller_->call(device, order, earlier, patience, done, attempt.halt);
}

void Dispatcher::on_called(const stored::Order& order, const Called& called) {
  Attempt& attempt = attempts_.at(order.receiver());
  attempt.busy = false;
  attempt.may_have_it = attempt.may_have_it || called.may_have_it;
  if (called.taken_back) return conclude(order, attempt, kSalvoStopped, true);
  if (called.failure.empty() || (attempt.may_have_it && has_cut(order))) return conclude(order, attempt, "");
  const bool is_final = called.refused && is_too_late_to_repeat(order, context_.steady() - attempt.called) &&
                        stops_all(order, {});
  if (!context_.log->leading() ||
      (called.worth_repeating && !is_final && context_.time() < time_of(order) + timing::kLastAnswer))
    return;
  conclude(order, attempt, called.failure + (attempt.may_have_it ? kMayHaveCut : ""));
}

// By what the device has registered, which stands in for an answer that never came.
bool Dispatcher::has_cut(const stored::Order& order) const {
  const Record receiver = ledger_.find(order.receiver());
  return receiver && !order.sender().empty() && receiver->peer() == order.sender() &&
         context_.time() >= time_of(order);
}

void Dispatcher::conclude(const stored::Order& order, Attempt& attempt, const std::string& failure,
                          bool needless) {
  ++(failure.empty() ? delivered_ : failed_);
  stored::Delivery& outcome = attempt.outcome.emplace();
  outcome.set_failure(failure);
  outcome.set_needless(needless);
  if (failure.empty() && order.withdrawn()) outcome.set_alarm(kCutAlone);
  outcome.set_recalls(order.recalls());
  outcome.set_followed(attempt.followed);
  attempt.on_record = failure.empty();
  record(order, attempt);
}

// It goes by the salvo's record and the last call alone, so a new leader loses nothing. A salvo that was
// asked for at short notice still gets half of that for repeats, unless the next answer might come too late
// to stop it.
bool Dispatcher::is_too_late_to_repeat(const stored::Order& order, Nanos took) const {
  const auto salvo = context_.state.history().record(order.salvo());
  const Nanos notice = salvo ? time_of(order) - salvo->result.asked : 0ns;
  const Nanos next_answer = timing::kDispatchLook + took + took / 4;  // no device is equally quick each time
  return time_of(order) - context_.time() <=
         std::max(std::min(kLastRefusal, notice / 2), next_answer + time_to_stop());
}

Nanos Dispatcher::time_to_stop() const { return kTimeToStop + 2 * context_.transit.longest_round_trip(); }

// Whether the take's failure comes in time to stop a salvo that requires all.
bool Dispatcher::stops_all(const stored::Order& order, const stored::Delivery& outcome) const {
  if (outcome.needless() || order.withdrawn() || order.salvo() == stopped_ ||
      displacing_.contains(order.salvo()))
    return false;
  const auto salvo = context_.state.history().record(order.salvo());
  return salvo && salvo->result.require_all && !registry::has_partly_aired(salvo->result) &&
         context_.time() + time_to_stop() < time_of(order);
}

// The salvo's own record changes first: if this replica stops in between, the next leader finishes the work.
// A step that fails is repeated at the next look.
void Dispatcher::record(const stored::Order& order, Attempt& attempt) {
  attempt.busy = true;
  if (!attempt.on_record) {
    const bool stops = stops_all(order, *attempt.outcome);
    const auto on_fate = [this, &attempt, stops](LocalTime, log::Fate fate) {
      attempt.busy = false;
      attempt.on_record = fate == log::Fate::committed;
      if (stops && !attempt.on_record) stopped_ = 0;
      look_again();
    };
    if (!context_.log->propose(context_.now, undelivered(order, attempt.outcome->failure(), stops),
                               on_fate)) {
      attempt.busy = false;
    } else if (stops) {
      stopped_ = order.salvo();
    }
    return;
  }
  stored::Change change;
  stored::Delivery& delivery = *change.mutable_delivery() = *attempt.outcome;
  delivery.set_receiver(order.receiver());
  delivery.set_salvo(order.salvo());
  outbox_.submit(std::move(change), [&attempt](const Verdict& verdict) {
    attempt.busy = false;
    if (verdict.status == 200) attempt = {};  // if the take waits again, its device must be called again
  });
}

void Dispatcher::count(const CounterSink& sink) const {
  sink("nmos_takes_delivered", delivered_);
  sink("nmos_takes_failed", failed_);
}

}  // namespace fabric::nmos
