#include "app/launch/credentials_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <set>

#include "app/launch/logging.h"
#include "host/security/issuing.h"
#include "plant/load.h"

namespace fabric::launch {
namespace {

struct CredentialsOptions {
  std::filesystem::path plant_file;
  std::filesystem::path folder;
  std::string region;
  std::set<std::string> replaced;
  bool renew = false;
  bool revoke = false;
  bool json = false;
};

// Returns what to tell.
std::string change_credentials(const Plant& plant, const CredentialsOptions& options) {
  const security::Credentials whole(options.folder);
  if (options.revoke && !options.renew && options.replaced.contains("authority"))
    throw std::invalid_argument(
        "revoking the old authority needs a certificate from the new one: add --renew");
  if (options.revoke && !options.renew) security::check_revocable(options.folder);
  std::string done;
  if (security::move_authority_key_out(options.folder)) {
    done += fmt::format("Moved authority.key to {}: delete any copy that a host has. ",
                        security::authority_key_of(options.folder).string());
  }
  if (options.replaced.contains("authority")) {
    security::replace_authority(options.folder);
    done += "Made a new authority: clients need the new authority.pem before the certificate is renewed. ";
  }
  if (options.renew) {
    security::renew_certificate(plant, options.folder);
    done += "Renewed the certificate. ";
  }
  for (const auto rank : {security::Rank::viewer, security::Rank::operator_, security::Rank::admin}) {
    if (!options.replaced.contains(std::string(name_of(rank)))) continue;
    security::replace_token(options.folder, rank, !options.revoke);
    done += fmt::format("Made a new {} token. ", name_of(rank));
  }
  if (options.revoke) {
    security::revoke_replaced(options.folder);
    done += "Revoked all that has been replaced. ";
  } else if (!options.replaced.empty()) {
    done += "What was replaced is accepted until --revoke. ";
  }
  return fmt::format("{}Copy the folder to each host{}. Nothing needs a restart.", done,
                     security::holds_authority_key(options.folder) ? ", without authority.key" : "");
}

Plant processes_to_cover(const CredentialsOptions& options) {
  if (!options.region.empty()) return load_plant(options.plant_file, 0, {}, options.region);
  Plant all;
  for_each_region(options.plant_file, 0, [&](const Plant& part) {
    for (const ProcessId id : present(part.processes)) all.processes.push_back(part.processes[id]);
  });
  return all;
}

void run_credentials(const CredentialsOptions& options) {
  const Plant plant = processes_to_cover(options);
  const std::string folder = options.folder.string();
  const Herald herald(options.json);
  if (options.renew || options.revoke || !options.replaced.empty())
    return herald.news("changed", change_credentials(plant, options), {{"folder", folder}});
  security::create_credentials(plant, folder);
  herald.news("created",
              fmt::format("Created {}. Copy it to each host, and pass it to --credentials. Keep {} off the "
                          "hosts: it renews their certificate.",
                          folder, security::authority_key_of(folder).string()),
              {{"folder", folder}});
}

}  // namespace

void add_credentials(CLI::App& app) {
  auto options = std::make_shared<CredentialsOptions>();
  CLI::App& command = *app.add_subcommand(
      "credentials", "Create or change the keys and tokens that a plant needs beyond loopback");
  command.add_option("plant", options->plant_file, "The plant file")->required();
  command.add_option("folder", options->folder, "A new folder for them, or the one to change")->required();
  command.add_flag("--renew", options->renew, "Make a new certificate, for the file's addresses");
  command.add_option("--region", options->region, "Make the certificate for this region's hosts alone");
  command.add_option("--replace", options->replaced, "Make a new token or authority, beside the old")
      ->allow_extra_args(false)
      ->delimiter(',')
      ->check(CLI::IsMember({"viewer", "operator", "admin", "authority"}));
  command.add_flag("--revoke", options->revoke, "Stop accepting all that has been replaced");
  command.add_flag("--json", options->json, "Print JSON");
  command.footer(
      "Example:\n  fabric credentials plants/demo.toml secrets\n"
      "  fabric credentials plants/demo.toml secrets --replace operator --revoke");
  command.callback([options] { run_credentials(*options); });
}

}  // namespace fabric::launch
