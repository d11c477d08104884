#include "app/launch/access.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/parse.hpp>
#include <sstream>

#include "host/runtime/address.h"
#include "host/runtime/true_clock.h"
#include "host/security/certificates.h"
#include "host/security/derive.h"
#include "host/security/issuing.h"
#include "plant/units.h"
#include "web/http/error.h"

namespace fabric::launch {
namespace {

using security::Rank;

constexpr const char* kRegistration = "/x-nmos/registration/";
constexpr const char* kBetweenRegions = "/api/v1/regions/";

// "RANK ADDRESS", and for a person the hash of their token. Only another region's replica is believed.
constexpr const char* kCallerHeader = "fabric-caller";

void insist_on_loopback(const Process& process, const std::string& address) {
  if (runtime::Address(address, 0).loopback()) return;
  throw std::invalid_argument(
      fmt::format("{} would listen on {}, beyond loopback. Create credentials with `fabric credentials`, "
                  "and pass them with --credentials",
                  process.name, address));
}

// A browser can ask its user for a password and then send it with everything, so a token may come as one.
std::string basic_password(std::string_view base64) {
  std::string pair(base64.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(pair.data()),
                                   reinterpret_cast<const unsigned char*>(base64.data()), base64.size());
  if (size < 0) return "";
  return pair.c_str() + (pair.find(':') + 1);  // padding decodes as zeros, which end the text
}

std::string token_of(const web::Request& request) {
  const auto found = request.headers.find("authorization");
  if (found == request.headers.end()) return "";
  const std::string& value = found->second;
  std::string proof = value.substr(value.find_last_of(' ') + 1);
  if (boost::istarts_with(value, "Bearer ")) return proof;
  return boost::istarts_with(value, "Basic ") ? basic_password(proof) : "";
}

// By segments, as the router reads it: they leave out a leading "/.", which the path keeps. Empty if it is no
// URL.
std::string path_of(const web::Request& request) {
  const auto url = boost::urls::parse_origin_form(request.target);
  if (!url) return {};
  std::string path = "/";
  for (const std::string& segment : url->segments()) path.append(segment) += '/';
  return path;
}

// Any change that is not listed here is for an admin, so a new endpoint starts closed.
Rank rank_needed(const web::Request& request) {
  const std::string path = path_of(request);
  if (path.empty() || path.starts_with("/api/v1/admin/")) return Rank::admin;
  if (request.method == "GET") return Rank::viewer;
  if (request.method == "POST" && path.starts_with("/x-nmos/query/")) return Rank::viewer;  // a subscription
  if (path.starts_with("/api/v1/sources/") && path.ends_with("/audio-delay/")) return Rank::operator_;
  const auto operators = {"/api/v1/salvos/",   "/api/v1/saved/", "/api/v1/locks/",
                          "/api/v1/unlock/",   "/api/v1/undo/",  "/api/v1/acknowledge/",
                          "/api/v1/bookings/", "/x-nmos/",       kBetweenRegions};
  const bool operates =
      std::ranges::any_of(operators, [&](const char* prefix) { return path.starts_with(prefix); });
  return operates ? Rank::operator_ : Rank::admin;
}

bool is_registration(const web::Request& request) { return request.target.starts_with(kRegistration); }

// Any page may read it, or the console could not tell another replica's refusal from its silence.
web::Response refusal(int status, std::string_view cause) {
  web::Response response = http::error_response(status, cause);
  response.headers["access-control-allow-origin"] = "*";
  return response;
}

web::Response ask_for_token(std::string_view cause) {
  web::Response response = refusal(401, cause);
  response.headers["www-authenticate"] = R"(Basic realm="fabric", Bearer realm="fabric")";
  return response;
}

// What a token is good for just now.
struct Bearer {
  std::optional<Rank> rank;
  UserPtr user;  // unless it is one of the shared tokens
  std::string flaw = "this plant needs one of its tokens: Authorization: Bearer TOKEN";  // if it has no rank
  bool may_be_good = false;  // this process cannot tell yet
  std::string address = {};  // of the client, if a replica has passed its request on
  bool is_replica = false;   // another region's, for itself or for a client
};

Bearer before_users_are_known() {
  return {.flaw = "this process has yet to learn the users from the registry", .may_be_good = true};
}

Bearer as_user(const UsersPtr& users, const pb::User& user) {
  Bearer bearer{.flaw = check_in_force(user, PlantTime{runtime::true_now().time_since_epoch()})};
  if (bearer.flaw.empty()) bearer = {static_cast<Rank>(user.rank()), UserPtr(users, &user), {}};
  return bearer;
}

// Not the admin's token, whose holders would then be able to pass for any person in the record.
std::string token_between_regions(const security::Credentials& credentials) {
  return boost::algorithm::hex(security::derive(credentials.link_key(), "requests between regions"));
}

// A person's rank and limits are those in this region's log, so a revocation here stands whatever others
// know.
Bearer identify_caller(const KnownUsers& known, const web::Request& request) {
  const auto header = request.headers.find(kCallerHeader);
  if (header == request.headers.end()) return {.rank = Rank::admin, .flaw = {}};  // the replica itself asks
  std::string rank, address, hash;
  std::istringstream(header->second) >> rank >> address >> hash;
  const auto* named = std::ranges::find(security::kRankNames, rank);
  if (named == security::kRankNames.end()) return {};
  Bearer bearer{.rank = static_cast<Rank>(named - security::kRankNames.begin()), .flaw = {}};
  if (!hash.empty()) {
    const UsersPtr users = known.get();
    const auto is_theirs = [&](const pb::User& user) {
      return boost::algorithm::hex(user.token_hash()) == hash;
    };
    if (!users) return before_users_are_known();
    const auto user = std::ranges::find_if(users->users(), is_theirs);
    // Whoever any region knows may read.
    bearer = user != users->users().end() ? as_user(users, *user)
                                          : Bearer{.rank = Rank::viewer,
                                                   .flaw =
                                                       "this token was enrolled before the region that it is "
                                                       "for could hear of it; run `fabric enrol` again"};
  }
  bearer.address = address;
  return bearer;
}

Bearer identify(const security::Credentials& credentials, const KnownUsers& known, const std::string& token) {
  if (const auto rank = credentials.rank_of(token)) return {.rank = rank, .flaw = {}};
  const UsersPtr users = known.get();
  const bool looks_personal = token.starts_with(security::kUserTokenMark);
  if (!users && looks_personal) return before_users_are_known();
  const pb::User* user = users && token.size() >= security::kShortestSecret
                             ? find_by_token(*users, hash_of_token(token))
                             : nullptr;
  if (user == nullptr)
    return looks_personal ? Bearer{.flaw = "this token is nobody's; it may have been replaced"} : Bearer{};
  return as_user(users, *user);
}

Bearer identify(const security::Credentials& credentials, const KnownUsers& known,
                const web::Request& request) {
  const std::string token = token_of(request);
  Bearer bearer = identify(credentials, known, token);
  if (bearer.rank) return bearer;
  const std::string replicas = token_between_regions(credentials);
  const bool passed_on =
      token.size() == replicas.size() && CRYPTO_memcmp(token.data(), replicas.data(), token.size()) == 0;
  if (passed_on) bearer = identify_caller(known, request);
  bearer.is_replica = passed_on;
  return bearer;
}

std::optional<web::Response> refusal_for(const Bearer& bearer, const web::Request& request, Rank needed,
                                         KnownUsers& users) {
  if (bearer.may_be_good) return refusal(503, bearer.flaw);
  if (!bearer.rank) {
    if (request.headers.contains("authorization")) ++users.tokens_refused;
    return ask_for_token(bearer.flaw);
  }
  std::string cause;
  if (*bearer.rank < needed && !bearer.flaw.empty()) {
    cause = std::string(kNotAllowed) + bearer.flaw;
  } else if (*bearer.rank < needed) {
    cause = bearer.user ? fmt::format("{}this needs the rank of {}, which {} lacks", kNotAllowed,
                                      security::name_of(needed), bearer.user->name())
                        : fmt::format("this needs the {} token", security::name_of(needed));
  } else if (!bearer.is_replica && request.method != "GET" && path_of(request).starts_with(kBetweenRegions)) {
    cause = "only another region's replica may ask this";
  } else if (bearer.user && is_limited(*bearer.user) && path_of(request).starts_with(kRegistration)) {
    // It could relabel a receiver to fit its patterns, or replace the sender behind a source.
    cause = fmt::format("{}{} has limits, and so may not register devices", kNotAllowed, bearer.user->name());
  }
  if (cause.empty()) return std::nullopt;
  ++users.requests_forbidden;
  return refusal(403, cause);
}

// By their name, or by the words with which the record vouches for one.
bool claims_a_user(const web::Request& request, const KnownUsers& known) {
  const auto from = request.headers.find("from");
  if (from == request.headers.end()) return false;
  if (boost::icontains(from->second, kOwnToken.substr(1))) return true;
  const UsersPtr users = known.get();
  return users && find_user(*users, from->second) != nullptr;
}

// It ends, in place of its next message, once its token has been revoked.
class GuardedStream final : public web::Stream {
 public:
  GuardedStream(std::shared_ptr<web::Stream> stream, std::function<bool()> allowed)
      : stream_(std::move(stream)), allowed_(std::move(allowed)) {}

