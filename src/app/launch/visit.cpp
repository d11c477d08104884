#include "app/launch/visit.h"

#include <fmt/format.h>
#include <poll.h>

#include <list>
#include <set>

#include "host/runtime/lines.h"
#include "host/runtime/true_clock.h"
#include "host/security/derive.h"
#include "host/security/roster.h"
#include "plant/load.h"
#include "plant/pedigree.h"

namespace fabric::launch {
namespace {

constexpr Nanos kAskHubAgain = 300ms;
constexpr Nanos kLookUpAgain = 2s;
constexpr std::size_t kPartsAtOnce = 16;  // a burst that a slow line takes beside its media
constexpr std::size_t kMostParts = (128 << 20) / kVisitPartBytes;

// It calls by every line at once, and talks to whichever hub answers first.
class Visit {
 public:
  Visit(const pb::HostIdentity& identity, bool by_invitation, Nanos patience) : patience_(patience) {
    const pb::Invitation& invitation = identity.invitation();
    for (const pb::Invitation::Line& line : invitation.lines()) {
      ways_.emplace_back(line.dial(), runtime::options_for_line(identity, line.line()),
                         security::visit_number(invitation.host(), by_invitation),
                         by_invitation ? invitation.secret() : identity.key());
    }
  }

  // Sends them until there is a reply, and returns all that come until there are as many, or no more.
  std::vector<pb::VisitReply> ask(std::vector<pb::VisitRequest> requests) {
    std::vector<pb::VisitReply> replies;
    TrueTime ask_at;
    const TrueTime deadline = runtime::true_now() + patience_;
    for (TrueTime now; replies.size() < requests.size(); listen(replies)) {
      now = runtime::true_now();
      if (!replies.empty() && now >= ask_at) break;
      if (now > deadline) give_up();
      for (Way& way : ways_) way.tend(now);
      const auto open = std::ranges::find_if(ways_, [](const Way& way) { return way.tunnel.has_keys(); });
      if (open == ways_.end() || now < ask_at) continue;
      ways_.remove_if([chosen = &*open](const Way& way) { return &way != chosen; });
      ask_at = now + kAskHubAgain;
      for (pb::VisitRequest& request : requests) {
        request.set_format(1);
        open->tunnel.close(0, {security::as_bytes(request.SerializeAsString())}, false,
                           [&](Datagrams closed) { open->send(closed.bytes); });
      }
    }
    return replies;
  }

 private:
  struct Way {
    Way(const std::string& dial, const runtime::SocketOptions& options, std::uint32_t number,
        std::string secret)
        : hub(dial), socket({"0.0.0.0", 0}, options), tunnel(number, true, std::move(secret)) {}

    void send(Bytes datagram) {
      if (const auto address = hub.address(); address && !datagram.empty()) socket.send(*address, {datagram});
    }

    void tend(TrueTime now) {
      if (!tunnel.has_keys() && now > looked_up + kLookUpAgain) {
        looked_up = now;
        hub.look_again();
      }
      if (hub.address()) send(security::as_bytes(tunnel.poll(now)));
    }

    runtime::Resolver hub;
    runtime::UdpSocket socket;
    security::Tunnel tunnel;
    TrueTime looked_up = runtime::true_now();
  };

  void listen(std::vector<pb::VisitReply>& replies) {
    std::vector<pollfd> sockets;
    sockets.reserve(ways_.size());
    for (const Way& way : ways_) sockets.push_back({way.socket.descriptor(), POLLIN, 0});
    poll(sockets.data(), sockets.size(), 20);
    std::array<std::uint8_t, 2048> buffer{};
    for (Way& way : ways_) {
      const std::optional<runtime::Received> received = way.socket.receive(buffer);
      if (!received || received->bytes.empty()) continue;
      const TrueTime now = runtime::true_now();
      if (received->bytes[0] == security::kHandshakeKind) {
        way.send(security::as_bytes(way.tunnel.on_handshake(now, received->bytes)));
        continue;
      }
      const Bytes plain = way.tunnel.open(now, 0, received->bytes, 0).bytes;
      pb::VisitReply reply;
      if (plain.empty() || !reply.ParseFromArray(plain.data(), static_cast<int>(plain.size()))) continue;
      if (!reply.refusal().empty()) throw std::runtime_error(reply.refusal());
      replies.push_back(std::move(reply));
    }
  }

  [[noreturn]] void give_up() const {
    std::set<std::string> hubs;
    for (const Way& way : ways_)
      hubs.insert(way.hub.address() ? way.hub.dial()
                                    : fmt::format("{} ({})", way.hub.dial(), way.hub.failure()));
    throw HubsSilent(fmt::format("no hub answers at {}", fmt::join(hubs, " or ")));
  }

  Nanos patience_;
  std::list<Way> ways_;
};

}  // namespace

std::optional<pb::HostIdentity> read_identity(const std::filesystem::path& file) {
  if (!exists(file)) return std::nullopt;
  pb::HostIdentity identity;
  if (!identity.ParseFromString(read_text_file(file)) || identity.claim().size() != security::kSecretBytes ||
      identity.invitation().lines().empty())
    throw std::runtime_error(file.string() + " is damaged: delete it, and join with a new invitation");
  return identity;
}

std::uint64_t visit_tag(const Plant& plant) {
  return Pedigree(plant.edition, ports_tag(plant.edition)).latest();
}

std::string claim_key(const pb::HostIdentity& identity, Nanos patience) {
  pb::VisitRequest request;
  request.set_claim(identity.claim());
  return Visit(identity, true, patience).ask({request}).front().key();
}

std::string fetch_hubs_edition(const pb::HostIdentity& identity, std::uint64_t known, Nanos patience) {
  Visit visit(identity, false, patience);
  std::uint64_t edition = 0;
  std::vector<std::string> parts(1);
  for (;;) {
    std::vector<pb::VisitRequest> requests;
    for (std::size_t part = 0; part < parts.size() && requests.size() < kPartsAtOnce; ++part) {
      if (parts[part].empty()) requests.emplace_back().set_part(part);
    }
    if (requests.empty()) return fmt::format("{}", fmt::join(parts, ""));
    for (const pb::VisitReply& reply : visit.ask(std::move(requests))) {
      if (reply.edition() == known) return {};
      if (reply.parts() > kMostParts) throw std::runtime_error("the hub's edition of the plant is too large");
      if (std::exchange(edition, reply.edition()) != reply.edition()) parts.assign(reply.parts(), "");
      if (reply.part() < parts.size()) parts[reply.part()] = reply.content();
    }
  }
}

}  // namespace fabric::launch
