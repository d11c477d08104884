// Salvos as the API takes and shows them.
#pragma once

#include <boost/json/value.hpp>
#include <span>

#include "base/io/web.h"
#include "control/salvo.h"
#include "control/users.h"
#include "web/api/json_text.h"
#include "web/api/names.h"
#include "web/api/router.h"

namespace fabric::registry {
struct SalvoPhases;
}

namespace fabric::api {

// Throws BadRequest if the body has the wrong shape. A name that is unknown refuses only its own route.
SalvoRequest read_salvo(std::string_view body, const Names& names);

// A request of another kind, which takes these keys. Those that a salvo has too are already read.
struct Body {
  SalvoRequest request;
  boost::json::object members;
};
Body read_body(const Call& call, const Names& names, Intent intent, std::span<const std::string_view> keys);

std::vector<RouteRequest> read_routes(const boost::json::value& value, const Names& names,
                                      std::size_t most = kMaxSalvoRoutes);

// The same routes, with null on each level that their `source` lacks, and so would leave as it is.
boost::json::value with_lacking_levels_cleared(boost::json::value routes, const Names& names);

// Throws BadRequest unless `id` can be a salvo's.
std::string checked_id(std::string_view id, std::string_view what = "\"id\"");

// A parameter of the query that is "true" or "false", which is the default. Throws BadRequest.
bool read_query_flag(const Call& call, const std::string& key);

// The query's "limit", from 1 to `most`. Throws BadRequest.
std::size_t read_query_limit(const Call& call, std::size_t usual, std::size_t most);

inline constexpr std::size_t kMaxWhoBytes = 64;  // of a From header

// For the record: the client's address, and whose token it has, or else its token's rank and the name that it
// gives in a From header.
std::string who_asks(const web::Request& request);

// The same, with the user whose limits apply.
struct Asker {
  explicit Asker(const web::Request& request) : who(who_asks(request)), user(request.user) {}

  SalvoRequest sign(SalvoRequest request) const;

  std::string who;
  UserPtr user;  // or null
};

// Sets who asks, and for how long they wait. Throws BadRequest.
void read_sender(const web::Request& from, SalvoRequest& request);

// Each writes members into an object that is open.
JsonText& write_heading(JsonText& json, const SalvoResult& result, const Plant& plant);
JsonText& write_destination_of(JsonText& json, const RouteResult& route, const Names& names);
JsonText& write_route(JsonText& json, const SalvoResult& salvo, std::size_t place, const RouteResult& route,
                      const Names& names);

// On the answer about one region's part of a salvo across regions.
inline constexpr const char* kHomeHeader = "fabric-home";

// On a cancel that goes to every region: the plant time at which it was sent. See is_near_for_regions.
inline constexpr const char* kCancelledHeader = "fabric-cancelled";

// On a save: the other regions have checked the routes that name their destinations.
inline constexpr const char* kCheckedHeader = "fabric-checked";

SalvoRequest read_undo(const Call& call, const Names& names);
SalvoRequest read_fire(const Call& call, const Names& names);  // without its routes
SalvoRequest read_cancel(const Call& call);

enum class SalvoVerb : std::uint8_t { submit, look_up, cancel };

web::Response write_salvo(const SalvoResult& result, SalvoVerb verb, const Names& names,
                          const registry::SalvoPhases* phases = nullptr);

// Replies with what `write` makes of the result, or has a stale request read again.
SalvoCallback reply_with(web::Reply reply, std::function<web::Response(const SalvoResult&)> write);

}  // namespace fabric::api