  bool send(std::shared_ptr<const std::string> message) override {
    if (allowed_()) return stream_->send(std::move(message));
    close();
    return false;
  }

  void close() override { stream_->close(); }

 private:
  std::shared_ptr<web::Stream> stream_;
  std::function<bool()> allowed_;
};

web::Reply guarding_streams(web::Reply reply, std::function<bool()> allowed) {
  const auto guard = [allowed = std::move(allowed)](web::Response response) {
    if (!response.on_stream) return response;
    response.on_stream = [allowed,
                          open = std::move(response.on_stream)](std::shared_ptr<web::Stream> stream) {
      open(std::make_shared<GuardedStream>(std::move(stream), allowed));
    };
    return response;
  };
  return [guard, reply = std::move(reply)](std::function<web::Response()> build) {
    if (build.target<web::Ready>() != nullptr) return reply(web::Ready{guard(build())});
    reply([guard, build = std::move(build)] { return guard(build()); });
  };
}

}  // namespace

Credentials credentials_for(const Plant& plant, const std::vector<ProcessId>& processes,
                            const std::filesystem::path& folder) {
  if (!folder.empty()) return security::Credentials(folder);
  for (const ProcessId id : processes) {
    const Process& process = plant.processes[id];
    if (process.dials) continue;  // its web port is on loopback, and its links have its host's own key
    insist_on_loopback(process, process.address);
    for (const std::optional<Interface>& interface : process.interfaces) {
      if (interface) insist_on_loopback(process, interface->address);
    }
    for (const FlowId flow : process.flows) {
      for (const auto& input : {plant.flows[flow].input, plant.flows[flow].second_input}) {
        if (input && !is_multicast(input->address)) insist_on_loopback(process, input->address);
      }
    }
  }
  return std::nullopt;
}

void check_certificate(const security::Credentials& credentials, const Process& process) {
  if (security::covers(credentials.certificate_file(), process.address)) return;
  throw std::invalid_argument(
      fmt::format("this host's certificate is not for {}, the address of \"{}\": run `fabric credentials "
                  "--renew` with this plant file, and copy the folder here",
                  process.address, process.name));
}

http::Access access_as(Rank rank, const Credentials& credentials) {
  if (!credentials) return {};
  return {.authority_file = credentials->authority_file(),
          .current_token = std::bind_front(&security::Credentials::token, *credentials, rank),
          .within_plant = true};
}

http::Access access_as_replica(const Credentials& credentials) {
  if (!credentials) return {};
  return {.authority_file = credentials->authority_file(),
          .token = token_between_regions(*credentials),
          .within_plant = true};
}

void vouch_for_caller(web::Request& request) {
  if (request.rank.empty()) return;
  request.headers[kCallerHeader] =
      fmt::format("{} {}", request.rank, request.peer) +
      (request.user ? ' ' + boost::algorithm::hex(request.user->token_hash()) : "");
}

http::PlainAccess plain_access(security::Credentials credentials) {
  return {std::bind_front(&security::Credentials::lists_device, std::move(credentials)), kRegistration};
}

std::optional<web::Response> screen_upload(const security::Credentials& credentials,
                                           const std::shared_ptr<KnownUsers>& users,
                                           const web::Request& head) {
  if (is_registration(head) && credentials.lists_device(head.peer)) return std::nullopt;
  return refusal_for(identify(credentials, *users, head), head, std::max(rank_needed(head), Rank::operator_),
                     *users);
}

web::Handler with_tokens(security::Credentials credentials, std::shared_ptr<KnownUsers> users,
                         web::Handler next) {
  return [shared = std::make_shared<const security::Credentials>(std::move(credentials)),
          users = std::move(users), next = std::move(next)](web::Request request, const web::Reply& reply) {
    const security::Credentials& credentials = *shared;
    // A browser's preflight never carries a token, and neither shows nor changes anything.
    if (request.method == "OPTIONS" && request.headers.contains("origin"))
      return next(std::move(request), reply);

    const Bearer bearer = identify(credentials, *users, request);
    const std::optional<Rank> rank = bearer.rank;
    if (rank < Rank::operator_ && is_registration(request) && credentials.lists_device(request.peer)) {
      request.device = credentials.device_at(request.peer);
      return next(std::move(request), reply);
    }
    if (auto refused = refusal_for(bearer, request, rank_needed(request), *users))
      return reply(web::Ready{std::move(*refused)});
    web::Request proof;
    for (const char* name : {"authorization", kCallerHeader})
      proof.headers.insert(request.headers.extract(name));
    if (!bearer.address.empty()) request.peer = bearer.address;
    request.rank = security::name_of(rank.value_or(Rank::viewer));
    request.user = bearer.user;
    request.claims_a_user = !bearer.user && claims_a_user(request, *users);
    if (request.method != "GET") return next(std::move(request), reply);
    next(std::move(request), guarding_streams(reply, [shared, users, proof = std::move(proof)] {
           return identify(*shared, *users, proof).rank.has_value();
         }));
  };
}

}  // namespace fabric::launch
