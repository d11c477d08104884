#include "web/nmos_registry/receiver_rows.h"

namespace fabric::nmos {
namespace {

constexpr const char* kUnnamed = "(unknown)";

// The last take that counts. A scheduled one does so from its frame.
const stored::Order& wanted_order(const stored::Routing& routing, PlantTime now) {
  const auto counts = [now](const stored::Order& order) {
    return (!order.scheduled() && !is_of_an_earlier_release(order)) || time_of(order) <= now;
  };
  const stored::Order* wanted = counts(routing.delivered()) ? &routing.delivered() : &routing.before();
  for (const stored::Order& order : routing.waiting()) {
    if (counts(order) && order.time() >= wanted->time()) wanted = &order;
  }
  return *wanted;
}

class Listing {
 public:
  Listing(const OwnNames& names, const Ledger::Contents& contents, PlantTime now)
      : names_(names), former_labels_(contents.former_labels), now_(now) {
    for (std::size_t i = 0; i < contents.records.size(); ++i) {
      const Record& record = contents.records[i];
      if (!record) continue;
      by_id_[record->id()] = &record;
      const Kind kind = kind_of(*record);
      if (kind == Kind::sender || kind == Kind::receiver) ++labels_[{kind, record->label()}];
      if (kind == Kind::receiver && record->rtp() && record->essence() != "mux")
        receivers_.push_back(record.get());
    }
    std::ranges::sort(receivers_, {}, &stored::Resource::created);
  }

  std::vector<ThirdParty> rows(std::span<const Record> departed) {
    std::vector<ThirdParty> all;
    all.reserve(receivers_.size() + departed.size());
    for (const stored::Resource* receiver : receivers_) all.push_back(registered_row(*receiver));
    for (const Record& receiver : departed) ++labels_[{Kind::receiver, receiver->label()}];
    for (const Record& receiver : departed) all.push_back(departed_row(*receiver));
    const auto test = label_test();
    for (ThirdParty& row : all) row.is_anothers = test;
    return all;
  }

 private:
  std::shared_ptr<const ThirdParty::IsAnothers> label_test() const {
    std::set<std::string> shared;
    for (const auto& [label, bearers] : labels_) {
      if (label.first == Kind::receiver && bearers > 1) shared.emplace(label.second);
    }
    return std::make_shared<const ThirdParty::IsAnothers>(
        [former = former_labels_, shared = std::move(shared)](const std::string& name,
                                                              const std::string& id) {
          return shared.contains(name) || is_anothers(former, Kind::receiver, name, id);
        });
  }

  std::string alarm_of(const stored::Routing& routing) const {
    const stored::Order& last = routing.delivered();
    if (!routing.alarm().empty() || routing.word() != stored::Routing::DOUBTED ||
        now_ < time_of(last) + kGiveUp)
      return routing.alarm();
    return "its device never said that it cut, and may have lost its last take";
  }

  Record find(const std::string& id) const {
    const auto found = by_id_.find(id);
    return found == by_id_.end() ? nullptr : *found->second;
  }

  // Its label, unless a request with that would mean something else.
  const std::string& name_of(const stored::Resource& port, bool is_the_plants) const {
    const std::string& label = port.label();
    const bool clear = !label.empty() && !is_the_plants && labels_.at({kind_of(port), label}) == 1;
    return clear && !find(label) ? label : port.id();
  }

  std::string source_name(const std::string& sender_id, const std::string& essence) const {
    if (const FlowId flow = names_.flow_of_sender(sender_id); flow != kNoFlow)
      return names_.name_of(flow, essence);
    const Record sender = find(sender_id);
    if (!sender || kind_of(*sender) != Kind::sender) return sender_id;
    return name_of(*sender, names_.flow_in_any_case(sender->label(), essence).has_value());
  }

  ThirdParty row_of(const stored::Resource& receiver) const {
    const stored::Routing& routing = receiver.routing();
    ThirdParty row{.name = name_of(receiver, names_.is_destination(receiver.label())),
                   .id = receiver.id(),
                   .level = receiver.essence(),
                   .wanted = wanted_order(routing, now_).source(),
                   .alarm = alarm_of(routing)};
    row.failed = !row.alarm.empty();
    for (const stored::Order& order : routing.waiting())
      row.awaited.push_back(flow_of(names_, order, receiver.essence()));
    if (time_of(routing.delivered()) > now_)
      row.awaited.push_back(flow_of(names_, routing.delivered(), receiver.essence()));
    return row;
  }

  ThirdParty registered_row(const stored::Resource& receiver) const {
    ThirdParty row = row_of(receiver);
    row.node = find(find(receiver.parent())->parent())->label();
    const stored::Order& wanted = wanted_order(receiver.routing(), now_);
    const bool unnamed = plays_an_unnamed_sender(receiver);
    if (unnamed) {
      row.active = kUnnamed;
    } else {
      row.active =
          receiver.peer() == wanted.sender() ? wanted.source() : source_name(receiver.peer(), row.level);
    }

    const bool by_its_word = wanted.salvo() == 0 || has_spoken_since(receiver, wanted);
    const std::string& sender = by_its_word ? receiver.peer() : wanted.sender();
    row.flow = names_.flow_of_sender(sender);
    if (!(by_its_word && unnamed) &&
        can_take(names_, std::bind_front(&Listing::find, this), receiver, sender))
      row.put_back = source_name(sender, row.level);
    return row;
  }

  ThirdParty departed_row(const stored::Resource& receiver) const {
    ThirdParty row = row_of(receiver);
    const stored::Routing& routing = receiver.routing();
    row.flow = flow_of(names_, wanted_order(routing, now_), receiver.essence());
    row.alarm.append(row.failed ? "; " : "").append("it is no longer registered");
    if (routing.alarm() == kDeparted) row.alarm = kDeparted;
    if (!routing.waiting().empty()) row.alarm += ", and has a take waiting";
    if (routing.delivered().spare())
      row.alarm += ", and \"" + routing.delivered().source() + "\" is kept for it";
    return row;
  }

  const OwnNames& names_;
  const FormerLabels& former_labels_;
  const PlantTime now_;
  std::unordered_map<std::string_view, const Record*> by_id_;
  std::map<std::pair<Kind, std::string_view>, int> labels_;
  std::vector<const stored::Resource*> receivers_;
};

}  // namespace

std::vector<ThirdParty> list_receivers(const OwnNames& names, const Ledger::Contents& contents,
                                       std::span<const Record> departed, PlantTime now) {
  return Listing(names, contents, now).rows(departed);
}

}  // namespace fabric::nmos
