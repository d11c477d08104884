// Who may reach a process, and what each may ask of it.
#pragma once

#include <vector>

#include "base/io/web.h"
#include "control/users.h"
#include "host/security/credentials.h"
#include "web/http/client.h"
#include "web/http/server.h"

namespace fabric::launch {

using Credentials = std::optional<security::Credentials>;

// None if `folder` is empty. Throws in that case if one of the processes would listen beyond loopback.
Credentials credentials_for(const Plant& plant, const std::vector<ProcessId>& processes,
                            const std::filesystem::path& folder);

// Throws if nobody could reach the process, because the certificate is not for its address.
void check_certificate(const security::Credentials& credentials, const Process& process);

// Passes on only the requests whose token has the rank for them, and says whose it is.
web::Handler with_tokens(security::Credentials credentials, std::shared_ptr<KnownUsers> users,
                         web::Handler next);

// For a client of the plant's own processes.
http::Access access_as(security::Rank rank, const Credentials& credentials);

// For a replica that asks another region's. With `vouch_for_caller`, the request counts there as its
// client's.
http::Access access_as_replica(const Credentials& credentials);
void vouch_for_caller(web::Request& request);

// Much equipment has no TLS, or cannot be given an authority. A listed device may register without.
http::PlainAccess plain_access(security::Credentials credentials);

// For http::ServerOptions. Only an operator, an admin or a listed device has cause to send a large body.
std::optional<web::Response> screen_upload(const security::Credentials& credentials,
                                           const std::shared_ptr<KnownUsers>& users,
                                           const web::Request& head);

}  // namespace fabric::launch
