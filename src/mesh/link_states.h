// Which links are up, and how long they are: hellos watch a process's own, and flooding spreads every change
// to the whole plant.
#pragma once

#include <map>

#include "mesh/far_links.h"
#include "mesh/link_meter.h"
#include "mesh/trunks.h"
#include "plant/paths.h"

namespace fabric {

inline constexpr Nanos kHelloInterval = 40ms;
inline constexpr Nanos kLinkTimeout = 160ms;  // at the least

class LinkStates {
 public:
  LinkStates(const Plant& plant, ProcessId self, Paths& paths, Trunks& trunks, LocalTime now);

  // After the paths and the trunks. An added or removed link moves flows as one that comes up or goes down
  // does, by flooding, since processes take up an edition at different moments.
  void take_edition(LocalTime now, const Plant& plant);

  // Its link was removed, and has had time to empty. Nothing may be sent on it.
  bool closed(PortId port) const { return (closed_ & port_bit(port)) != 0; }

  // Call while the link cannot yet confirm two clocks. If it was just added, media then waits to move to it.
  void await_clocks(LocalTime now, PortId port);

  // Anything at all has arrived on the port's trunk.
  void heard(LocalTime now, PortId port) {
    neighbours_[port].trunk_heard = now;
    heard_clock(now, port);
  }

  // Clock messages cross every link often enough to show that it is up, so a settled link needs few hellos.
  void heard_clock(LocalTime now, PortId port);

  // The neighbour runs another plant. Its link is down, and it is soon told so.
  void heard_stranger(LocalTime now, PortId port) {
    neighbours_[port].silent_at = std::min(neighbours_[port].silent_at, now);
  }

  // Ask once in each kHelloInterval. With `news`, others have something to put in it.
  bool hello_due(LocalTime now, PortId port, bool news);
  void on_hello(LocalTime now, PortId port, const wire::Hello& hello);
  void on_link_states(PortId port, const wire::TrunkMessage& message);
  void fill(LocalTime now, PortId port, wire::Hello& hello) const;
  void list(wire::TrunkMessage& message) const;  // every process's state

  // Until this is called, a restarted router keeps what its neighbours remember of it.
  void set_drained(bool drained);
  void set_strain(Strain strain);
  void set_far_down(std::span<const LinkId> links);  // as a border router has it from its tie lines
  void set_measurements(const LinkMeter& meter);     // likewise, for each figure that it does not have yet

  // Judges the process's own links and floods what has changed. Returns the ports that have fallen silent.
  PortMask poll(LocalTime now, PortMask narrow = 0);

 private:
  struct State {
    std::uint64_t version = 0;
    PortMask down = 0;  // the other way round for added links, so that they are down until both ends speak
    bool drained = false;
    Strain strain = Strain::none;
    PortMask measured_ports = 0;
    std::vector<std::int32_t> figures;  // as on the wire
    Lean lean;
    PortMask narrow = 0;
    std::vector<LinkId> far_down = {};

    auto operator<=>(const State&) const = default;
  };
  struct Neighbour {
    LocalTime silent_at;
    LocalTime heard;
    LocalTime trunk_heard;
    Nanos timeout = kLinkTimeout;
    std::optional<LocalTime> faltered;  // it came back from a silence about as long as the timeout
    LocalTime troubled;
    std::optional<LocalTime> asked_for_hellos;
    LocalTime greeted;
    bool hears_us = true;
    bool returning = false;            // from silence, and it does not yet know which links are up
    std::uint64_t first_briefing = 0;  // that it was sent since that silence
    std::uint64_t briefing = 0;        // its own latest, of which this many states have come
    std::size_t briefing_count = 0;
    std::uint64_t briefed = 0;
    Nanos patience{0};  // with its silences, beyond the timeout
    int digests_differed = 0;
    bool blue = false;  // its plane is the second to follow an edition
    ProcessId peer = 0;
    LocalTime follows_at = LocalTime::max();  // its link was just added or removed
    std::optional<Nanos> lag;                 // of its plane, if that moves flows
    LocalTime awaits_clocks_until;
  };

  void on_link_state(PortId port, const wire::LinkState& state);
  void brief(PortId port);
  void tell(PortId port, std::span<const ProcessId> origins, std::uint64_t briefing);
  void weigh_patience(PortId port);
  void adopt(ProcessId origin, const State& state, PortMask tell);
  template <class Field>
  void set_own(Field State::*field, Field value);
  void tell_paths_of_measurements(ProcessId origin);
  Nanos strain_pause() const;
  void tell_paths_of_strains();
  Nanos timeout_of(PortId port) const;
  void judge_far_links();
  void judge_links(ProcessId origin);
  bool says_down(ProcessId origin, PortId port) const;
  void add_ports(LocalTime silent_at);
  void note_ports();
  void flood();
  void describe(ProcessId origin, wire::LinkState& state) const;

  const Plant* plant_;
  ProcessId self_;
  Paths& paths_;
  Trunks& trunks_;
  std::vector<Neighbour> neighbours_;
  std::vector<State> states_;
  FarLinks far_links_;
  std::ptrdiff_t remote_count_;  // of those: other regions', which say nothing here
  LocalTime polled_;
  std::uint64_t briefings_;  // from the time, so that no earlier run's is taken for one of them
  std::map<ProcessId, PortMask> untold_;
  bool strains_changed_ = false;
  LocalTime strains_told_;
  LocalTime strains_flooded_;
  LocalTime untold_since_;
  bool map_untold_ = false;  // and not only strains
  bool any_overloaded_ = false;
  std::uint64_t digest_ = 0;
  LocalTime flooded_;  // a change of the map
  std::uint64_t flooded_digest_ = 0;
  PortMask silent_ = 0;
  PortMask added_ = 0;  // by later editions
  PortMask removed_ = 0;
  PortMask left_ = 0;  // removed, and flooded as down
  PortMask closed_ = 0;
  PortMask held_ = 0;  // just added, and down until every process knows of them
  LocalTime close_at_ = LocalTime::max();
  wire::TrunkMessage message_;
};

}  // namespace fabric
