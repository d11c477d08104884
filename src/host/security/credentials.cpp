#include "host/security/credentials.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "host/security/certificates.h"
#include "host/security/openssl.h"

namespace fabric::security {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAuthority = "authority.pem";
constexpr const char* kCertificate = "plant.pem";
constexpr const char* kKey = "plant.key";
constexpr const char* kLinkKey = "link.key";
constexpr const char* kDevices = "devices.txt";
constexpr std::size_t kShortestSecret = 32;

fs::path token_file(const fs::path& folder, std::string_view rank) {
  return folder / fmt::format("{}.token", rank);
}

std::string new_secret() {
  std::array<unsigned char, 32> bytes{};
  must(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return fmt::format("{:02x}\n", fmt::join(bytes, ""));
}

void write_private(const fs::path& file, const std::string& text) {
  if (!(std::ofstream(file) << text << std::flush)) throw std::runtime_error("cannot write " + file.string());
  fs::permissions(file, fs::perms::owner_read | fs::perms::owner_write);
}

std::map<std::string, std::string> read_devices(const fs::path& file) {
  std::map<std::string, std::string> devices;
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    std::istringstream words(line);
    for (std::string first, word; words >> word; devices.emplace(word, first)) {
      if (in_addr number{}; inet_pton(AF_INET, word.c_str(), &number) != 1)
        throw std::runtime_error(fmt::format("{}: {:?} is not an IPv4 address", file.string(), word));
      if (first.empty()) first = word;
    }
  }
  return devices;
}

}  // namespace

void create_credentials(const Plant& plant, const fs::path& folder) {
  std::set<std::string> addresses{"127.0.0.1"};
  for (const Process& process : plant.processes) addresses.insert(process.address);
  const Certificates made = issue_certificates(addresses);

  if (mkdir(folder.c_str(), S_IRWXU) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + folder.string());
  }
  write_private(folder / kAuthority, made.authority);
  write_private(folder / kCertificate, made.certificate);
  write_private(folder / kKey, made.key);
  write_private(folder / kLinkKey, new_secret());
  write_private(folder / kDevices, "");
  for (const std::string_view rank : kRankNames) write_private(token_file(folder, rank), new_secret());
}

std::string read_secret(const fs::path& file) {
  std::ifstream stream(file);
  if (!stream) throw std::system_error(errno, std::generic_category(), "cannot read " + file.string());
  std::string secret;
  stream >> secret;
  if (secret.size() < kShortestSecret) {
    throw std::runtime_error(
        fmt::format("{} must hold at least {} characters", file.string(), kShortestSecret));
  }
  return secret;
}

Credentials::Credentials(fs::path folder)
    : folder_(std::move(folder)),
      link_key_(read_secret(folder_ / kLinkKey)),
      devices_(read_devices(folder_ / kDevices)) {
  if ((fs::status(folder_).permissions() & fs::perms::others_all) != fs::perms::none) {
    throw std::runtime_error(fmt::format("every user may open {0}; run chmod 700 {0}", folder_.string()));
  }
  for (std::size_t i = 0; i < tokens_.size(); ++i)
    tokens_[i] = read_secret(token_file(folder_, kRankNames[i]));
}

fs::path Credentials::authority_file() const { return folder_ / kAuthority; }
fs::path Credentials::certificate_file() const { return folder_ / kCertificate; }
fs::path Credentials::key_file() const { return folder_ / kKey; }

std::optional<Rank> Credentials::rank_of(std::string_view token) const {
  for (std::size_t i = 0; i < tokens_.size(); ++i) {
    // This comparison takes as long however much of a guess is right.
    if (token.size() == tokens_[i].size() &&
        CRYPTO_memcmp(token.data(), tokens_[i].data(), token.size()) == 0) {
      return static_cast<Rank>(i);
    }
  }
  return std::nullopt;
}

}  // namespace fabric::security
