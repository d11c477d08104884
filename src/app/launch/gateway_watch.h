// Reads what a node's gateways say of themselves, from the folder that it shares with them.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "control/control.pb.h"
#include "plant/plant.h"

namespace fabric::launch {

inline std::filesystem::path gateway_report_path(const std::filesystem::path& dir, const std::string& name) {
  return dir / "gateways" / (name + ".report");
}

class GatewayWatch {
 public:
  using Deliver = std::function<void(std::vector<pb::GatewayReport>)>;  // on a thread of its own

  GatewayWatch(std::filesystem::path dir, std::string node, Deliver deliver)
      : dir_(std::move(dir)), node_(std::move(node)), deliver_(std::move(deliver)) {}

  void follow(const Plant& edition);  // from any thread

 private:
  void watch(const std::stop_token& stop);

  std::filesystem::path dir_;
  std::string node_;
  Deliver deliver_;
  std::mutex mutex_;
  std::vector<std::string> names_;
  std::jthread thread_;  // only once it has had a gateway
};

}  // namespace fabric::launch
