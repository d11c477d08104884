#include "host/security/credentials.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <fstream>
#include <set>
#include <sstream>

#include "host/security/files.h"
#include "host/security/watched.h"

namespace fabric::security {
namespace {

namespace fs = std::filesystem;

// `in_use` has the tokens of the last reading, by rank, and is empty at first.
std::vector<std::pair<Rank, std::string>> read_tokens(const fs::path& folder,
                                                      std::vector<std::string>& in_use) {
  std::vector<std::pair<Rank, std::string>> tokens;
  for (std::size_t rank = 0; rank < kRankNames.size(); ++rank)
    tokens.emplace_back(static_cast<Rank>(rank), read_secret(token_file(folder, kRankNames[rank])));
  std::ifstream replaced(folder / kReplacedTokens);
  std::set<std::string> listed;
  for (std::string name, token; replaced >> name >> token;) {
    listed.insert(token);
    const auto* rank = std::ranges::find(kRankNames, name);
    // A damaged line gives nobody a right, and must not keep a revocation from being taken up.
    if (rank != kRankNames.end() && token.size() >= kShortestSecret)
      tokens.emplace_back(static_cast<Rank>(rank - kRankNames.begin()), token);
  }
  for (std::size_t rank = 0; rank < kRankNames.size(); ++rank) {
    const std::string token = tokens[rank].second;
    if (!token.starts_with(kOverlapMark) || listed.contains(token)) continue;
    if (!in_use.empty() && token != in_use[rank])
      throw std::runtime_error(
          fmt::format("{} is older than the {} token", kReplacedTokens, kRankNames[rank]));
    for (const std::string& old : listed) {
      if (old.size() >= kShortestSecret && token.starts_with(overlap_mark(old)))
        tokens.emplace_back(static_cast<Rank>(rank), old);
    }
  }
  in_use.clear();
  for (std::size_t rank = 0; rank < kRankNames.size(); ++rank) in_use.push_back(tokens[rank].second);
  return tokens;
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
  std::vector files{folder_ / kReplacedTokens};
  for (const std::string_view rank : kRankNames) files.push_back(token_file(folder_, rank));
  tokens_ = std::make_shared<Watched<Tokens>>(
      files, std::bind_front(read_tokens, folder_, std::vector<std::string>()));
}

std::string Credentials::token(Rank rank) const {
  return tokens_->get()->at(static_cast<std::size_t>(rank)).second;
}

fs::path Credentials::authority_file() const { return folder_ / kAuthority; }
fs::path Credentials::certificate_file() const { return folder_ / kCertificate; }
fs::path Credentials::key_file() const { return folder_ / kKey; }

std::optional<Rank> Credentials::rank_of(std::string_view token) const {
  const auto tokens = tokens_->get();
  for (const auto& [rank, known] : *tokens) {
    // This comparison takes as long however much of a guess is right.
    if (token.size() == known.size() && CRYPTO_memcmp(token.data(), known.data(), token.size()) == 0)
      return rank;
  }
  return std::nullopt;
}

}  // namespace fabric::security
