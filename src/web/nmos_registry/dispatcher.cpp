#include "web/nmos_registry/dispatcher.h"

#include "control/timing.h"
#include "web/nmos_registry/third_parties.h"

namespace fabric::nmos {
namespace {

constexpr Nanos kLook = 20ms;
constexpr Nanos kGiveUp = 2s;  // after its instant: a take must not fire when nobody expects it any more
constexpr std::size_t kMaxCalls = 128;

PlantTime time_of(const stored::Order& order) { return PlantTime{Nanos{order.time()}}; }

}  // namespace

SteadyTime Dispatcher::poll() {
  if (ledger_.awaiting_orders().empty() || !context_.log->leading() || !context_.in_service())
    return SteadyTime::max();
  if (context_.steady() < next_look_) return next_look_;
  next_look_ = context_.steady() + kLook;
  for (const std::string& id : ledger_.awaiting_orders()) {
    if (calls_ < kMaxCalls && !busy_.contains(id)) consider(*ledger_.find(id));
  }
  return next_look_;
}

void Dispatcher::consider(const stored::Resource& receiver) {
  const stored::Order& order = receiver.routing().waiting(0);
  const PlantTime now = context_.time();
  if (now + timing::kRelayLead < time_of(order) || now < time_of(receiver.routing().delivered()) + kLook)
    return;
  busy_.insert(receiver.id());
  if (now > time_of(order) + kGiveUp)
    return record(order, "the receiver was not known to have the take in time");

  // The device may have registered other addresses, or the plant file changed, since the take was accepted.
  const std::string api = connection_api(context_.plant, ledger_, receiver);
  if (api.empty() ||
      !(order.own_sender() || order.sender().empty() || may_call(context_.plant, order.manifest())))
    return record(order, "an address is no longer within allowed_networks");

  if (!caller_) caller_ = std::make_unique<Caller>(own_access_);
  ++calls_;
  caller_->call(api, order, [this, order](Called called) {
    on_machine_([this, order, called = std::move(called)] { on_called(order, called); });
  });
}

void Dispatcher::on_called(const stored::Order& order, const Called& called) {
  if (calls_-- == kMaxCalls) look_again();
  if (called.worth_repeating && context_.time() < time_of(order) + kGiveUp / 2) {
    busy_.erase(order.receiver());
  } else {
    record(order, called.failure);
  }
}

// The salvo's own record changes first: if this replica stops in between, the next leader finishes the work.
void Dispatcher::record(const stored::Order& order, const std::string& failure) {
  if (!failure.empty()) {
    pb::Entry entry;
    entry.set_format(registry::kStoredFormat);
    entry.mutable_amend()->set_key(order.salvo());
    pb::Note& note = *entry.mutable_amend()->add_undelivered();
    note.set_name(order.name());
    note.set_reason(failure);
    if (!context_.log->propose(context_.now, entry.SerializeAsString())) {
      busy_.erase(order.receiver());
      return;
    }
  }
  ++(failure.empty() ? delivered_ : failed_);
  stored::Change change;
  change.mutable_delivery()->set_receiver(order.receiver());
  change.mutable_delivery()->set_salvo(order.salvo());
  change.mutable_delivery()->set_failure(failure);
  outbox_.submit(std::move(change), [this, id = order.receiver()](const Verdict&) { busy_.erase(id); });
}

void Dispatcher::count(const CounterSink& sink) const {
  sink("nmos_takes_delivered", delivered_);
  sink("nmos_takes_failed", failed_);
}

}  // namespace fabric::nmos
