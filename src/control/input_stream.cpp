#include "control/input_stream.h"

#include <fmt/format.h>

#include "control/connection.pb.h"
#include "control/digest.h"

namespace fabric {
namespace {

StreamTag tag_for(std::string_view identity) {
  return std::max(static_cast<StreamTag>(digest(identity)), kLostStream + 1);
}

}  // namespace

StreamTag tag_of(const std::string& content) {
  if (content.empty()) return kUntagged;
  pb::Connection input;
  if (!input.ParseFromString(content)) return tag_for(content);  // a restore can bring any bytes
  if (!input.sought().empty() && input.sought() != kAnySender) return kUntagged;
  if (!input.group().empty())
    return tag_for(input.first_group().empty() ? input.group() : input.first_group());

  // One unicast port serves any number of senders in turn, so the sender's id counts too.
  std::string identity = input.peer();
  for (const pb::Connection::Leg& leg : input.legs()) {
    if (!leg.enabled()) continue;
    identity += fmt::format("\n{} {} {} {}", leg.address(), leg.port(), leg.source(),
                            leg.has_payload_type() ? leg.payload_type() : input.payload_type());
    for (const std::uint32_t host : leg.barred()) identity += fmt::format(" not {}", host);
  }
  return tag_for(identity);
}

StreamTag tag_of(const SettingPtr& input) {
  return input && !input->values().empty() ? tag_of(input->values().rbegin()->content()) : kUntagged;
}

std::uint32_t pairing_of(std::string_view key, StreamTag tag) {
  return static_cast<std::uint32_t>(digest(fmt::format("{} {}", tag, key)));
}

}  // namespace fabric
