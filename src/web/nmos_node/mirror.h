// The web side's copy of what the node's senders and receivers are doing. It lives on the web thread.
#pragma once

#include <boost/json/object.hpp>
#include <deque>
#include <unordered_map>

#include "plant/networks.h"
#include "web/nmos_node/groups.h"
#include "web/nmos_node/keys.h"
#include "web/nmos_node/panel.h"

namespace fabric::nmos_node {

// An activation that the log holds.
struct Record {
  SalvoKey salvo = 0;
  PlantTime time;
  pb::Connection connection;
  PlantTime version = {};  // a sender's, once this holds

  std::string salvo_id() const;
};

// A sender or a receiver.
struct End {
  nmos::Kind kind = nmos::Kind::sender;
  std::string id;
  std::string key;
  nmos::ReceiverRef receiver;
  FlowId flow = kNoFlow;  // a sender's own, or the one that a receiver plays
  Format format;
  nmos::SparePicture picture = {};  // of a sender's flow
  std::vector<Plane> planes = {};   // of its legs
  bool removed = false;             // it stays, for whatever is still on its way

  std::vector<Record> records;
  Record active;  // made up, with no salvo, for a state that IS-05 did not ask for
  std::optional<Record> pending;
  std::string doubted;  // the salvo of a scheduled activation that got no verdict, and may yet be on record
  bool doubted_is_map = false;
  PlantTime version;

  LateStarts late_starts;  // of a sender's records, in this run of the node or an earlier one

  std::optional<boost::json::object> staged;  // once it has been patched
  SalvoKey staged_salvo = 0;                  // which activated it, unless it was patched since
  std::set<std::size_t> unstated;  // a sender's legs whose address and port no such patch has stated
  // While they are only staged: that salvo and the last activation, as of the node's copy of them.
  std::optional<std::pair<SalvoKey, std::string>> copied;
  bool busy = false;                    // an activation or a cancel is on its way
  std::optional<pb::Connection> asked;  // a sender's, while that activation is

  bool is_sender() const { return kind == nmos::Kind::sender; }
  // Then the log does not keep them: those of a scheduled activation stay staged if that is cancelled.
  bool is_only_staged() const { return staged && (staged_salvo == 0 || staged_salvo != active.salvo); }
  // Its salvo's id, which a restore keeps. One that is scheduled does not count yet.
  std::string last_activation() const {
    const auto last = std::find_if(records.rbegin(), records.rend(), [&](const Record& each) {
      return !pending || each.salvo != pending->salvo;
    });
    return last == records.rend() ? "" : last->connection.salvo();
  }
  const Record* scheduled_map() const;  // what is pending, if IS-08 has scheduled it
  bool has_record(SalvoKey salvo) const { return std::ranges::count(records, salvo, &Record::salvo) != 0; }
};

class Mirror {
 public:
  Mirror(nmos::Resources resources, ProcessId self);
  Mirror(const Mirror&) = delete;

  // Returns the resources that are gone, children first.
  std::vector<std::pair<nmos::Kind, std::string>> take_edition(nmos::Resources resources);

  // Returns the ends whose active state or picture has changed.
  std::vector<const End*> apply(const Update& update);

  void note_late_starts(End& sender, const LateStarts& starts);

  const Plant& plant() const { return resources_.plant(); }
  const nmos::Resources& resources() const { return resources_; }
  ProcessId self() const { return self_; }
  const Process& node() const { return plant().processes[self_]; }
  std::string address_in(Plane plane) const { return interface_in(node(), plane).address; }
  bool current() const { return current_; }
  Era era() const { return era_; }
  std::uint16_t source_port() const { return source_port_; }

  std::deque<End>& ends() { return ends_; }
  End& find(nmos::Kind kind, const std::string& id) const;  // throws BadRequest
  End* find(const std::string& id) const;
  std::vector<End*> receivers_of(DestinationId destination) const;

  // The flow behind any sender of the plant, or kNoFlow.
  FlowId flow_of(const std::string& sender_id);

  // What a destination plays, with its channels, and with any take of that salvo laid over it.
  Route route_of(DestinationId destination, SalvoKey after = 0) const;

