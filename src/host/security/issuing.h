// Making and changing a folder of credentials. Running processes take up each change by themselves.
#pragma once

#include "host/security/credentials.h"

namespace fabric::security {

// Whoever has the authority's key can pass for any host, so it lies beside the folder that hosts are given.
std::filesystem::path authority_key_of(const std::filesystem::path& folder);

// Releases up to 0.6.0 kept it inside. It stays there, and serves, if it cannot be moved, as from a mounted
// folder: a leaked token must be revocable all the same. Returns whether it moved.
bool move_authority_key_out(const std::filesystem::path& folder);
bool holds_authority_key(const std::filesystem::path& folder);

// The certificate names every address in the plant. Throws if the folder or its key exists, so that no secret
// is lost.
void create_credentials(const Plant& plant, const std::filesystem::path& folder);

// A new certificate from the newest authority, for the plant's addresses of now.
void renew_certificate(const Plant& plant, const std::filesystem::path& folder);

// What these replace is accepted until it is revoked.
void replace_authority(const std::filesystem::path& folder);
void replace_token(const std::filesystem::path& folder, Rank rank,
                   bool overlap);  // unless it is revoked at once

// Throws, with nothing changed, if the certificate is still from a replaced authority.
void revoke_replaced(const std::filesystem::path& folder);
void check_revocable(const std::filesystem::path& folder);  // throws if that would, and changes nothing

// Makes a person's token, in a new file that only its owner may read. Throws if the file exists.
inline constexpr std::string_view kUserTokenMark = "user-";
std::string make_user_token(const std::filesystem::path& file);

}  // namespace fabric::security
