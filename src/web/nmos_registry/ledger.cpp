#include "web/nmos_registry/ledger.h"

#include <fmt/core.h>

#include "control/digest.h"
#include "plant/text.h"
#include "registry/state/state.h"

namespace fabric::nmos {
namespace {

constexpr int kRunsRemembered = 16;

Verdict other_version(const Record& held) {
  return {409, fmt::format("it is registered under {}", version_name(held->minor())), held};
}

}  // namespace

std::uint64_t label_key(Kind kind, const std::string& label, const std::string& bearer) {
  return digest(fmt::format("{}{} {}", singular(kind), bearer, label));
}

bool is_anothers(const FormerLabels& former, Kind kind, const std::string& label, const std::string& id) {
  return former.contains(label_key(kind, label)) && !former.contains(label_key(kind, label, id));
}

bool is_sound(const stored::Change& change) {
  return change.kind_case() != stored::Change::KIND_NOT_SET && change.sender().flow() < kMaxFlows &&
         std::max(change.put().kind(), change.remove().kind()) < kKinds.size();
}

bool is_sound(const stored::Batch& batch) {
  return std::ranges::all_of(batch.changes(), [](const stored::Change& change) { return is_sound(change); });
}

const stored::Absence* find_absence(const stored::Head& head, const std::string& node) {
  const auto found = std::find_if(head.absences().begin(), head.absences().end(),
                                  [&](const auto& each) { return each.node() == node; });
  return found == head.absences().end() ? nullptr : &*found;
}

std::vector<Verdict> Ledger::apply(stored::Batch& batch, Stamp time) {
  if (!is_sound(batch)) throw registry::FormatError();
  std::vector<Verdict> verdicts;
  if (!is_new(batch)) return verdicts;
  verdicts.reserve(batch.changes_size());
  for (stored::Change& change : *batch.mutable_changes()) verdicts.push_back(apply(change, time));
  return verdicts;
}

bool Ledger::is_new(const stored::Batch& batch) {
  auto& last = *contents_.head.mutable_last_batches();
  const auto known =
      std::find_if(last.begin(), last.end(), [&](const auto& each) { return each.run() == batch.run(); });
  if (known != last.end()) {
    if (known->number() >= batch.number()) return false;
    last.erase(known);
  }
  if (last.size() == kRunsRemembered) last.erase(last.begin());
  stored::Batch& mark = *last.Add();
  mark.set_run(batch.run());
  mark.set_number(batch.number());
  return true;
}

Verdict Ledger::apply(stored::Change& change, Stamp time) {
  if (trespasses(change)) return not_its_own();
  switch (change.kind_case()) {
    case stored::Change::kPut:
      return put(std::move(*change.mutable_put()), time);
    case stored::Change::kRemove:
      return remove(change, time);
    case stored::Change::kDescribe:
      describe(change.describe(), time);
      return {};
    case stored::Change::kDelivery:
      deliver(change.delivery());
      return {};
    case stored::Change::kSender:
      note_sender(change.sender(), time);
      return {};
    case stored::Change::kAbsence:
      note_absence(change.absence(), time);
      return {};
    case stored::Change::kSubscribe:
      return subscribe(change.subscribe());
    case stored::Change::kUnsubscribe:
      subscriptions_.remove(change.unsubscribe());
      return {204};
    case stored::Change::KIND_NOT_SET:
      break;
  }
  throw registry::FormatError();
}

Verdict Ledger::put(stored::Resource resource, Stamp time) {
  const Kind kind = kind_of(resource);
  const Record held = find(resource.id());
  if (is_leaving(held) || is_leaving(find(resource.parent())))
    return {503, "its last registration is still being removed; try again"};
  if (held) {
    if (kind_of(*held) != kind) return {400, fmt::format("the id belongs to a {}", singular(kind_of(*held)))};
    if (held->minor() != resource.minor()) return other_version(held);
    if (held->parent() != resource.parent()) return {400, "a resource cannot change its parent"};
    if (held->version() > resource.version()) return {400, "the version is older than the registered one"};
    if (!held->owner().empty()) resource.set_owner(held->owner());
    if (kind == Kind::node) note_node_restart(held, time);
    if (held->json() == resource.json() && held->owner() == resource.owner()) return {200, "", held};
    if (held->has_routing()) *resource.mutable_routing() = held->routing();
  } else if (kind != Kind::node) {
    const Kind wanted = kind == Kind::device ? Kind::node : Kind::device;
    const Record parent = find(resource.parent());
    if (!parent || kind_of(*parent) != wanted)
      return {400, fmt::format("its {}, {}, is not registered", singular(wanted), resource.parent())};
    if (parent->minor() != resource.minor())
      return {400,
              fmt::format("its {} is registered under {}", singular(wanted), version_name(parent->minor()))};
  }
  if ((!held && size() >= limits_.resources) ||
      bytes_ + resource.json().size() > limits_.bytes + (held ? held->json().size() : 0)) {
    return {507, fmt::format("the registry holds {} resources and {} bytes at most", limits_.resources,
                             limits_.bytes)};
  }
  if (const auto back = departed_.find(resource.id()); back != departed_.end() && kind == Kind::receiver) {
    *resource.mutable_routing() = back->second->routing();
    departed_.erase(back);
  }
  note_word(resource);
  resource.set_updated(take_stamps(time, 1));
  resource.set_created(held ? held->created() : resource.updated());
  const auto record = std::make_shared<const stored::Resource>(std::move(resource));
  store(record);
  if (!held && kind != Kind::node) places_.at(record->parent()).children.insert(record->id());
  on_change_(record, false);
  return {held ? 200 : 201, "", record};
}

// A large family goes over many entries, so that takes get their turns between them.
Verdict Ledger::remove(const stored::Change& change, Stamp time) {
  const stored::Resource& named = change.remove();
  Record held = find(named.id());
  if (change.goes_on() && !leaving_.contains(named.id())) return {204};
  if (!leaving_.contains(named.id())) {
    if (Verdict found = look_up(kind_of(named), named.minor(), named.id()); found.status != 200) return found;
  }
  if (change.most() == 0 || size_of_family(held) <= change.most()) {
    drop(held, change.keeps_orders(), time);
    return {204};
  }
  auto marked = std::make_shared<stored::Resource>(*held);
  marked->set_leaving(true);
  store(marked);
  for (std::uint32_t dropped = 0; dropped < change.most(); ++dropped) {
    const Place* last = &places_.at(held->id());
    while (!last->children.empty()) last = &places_.at(*last->children.begin());
    drop(Record(contents_.records[last->slot]), change.keeps_orders(), time);
  }
  return {kStillLeaving};
}

std::size_t Ledger::size_of_family(const Record& head) const {
  const std::set<std::string>& children = places_.at(head->id()).children;
  std::size_t size = 1 + children.size();
  if (kind_of(*head) != Kind::node) return size;
  for (const std::string& device : children) size += places_.at(device).children.size();
  return size;
}

bool Ledger::is_leaving(Record record) const {
  if (leaving_.empty()) return false;
  while (record && !record->leaving())
    record = kind_of(*record) == Kind::node ? nullptr : find(record->parent());
  return record != nullptr;
}

void Ledger::drop(const Record& held, bool keeps_orders, Stamp time) {
  if (kind_of(*held) != Kind::node) places_.at(held->parent()).children.erase(held->id());
  const std::vector<Record> family = family_of(held);
  std::for_each(family.rbegin(), family.rend(), [this](const Record& record) { erase(record); });
  for (const Record& record : family) {
    if (!keeps_orders || kind_of(*record) != Kind::receiver) continue;
    stored::Resource receiver = *record;
    note_restart(*receiver.mutable_routing(), time);
    keep_departed(receiver);
  }
}

Verdict Ledger::subscribe(const stored::Subscription& subscription) {
  if (subscriptions_.all().contains(subscription.id())) return {200};
  if (!subscriptions_.has_room_for(subscription))
    return {503,
            "there is no room for another persistent subscription of yours; delete one, or do not persist"};
  subscriptions_.add(subscription);
  return {201};
}

std::vector<Record> Ledger::family_of(const Record& head) const {
  std::vector<Record> family{head};
  for (std::size_t i = 0; i < family.size(); ++i) {
    for (const std::string& child : places_.at(family[i]->id()).children) family.push_back(find(child));
  }
  return family;
}

// A device that has restarted registers its node first, and need not unregister.
void Ledger::note_node_restart(const Record& node, Stamp time) {
  for (const Record& record : family_of(node)) {
    if (minds_a_restart(record->routing(), time))
      change_routing(record->id(), [time](stored::Routing& routing) { note_restart(routing, time); });
  }
}

void Ledger::keep_departed(const stored::Resource& receiver) {
  auto kept = std::make_shared<stored::Resource>();
  kept->set_kind(static_cast<std::uint32_t>(Kind::receiver));
  kept->set_id(receiver.id());
  kept->set_label(receiver.label());
  kept->set_essence(receiver.essence());
  stored::Routing& routing = *kept->mutable_routing() = receiver.routing();
  if (routing.delivered().spare())
    routing.mutable_delivered()->set_spare(holds_spare(receiver, routing.delivered()));
  awaiting_orders_.erase(receiver.id());
  departed_.erase(receiver.id());
  if (!routing.waiting().empty()) awaiting_orders_.insert(receiver.id());
  if (!routing.waiting().empty() || !routing.alarm().empty() || routing.delivered().spare() ||
      routing.word() == stored::Routing::DOUBTED)
    departed_[receiver.id()] = std::move(kept);
}

std::vector<Record> Ledger::departed() const {
  std::vector<Record> receivers;
  receivers.reserve(departed_.size());
  for (const auto& [id, receiver] : departed_) receivers.push_back(receiver);
  return receivers;
}

Record Ledger::find_or_departed(const std::string& id) const {
  const auto gone = departed_.find(id);
  return gone == departed_.end() ? find(id) : gone->second;
}

Ledger Ledger::unwatched_copy() const {
  Ledger copy = *this;
  copy.on_change_ = [](const Record&, bool) {};
  return copy;
}

Ledger Ledger::orders_alone() const {
  Ledger left([](const Record&, bool) {}, limits_);
  for (const auto& [id, receiver] : departed_) left.keep_departed(*receiver);
  left.subscriptions_ = subscriptions_;
  left.contents_.former_labels = contents_.former_labels;
  for (const auto& [kind, label, id] : labels_) left.contents_.former_labels.insert(label_key(kind, label));
  for (const auto& [id, place] : places_) {
    if (contents_.records[place.slot]->has_routing()) left.keep_departed(*contents_.records[place.slot]);
  }
  return left;
}

void Ledger::describe(std::uint64_t description, Stamp time) {
  if (head().described() != 0 && head().description() == description) return;
  contents_.head.set_description(description);
  take_stamps(time - kOwnStamps, kOwnStamps);
  contents_.head.set_described(head().clock());
  contents_.switched = {};
  contents_.senders = {};
  auto& absences = *contents_.head.mutable_absences();
  absences.erase(
      std::remove_if(absences.begin(), absences.end(), [](const auto& each) { return !each.gone(); }),
      absences.end());
}

// A node that is back gets new stamps, or a client that pages through what is new would miss it.
void Ledger::note_absence(const stored::Absence& news, Stamp time) {
  const stored::Absence* known = find_absence(head(), news.node());
  if (news.gone() == (known != nullptr && known->gone())) return;
  auto& absences = *contents_.head.mutable_absences();
  absences.erase(std::remove_if(absences.begin(), absences.end(),
                                [&](const auto& each) { return each.node() == news.node(); }),
                 absences.end());
  stored::Absence& kept = *absences.Add() = news;
  kept.set_returned(news.gone() ? 0 : take_stamps(time - kOwnStamps, kOwnStamps));
}

bool Ledger::is_news(const stored::OwnSender& told) const {
  return sender_version(told.flow()) < told.version() ||
         picture_order(told.flow()) < order_of(told.picture());
}

// The sender and its flow each get a stamp only if they have changed.
void Ledger::note_sender(const stored::OwnSender& told, Stamp time) {
  if (!is_news(told)) return;
  const FlowId flow = told.flow();
  const stored::OwnSender& known = sender(flow) ? *sender(flow) : stored::OwnSender::default_instance();
  const Stamp stamp = take_stamps(time, 1);
  const bool activated = known.version() < told.version();
  stored::OwnSender next = activated ? told : known;
  next.set_flow(flow);
  if (activated) next.set_updated(stamp);
  if (order_of(known.picture()) < order_of(told.picture())) {
    (*next.mutable_picture() = told.picture()).set_updated(stamp);
  } else if (known.has_picture()) {
    *next.mutable_picture() = known.picture();
  }
  keep_sender(std::move(next));
}

void Ledger::keep_sender(stored::OwnSender sender) {
  const FlowId flow = sender.flow();
  if (flow >= kMaxFlows) throw registry::FormatError();
  while (contents_.senders.size() <= flow) contents_.senders.push_back(nullptr);
  contents_.senders.set(flow, std::make_shared<const stored::OwnSender>(std::move(sender)));
}

void Ledger::forget_description() { contents_.head.set_described(0); }

Stamp Ledger::note_switch(DestinationId destination, Stamp time) {
  while (contents_.switched.size() <= destination) contents_.switched.push_back(0);
  contents_.switched.set(destination, take_stamps(time, kMaxLevels));
  return contents_.switched[destination];
}

Stamp Ledger::take_stamps(Stamp time, Stamp count) {
  const Stamp first = std::max(head().clock() + 1, time);
  contents_.head.set_clock(first + count - 1);
  return first;
}

void Ledger::clear_alarm(const std::string& receiver) {
  change_routing(receiver, [gone = departed_.contains(receiver)](stored::Routing& routing) {
    routing.clear_alarm();
    if (routing.word() == stored::Routing::DOUBTED) routing.clear_word();
    if (gone && routing.has_delivered()) routing.mutable_delivered()->clear_spare();
  });
}

void Ledger::add_order(const stored::Order& order) {
  if (order.outlasts() && !find_or_departed(order.receiver())) {
    stored::Resource gone;
    gone.set_id(order.receiver());
    gone.set_label(order.name());
    *gone.mutable_routing()->add_waiting() = order;
    return keep_departed(gone);
  }
  change_routing(order.receiver(), [&](stored::Routing& routing) {
    auto& waiting = *routing.mutable_waiting();
    // On one frame the later take wins. Logs of 0.3.0 can repeat a receiver within one salvo.
    if (!waiting.empty() && waiting.rbegin()->salvo() == order.salvo()) waiting.RemoveLast();
    *waiting.Add() = order;
    std::stable_sort(waiting.begin(), waiting.end(),
                     [](const auto& a, const auto& b) { return a.time() < b.time(); });
    routing.clear_alarm();
  });
}

void Ledger::drop_orders(const std::function<bool(const stored::Order&)>& unwanted) {
  for (const std::string& receiver : std::set(awaiting_orders_)) {
    change_routing(receiver, [&](stored::Routing& routing) {
      auto& waiting = *routing.mutable_waiting();
      waiting.erase(std::remove_if(waiting.begin(), waiting.end(), unwanted), waiting.end());
    });
  }
}

void Ledger::withdraw_orders(SalvoKey salvo) {
  std::vector<Record> receivers = departed();
  for (std::size_t slot = 0; slot < contents_.records.size(); ++slot) {
    if (const Record& record = contents_.records[slot]; record && record->has_routing())
      receivers.push_back(record);
  }
  for (const Record& receiver : receivers) {
    if (has_order_of(receiver->routing(), salvo))
      change_routing(receiver->id(), [salvo](stored::Routing& routing) { withdraw(routing, salvo); });
  }
}

void Ledger::deliver(const stored::Delivery& delivery) {
  change_receiver(delivery.receiver(),
                  [&](stored::Resource& receiver) { note_delivery(receiver, delivery); });
}

void Ledger::change_routing(const std::string& receiver,
                            const std::function<void(stored::Routing&)>& change) {
  change_receiver(receiver, [&](stored::Resource& changed) { change(*changed.mutable_routing()); });
}

// Queries do not show routing, so this takes no stamp.
void Ledger::change_receiver(const std::string& id, const std::function<void(stored::Resource&)>& change) {
  const Record held = find_or_departed(id);
  if (!held) return;
  auto changed = std::make_shared<stored::Resource>(*held);
  change(*changed);
  departed_.contains(id) ? keep_departed(*changed) : store(changed);
}

Record Ledger::find(const std::string& id) const {
  const auto place = places_.find(id);
  return place == places_.end() ? nullptr : contents_.records[place->second.slot];
}

Verdict Ledger::look_up(Kind kind, Minor minor, const std::string& id) const {
  const Record held = find(id);
  if (!held || kind_of(*held) != kind || is_leaving(held))
    return {404, fmt::format("no such {} is registered", singular(kind))};
  return held->minor() == minor ? Verdict{200, "", held} : other_version(held);
}

Record Ledger::node_of(Record record) const {
  while (record && kind_of(*record) != Kind::node) record = find(record->parent());
  return record;
}

bool Ledger::trespasses(const std::string& device, const std::string& id) const {
  const Record node = device.empty() ? nullptr : node_of(find(id));
  return node && !node->owner().empty() && node->owner() != device;
}

bool Ledger::trespasses(const stored::Change& change) const {
  const stored::Resource& named = change.has_put() ? change.put() : change.remove();
  return trespasses(change.device(), named.id()) || trespasses(change.device(), named.parent());
}

Record Ledger::named(Kind kind, const std::string& name) const {
  if (Record record = find(name); record && kind_of(*record) == kind) return record;
  if (name.empty()) return nullptr;
  if (is_borne(kind, name)) return only_with(labels_, kind, name);
  const Record alike = only_with(folded_labels_, kind, fold_name(name));
  return alike && !is_anothers(contents_.former_labels, kind, name, alike->id()) ? alike : nullptr;
}

bool Ledger::knows_label(Kind kind, const std::string& label) const {
  return is_borne(kind, label) || contents_.former_labels.contains(label_key(kind, label));
}

bool Ledger::is_borne(Kind kind, const std::string& label) const {
  const auto first = labels_.lower_bound({kind, label, ""});
  return first != labels_.end() && get<0>(*first) == kind && get<1>(*first) == label;
}

Record Ledger::only_with(const Labels& labels, Kind kind, const std::string& label) const {
  const auto bears = [&](auto at) {
    return at != labels.end() && get<0>(*at) == kind && get<1>(*at) == label;
  };
  const auto first = labels.lower_bound({kind, label, ""});
  return bears(first) && !bears(std::next(first)) ? find(get<2>(*first)) : nullptr;
}

bool Ledger::borrows(const std::string& sender, Stamp now) const {
  const auto wants = [&](const stored::Resource& receiver) {
    const stored::Routing& routing = receiver.routing();
    const auto holds = [&](const stored::Order& order) {
      return order.sender() == sender && holds_spare(receiver, order);
    };
    return receiver.peer() == sender || holds(routing.delivered()) ||
           (routing.delivered().time() > now && holds(routing.before())) ||
           std::ranges::count(routing.waiting(), sender, &stored::Order::sender) != 0;
  };
  for (auto at = listeners_.lower_bound({sender, ""}); at != listeners_.end() && at->first == sender; ++at) {
    if (wants(*find(at->second))) return true;
  }
  return std::ranges::any_of(departed_, [&](const auto& each) { return wants(*each.second); });
}

void Ledger::store(const Record& record) {
  const auto [place, fresh] = places_.try_emplace(record->id());
  std::size_t& slot = place->second.slot;
  if (!fresh) {
    tally(*contents_.records[slot], false);
  } else if (gaps_.empty()) {
    slot = contents_.records.size();
    contents_.records.push_back(nullptr);
  } else {
    slot = gaps_.back();
    gaps_.pop_back();
  }
  contents_.records.set(slot, record);
  tally(*record, true);
}

void Ledger::erase(const Record& record) {
  gaps_.push_back(places_.extract(record->id()).mapped().slot);
  contents_.records.set(gaps_.back(), nullptr);
  tally(*record, false);
  on_change_(record, true);
}

void Ledger::tally(const stored::Resource& resource, bool held) {
  bytes_ = held ? bytes_ + resource.json().size() : bytes_ - resource.json().size();
  if (resource.leaving()) held ? void(leaving_.insert(resource.id())) : void(leaving_.erase(resource.id()));
  const Kind kind = kind_of(resource);
  if (kind != Kind::sender && kind != Kind::receiver) return;
  const auto note = [held](auto& index, const auto&... key) {
    typename std::remove_reference_t<decltype(index)>::key_type entry(key...);
    held ? void(index.insert(std::move(entry))) : void(index.erase(entry));
  };
  note(labels_, kind, resource.label(), resource.id());
  note(folded_labels_, kind, fold_name(resource.label()), resource.id());
  FormerLabels& former = contents_.former_labels;
  for (const std::uint64_t key :
       {label_key(kind, resource.label()), label_key(kind, resource.label(), resource.id())}) {
    if (!held && former.size() >= 2 * limits_.resources) former.erase_least();
    held ? former.erase(key) : former.insert(key);
  }
  // Only its last bearer answers to a former label.
  const std::string folded = fold_name(resource.label());
  if (Record other = held ? nullptr : only_with(folded_labels_, kind, folded);
      other && other->id() != resource.id())
    former.erase(label_key(kind, resource.label(), other->id()));
  if (kind != Kind::receiver) return;
  const stored::Routing& routing = resource.routing();
  for (const std::string* sender :
       {&resource.peer(), &routing.delivered().sender(), &routing.before().sender()}) {
    if (!sender->empty()) note(listeners_, *sender, resource.id());
  }
  for (const stored::Order& order : routing.waiting()) note(listeners_, order.sender(), resource.id());
  if (!routing.waiting().empty()) note(awaiting_orders_, resource.id());
}

}  // namespace fabric::nmos
