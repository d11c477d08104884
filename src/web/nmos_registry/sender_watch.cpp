#include "web/nmos_registry/sender_watch.h"

#include "web/nmos_node/keys.h"

namespace fabric::nmos {
namespace {

constexpr Nanos kRest = 2s;  // a change that was lost, or that a former leader missed, waits this long

}  // namespace

void SenderWatch::poll() {
  if (!context_.in_service() || context_.time() < next_look_) return;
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
  const pb::Setting::Value* latest = nullptr;
  for (const pb::Setting::Value& value : setting.values()) {
    const PlantTime time{Nanos{value.time()}};
    if (time <= context_.time()) latest = &value;
    if (time > context_.time()) next_look_ = std::min(next_look_, time);
  }
  if (latest == nullptr || ledger_.sender_version(flow) == latest->time()) return;
  const pb::Connection connection = nmos_node::connection_of(*latest);
  stored::Change change;
  stored::OwnSender& sender = *change.mutable_sender();
  sender.set_flow(flow);
  sender.set_active(connection.enabled());
  sender.set_peer(connection.peer());
  sender.set_version(latest->time());
  outbox_.submit(std::move(change), [](const Verdict&) {});
}

}  // namespace fabric::nmos
