// What a host that dials in asks of its hubs, by the port that its links use. These calls block.
#pragma once

#include <filesystem>
#include <optional>

#include "host/security/hosts.pb.h"
#include "plant/plant.h"

namespace fabric::launch {

inline constexpr std::size_t kVisitPartBytes = 1100;  // with its headers, under any line's MTU

inline std::filesystem::path identity_path(const std::filesystem::path& dir) { return dir / "identity"; }

// None if there is no such file. Throws if it is damaged.
std::optional<pb::HostIdentity> read_identity(const std::filesystem::path& file);

std::uint64_t visit_tag(const Plant& plant);  // the same only for one edition, on the same ports

// No hub answered in time. A hub's refusal is any other std::runtime_error.
struct HubsSilent : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Spends the invitation, and returns the host's key.
std::string claim_key(const pb::HostIdentity& identity, Nanos patience);

// The record of the edition that a hub runs, or nothing if that has the `known` tag.
std::string fetch_hubs_edition(const pb::HostIdentity& identity, std::uint64_t known, Nanos patience);

}  // namespace fabric::launch
