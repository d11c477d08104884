#include "web/nmos_registry/sender_watch.h"

#include "web/nmos_node/keys.h"
#include "web/nmos_registry/own_resources.h"
#include "web/nmos_registry/timing.h"

namespace fabric::nmos {

void SenderWatch::poll() {
  if (!context_.in_service() ||
      (context_.time() < next_look_ && next_look_ <= context_.time() + timing::kSenderWatchRest))
    return;
  next_look_ = context_.time() + timing::kSenderWatchRest;
  for (const Process& node : context_.plant.processes) {
    const SettingsByKey& settings = context_.state.settings().of(node.name).by_key;
    if (settings.empty()) continue;
    for (const FlowId flow : node.flows) {
      const auto found = settings.find(nmos_node::sender_key(context_.plant, flow));
      if (found != settings.end()) look_when_due(*found->second);
      if (const SettingPtr colour = find_setting(settings, nmos_node::colour_key(context_.plant, flow)))
        look_when_due(*colour);
      if (found != settings.end() || nmos_node::is_spare_picture(context_.plant.flows[flow]))
        consider(flow, settings);
    }
  }
}

void SenderWatch::look_when_due(const pb::Setting& setting) {
  for (const pb::Setting::Value& value : setting.values()) {
    const PlantTime time{Nanos{value.time()}};
    if (time > context_.time()) next_look_ = std::min(next_look_, time);
  }
}

void SenderWatch::consider(FlowId flow, const SettingsByKey& settings) {
  stored::Change change;
  *change.mutable_sender() = sender_at(context_.plant, flow, settings, context_.time());
  if (ledger_.is_news(change.sender())) outbox_.submit(std::move(change), [](const Verdict&) {});
}

}  // namespace fabric::nmos
