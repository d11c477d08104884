#include "registry/evidence/contents.h"

#include <fmt/format.h>

#include "control/codec.h"
#include "control/timing.h"

namespace fabric {
namespace {

const pb::Content* find_content(const StatusSnapshot& status, FlowId flow) {
  if (!is_flow(flow)) return nullptr;
  const ProcessId node = status.plant().flows[flow].node;
  const auto& contents = status.contents().latest[node].contents;
  if (!contents || status.age(node) > timing::kEvidenceAge) return nullptr;
  const auto found = std::ranges::lower_bound(*contents, whole_flow(flow), {}, &pb::Content::flow);
  return found != contents->end() && found->flow() == whole_flow(flow) ? &*found : nullptr;
}

}  // namespace

ContentFault content_fault(const StatusSnapshot& status, FlowId flow) {
  const pb::Content* content = find_content(status, flow);
  return content == nullptr ? ContentFault::none : decode_enum(content->fault(), ContentFault::frozen);
}

std::string_view sound_levels(const StatusSnapshot& status, FlowId flow) {
  const pb::Content* content = find_content(status, flow);
  return content == nullptr ? std::string_view() : content->levels();
}

std::string content_alarm(const StatusSnapshot& status, std::span<const FlowId> flows) {
  std::string alarm;
  if (!status.has_content_faults()) return alarm;
  for (const FlowId flow : flows) {
    const ContentFault fault = content_fault(status, flow);
    if (fault == ContentFault::none) continue;
    const std::string part = fmt::format("the {} of \"{}\" is {}", status.plant().flows[flow].level,
                                         status.plant().source_of(flow).name, name_of(fault));
    if (alarm.find(part) == std::string::npos) alarm += (alarm.empty() ? "" : "; ") + part;
  }
  return alarm;
}

}  // namespace fabric
