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

// One copy of the stream, as the file has it.
struct Copy {
  EdgeAddress to;
  std::string source;
  Plane plane = Plane::red;  // by its place in the file
  bool delayed = false;      // it repeats the one before, from the same sender
};

// Under ssrc-group:DUP there are two copies: one from each of two senders, or a delayed duplicate from one.
void add_copies(const SdpMedia& media, Plane plane, std::vector<Copy>& copies) {
  if (!is_ipv4(media.address.address))
    throw SdpError(fmt::format("\"{}\" is not an IPv4 address", media.address.address));
  if (media.barred.size() != media.address.barred.size())
    throw SdpError("its source filter must exclude hosts by IPv4 address");
  copies.push_back({media.address, media.senders.empty() ? "" : media.senders.front(), plane});
  const bool delayed = media.senders.size() < 2;
  if (media.sent_twice)
    copies.push_back(
        {media.address, delayed ? copies.back().source : media.senders[1], Plane::blue, delayed});
}

// A section with port 0 is turned off (RFC 3264, 5.1), and need not describe anything.
std::vector<Copy> read_copies(std::string_view text, const Format& format) {
  if (text.size() > kMaxSdpBytes) throw SdpError(fmt::format("it is longer than {} bytes", kMaxSdpBytes));
  const std::vector<SdpMedia> sections = parse_sdp(text);
  auto first = std::ranges::find_if(sections, [&](const SdpMedia& media) {
    return essence_of(media) == format.essence && media.address.port != 0;
  });
  if (first == sections.end()) first = std::ranges::find(sections, format.essence, essence_of);
  if (first == sections.end()) first = sections.begin();

  std::vector<Copy> copies;
  std::size_t place = 0;
  for (const SdpMedia& media : sections) {
    if (&media != &*first && (first->duplicates.empty() || media.duplicates != first->duplicates)) continue;
    const Plane plane = plane_of_leg(place++);
    if (media.address.port == 0 || copies.size() >= std::size(kPlanes)) continue;
    if (const Format offered = format_offered(media, format); !can_feed(offered, format)) {
      throw SdpError(fmt::format("{} offers {}, but this takes {}", copies.empty() ? "it" : "its second leg",
                                 describe(offered), describe(format)));
    }
    add_copies(media, plane, copies);
  }
  if (copies.empty()) throw SdpError("its port is 0");
  return copies;
}

bool names_a_host(const Copy& copy) { return !is_multicast(copy.to.address) && copy.to.address != kAnyHost; }

// By leg, or null. A copy that is sent to a leg's own address goes to that leg. The rest go by their plane,
// or else in order. On a node with one network the planes are alike, so a receiver with one leg takes the
// first.
std::vector<const Copy*> place(const std::vector<Copy>& copies, const Process& node,
                               std::span<const Plane> planes) {
  const auto by_address = [&](const Copy& copy, Plane plane) {
    return copy.to.address == interface_in(node, plane).address;
  };
  const auto by_plane = [&](const Copy& copy, Plane plane) {
    return !names_a_host(copy) && interface_in(node, copy.plane) == interface_in(node, plane);
  };
  const auto by_order = [](const Copy& copy, Plane /*plane*/) { return !names_a_host(copy); };
  const auto anyhow = [](const Copy& /*copy*/, Plane /*plane*/) { return true; };

  std::vector<const Copy*> placed(planes.size());
  const auto fill = [&](const auto& fits) {
    for (const Copy& copy : copies) {
      for (std::size_t leg = 0; leg < planes.size() && std::ranges::count(placed, &copy) == 0; ++leg) {
        if (placed[leg] == nullptr && fits(copy, planes[leg])) placed[leg] = &copy;
      }
    }
  };
  const auto belongs = [&](const Copy& copy, Plane plane) {
    return by_address(copy, plane) || by_plane(copy, plane);
  };
  if (planes.size() > 1)
    fill([&](const Copy& copy, Plane plane) { return copy.plane == plane && belongs(copy, plane); });
  fill(belongs);
  fill(by_order);
  fill(anyhow);
  return placed;
}

[[noreturn]] void refuse_file(std::string_view cause) {
  throw api::BadRequest(fmt::format("the transport file cannot be used: {}", cause));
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
    streams.back().sender = mirror.address_in(plane_of(leg, streams.size() - 1));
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

Offer read_offer(std::string_view text, const Format& format, const Process& node,
                 std::span<const Plane> planes) try {
  std::vector<Copy> copies = read_copies(text, format);
  Offer offer;
  // A delayed duplicate comes by the first copy's network, where a second leg may not be.
  offer.connection.set_sent_twice(copies.back().delayed);
  if (copies.back().delayed && interface_in(node, Plane::red) != interface_in(node, Plane::blue))
    copies.pop_back();
  offer.connection.set_payload_type(copies.front().to.payload_type);
  offer.connection.set_epoch_timestamp(copies.front().to.epoch_timestamp);
  for (const Copy* copy : place(copies, node, planes)) {
    const std::string own = interface_in(node, planes[offer.sent_to.size()]).address;
    offer.sent_to.push_back(copy != nullptr ? copy->to.address : "");
    pb::Connection::Leg& leg = *offer.connection.add_legs();
    if (copy == nullptr) continue;
    leg.set_enabled(!names_a_host(*copy) || copy->to.address == own);
    leg.set_port(copy->to.port);
    leg.set_source(copy->source);
    leg.mutable_barred()->Add(copy->to.barred.begin(), copy->to.barred.end());
    if (is_multicast(copy->to.address)) leg.set_address(copy->to.address);
    if (copy->to.payload_type != offer.connection.payload_type()) leg.set_payload_type(copy->to.payload_type);
    if (copy->to.epoch_timestamp != offer.connection.epoch_timestamp())
      leg.set_epoch_timestamp(copy->to.epoch_timestamp);
  }
  return offer;
} catch (const SdpError& error) {
  refuse_file(error.what());
}

// A registered sender that names no host is not yet sending to any.
pb::Connection read_transport_file(std::string_view text, const Format& format, const Process* node) {
  Offer offer = read_offer(text, format, *node, kPlanes);
  auto& legs = *offer.connection.mutable_legs();
  for (int index = 0; index < legs.size(); ++index) {
    if (!legs[index].enabled() || offer.sent_to[index] == kAnyHost) legs[index].Clear();
  }
  while (!legs.empty() && !legs.rbegin()->enabled()) legs.RemoveLast();
  if (legs.empty())
    refuse_file(fmt::format("it is sent to {}, not to {}", offer.sent_to.front(), address_of_leg(*node, 0)));
  return offer.connection;
}

}  // namespace fabric::nmos_node
