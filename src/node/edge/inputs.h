// A node's foreign streams, and the sockets that they come in on.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "base/io/counters.h"
#include "base/io/io.h"
#include "node/edge/foreign_source.h"
#include "node/edge/port_senders.h"

namespace fabric::pb {
class HandOverState;
}

namespace fabric::edge {

class Inputs {
 public:
  // Opens the ports that the plant file names. In a first edition it throws if one cannot be had.
  Inputs(const Plant& plant, ProcessId self, Io& io);

  // An added flow whose port cannot be had is absent until it can, since the node has others to go on with. A
  // flow whose address, payload type or input buffer has changed starts again.
  void take_edition(const Plant& plant, ProcessId self);

  // Null unless the flow is a foreign stream on this node.
  ForeignStream* find(FlowId flow);

  InputTrouble trouble(PlantTime now, FlowId flow) const;

  // Gives a flow other legs, or none. Throws if a port cannot be had, and the flow then has none.
  void bind(FlowId flow, const Binding& binding);

  // Keeps a spare in step with `leader`, which follows no other, instead of with the rest of its source. It
  // is alone if that is itself, or is timed differently.
  // For the last two, see ForeignSource::shield.
  void pair(FlowId flow, FlowId leader, bool shielded, bool leader_too = false);
  std::map<FlowId, FlowId> leaders() const;  // as last given here, or to the process before

  // Senders that wait for a look-up: see SenderCheck. The second is true once for each piece of news.
  using Strangers = std::vector<std::pair<FlowId, Identity>>;
  Strangers strangers() const;
  bool take_news_of_strangers() { return std::exchange(has_new_stranger_, false); }
  void note_verdict(FlowId flow, const Identity& sender, PortVerdict verdict);
  // Which device the senders that it admits are taken for. See SenderCheck for `doubted`.
  void set_stream(FlowId flow, StreamTag stream, bool doubted);
  Admissions admissions(FlowId flow) const;
  void recall(FlowId flow, Admissions admissions);

  // The id of a spare's sender, or nothing. With one, it hears neither the plant's own senders, nor what has
  // played on its unicast port under another id, or under none.
  void name_sender(FlowId flow, const std::string& id);
  const PortSenders& port_senders() const { return port_senders_; }  // a change counts as news of strangers
  void recall(PortSenders senders) { port_senders_ = std::move(senders); }

  // Throws as bind would, and changes nothing.
  void probe(const Binding& binding);

  void on_packet(PlantTime arrived, EdgeSocket socket, Bytes packet, EdgePeer from);

  // To be called before each capture. Audio that has samples in hand is left in its socket until they run
  // out, so that one call reads many packets. It is read in time for any packet that came in time.
  void read_due(PlantTime now);

  void count(const CounterSink& sink) const;
  void count_flows(const EachCounterSink& sink) const;

  // For a hand-over. The second returns a flow that did not yet have the old process's place, if any.
  void write_hand_over(PlantTime now, pb::HandOverState& out) const;
  std::optional<FlowId> inherit(PlantTime now, const pb::HandOverState& old);

 private:
  struct Pairing {
    FlowId leader = kNoFlow;
    bool shielded = false;
    bool leader_too = false;
  };
  // The sender that one of a spare's legs follows.
  struct Followed {
    std::optional<PortSender> sender;
    PlantTime since;
    bool is_on_record = false;
  };
  struct Foreign {
    ForeignSource* source = nullptr;
    std::unique_ptr<ForeignStream> stream;
    Binding binding;
    std::vector<EdgeSocket> sockets;  // of its legs
    bool left = false;
    std::uint64_t sender_id = 0;  // its digest, if it has one
    std::array<Followed, kMaxLegs> followed;
    std::optional<PortSender> stand_in;  // it was taken for a restart of a sender that has since come back
    std::optional<Pairing> pairing;      // as it was asked for, if only with itself
  };
  struct Listener {
    Foreign* foreign = nullptr;
    std::uint8_t leg = 0;
    bool rtcp = false;
    Hosts senders;

    bool hears(EdgePeer from) const;
  };

  void add(const Plant& plant, FlowId id);
  void add_or_await(const Plant& plant, FlowId id);
  void open_awaited();
  void open(Foreign& foreign, const Flow& flow, const Binding& binding);
  EdgeSocket listen(const EdgePort& port, const Listener& listener);
  void unbind(Foreign& foreign);
  void leave(Foreign& foreign, bool left);
  void find_patient();
  void note_own_senders(const Plant& plant, ProcessId self);
  bool is_plants_own(Bytes packet, EdgePeer from) const;
  bool is_its_sender(PlantTime now, EdgeSocket socket, const Listener& listener, Bytes packet, EdgePeer from);
  bool is_known_as_own(const Listener& listener, const PortSender& sender, PlayedAs played);
  bool may_be_new_sender(EdgeSocket socket, const Listener& listener, const PortSender& sender) const;
  void record_senders(PlantTime now, Foreign& foreign);
  void review_cohorts(PlantTime now, const Foreign& heard);

  Io& io_;
  std::map<FlowId, Counts> counts_;  // of removed flows too, so that no total falls
  std::map<SourceId, ForeignSource> sources_;
  std::map<FlowId, ForeignSource> pairings_;  // by the spare that leads
  std::map<FlowId, Foreign> flows_;
  std::map<EdgePort, EdgeSocket> sockets_;  // streams with different payload types may share one
  boost::container::flat_multimap<EdgeSocket, Listener> listeners_;
  std::vector<Foreign*> patient_;                       // audio that shares no socket
  std::map<FlowId, std::pair<Flow, Binding>> awaited_;  // until their ports are free
  std::vector<std::uint32_t> own_ssrcs_;                // sorted
  Hosts own_hosts_;
  PortSenders port_senders_;
  PlantTime tried_at_;
  PlantTime cohorts_reviewed_;
  bool rebound_ = false;
  bool has_new_stranger_ = false;
  std::int64_t starts_ = 0;
};

}  // namespace fabric::edge
