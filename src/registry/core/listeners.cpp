#include "registry/core/listeners.h"

#include "registry/core/timing.h"

namespace fabric::registry {

void Listeners::await(std::uint64_t seen, Task task) {
  // A node learns of the wish from the answer to its next report, which would be too late for the first cut.
  pb::Control probe;
  probe.set_probe(true);
  for (ProcessId id = 0; !any() && id < context_.plant.processes.size(); ++id) {
    if (!context_.plant.processes[id].destinations.empty()) context_.channel.send(id, probe);
  }
  wanted_until_ = context_.steady() + timing::kListenerLife;
  waiting_.push_back({seen, context_.steady() + timing::kNewsPatience, std::move(task)});
}

void Listeners::poll() {
  std::erase_if(waiting_, [&](Waiting& each) {
    const bool has_news = each.seen != news_;
    if (!has_news && context_.steady() < each.until) return false;
    context_.io.post([task = std::move(each.task), has_news](LocalTime now) { task(now, has_news); });
    return true;
  });
}

}  // namespace fabric::registry
