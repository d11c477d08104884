#include "web/nmos_node/transport_file.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>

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
    if (is_multicast(media.address.address)) leg.set_address(media.address.address);
    if (!media.senders.empty()) leg.set_source(media.senders[i]);
  }
}

pb::Connection read(std::string_view text, const Format& format, const Process* listener) {
  if (text.size() > kMaxSdpBytes) throw SdpError(fmt::format("it is longer than {} bytes", kMaxSdpBytes));
  const std::vector<SdpMedia> sections = parse_sdp(text);
  auto first = std::ranges::find(sections, format.essence, essence_of);
  if (first == sections.end()) first = sections.begin();
  if (const Format offered = format_of(*first, format.rate); !can_feed(offered, format))
    throw SdpError(fmt::format("it offers {}, but this takes {}", describe(offered), describe(format)));

  pb::Connection connection;
  connection.set_payload_type(first->address.payload_type);
  connection.set_epoch_timestamp(first->address.epoch_timestamp);
  add_legs(*first, listener, connection);
  const auto second = std::ranges::find(first + 1, sections.end(), first->duplicates, &SdpMedia::duplicates);
  if (!first->duplicates.empty() && second != sections.end()) add_legs(*second, listener, connection);
  if (connection.legs().empty())
    throw SdpError(
        fmt::format("it is sent to {}, not to {}", first->address.address, address_of_leg(*listener, 0)));
  return connection;
}

}  // namespace

std::string write_transport_file(const Mirror& mirror, const End& sender) {
  const Flow& flow = mirror.plant().flows[sender.flow];
  const Nanos packet = flow.format.essence == Essence::audio ? flow.format.packet_time() : 0ns;
  std::vector<SdpStream> streams;
  for (const std::string_view name : mirror.resources().sender_legs(sender.flow)) {
    const pb::Connection::Leg& leg = sender.active.connection.legs(static_cast<int>(streams.size()));
    const std::string mac = boost::to_upper_copy(nmos::port_id(flow.node, name), std::locale::classic());
    streams.push_back(
        {flow.format,
         {leg.address(), static_cast<std::uint16_t>(leg.port()), usual_payload_type(flow.format.essence)},
         std::string(name),
         flow.lag + packet,
         "localmac=" + mac,
         mirror.leg_address(streams.size()),
         streams.empty() ? "" : streams.front().mid});
  }
  return write_sdp({.name = mirror.plant().source_of(sender.flow).name + ' ' + flow.level,
                    .id = sender.flow + std::uint64_t{1},
                    .origin = mirror.node().address,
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
