// The plant's own resources as items, with stamps that follow from the log alone.
#pragma once

#include <set>

#include "registry/state/state.h"
#include "web/nmos/resources.h"
#include "web/nmos_registry/stencil.h"

namespace fabric::nmos {

using ItemSink = std::function<void(ItemPtr)>;

// A destination has cut. Its levels are stamped from `stamp` on.
struct Switched {
  DestinationId destination = 0;
  Timeline timeline;
  SettingsByKey settings;  // those of its node that bear on it
  Stamp stamp = 0;
};

Switched switch_of(const Plant& plant, DestinationId destination, const Timeline& timeline,
                   const registry::Settings& settings, Stamp stamp);

// A digest of what the resources show beyond the registry's catalog.
std::uint64_t description_of(const Resources& resources);

// By the activation that is in force at `time`. Its version is 0 if there is none.
stored::OwnSender sender_at(const Plant& plant, FlowId flow, const SettingsByKey& settings, PlantTime time);

class OwnResources {
 public:
  explicit OwnResources(Resources resources) : resources_(std::move(resources)) {}

  void list(const Ledger::Contents& ledger, const registry::Timelines& timelines,
            const registry::Settings& settings, const ItemSink& sink);
  void list_receivers(const Switched& switched, const ItemSink& sink);
  void list_renewed_devices(const ItemSink& sink);  // once for all the cuts that those calls have told of
  void list_sender(const stored::OwnSender& sender, const ItemSink& sink);  // and its flow

 private:
  struct AudioCut {
    PlantTime due;
    Stamp stamp = 0;
  };

  Resources resources_;
  Stencils stencils_{resources_};
  std::vector<AudioCut> last_cuts_;  // by node
  std::set<ProcessId> renewed_;
  std::vector<std::optional<Stamp>>
      firsts_;  // by node: where its resources' stamps count from; none while it is gone
  std::vector<Stamp> receivers_before_;  // by destination: how many levels those before it have
};

}  // namespace fabric::nmos
