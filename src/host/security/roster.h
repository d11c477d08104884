// Which hosts may dial in. Each replica and each hub keeps a roster, and they merge them, in any order, to
// the same result. So a hub needs no quorum to take its venues back, and one with an empty disk is told
// again.
#pragma once

#include <map>
#include <string>

#include "host/security/hosts.pb.h"

namespace fabric::security {

enum class HostStatus : std::uint8_t { uninvited, invited, expired, joined, revoked };
inline constexpr std::string_view kHostStatusNames[] = {"uninvited", "invited", "expired", "joined",
                                                        "revoked"};

// Times are as in hosts.proto.
class Roster {
 public:
  const pb::HostEntry& of(const std::string& host) const;  // empty if it was never invited
  HostStatus status(const std::string& host, std::uint64_t now) const;
  pb::HostRoster all() const;

  bool merge(const pb::HostRoster& other);  // returns whether anything changed

  // Either ends the host's invitation, and any identity that it has.
  void invite(const std::string& host, std::uint64_t now, std::uint64_t expires);
  void revoke(const std::string& host, std::uint64_t now);

  // Spends the invitation. Returns why not, or nothing. The same claim may come again.
  std::string redeem(const std::string& host, const std::string& claim, std::uint64_t now);

 private:
  pb::HostEntry& amend(const std::string& host, std::uint64_t now);

  std::map<std::string, pb::HostEntry> entries_;
};

// These follow from the plant's link key, which an invited host never has.
std::string invitation_secret(const std::string& link_key, const pb::HostEntry& entry);
std::string host_key(const std::string& link_key, const pb::HostEntry& entry);  // empty until it is claimed

// Of a dialled link, from its host's key. Empty if that is.
std::string link_secret(const std::string& key, std::uint32_t link);

// Of the tunnel by which a host visits a hub. It is above every link's, and two hosts may share it.
std::uint32_t visit_number(const std::string& host, bool by_invitation);

// One word, which survives mail and chat.
std::string invitation_text(const pb::Invitation& invitation);
pb::Invitation parse_invitation(std::string_view text);  // throws std::invalid_argument

}  // namespace fabric::security
