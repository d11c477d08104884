#include "host/security/roster.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/crc.hpp>

#include "host/security/derive.h"
#include "plant/networks.h"

namespace fabric::security {
namespace {

constexpr std::string_view kInvitationPrefix = "fabric-invitation-";
constexpr std::size_t kChecksumBytes = 8;

constexpr std::uint32_t kFirstVisit = 1 << 19;
static_assert(kMaxProcesses * kMaxPorts / 2 <= kFirstVisit);

std::uint32_t crc_of(std::string_view text) {
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return crc.checksum();
}

// If two hubs each took a claim before they heard of the other's, the first stands, and the second is shut
// out.
auto precedence_of(const pb::HostEntry& entry) {
  return std::tuple(entry.version(), entry.revoked(), entry.serial(), !entry.claimant().empty(),
                    ~entry.claimed(), entry.claimant());
}

}  // namespace

const pb::HostEntry& Roster::of(const std::string& host) const {
  const auto found = entries_.find(host);
  return found != entries_.end() ? found->second : pb::HostEntry::default_instance();
}

HostStatus Roster::status(const std::string& host, std::uint64_t now) const {
  const pb::HostEntry& entry = of(host);
  if (entry.version() == 0) return HostStatus::uninvited;
  if (entry.revoked()) return HostStatus::revoked;
  if (!entry.claimant().empty()) return HostStatus::joined;
  return now < entry.expires() ? HostStatus::invited : HostStatus::expired;
}

pb::HostRoster Roster::all() const {
  pb::HostRoster roster;
  for (const auto& [host, entry] : entries_) *roster.add_entries() = entry;
  return roster;
}

bool Roster::merge(const pb::HostRoster& other) {
  bool changed = false;
  for (const pb::HostEntry& entry : other.entries()) {
    if (entry.version() == 0 || precedence_of(entry) <= precedence_of(of(entry.host()))) continue;
    entries_[entry.host()] = entry;
    changed = true;
  }
  return changed;
}

// It follows what is known here, though this host's date may be behind.
pb::HostEntry& Roster::amend(const std::string& host, std::uint64_t now) {
  pb::HostEntry& entry = entries_[host];
  entry.set_host(host);
  entry.set_version(std::max(now, entry.version() + 1));
  return entry;
}

void Roster::invite(const std::string& host, std::uint64_t now, std::uint64_t expires) {
  pb::HostEntry& entry = amend(host, now);
  entry.set_serial(random_number());
  entry.set_expires(expires);
  entry.clear_revoked();
  entry.clear_claimant();
  entry.clear_claimed();
}

void Roster::revoke(const std::string& host, std::uint64_t now) { amend(host, now).set_revoked(true); }

std::string Roster::redeem(const std::string& host, const std::string& claim, std::uint64_t now) {
  if (claim.size() != kSecretBytes) return "the claim is damaged";
  const std::string claimant = derive(claim, "claimant");
  const HostStatus standing = status(host, now);
  if (standing == HostStatus::joined)
    return of(host).claimant() == claimant ? ""
                                           : "this invitation has been used, by another machine or folder";
  if (standing == HostStatus::expired) return "this invitation has expired";
  if (standing != HostStatus::invited) return "this invitation has been revoked";
  entries_[host].set_claimant(claimant);
  entries_[host].set_claimed(now);
  return {};
}

std::string invitation_secret(const std::string& link_key, const pb::HostEntry& entry) {
  if (entry.serial() == 0) return {};
  return derive(link_key, fmt::format("invitation {:016x} {}", entry.serial(), entry.host()));
}

std::string host_key(const std::string& link_key, const pb::HostEntry& entry) {
  if (entry.claimant().empty()) return {};
  return derive(link_key, fmt::format("host {:016x} {} {}", entry.serial(),
                                      absl::BytesToHexString(entry.claimant()), entry.host()));
}

std::string link_secret(const std::string& key, std::uint32_t link) {
  return key.empty() ? "" : derive(key, fmt::format("encrypted link {}", link));
}

std::uint32_t visit_number(const std::string& host, bool by_invitation) {
  return kFirstVisit | (crc_of(host) << 1 | (by_invitation ? 1 : 0)) % kFirstVisit;
}

std::string invitation_text(const pb::Invitation& invitation) {
  const std::string body = absl::WebSafeBase64Escape(invitation.SerializeAsString());
  return fmt::format("{}{}{:08x}", kInvitationPrefix, body, crc_of(body));
}

pb::Invitation parse_invitation(std::string_view text) {
  std::string word(text);
  std::erase_if(word, absl::ascii_isspace);  // mail may have folded it
  if (!word.starts_with(kInvitationPrefix))
    throw std::invalid_argument(
        fmt::format("that is not an invitation: one begins with {}", kInvitationPrefix));
  word.erase(0, kInvitationPrefix.size());
  const std::string body = word.substr(0, word.size() - std::min(word.size(), kChecksumBytes));
  std::string bytes;
  pb::Invitation invitation;
  if (word != fmt::format("{}{:08x}", body, crc_of(body)) || !absl::WebSafeBase64Unescape(body, &bytes) ||
      !invitation.ParseFromString(bytes) || invitation.secret().size() != kSecretBytes ||
      invitation.host().empty() || invitation.lines().empty())
    throw std::invalid_argument("the invitation is cut short or mistyped: copy it again, whole");
  for (const pb::Invitation::Line& line : invitation.lines()) parse_dial(line.dial());
  return invitation;
}

}  // namespace fabric::security
