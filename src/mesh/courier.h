// Carries control messages over the plant's links, hop by hop, with a copy in each plane. It sends nothing
// unless a runtime gives it some (base/io/detour.h). journal/control-by-the-links.md says why.
#pragma once

#include <functional>
#include <set>

#include "base/io/detour.h"
#include "mesh/control_routes.h"
#include "mesh/slices.h"
#include "mesh/trunks.h"

namespace fabric {

class Courier final : public Detour {
 public:
  Courier(const Plant& plant, ProcessId self, const Paths& paths, Trunks& trunks, LocalTime now);

  void take_edition(const Plant& plant);

  bool reaches(ProcessId peer) override { return !routes_.to(peer).empty(); }
  void carry(ProcessId to, Delivery delivery, std::string bytes) override;
  void note_way(ProcessId from, bool detoured) override;
  bool is_wanted_by(ProcessId peer) const override { return detouring_.contains(peer); }

  void on_parcel(LocalTime now, PortId port, const wire::Parcel& parcel);

  // An urgent parcel with no replica at either end is no control message, but one twin's word to the other.
  std::function<void(ProcessId from, std::string_view word)> on_word;

  // Sends all that is due, and returns when more will be.
  LocalTime poll(LocalTime now);

  void count(const CounterSink& sink) const;

 private:
  struct Peer {
    std::optional<SliceSender> sender;
    SliceReceiver receiver;
  };
  struct Load {  // for one datagram
    wire::TrunkMessage message;
    std::size_t bytes = 0;
  };

  bool is_replica(ProcessId id) const { return plant_->processes[id].role == Role::registry; }
  void pass_time(LocalTime now);
  void take(const wire::Parcel& parcel);
  Nanos serve(ProcessId id, Peer& peer);
  void dispatch(ProcessId to, wire::Parcel& parcel);
  void load(PortId port, const wire::Parcel& parcel);

  const Plant* plant_;
  ProcessId self_;
  const Paths& paths_;
  Trunks& trunks_;
  ControlRoutes routes_;
  std::map<ProcessId, Peer> peers_;
  std::set<ProcessId> busy_;       // those that are owed something
  std::set<ProcessId> detouring_;  // those whose last message came this way
  std::map<PortId, Load> loads_;
  LocalTime read_;
  Nanos time_{0};  // leaves out the oscillator's steps back

  struct {
    std::uint64_t reliable = 0, urgent = 0, given_up = 0, resent = 0, relayed = 0, refused = 0;
  } counts_;
};

}  // namespace fabric
