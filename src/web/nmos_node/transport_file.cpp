#include "web/nmos_node/transport_file.h"

#include <fmt/format.h>

#include "node/edge/flow_output.h"
#include "node/edge/output_sdp.h"
#include "plant/describe.h"
#include "plant/sdp.h"
#include "plant/units.h"
#include "web/api/router.h"

namespace fabric::nmos_node {
namespace {

constexpr std::size_t kMaxSdpBytes = 4096;  // it is stored in the log

// Two senders under ssrc-group:DUP are two legs.
void add_legs(const SdpMedia& media, const Process* listener, pb::Connection& connection) {
  if (!is_ipv4(media.address.address))
    throw SdpError(fmt::format("\"{}\" is not an IPv4 address", media.address.address));
  if (media.address.port == 0) throw SdpError("its port is 0");
  if (listener != nullptr && !is_multicast(media.address.address) &&
      media.address.address != address_of_leg(*listener, connection.legs_size()))
    return;
  const auto group = media.attributes.find("ssrc-group");
  const bool two =
      media.senders.size() > 1 && group != media.attributes.end() && group->second.starts_with("DUP ");
  for (std::size_t i = 0; i < (two ? 2 : 1); ++i) {
    pb::Connection::Leg& leg = *connection.add_legs();
    leg.set_enabled(true);
    leg.set_port(media.address.port);
    if (media.address.payload_type != connection.payload_type())
      leg.set_payload_type(media.address.payload_type);
    if (media.address.epoch_timestamp != connection.epoch_timestamp())
      leg.set_epoch_timestamp(media.address.epoch_timestamp);
    if (is_multicast(media.address.address)) leg.set_address(media.address.address);
    if (!media.senders.empty()) leg.set_source(media.senders[i]);
  }
}

pb::Connection read(std::string_view text, const Format& format, const Process* listener) {
  if (text.size() > kMaxSdpBytes) throw SdpError(fmt::format("it is longer than {} bytes", kMaxSdpBytes));
  const std::vector<SdpMedia> sections = parse_sdp(text);
  auto first = std::ranges::find(sections, format.essence, essence_of);
  if (first == sections.end()) first = sections.begin();
  const auto check_format = [&](const SdpMedia& media, std::string_view which) {
    if (const Format offered = format_of(media, format.rate); !can_feed(offered, format))
      throw SdpError(
          fmt::format("{} offers {}, but this takes {}", which, describe(offered), describe(format)));
  };
  check_format(*first, "it");

  pb::Connection connection;
  connection.set_payload_type(first->address.payload_type);
  connection.set_epoch_timestamp(first->address.epoch_timestamp);
  add_legs(*first, listener, connection);
  const auto second = std::ranges::find(first + 1, sections.end(), first->duplicates, &SdpMedia::duplicates);
  if (!first->duplicates.empty() && second != sections.end()) {
    check_format(*second, "its second leg");
    add_legs(*second, listener, connection);
  }
  if (connection.legs().empty())
    throw SdpError(
        fmt::format("it is sent to {}, not to {}", first->address.address, address_of_leg(*listener, 0)));
  return connection;
}

}  // namespace

std::string write_transport_file(const Mirror& mirror, const End& sender) {
  const Flow& flow = mirror.plant().flows[sender.flow];
  std::vector<SdpStream> streams;
  for (const std::string_view name : mirror.resources().sender_legs(sender.flow)) {
    const pb::Connection::Leg& leg = sender.active.connection.legs(static_cast<int>(streams.size()));
    const EdgeAddress to{leg.address(), static_cast<std::uint16_t>(leg.port()),
                         usual_payload_type(flow.format.essence)};
    streams.push_back(
        sdp_stream(flow.format, to, std::string(name), edge::sender_delay(mirror.plant(), flow)));
    streams.back().sender = mirror.leg_address(streams.size() - 1);
    streams.back().colour = sender.picture.colour;
    if (streams.size() > 1) streams.back().duplicates = streams.front().mid;
  }
  return write_sdp({.name = mirror.plant().source_of(sender.flow).name + ' ' + flow.level,
                    .id = sender.flow + std::uint64_t{1},
                    .origin = mirror.node().address,
                    .reference_clock = reference_clock(mirror.plant()),
                    .version = static_cast<std::uint64_t>(epoch_ns(sender.version)),
                    .information = sender.id},
                   streams);
}

pb::Connection read_transport_file(std::string_view text, const Format& format, const Process* listener) {
  try {
    return read(text, format, listener);
  } catch (const SdpError& error) {
    throw api::BadRequest(fmt::format("the transport file cannot be used: {}", error.what()));
  }
}

}  // namespace fabric::nmos_node
