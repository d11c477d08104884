// The part that runs on the machine's thread: it makes the edges follow the node's settings, and tells the
// web side what changes. It does nothing until the node has a setting or a subscriber.
#pragma once

#include <set>

#include "node/agent/agent.h"
#include "node/core/capture.h"
#include "node/edge/audio_delay.h"
#include "node/edge/edges.h"
#include "routing/requests.h"
#include "web/nmos_node/admission_copy.h"
#include "web/nmos_node/delay_copy.h"
#include "web/nmos_node/pairing.h"

namespace fabric::nmos_node {

struct TakeView {
  SalvoKey key = 0;
  Flows flows;  // with the channels that it names
  PlantTime due;
  bool fired = false;
};

struct DestinationView {
  DestinationId id = 0;
  Route active;
  PlantTime cut;  // of the last take that has fired
  LevelCuts level_cuts;
  std::vector<TakeView> takes;
  Flows put_back;  // what it is to be put back on, with kKeepFlow where it plays what it should
  Route routed;    // `active`, with the channels that it names
};

// When a sender's activations began, of those that came after their frames. By the ids of their salvos.
using LateStarts = std::map<std::string, PlantTime>;

// What changed in one wake-up. The first has everything.
struct Update {
  PlantTime now;
  std::uint16_t source_port = 0;
  bool current = false;  // the node has the time, and its stored settings and routes; this stays true
  std::vector<DestinationView> destinations;
  SettingsByKey settings;                         // null where one is gone
  std::map<std::string, LateStarts> late_starts;  // by the keys of those
  std::vector<FlowId> lent;                       // always all of them
  std::vector<FlowId> busy;                       // likewise
  edge::Inputs::Strangers strangers;              // likewise
  Agent::Groups others_groups;                    // likewise
  Leaders leaders;                                // likewise
  std::shared_ptr<const Plant> plant;             // as keep_alive gives it
  bool locked = false;                            // the node has the time; this stays true
  Era era;                                        // of its settings and routes
  std::shared_ptr<const edge::PortSenders> port_senders;
};

// A salvo as the web side asks for it, which knows no time.
struct Order {
  struct Probe {
    std::size_t route = 0;
    edge::Binding binding;
  };
  // A spare that was playing its stream when the salvo was made, so that a route to it allows no time to
  // join.
  struct Running {
    std::size_t route = 0;
    FlowId spare = kNoFlow;
    Nanos lead;  // what it would need otherwise
  };

  SalvoRequest request;
  std::optional<PlantTime> at;  // the first frame that starts then or later, and that can be made
  std::optional<Nanos> after;   // the frame in which this time runs out, if that is later
  bool immediate = false;  // so that frame is only the earliest, and it follows the takes at once before it
  std::vector<Probe> probes;      // a route is refused if its ports cannot be had
  std::vector<EdgePort> rejoins;  // groups that run already: a switch may have lost them
  std::vector<Running> running;
};

class Panel final : private AgentWatcher {
 public:
  Panel(const Plant& plant, ProcessId self, Io& io, const Clock& clock, Agent& agent, Edges& edges,
        Capture& capture);

  void take_edition(const Plant& plant, ProcessId self);  // after the agent, the capture and the edges

  // All before the first poll.
  void keep_delays_in(NodeFile file);
  void keep_admissions_in(NodeFile file);
  void keep_staged_in(NodeFile file) { staged_copy_.emplace(io_, std::move(file), "staged values"); }

  void poll(LocalTime now);
  void count(const CounterSink& sink) const { sink("edge_binds_failed", binds_failed_); }

  std::function<void()> on_sender_added;  // a source that takes a registered sender, which needs a subscriber
  void subscribe(std::function<void(Update)> publish);

  void submit(LocalTime now, Order order, const SalvoCallback& done);
  const routing::Requests& requests() const { return requests_; }  // for any thread
  void note_verdict(FlowId flow, const edge::Identity& sender, edge::PortVerdict verdict);
  void keep_staged(std::string text, const KeptFile::Done& done);

 private:
  enum class Use : std::uint8_t { sender, input, colour, delay };

  struct Stream {
    edge::Binding binding;
    StreamTag tag = kUntagged;
    std::string sender_id;
    bool doubted = false;  // see pb::Setting::Value
  };
  struct Spare {
    Stream stored;
    PlantTime begins;  // of that: see pb::Setting::Value
    Stream captured;
  };
  // A take that this node has asked for, and that is not yet on its destination's timeline.
  struct Asked {
    SalvoKey salvo = 0;
    DestinationId destination = 0;
    PlantTime until;
  };

  void on_setting(const std::string& key) override { changed_settings_.insert(key); }
  void on_takes(DestinationId destination) override;
  void on_loans() override;

  void apply(const std::string& key, PlantTime now);
  void set_sender(FlowId flow, const pb::Setting& setting, PlantTime now);
  PlantTime start_of(const std::string& key, const pb::Setting::Value& value, const std::string& salvo,
                     PlantTime now);
  void note_coming(const pb::Setting& setting, PlantTime now);
  void set_delay(FlowId flow, const pb::Setting& setting);
  void bind_spares(PlantTime now);
  void keep_spares_in_step(PlantTime now);
  void bind(FlowId flow, Spare& spare, PlantTime now);
  void keep_running(PlantTime now, Order& order);
  void review_asked(PlantTime now);
  bool is_wanted(FlowId flow) const;
  SettingPtr setting(const std::string& key) const;
  void copy_delays();
  void copy_admissions();
  void publish(PlantTime now);

  const Plant* plant_;
  const Process* node_;
  Io& io_;
  const Clock& clock_;
  Agent& agent_;
  Edges& edges_;
  Capture& capture_;
  const routing::Requests requests_{io_, agent_};

  std::multimap<std::string, std::pair<Use, FlowId>> uses_;  // by key
  std::map<FlowId, edge::AudioDelay> delays_;
  std::optional<DelayCopy> delay_copy_;
  SettingsByKey stand_ins_;  // from that, until the node is informed
  bool copy_due_ = false;
  std::map<FlowId, Spare> spares_;
  std::multimap<FlowId, Asked> asked_;  // by the running spare that it counts on
  std::optional<AdmissionCopy> admission_copy_;
  std::shared_ptr<const edge::PortSenders> port_senders_;  // as last published
  std::optional<KeptFile> staged_copy_;
  SettingsByKey followed_;                         // senders' settings, as last applied
  std::map<std::string, LateStarts> late_starts_;  // by the keys of those
  Leaders leaders_;
  PlantTime next_binding_ = PlantTime::max();
  std::uint64_t binds_failed_ = 0;

  std::function<void(Update)> publish_;
  bool publish_due_ = false;
  bool current_ = false;
  bool locked_ = false;
  Era era_;
  std::uint16_t source_port_ = 0;
  std::set<std::string> changed_settings_;
  std::set<DestinationId> changed_destinations_;
  std::multimap<PlantTime, std::string> coming_;  // senders' and colours' settings that are not yet in force
};

}  // namespace fabric::nmos_node
