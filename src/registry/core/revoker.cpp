#include "registry/core/revoker.h"

#include <fmt/format.h>

#include "control/digest.h"

namespace fabric::registry {

// A host that dials in is trusted with no say in who may switch. Every report of one loss gives the same id.
void revoke_again(const Context& context, ProcessId from, const pb::Report& report, RequestTracker& tracker) {
  if (context.plant.processes[from].dials) return;
  std::vector<SalvoRequest> requests;
  for (const pb::User& known : report.lost_revocations()) {
    const pb::User* user = find_user(*context.state.users(), known.name());
    if (user == nullptr || user->revoked() || user->changed() >= known.changed()) continue;
    requests.push_back(
        {.id = fmt::format("revoke-again-{:016x}-{}", digest(user->name()), context.log->epoch()),
         .who = "a revocation that the log had lost",
         .intent = ask::Revoke{user->name()}});
  }
  for (SalvoRequest& request : requests) tracker.submit(std::move(request), [](const auto&) {});
}

}  // namespace fabric::registry
