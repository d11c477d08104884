#include "web/nmos_registry/registrar.h"

#include "control/digest.h"
#include "control/timing.h"
#include "registry/planning/spare_streams.h"
#include "web/nmos_registry/receiver_rows.h"
#include "web/nmos_registry/timing.h"

namespace fabric::nmos {
namespace {

std::vector<stored::Order> add_orders(Ledger& ledger, const pb::SalvoEntry& salvo) {
  std::vector<stored::Order> orders;
  for (const std::string& bytes : salvo.orders()) {
    stored::Order& order = orders.emplace_back();
    if (!order.ParseFromString(bytes)) throw registry::FormatError();
    order.set_salvo(digest(salvo.result().id()));
    order.set_time(salvo.result().time());
    order.set_scheduled(!salvo.immediate());
    ledger.add_order(order);
  }
  return orders;
}

bool is_acknowledgement(const pb::SalvoEntry& salvo) {
  return salvo.intent().verb() == static_cast<std::uint32_t>(Verb::acknowledge);
}

void clear_alarms(Ledger& ledger, const pb::SalvoEntry& salvo) {
  for (const pb::ThirdPartyTarget& target : salvo.third_parties()) ledger.clear_alarm(target.id());
}

// An earlier entry may have had the same id.
bool decides_its_id(const registry::Applied& applied) {
  const auto record = applied.record(digest(applied.entry.salvo().result().id()));
  return record && record->entry == applied.revision;
}

bool is_cancelled(const registry::Applied& applied, const stored::Order& order) {
  const auto record = applied.record(order.salvo());
  const RouteResult* route = route_of(record.get(), order);
  return route != nullptr && route->state == TakeState::cancelled;
}

}  // namespace

Registrar::Registrar(Registry& registry, LocalTime now, UrlOf url_of, http::Access own_access)
    : registry_(registry),
      context_(registry.wake(now)),
      first_resources_(*context_.shared_plant, std::move(url_of)),
      url_(first_resources_.url_of(context_.self)),
      ledger_(std::bind_front(&Registrar::on_change, this)),
      outbox_(context_),
      dispatcher_(context_, ledger_, names_, outbox_, std::move(own_access),
                  std::bind_front(&Registrar::on_machine, this)) {
  context_.annex = this;
}

// Subscribers must hear of it, so the next description does not wait for a query.
void Registrar::take_edition() {
  names_ = std::make_shared<OwnNames>(first_resources_.of_edition(*context_.shared_plant));
  described_ = false;
  briefed_ = 0;
}

void Registrar::on_machine(std::function<void()> task) {
  context_.io.post([this, task = std::move(task)](LocalTime now) {
    registry_.wake(now);
    task();
  });
}

// A trespass is refused without an entry in the log, once this replica knows that it is current.
void Registrar::change(stored::Change change, OnVerdict done) {
  on_machine([this, change = std::move(change), done = std::move(done)]() mutable {
    if (!ledger_.trespasses(change)) return outbox_.submit(std::move(change), std::move(done));
    registry_.confirm([this, change = std::move(change), done = std::move(done)](bool current) {
      if (!current) return done(no_quorum());
      ledger_.trespasses(change) ? done(not_its_own()) : outbox_.submit(change, done);
    });
  });
}

void Registrar::find(Kind kind, Minor minor, std::string id, OnVerdict done) {
  on_machine(
      [this, kind, minor, id = std::move(id), done = std::move(done)] { look_up(kind, minor, id, done); });
}

void Registrar::look_up(Kind kind, Minor minor, std::string id, OnVerdict done) {
  registry_.confirm([this, kind, minor, id = std::move(id), done = std::move(done)](bool current) {
    done(current ? ledger_.look_up(kind, minor, id) : no_quorum());
  });
}

// A known node is answered at once. A 404 makes a node register everything again, so it needs a quorum.
void Registrar::health(Minor minor, std::string node, bool beat, std::string device,
                       std::function<void(const Verdict&, PlantTime heard)> done) {
  on_machine([this, minor, node = std::move(node), beat, device = std::move(device), done = std::move(done)] {
    auto answer = [this, node, beat, device, done](const Verdict& verdict) {
      if (verdict.status != 200) return done(verdict, {});
      if (beat && ledger_.trespasses(device, node)) return done(not_its_own(), {});
      if (beat && !device.empty() && verdict.record->owner().empty()) claim(*verdict.record, device);
      if (beat) hear(node);
      done(verdict, context_.time() - leases_.age(node, context_.steady()));
    };
    const Verdict held = ledger_.look_up(Kind::node, minor, node);
    const bool sure = held.status == 200 && context_.in_service() &&
                      context_.log->has_quorum(context_.now, timing::kQuorumAge);
    sure ? answer(held) : look_up(Kind::node, minor, node, std::move(answer));
  });
}

// A later change in the same batch may have removed it.
void Registrar::renew_lease(const std::string& node) {
  if (ledger_.look_up(Kind::node, 0, node).record) leases_.hear(node, context_.steady());
}

void Registrar::hear(const std::string& node) {
  renew_lease(node);
  untold_.insert(node);
}

void Registrar::claim(const stored::Resource& node, const std::string& device) {
  stored::Change change;
  *change.mutable_put() = node;
  change.mutable_put()->set_owner(device);
  change.set_device(device);
  outbox_.submit(std::move(change), [](const Verdict&) {});
}

void Registrar::consult(QueryService::Work work, OnVerdict refuse) {
  on_machine([this, work = std::move(work), refuse = std::move(refuse)] {
    auto pass_on = [this, work, refuse](const Verdict& verdict) {
      if (verdict.status != 200) return refuse(verdict);
      if (!context_.same_plant() || ledger_.head().described() == 0) return refuse(no_quorum());
      if (nodes_.is_behind()) return refuse({503, "a silent node has yet to be dropped; ask again shortly"});
      if (!query_service_) query_service_ = std::make_unique<QueryService>(context_.io.random());
      brief_library();
      const auto dated = [work, epoch = context_.era().epoch](QueryService& service) {
        service.epoch = epoch;
        work(service);
      };
      if (briefed_ == 0 || !query_service_->consult(dated))
        refuse({503, "too many queries are waiting; ask again shortly"});
    };
    registry_.confirm([this, pass_on = std::move(pass_on)](bool current) {
      current ? describe(pass_on) : pass_on(no_quorum());
    });
  });
}

// The first query puts the plant's own resources on record, so that a plant that nobody asks pays nothing.
void Registrar::describe(const OnVerdict& done) {
  if (described_ && ledger_.head().described() != 0) return done({});
  stored::Change change;
  change.set_describe(description_of(names_->resources()) ^ context_.catalog);
  outbox_.submit(std::move(change), [this, done](const Verdict& verdict) {
    described_ = described_ || verdict.status == 200;
    done(verdict);
  });
}

void Registrar::brief_library() {
  const Stamp described = ledger_.head().described();
  if (!query_service_ || !described_ || described == 0 || !context_.same_plant()) return;
  if (query_service_->overwhelmed()) {
    briefed_ = 0;  // it is sent everything, once it has caught up
  } else if (briefed_ != described) {
    query_service_->replace(names_->resources(), ledger_.freeze(), context_.state.freeze_timelines(),
                            context_.state.settings());
    briefed_ = described;
  } else if (!news_.empty()) {
    query_service_->update(std::move(news_), ledger_.head().clock());
  }
  if (told_ != ledger_.subscriptions()) query_service_->keep(told_ = ledger_.subscriptions());
  news_.clear();
}

void Registrar::on_change(const Record& record, bool gone) {
  if (briefed_ != 0) news_.emplace_back(Registered{record, gone});
  if (gone && kind_of(*record) == Kind::node) leases_.forget(record->id());
  if (kind_of(*record) == Kind::receiver) dispatcher_.on_change(*record, gone);
}

void Registrar::apply(const registry::Applied& applied) {
  const pb::Entry& entry = applied.entry;
  if (entry.has_annex()) apply_batch(entry);
  if (entry.salvo().orders_size() > 0 && decides_its_id(applied)) apply_orders(entry.salvo());
  if (is_acknowledgement(entry.salvo()) && decides_its_id(applied)) clear_alarms(ledger_, entry.salvo());
  if (entry.salvo().settings_size() > 0) senders_.look_again();
  if (entry.has_cancel() && !entry.cancel().near())
    ledger_.drop_orders([&](const stored::Order& order) { return order.salvo() == entry.cancel().key(); });
  if (entry.amend().stops_all()) {
    ledger_.withdraw_orders(entry.amend().key());
    dispatcher_.look_again();
  }
  if (entry.salvo().has_intent() || entry.catalog().stops_cues())
    ledger_.drop_orders(std::bind_front(is_cancelled, std::cref(applied)));  // by a lock, or a restart
  if (entry.has_catalog()) {
    ledger_.forget_description();
    briefed_ = 0;
  }
  if (!entry.has_settle() || ledger_.head().described() == 0) return;
  for (const DestinationId destination : applied.changed) {
    const Stamp stamp = ledger_.note_switch(destination, entry.made());
    if (briefed_ == 0 || !context_.same_plant()) continue;
    news_.emplace_back(switch_of(context_.plant, destination, context_.state.timeline(destination),
                                 context_.state.settings(), stamp));
  }
}

// A node that is busy registering is alive, even if its heartbeats wait behind its own registrations.
void Registrar::apply_batch(const pb::Entry& entry) {
  stored::Batch batch;
  if (!batch.ParseFromString(entry.annex())) throw registry::FormatError();
  const std::vector<Verdict> verdicts = ledger_.apply(batch, entry.made());
  for (const Verdict& verdict : verdicts) {
    if (verdict.status >= 300) continue;
    if (const Record node = ledger_.node_of(verdict.record)) renew_lease(node->id());
  }
  for (const stored::Change& change : batch.changes()) {
    const OwnSender sender = change.has_sender() ? ledger_.sender(change.sender().flow()) : nullptr;
    if (sender && briefed_ != 0) news_.emplace_back(sender);
    if (change.has_absence()) briefed_ = 0;  // rare, so the service is given everything again
  }
  outbox_.on_applied(batch, verdicts);
}

void Registrar::apply_orders(const pb::SalvoEntry& salvo) {
  for (const stored::Order& order : add_orders(ledger_, salvo)) dispatcher_.on_order(order);
  dispatcher_.look_again();
}

void Registrar::restore(std::span<const std::string> pieces) {
  ledger_.restore(pieces);
  briefed_ = 0;
  leases_.clear();
  const auto records = ledger_.freeze().records;
  for (std::size_t i = 0; i < records.size(); ++i) {
    if (records[i] && kind_of(*records[i]) == Kind::node) leases_.hear(records[i]->id(), context_.steady());
  }
}

void Registrar::on_message(std::string_view message) {
  stored::Gossip gossip;
  stored::Batch batch;
  if (!gossip.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
      !batch.ParseFromString(gossip.batch()) || !is_sound(batch)) {
    ++context_.counts.malformed;
    return;
  }
  if (batch.changes_size() > 0) outbox_.propose(gossip.batch());
  for (const std::string& node : gossip.heard()) renew_lease(node);
}

SteadyTime Registrar::poll() {
  const bool described = ledger_.head().described() != 0;
  if (context_.steady() >= next_round_) {
    next_round_ = context_.steady() + timing::kRegistrarRound;
    watch_quorum();
    nodes_.watch_leader();
    if (query_service_ && !(described_ && described) && context_.in_service() &&
        !std::exchange(describing_, true))
      describe([this](const Verdict&) { describing_ = false; });
    tell_others();
    if (context_.log->leading()) collect();
    if (context_.log->leading()) nodes_.poll();  // even before the first query, which must not list the dead
    if (context_.log->leading() && described) senders_.poll();
  }
  brief_library();
  const SteadyTime next_order = dispatcher_.poll();
  return std::min(outbox_.poll(), next_order);
}

// Subscribers are sent away by a replica that may be behind, so that they find one that is not.
void Registrar::watch_quorum() {
  const SteadyTime now = context_.steady();
  if (now - last_quorum_ > timing::kRegistrarDeaf) leases_.note_deafness(now);
  if (context_.log->has_quorum(context_.now, timing::kQuorumAge)) {
    last_quorum_ = now;
  } else if (query_service_ && now - last_quorum_ > timing::kRegistrarDeaf) {
    query_service_->consult([](QueryService& service) { service.subscriptions().hang_up(); });
  }
}

void Registrar::tell_others() {
  if (untold_.empty()) return;
  stored::Gossip gossip;
  for (const std::string& node : std::exchange(untold_, {})) gossip.add_heard(node);
  for (const ProcessId replica : context_.plant.replicas) {
    if (replica != context_.self) send_gossip(context_, replica, gossip);
  }
}

void Registrar::collect() {
  finish_removals();
  for (const std::string& id : leases_.lapsed(context_.steady())) {
    if (!collecting_.insert(id).second) continue;
    stored::Change change;
    change.mutable_remove()->set_id(id);
    change.mutable_remove()->set_minor(ledger_.find(id)->minor());
    outbox_.submit(std::move(change), [this, id](const Verdict& verdict) {
      collecting_.erase(id);
      if (verdict.status == 204) ++collected_;
    });
  }
}

// The replica that began one may have stopped.
void Registrar::finish_removals() {
  for (const std::string& id : ledger_.leaving()) {
    if (!collecting_.insert(id).second) continue;
    stored::Change change;
    change.mutable_remove()->set_id(id);
    change.set_goes_on(true);
    outbox_.submit(std::move(change), [this, id](const Verdict&) { collecting_.erase(id); });
  }
}

void Registrar::count(const CounterSink& sink) const {
  sink("nmos_nodes_collected", collected_);
  dispatcher_.count(sink);
}

std::optional<registry::Relay> Registrar::check(const RouteRequest& route, bool force) const {
  return check_order(ledger_, *names_, route, force, context_.time(),
                     std::bind_front(registry::stream_of, std::cref(context_)));
}

std::string Registrar::check_groups(const SettingChange& change) {
  return std::string(groups_.has_outdated_group(change) ? nmos_node::kGroupJustTaken : "");
}

std::string Registrar::undo(SalvoKey salvo, RouteRequest& route) const {
  return undo_order(ledger_, *names_, salvo, route, context_.time(),
                    std::bind_front(registry::stream_of, std::cref(context_)));
}

bool Registrar::borrows(FlowId spare) const {
  return !ledger_.empty() && ledger_.borrows(names_->resources().sender_id(spare), epoch_ns(context_.time()));
}

// A replica that has restarted has applied nothing since its snapshot, so those entries also say which takes
// were delivered.
std::vector<std::string> Registrar::salvage(const registry::State& state) const {
  Ledger whole = ledger_.unwatched_copy();
  for (const auto& bytes : context_.log->unapplied()) {
    pb::Entry entry;
    if (!entry.ParseFromString(*bytes)) continue;
    if (stored::Batch batch; entry.has_annex() && batch.ParseFromString(entry.annex()))
      whole.apply(batch, entry.made());
    add_orders(whole, entry.salvo());
    if (entry.amend().stops_all()) whole.withdraw_orders(entry.amend().key());
    if (is_acknowledgement(entry.salvo())) clear_alarms(whole, entry.salvo());
  }
  Ledger left = whole.orders_alone();
  left.drop_orders([&](const stored::Order& order) {
    const RouteResult* route = route_of(state.history().record(order.salvo()).get(), order);
    return route == nullptr || route->state != TakeState::relayed;
  });
  return registry::pieces_of(left.snapshot());
}

std::optional<pb::ThirdPartyTarget> Registrar::find_target(const std::string& name) const {
  Record receiver = ledger_.named(Kind::receiver, name);
  for (const Record& gone : ledger_.departed()) {
    if (receiver && (receiver->id() == name || receiver->label() == name)) break;
    if (gone->id() == name || gone->label() == name) receiver = gone;
  }
  if (!receiver) return std::nullopt;
  pb::ThirdPartyTarget target;
  target.set_id(receiver->id());
  for (const stored::Order& order : receiver->routing().waiting()) {
    target.add_salvos(order.salvo());
    target.add_names(order.name());
  }
  if (const stored::Order& handed_over = receiver->routing().delivered(); handed_over.salvo() != 0) {
    target.add_salvos(handed_over.salvo());
    target.add_names(handed_over.name());
  }
  return target;
}

ListThirdParties Registrar::freeze_destinations() {
  if (ledger_.empty()) return nullptr;
  return [names = names_, contents = ledger_.freeze(), departed = ledger_.departed(), now = context_.time()] {
    return list_receivers(*names, contents, departed, now);
  };
}

}  // namespace fabric::nmos
