// SDP as IS-05 uses it.
#pragma once

#include "web/nmos_node/mirror.h"

namespace fabric::nmos_node {

// Describes a sender's active state, and names the sender's id.
std::string write_transport_file(const Mirror& mirror, const End& sender);

// The first stream of a format's essence in an SDP, as `node` could take it in.
struct Offer {
  // It has a leg for each plane that was asked about. One that the file does not fill has no port.
  pb::Connection connection;

  // By leg, or empty. One that is sent to another host is disabled, since whatever the node heard on that
  // port would be some other stream.
  std::vector<std::string> sent_to;
};

// These throw BadRequest unless the stream has that format.
Offer read_offer(std::string_view text, const Format& format, const Process& node,
                 std::span<const Plane> planes);

// For a source that takes a registered sender, on both planes. It also throws if no leg is sent to `node`.
pb::Connection read_transport_file(std::string_view text, const Format& format, const Process* node);

}  // namespace fabric::nmos_node
