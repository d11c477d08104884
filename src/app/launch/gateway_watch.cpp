#include "app/launch/gateway_watch.h"

#include <condition_variable>
#include <fstream>

#include "app/launch/timing.h"
#include "host/runtime/priority.h"
#include "host/runtime/true_clock.h"

namespace fabric::launch {

void GatewayWatch::follow(const Plant& edition) {
  const std::lock_guard lock(mutex_);
  names_.clear();
  for (const GatewayPlace& gateway : edition.gateways) {
    if (gateway.node == node_) names_.push_back(gateway.name);
  }
  if (!names_.empty() && !thread_.joinable())
    thread_ = std::jthread(std::bind_front(&GatewayWatch::watch, this));
}

void GatewayWatch::watch(const std::stop_token& stop) {
  runtime::run_in_turn();
  std::unique_lock lock(mutex_);
  for (std::condition_variable_any never; !stop.stop_requested();
       never.wait_for(lock, stop, timing::kGatewayRead, [] { return false; })) {
    const std::vector<std::string> names = names_;
    lock.unlock();
    std::vector<pb::GatewayReport> reports;
    for (const std::string& name : names) {
      std::ifstream file(gateway_report_path(dir_, name));
      pb::GatewayReport report;
      if (!file || !report.ParseFromIstream(&file) || report.name() != name) continue;
      report.set_age(epoch_ns(runtime::true_now()) - report.written());
      reports.push_back(std::move(report));
    }
    deliver_(std::move(reports));
    lock.lock();
  }
}

}  // namespace fabric::launch
