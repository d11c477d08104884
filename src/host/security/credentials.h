// A plant's secrets, as a folder of files. docs/security.md lists them.
#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "plant/plant.h"

namespace fabric::security {

// Each may do all that those before it may.
enum class Rank : std::uint8_t { viewer, operator_, admin };
inline constexpr std::array<std::string_view, 3> kRankNames{"viewer", "operator", "admin"};
constexpr std::string_view name_of(Rank rank) { return kRankNames[static_cast<std::size_t>(rank)]; }

// The certificate names every address in the plant. Throws if the folder exists, so that no secret is lost.
void create_credentials(const Plant& plant, const std::filesystem::path& folder);

// A file's one word. Throws, without quoting the file, if it cannot be read or is too short to be a secret.
std::string read_secret(const std::filesystem::path& file);

class Credentials {
 public:
  // Throws if a file is missing, or if every user of the machine may read the folder.
  explicit Credentials(std::filesystem::path folder);

  std::filesystem::path authority_file() const;
  std::filesystem::path certificate_file() const;
  std::filesystem::path key_file() const;

  const std::string& link_key() const { return link_key_; }
  const std::string& token(Rank rank) const { return tokens_[static_cast<std::size_t>(rank)]; }
  std::optional<Rank> rank_of(std::string_view token) const;

  bool lists_devices() const { return !devices_.empty(); }
  // Whether a device there may register without a token.
  bool lists_device(const std::string& address) const { return devices_.contains(address); }
  // A device may have several addresses, and goes by its first.
  const std::string& device_at(const std::string& address) const { return devices_.at(address); }

 private:
  std::filesystem::path folder_;
  std::string link_key_;
  std::array<std::string, kRankNames.size()> tokens_;
  std::map<std::string, std::string> devices_;  // by address
};

}  // namespace fabric::security
