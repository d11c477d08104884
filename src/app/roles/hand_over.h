// A node hands over to another process on its host, with no frame lost (journal/hand-over.md).
//
// The old process copies all that it is given to the successor, which runs the same node on it, unheard. Once
// that plays as well, the old one stops between two wake-ups and offers the baton, with its state. If the
// baton is not taken at once, the old one plays on.
#pragma once

#include "app/roles/node_role.h"
#include "app/roles/relay.h"
#include "control/hand_over_state.pb.h"

namespace fabric {

// What a runtime does for either side.
struct HandOverHooks {
  // Off air, a process sends nothing and reads no socket. One that has never been on air writes to no ring.
  std::function<void(bool)> set_on_air;

  std::function<void(std::function<void()>)> hand_off = [](const auto& job) { job(); };  // as in Io

  // The runtime's own state. The second returns why it cannot be used, or nothing.
  std::function<std::string()> write_hand_over = [] { return std::string(); };
  std::function<std::string(const std::string&)> inherit = [](const std::string&) { return std::string(); };

  // Each process numbers its sockets for plain RTP in its own way. These names are the same in both.
  std::function<std::uint64_t(EdgeSocket)> name_of = [](EdgeSocket socket) { return socket; };
  std::function<std::optional<EdgeSocket>(std::uint64_t)> socket_named = [](std::uint64_t name) {
    return static_cast<EdgeSocket>(name);
  };

  // One of these is called, once. The frame is the one being captured, at the house rate.
  std::function<void(FrameNumber)> on_passed;
  std::function<void(const std::string& cause)> on_failed;

  // After either, once the runtime need not drive this any longer.
  std::function<void()> on_done;
};

// Each side stands between the runtime and its node, and by default passes everything on.
class NodeFront : public Machine {
 public:
  void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) override {
    node_.on_trunk(now, port, datagrams, hold);
  }
  void pass_on() override { node_.pass_on(); }
  void on_clock(LocalTime now, PortId port, Bytes message, LocalTime arrived) override {
    node_.on_clock(now, port, message, arrived);
  }
  void on_clock_sent(PortId port, std::uint32_t token, LocalTime left) override {
    node_.on_clock_sent(port, token, left);
  }
  void on_control(LocalTime now, ProcessId from, std::string_view message) override {
    node_.on_control(now, from, message);
  }
  Detour* detour() override { return node_.detour(); }
  void on_edge(LocalTime arrived, EdgeSocket socket, Bytes packet, EdgePeer from) override {
    node_.on_edge(arrived, socket, packet, from);
  }
  void on_signal_fault(FlowId flow, bool present) override { node_.on_signal_fault(flow, present); }
  void on_clock_rank_fault(LocalTime now, std::uint8_t priority, bool insist) override {
    node_.on_clock_rank_fault(now, priority, insist);
  }

 protected:
  NodeFront(NodeRole& node, Relay relay, HandOverHooks hooks)
      : node_(node), relay_(relay), hooks_(std::move(hooks)) {}

  FrameNumber frame_now(LocalTime now) const {
    return frame_at(node_.clock().plant_time(now), node_.plant().house_rate);
  }

  NodeRole& node_;
  Relay relay_;
  HandOverHooks hooks_;
  pb::HandOverState handed_;
};

class Predecessor final : public NodeFront {
 public:
  Predecessor(NodeRole& node, Relay relay, HandOverHooks hooks, LocalTime now);

  void abandon(std::string cause) { cause_ = std::move(cause); }  // unless the baton has been taken

  void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) override;
  void on_clock(LocalTime now, PortId port, Bytes message, LocalTime arrived) override;
  void on_clock_sent(PortId port, std::uint32_t token, LocalTime left) override;
  void on_control(LocalTime now, ProcessId from, std::string_view message) override;
  void on_edge(LocalTime arrived, EdgeSocket socket, Bytes packet, EdgePeer from) override;
  LocalTime poll(LocalTime now) override;

 private:
  enum class Step : std::uint8_t { copying, offering, lingering, failed, gone };

  struct Batch {
    PortId port;
    Datagrams datagrams;
    BufferHold hold;
  };

  bool copy(const Relay::Record& record, Bytes bytes = {});  // returns whether the node is to have it too
  void send_state(LocalTime now, Relay::Kind kind);
  LocalTime play(LocalTime now);
  void look_for_failure(LocalTime now);
  bool is_time_to_offer(LocalTime now, LocalTime wake);
  void await_answer(LocalTime now);

  Step step_ = Step::copying;
  bool heard_ = false;  // the successor has begun to read
  bool copies_by_jobs_ = false;
  bool kept_up_;                  // as it began
  std::vector<Batch> set_aside_;  // while an offer stands
  std::string cause_;
  LocalTime began_;
  LocalTime stepped_;
  LocalTime dialled_;
  LocalTime briefed_;
  std::optional<FrameNumber> named_;
  std::uint64_t offers_ = 0;
  Era briefed_era_;
  Revision briefed_settings_ = 0;  // the latest of them, when it was last sent them all
};

class Successor final : public NodeFront {
 public:
  // The process is off air, and has yet to poll its node.
  Successor(NodeRole& node, Relay relay, HandOverHooks hooks, LocalTime now);

  LocalTime poll(LocalTime now) override;

 private:
  enum class Step : std::uint8_t { rehearsing, playing, failed, alone };

  void replay(LocalTime now, const Relay::Record& record, Bytes bytes);
  void catch_up(LocalTime then);
  void follow_clock(LocalTime then, const pb::ClockHandOver& old);
  bool study(LocalTime then);
  std::string obstacle(LocalTime then);
  void answer(LocalTime now, const Relay::Record& offer);
  void fail(const std::string& cause);

  Step step_ = Step::rehearsing;
  LocalTime began_;
  LocalTime wake_ = LocalTime::max();  // that the node asked for
  LocalTime clock_differed_;
  LocalTime output_differed_;
  std::function<void(const std::string&)> on_edition_;
  std::string shortfall_;  // at that time
};

}  // namespace fabric
