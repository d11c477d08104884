#include "app/launch/join.h"

#include <fmt/format.h>
#include <net/if.h>

#include <fstream>
#include <iostream>
#include <sstream>

#include "app/launch/edition.h"
#include "app/launch/logging.h"
#include "app/launch/occupants.h"
#include "app/launch/timing.h"
#include "app/launch/visit.h"
#include "host/security/derive.h"
#include "host/security/durable_file.h"
#include "host/security/roster.h"
#include "plant/record.h"

namespace fabric::launch {
namespace {

void keep_identity(const std::filesystem::path& file, const pb::HostIdentity& identity) {
  security::write_durably(file, identity.SerializeAsString(), std::filesystem::perms{0600},
                          file.parent_path());
}

bool has_two_lines(const pb::Invitation& invitation) {
  return std::ranges::any_of(invitation.lines(),
                             [&](const auto& each) { return each.line() != invitation.lines(0).line(); });
}

// The choice is kept. If a line took the other's interface when its own failed, both would look well on one.
void choose_lines(pb::HostIdentity& identity, std::vector<std::string> given) {
  for (const std::string& name : given) {
    if (if_nametoindex(name.c_str()) == 0)
      throw std::invalid_argument(fmt::format("this machine has no interface \"{}\"", name));
  }
  if (given.empty() && identity.interfaces().empty() && has_two_lines(identity.invitation())) {
    std::ifstream routes("/proc/self/net/route");
    given = default_interfaces(routes);
    given.resize(given.size() < 2 ? 0 : 2);
  }
  if (!given.empty()) identity.mutable_interfaces()->Assign(given.begin(), given.end());
}

void tell_lines(const pb::HostIdentity& identity, const Herald& herald) {
  if (!has_two_lines(identity.invitation())) return;
  if (identity.interfaces_size() == 2) {
    herald.news("lines", fmt::format("Red dials by {}, and blue by {}.", identity.interfaces(0),
                                     identity.interfaces(1)));
  } else {
    herald.trouble("lines",
                   "Red and blue share one line, and will fail together. If there are two, give --lines.");
  }
}

// An identity that the folder has stays until another has been granted.
pb::HostIdentity redeem_invitation(const pb::Invitation& invitation, const JoinOptions& options) {
  const std::filesystem::path draft = options.up.plant.dir / "identity.invited";
  pb::HostIdentity identity = read_identity(draft).value_or(pb::HostIdentity{});
  if (identity.invitation().secret() != invitation.secret()) {
    identity.Clear();
    *identity.mutable_invitation() = invitation;
    identity.set_claim(security::random_secret());
  }
  choose_lines(identity, options.lines);
  keep_identity(draft, identity);
  try {
    identity.set_key(claim_key(identity, timing::kTimeToReachHub));
  } catch (const HubsSilent& silence) {
    throw std::runtime_error(fmt::format(
        "{}: check that UDP reaches it, and that no later invitation has replaced this one", silence.what()));
  }
  std::filesystem::remove(edition_path(options.up.plant.dir));  // it may be another plant's
  keep_identity(identity_path(options.up.plant.dir), identity);
  std::filesystem::remove(draft);
  return identity;
}

pb::HostIdentity settle_identity(const JoinOptions& options) {
  const std::filesystem::path file = identity_path(options.up.plant.dir);
  std::optional<pb::HostIdentity> kept = read_identity(file);
  if (!options.invitation.empty()) {
    const pb::Invitation invitation = security::parse_invitation(options.invitation);
    if (!kept || kept->invitation().secret() != invitation.secret())
      return redeem_invitation(invitation, options);
  }
  if (!kept)
    throw std::invalid_argument(
        fmt::format("{} has joined no plant: give an invitation", file.parent_path().string()));
  choose_lines(*kept, options.lines);
  keep_identity(file, *kept);
  return *kept;
}

}  // namespace

std::vector<std::string> default_interfaces(std::istream& routes) {
  std::multimap<long, std::string> by_metric;
  for (std::string line; std::getline(routes, line);) {
    std::string name, destination, unused, mask;
    long metric = 0;
    if (std::istringstream(line) >> name >> destination >> unused >> unused >> unused >> unused >> metric >>
            mask &&
        destination == "00000000" && mask == "00000000" && name != "*")
      by_metric.emplace(metric, name);
  }
  std::vector<std::string> names;
  for (const auto& [metric, name] : by_metric) {
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
  return names;
}

int run_join(JoinOptions options) {
  PlantOptions& plant = options.up.plant;
  if (options.invitation == "-") std::getline(std::cin, options.invitation, '\0');
  std::filesystem::create_directories(plant.dir);
  {
    const runtime::Descriptor alone = occupy_folder(plant.dir);
    if (!exists(identity_path(plant.dir)) && exists(edition_path(plant.dir)))
      throw std::invalid_argument(
          fmt::format("{} holds a plant of its own: join in another folder", plant.dir.string()));
    const pb::HostIdentity identity = settle_identity(options);
    tell_lines(identity, Herald(plant.json));
    // With an edition it starts at once, since its own sources and outputs need no hub.
    if (read_kept_edition(plant.dir).empty())
      keep_edition(plant.dir,
                   *read_record(fetch_hubs_edition(identity, 0, timing::kTimeToReachHub), plant.seed), true);
    options.up.host = identity.invitation().host();
  }
  plant.plant_file = edition_path(plant.dir);
  plant.as_kept = true;
  options.up.restart = true;
  return run_up(std::move(options.up));
}

}  // namespace fabric::launch
