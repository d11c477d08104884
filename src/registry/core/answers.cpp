#include "registry/core/answers.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "registry/planning/lost_salvos.h"
#include "registry/state/as_run.h"
#include "registry/state/content.h"
#include "registry/state/heading.h"

namespace fabric::registry {
namespace {

// `not_found` says that it will never cut.
SharedResult not_on_record(const Context& context, const std::string& id) {
  std::string doubt;
  if (nodes_are_estranged(context)) {
    doubt = ", but part of the record is lost; see `fabric recover`";
  } else if (const std::vector<ProcessId> away = context.unadopted(); !away.empty()) {
    doubt = ", but " + describe_unadopted(context.plant.processes[away.front()],
                                          "may hold one, which a cancel stops when it returns");
  }
  return bare_result(id, doubt.empty() ? Outcome::not_found : Outcome::unknown, Refusal::none,
                     "no salvo with this id is on record" + doubt);
}

}  // namespace

SharedResult on_record(const Context& context, const std::string& id) {
  const SalvoKey key = digest(id);
  if (const auto record = context.state.history().record(key)) return {record, &record->result};
  const Stub* stub = context.state.history().stub(key);
  if (stub == nullptr) return not_on_record(context, id);
  return std::make_shared<const SalvoResult>(
      SalvoResult{.id = id,
                  .outcome = stub->accepted ? Outcome::accepted : Outcome::rejected,
                  .refusal = stub->accepted ? Refusal::none : Refusal::invalid,
                  .reason = fmt::format("the salvo {}, and its routes are no longer on record",
                                        stub->cancelled ? "was cancelled" : "is old"),
                  .frame = stub->frame,
                  .time = frame_start(stub->frame, context.plant.house_rate)});
}

SharedResult with_levels(const Context& context, const std::string& id) {
  const auto record = context.state.history().record(digest(id));
  if (!record || std::ranges::none_of(record->result.routes, is_pending, &RouteResult::state))
    return on_record(context, id);
  SalvoResult result = record->result;
  for (RouteResult& route : result.routes) {
    if (!is_pending(route.state) || route.destination == kNoDestination) continue;
    const Timeline& timeline = context.state.timeline(route.destination);
    if (const Take* take = timeline.find(record->entry)) route.levels = foresee(timeline, *take);
  }
  return std::make_shared<const SalvoResult>(std::move(result));
}

SharedResult answer_resend(const Context& context, const SalvoRequest& request) {
  const SalvoKey key = digest(request.id);
  const auto record = context.state.history().record(key);
  const Stub* stub = context.state.history().stub(key);
  if (!record && stub == nullptr) {
    return bare_result(request.id, Outcome::unknown, Refusal::none, "the id has just left the record");
  }
  if (!has_content(context.plant, request, record ? record->content : stub->content)) {
    return bare_result(request.id, Outcome::rejected, Refusal::id_reused,
                       "the id was already used for another salvo");
  }
  SalvoResult result = *on_record(context, request.id);
  result.resent = true;
  return std::make_shared<const SalvoResult>(std::move(result));
}

SharedResult no_answer(std::string id) {
  return bare_result(std::move(id), Outcome::unknown, Refusal::none,
                     "this replica could not reach a quorum in time: look the id up, or send it again");
}

SharedResult unavailable(std::string id, const char* reason) {
  return bare_result(std::move(id), Outcome::rejected, Refusal::unavailable, reason);
}

SharedResult read_too_early(std::string id) {
  SalvoResult result =
      *unavailable(std::move(id), "the plant or the saved salvo has just been changed; ask again");
  result.stale = true;
  return std::make_shared<const SalvoResult>(std::move(result));
}

}  // namespace fabric::registry
