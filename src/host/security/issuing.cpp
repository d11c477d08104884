#include "host/security/issuing.h"

#include <fmt/format.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "host/security/certificates.h"
#include "host/security/durable_file.h"
#include "host/security/files.h"
#include "host/security/openssl.h"

namespace fabric::security {
namespace {

namespace fs = std::filesystem;

constexpr fs::perms kOwnerOnly = fs::perms::owner_read | fs::perms::owner_write;

std::string new_secret() {
  std::array<unsigned char, 32> bytes{};
  must(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return fmt::format("{:02x}\n", fmt::join(bytes, ""));
}

// Empty if there is no such file.
std::string text_in(const fs::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

// The processes must be able to read it, whoever runs this. So a file that is replaced keeps its owner and
// permissions, and a new one gets those of a secret that they read.
void write_private(const fs::path& file, const std::string& text) {
  const fs::path model = exists(file) ? file : file.parent_path() / kLinkKey;
  write_durably(file, text, exists(model) ? status(model).permissions() : kOwnerOnly, model);
}

void list_only_current_tokens(const fs::path& folder) {
  std::string list;
  for (const std::string_view rank : kRankNames)
    list += fmt::format("{} {}\n", kCurrent, read_secret(token_file(folder, rank)));
  write_private(folder / kReplacedTokens, list);
}

fs::path key_beside(const fs::path& folder) {
  const fs::path whole = weakly_canonical(absolute(folder) / "");
  return fs::path(whole.has_filename() ? whole : whole.parent_path()).concat(".").concat(kAuthorityKey);
}

}  // namespace

bool holds_authority_key(const fs::path& folder) { return exists(folder / kAuthorityKey); }

fs::path authority_key_of(const fs::path& folder) {
  if (!holds_authority_key(folder)) return key_beside(folder);
  if (exists(key_beside(folder))) {
    throw std::runtime_error(
        fmt::format("there are two authority keys, {} and {}: remove the one that is not in use",
                    (folder / kAuthorityKey).string(), key_beside(folder).string()));
  }
  return folder / kAuthorityKey;
}

bool move_authority_key_out(const fs::path& folder) {
  if (exists(key_beside(folder))) return false;
  std::error_code stays;
  permissions(folder / kAuthorityKey, kOwnerOnly, stays);  // the folder may be all that has kept it private
  if (!stays) rename(folder / kAuthorityKey, key_beside(folder), stays);
  return !stays;
}

void create_credentials(const Plant& plant, const fs::path& folder) {
  if (!exists(folder) && exists(authority_key_of(folder)))
    throw std::runtime_error(
        fmt::format("{} is another authority's key: move it away", authority_key_of(folder).string()));
  if (mkdir(folder.c_str(), S_IRWXU) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + folder.string());
  }
  replace_authority(folder);
  renew_certificate(plant, folder);
  write_private(folder / kLinkKey, new_secret());
  write_private(folder / kDevices, "");
  for (const std::string_view rank : kRankNames) write_private(token_file(folder, rank), new_secret());
  list_only_current_tokens(folder);
}

void renew_certificate(const Plant& plant, const fs::path& folder) {
  if (!exists(authority_key_of(folder))) {
    throw std::runtime_error(
        fmt::format("there is no {}: put the authority's key there, or begin with --replace authority",
                    authority_key_of(folder).string()));
  }
  std::set<std::string> addresses{"127.0.0.1"};
  for (const Process& process : plant.processes) {
    if (!process.remote) addresses.insert(process.address);
  }
  const Issued made = issue_certificate(folder / kAuthority, authority_key_of(folder), addresses);
  write_private(folder / kKey, made.key);
  write_private(folder / kCertificate, made.certificate);
}

void replace_authority(const fs::path& folder) {
  const Issued made = issue_authority();
  const fs::path key = authority_key_of(folder);
  write_durably(key, made.key, kOwnerOnly, key);  // first, since its place is the likelier to be refused
  write_private(folder / kAuthority, made.certificate + text_in(folder / kAuthority));
}

std::string make_user_token(const fs::path& file) {
  if (fs::exists(fs::symlink_status(file)))
    throw std::runtime_error(fmt::format("{} exists already; name a new file for the token", file.string()));
  write_durably(file, std::string(kUserTokenMark) + new_secret(), kOwnerOnly, {});
  return read_secret(file);
}

void replace_token(const fs::path& folder, Rank rank, bool overlap) {
  const fs::path file = token_file(folder, name_of(rank));
  const std::string token = (overlap ? overlap_mark(read_secret(file)) : "") + new_secret();
  write_private(folder / kReplacedTokens, fmt::format("{} {}\n{} {}{}", name_of(rank), read_secret(file),
                                                      kCurrent, token, text_in(folder / kReplacedTokens)));
  write_private(file, token);
}

void check_revocable(const fs::path& folder) { newest_authority(folder / kAuthority, folder / kCertificate); }

void revoke_replaced(const fs::path& folder) {
  write_private(folder / kAuthority, newest_authority(folder / kAuthority, folder / kCertificate));
  list_only_current_tokens(folder);
}

}  // namespace fabric::security