  // The flow, with the channels that the receiver's route names if it plays that flow now.
  FlowId as_routed(nmos::ReceiverRef receiver, FlowId flow) const;

  // What a spare input is bound to, and what has a use for it.
  const pb::Connection& input(FlowId spare) const;
  bool was_released(FlowId spare) const { return inputs_.contains(spare) && !input(spare).enabled(); }
  const std::vector<FlowId>& lent() const { return lent_; }
  bool is_lent(FlowId spare) const { return std::ranges::count(lent_, spare) != 0; }
  bool is_busy(FlowId spare) const { return std::ranges::count(busy_, spare) != 0; }
  bool plays(FlowId flow) const;
  bool plays_only_apart(FlowId flow, FlowId other, DestinationId but) const;
  FlowId first_spare(nmos::ReceiverRef before) const;  // that an earlier level plays, if any
  bool awaits(FlowId flow) const;
  bool is_kept_elsewhere(FlowId spare) const;  // played or awaited, and not only by receivers that are `busy`
  bool awaits_with(FlowId flow, FlowId other, DestinationId own) const;  // beside that one, or at `own`
  Nanos delay(FlowId flow) const { return audio_delay(plant(), flow, of_sources_); }

  // Whether the spare's picture will be of that colour whatever is cancelled, once it has the stream `input`.
  bool stays_coloured(FlowId spare, const pb::Connection& input, const Colorimetry& colour) const;

  // What "auto" stands for on a leg.
  pb::Connection::Leg usual_leg(const End& end, std::size_t leg) const;
  pb::Connection usual_connection(const End& end, FlowId flow) const;  // of one that IS-05 has not connected

  // The leg's port, or a later one if something else of the plant uses that at the leg's address.
  std::uint32_t free_port(const End& sender, pb::Connection::Leg leg) const;

  // A sender's ports count as kept from when it asks for them, until its activation has an answer.
  void reserve_ports(End& sender, const pb::Connection& connection);
  void release_ports(const std::vector<End*>& senders);

  // IS-04.
  PlantTime last_audio_cut() const { return last_audio_cut_; }  // which gives the device's version
  boost::json::object resource(const End& end) const;
  void each_resource(nmos::Kind kind, const std::function<void(boost::json::object)>& use) const;

 private:
  bool is_port_taken(const End& sender, const pb::Connection::Leg& leg) const;
  bool feeds_an_input(const pb::Connection::Leg& leg) const;
  void add_ends(std::size_t known_flows, std::size_t known_destinations);
  void add(End end);
  std::vector<Plane> planes_of(const End& end) const;
  void fit_legs(const End& end, pb::Connection& connection) const;
  void touch_receivers_of(FlowId flow, std::set<End*>& touched);
  void take_setting(const std::string& key, const SettingPtr& setting, std::set<End*>& touched);
  End* take_picture(const std::string& key);
  void note_kept_groups();
  void note_cut(const DestinationView& view);
  bool judge(End& end, PlantTime now);
  void date_activation(End& receiver, const Record* latest, const DestinationView& view) const;
  Record made_up(const End& end) const { return {.connection = usual_connection(end, end.flow)}; }

  nmos::Resources resources_;
  ProcessId self_;
  PlantTime now_;  // of the last update
  PlantTime last_audio_cut_;
  std::uint16_t source_port_ = 0;
  bool current_ = false;
  bool locked_ = false;
  Era era_;
  std::deque<End> ends_;
  std::unordered_map<std::string, End*> by_id_;
  std::unordered_map<std::string, End*> by_key_;
  std::multimap<DestinationId, End*> by_destination_;
  std::map<DestinationId, DestinationView> views_;
  std::map<std::string, FlowId> input_keys_;
  std::map<FlowId, pb::Connection> inputs_;
  mutable std::optional<std::set<std::pair<std::string, std::uint32_t>>> plant_ports_;  // found when needed
  SettingsByKey of_sources_;  // delays, inputs and colours
  std::vector<FlowId> lent_;
  std::vector<FlowId> busy_;
  Leaders leaders_;
  Agent::Groups others_groups_;
  KeptGroups kept_groups_;
  std::unordered_map<std::string, FlowId> senders_;
};

}  // namespace fabric::nmos_node
