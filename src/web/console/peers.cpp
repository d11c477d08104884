#include "web/console/peers.h"

#include <utility>

namespace fabric::console {
namespace {

struct Gathering {
  Peers::Answers answers;
  std::function<void(Peers::Answers)> done;
  std::size_t awaited = 1;

  void count_one() {
    if (--awaited == 0) done(std::move(answers));
  }
};

}  // namespace

const std::shared_ptr<Peers::Peer>& Peers::peer(ProcessId process) {
  if (const auto found = peers_.find(process); found != peers_.end()) return found->second;
  return peers_
      .emplace(process, std::make_shared<Peer>(Peer{{site_.context, site_.url_of(process), site_.access}}))
      .first->second;
}

void Peers::ask(Questions questions, std::chrono::milliseconds timeout, std::function<void(Answers)> done) {
  const auto gathering = std::make_shared<Gathering>(Gathering{Answers(questions.size()), std::move(done)});
  for (std::size_t i = 0; i < questions.size(); ++i) {
    // Another region's would answer by its own ids.
    if (const Process& process = site_.plant.processes[questions[i].first]; process.removed || process.remote)
      continue;
    const std::shared_ptr<Peer>& kept = peer(questions[i].first);
    Peer& asked = *kept;
    const bool waits = !asked.silent;
    if (!waits && std::exchange(asked.trying, true)) continue;
    if (waits) ++gathering->awaited;
    const auto hear = [gathering, i, waits, kept, &asked](http::Result result) {
      asked.silent = !result.response;
      asked.trying = false;
      if (!waits) return;
      if (result.response && result.response->status == 200) {
        gathering->answers[i] = std::move(result.response->body);
      }
      gathering->count_one();
    };
    asked.client.send(std::move(questions[i].second), hear, timeout);
  }
  gathering->count_one();
}

}  // namespace fabric::console
