// A plant's secrets, as a folder of files. docs/security.md lists them.
#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "plant/plant.h"

namespace fabric::security {

// Each may do all that those before it may.
enum class Rank : std::uint8_t { viewer, operator_, admin };
inline constexpr std::array<std::string_view, 3> kRankNames{"viewer", "operator", "admin"};
constexpr std::string_view name_of(Rank rank) { return kRankNames[static_cast<std::size_t>(rank)]; }

inline constexpr std::size_t kShortestSecret = 32;

// A file's one word. Throws, without quoting the file, if it cannot be read or is too short to be a secret.
std::string read_secret(const std::filesystem::path& file);

template <class Value>
class Watched;

// Tokens follow their files. The link key and the devices are read once.
class Credentials {
 public:
  // Throws if a file is missing, or if every user of the machine may read the folder.
  explicit Credentials(std::filesystem::path folder);

  std::filesystem::path authority_file() const;
  std::filesystem::path certificate_file() const;
  std::filesystem::path key_file() const;

  const std::string& link_key() const { return link_key_; }
  std::string token(Rank rank) const;
  std::optional<Rank> rank_of(std::string_view token) const;

  bool lists_devices() const { return !devices_.empty(); }
  // Whether a device there may register without a token.
  bool lists_device(const std::string& address) const { return devices_.contains(address); }
  // A device may have several addresses, and goes by its first.
  const std::string& device_at(const std::string& address) const { return devices_.at(address); }

 private:
  using Tokens = std::vector<std::pair<Rank, std::string>>;  // each rank's own, and then those replaced

  std::filesystem::path folder_;
  std::string link_key_;
  std::shared_ptr<Watched<Tokens>> tokens_;
  std::map<std::string, std::string> devices_;  // by address
};

}  // namespace fabric::security
