#include "web/nmos_registry/sender_watch.h"

#include "web/nmos_node/keys.h"
#include "web/nmos_registry/own_resources.h"

namespace fabric::nmos {
namespace {

constexpr Nanos kRest = 2s;  // a change that was lost, or that a former leader missed, waits this long

}  // namespace

void SenderWatch::poll() {
  if (!context_.in_service() || (context_.time() < next_look_ && next_look_ <= context_.time() + kRest))
    return;
  next_look_ = context_.time() + kRest;
  for (const Process& node : context_.plant.processes) {
    const SettingsByKey& settings = context_.state.settings().of(node.name).by_key;
    if (settings.empty()) continue;
    for (const FlowId flow : node.flows) {
      const auto found = settings.find(nmos_node::sender_key(context_.plant, flow));
      if (found != settings.end()) consider(flow, *found->second);
    }
  }
}

void SenderWatch::consider(FlowId flow, const pb::Setting& setting) {
  for (const pb::Setting::Value& value : setting.values()) {
    const PlantTime time{Nanos{value.time()}};
    if (time > context_.time()) next_look_ = std::min(next_look_, time);
  }
  stored::Change change;
  const stored::OwnSender& sender = *change.mutable_sender() = sender_at(flow, setting, context_.time());
  if (sender.version() == 0 || ledger_.sender_version(flow) == sender.version()) return;
  outbox_.submit(std::move(change), [](const Verdict&) {});
}

}  // namespace fabric::nmos
