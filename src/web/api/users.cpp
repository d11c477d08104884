#include "web/api/users.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <boost/asio/ip/network_v4.hpp>

#include "control/digest.h"
#include "plant/text.h"
#include "registry/state/enrolment.h"
#include "web/api/field.h"
#include "web/api/front.h"
#include "web/api/words.h"

namespace fabric::api {
namespace {

namespace ip = boost::asio::ip;
using UserPatterns = google::protobuf::RepeatedPtrField<std::string>;

constexpr std::string_view kEnrolKeys[] = {"id",           "rank",         "sources", "destinations",
                                           "may_override", "token_sha256", "panel",   "expires"};
constexpr std::string_view kUserRanks[] = {"viewer", "operator", "admin"};
constexpr std::size_t kMaxUserNameBytes = 64;
constexpr std::size_t kMaxUserPatterns = 64;

// With no space, it cannot be taken for an address and rank, a panel, or a name that was only claimed.
std::string checked_user_name(std::string_view name) {
  if (name.size() > kMaxUserNameBytes || name.find(' ') != std::string_view::npos)
    throw BadRequest(
        fmt::format("a user's name must have at most {} bytes, and no space", kMaxUserNameBytes));
  return checked_id(name, "a user's name");
}

void read_user_patterns(const Field& list, UserPatterns& patterns) {
  list.require(
      !list.array().empty() && list.array().size() <= kMaxUserPatterns,
      fmt::format(R"(a list of 1 to {} patterns, such as ["cam*"], or ["*"] for all)", kMaxUserPatterns));
  list.each([&](const Field& each) {
    each.require(!each.name().empty() && is_plain_text(each.name()), "text with no control characters");
    *patterns.Add() = each.name();
  });
}

std::string read_token_hash(const Field& field) {
  const std::string_view hex = field.text();
  const auto is_digit = [](unsigned char each) { return std::isxdigit(each) != 0; };
  field.require(hex.size() == 2 * kSha256Bytes && std::ranges::all_of(hex, is_digit),
                "the token's SHA-256, as 64 hexadecimal digits");
  return boost::algorithm::unhex(std::string(hex));
}

pb::User::Panel read_panel_network(const Field& field) {
  std::string text(field.name());
  if (text.find('/') == std::string::npos) text += "/32";
  boost::system::error_code error;
  const ip::network_v4 network = ip::make_network_v4(text, error);
  field.require(!error && is_plain_text(text),
                R"(an IPv4 address or network, such as "10.1.0.7" or "10.1.0.0/24")");
  pb::User::Panel panel;
  panel.set_address(network.network().to_uint());
  panel.set_prefix(network.prefix_length());
  return panel;
}

std::int64_t read_expiry(const Field& field) {
  if (field.is_null()) return 0;
  const std::int64_t time = read_time_ns("expires", std::string(field.name()));
  field.require(time > 0, "a plant time, or null for never");
  return time;
}

JsonText& write_user_patterns(JsonText& json, const UserPatterns& patterns) {
  json.open('[');
  for (const std::string& pattern : patterns) json.text(pattern);
  if (patterns.empty()) json.plain("*");
  return json.close(']');
}

JsonText& write_rights(JsonText& json, const pb::User& user) {
  json.key("name").text(user.name()).key("rank").plain(kUserRanks[user.rank() % std::size(kUserRanks)]);
  write_user_patterns(json.key("sources"), user.sources());
  write_user_patterns(json.key("destinations"), user.destinations());
  json.key("may_override").flag(user.may_override() || user.rank() == pb::User::ADMIN).key("expires");
  return user.expires() == 0 ? json.null() : json.plain(time_text(PlantTime{Nanos{user.expires()}}));
}

// Whoever has no name of their own has the rights of their token's rank, and in an open plant all of them.
web::Response write_me(const web::Request& request, const Plant& plant) {
  pb::User anyone;
  anyone.set_name(std::string(user_of(who_asks(request))));
  const auto* rank = std::ranges::find(kUserRanks, request.rank);
  anyone.set_rank(rank == std::end(kUserRanks) ? pb::User::ADMIN : pb::User::Rank(rank - kUserRanks));
  anyone.set_may_override(anyone.rank() != pb::User::VIEWER);
  const pb::User& user = request.user ? *request.user : anyone;
  JsonText json;
  write_rights(json.open('{'), user).key("own_token").flag(request.user != nullptr);
  const auto list = [&](std::string_view key, const auto& ends, auto check) {
    json.key(key).open('[');
    for (const auto& end : ends) {
      if (!end.removed && check(user, end.name).empty()) json.text(end.name);
    }
    json.close(']');
  };
  if (!user.sources().empty()) list("may_take", plant.sources, check_may_take);
  if (!user.destinations().empty()) list("may_switch", plant.destinations, check_may_switch);
  web::Response response = json.close('}').finish();
  response.headers["fabric-time-zone"] = plant.time_zone.name();
  return response;
}

void show_me(const Front& front, const Call& call, const web::Reply& reply) {
  who_asks(call.request);  // a bad name is refused here, where that can be answered
  reply([request = call.request, names = front.names] { return write_me(request, names->plant()); });
}

void list_users(const Front& front, const Call&, const web::Reply& reply) {
  front.show(
      [](const StatusSnapshot& status) {
        JsonText json;
        return finish(write_users(json, *status.contents().users, false, status.time()), status);
      },
      reply);
}

void enrol_user(const Front& front, const Call& call, const web::Reply& reply) {
  Body body =
      read_body(call, *front.names, ask::Enrol{checked_user_name(call.arguments.at("name"))}, kEnrolKeys);
  const std::string changes = read_user_changes(body.members).SerializeAsString();
  std::get<ask::Enrol>(body.request.intent).changes = changes;
  body.request.fingerprint ^= digest(changes);  // here null and false are not the same as leaving a key out
  front.submit(std::move(body.request), reply);
}

void revoke_user(const Front& front, const Call& call, const web::Reply& reply) {
  const std::string name = checked_user_name(call.arguments.at("name"));
  SalvoRequest request{.id = checked_id(call.find("id").value_or(routing::fresh_id("api"))),
                       .intent = ask::Revoke{name},
                       .fingerprint = digest("revoke " + name)};
  read_sender(call.request, request);
  front.submit(std::move(request), reply);
}

}  // namespace

JsonText& write_users(JsonText& json, const pb::Users& users, bool for_backup, PlantTime now) {
  json.open('[');
  for (const pb::User& user : users.users()) {
    write_rights(json.open('{'), user).key("status");
    json.plain(user.revoked() ? "revoked" : check_in_force(user, now).empty() ? "active" : "expired");
    if (user.has_panel()) {
      const ip::address_v4 address(user.panel().address());
      const bool is_one = user.panel().prefix() == 32;
      json.key("panel").plain(address.to_string() +
                              (is_one ? "" : fmt::format("/{}", user.panel().prefix())));
    } else if (for_backup) {
      json.key("token_sha256").plain(boost::algorithm::hex_lower(user.token_hash()));
    }
    json.key("who").text(user.changed_by());
    json.key("time").plain(time_text(PlantTime{Nanos{static_cast<std::int64_t>(user.changed())}})).close('}');
  }
  return json.close(']');
}

pb::User read_user_changes(const boost::json::object& given) {
  pb::User user;
  for (const auto& [key, value] : given) {
    const Field field(value, key);
    if (key == "rank") {
      field.one_of({kUserRanks[0], kUserRanks[1], kUserRanks[2]});
      user.set_rank(pb::User::Rank(std::ranges::find(kUserRanks, field.text()) - kUserRanks));
    }
    if (key == "sources") read_user_patterns(field, *user.mutable_sources());
    if (key == "destinations") read_user_patterns(field, *user.mutable_destinations());
    if (key == "may_override") user.set_may_override(field.flag());
    if (key == "token_sha256") user.set_token_hash(read_token_hash(field));
    if (key == "panel") *user.mutable_panel() = read_panel_network(field);
    if (key == "expires") user.set_expires(read_expiry(field));
  }
  return user;
}

pb::Users read_users(const boost::json::value& backed_up) {
  pb::Users users;
  const Field list(backed_up, "users");
  list.require(list.array().size() <= registry::kMaxUsers,
               fmt::format("at most {} users", registry::kMaxUsers));
  list.each([&](const Field& each) {
    pb::User& user = *users.add_users() = read_user_changes(each.object());
    each.require(user.has_rank() && user.has_token_hash() != user.has_panel(),
                 R"(a user with a "rank", and either "token_sha256" or "panel")");
    registry::drop_needless_patterns(user);
    user.set_name(checked_user_name(each["name"].name()));
    user.set_revoked(each["status"].text() == "revoked");
    user.set_changed_by(std::string(each["who"].name()));
    user.set_changed(read_time_ns("time", std::string(each["time"].name())));
  });
  list.require(users.ByteSizeLong() <= 2 * registry::kMaxUsersBytes, "no larger than a plant can have");
  return users;
}

void add_user_routes(Router& router, const Front& front) {
  front.add(router, {"GET", "/api/v1/me"}, show_me);
  front.add(router, {"GET", "/api/v1/admin/users"}, list_users);
  front.add(router, {"PUT", "/api/v1/admin/users/{name}"}, enrol_user);
  front.add(router, {"DELETE", "/api/v1/admin/users/{name}", {"id"}}, revoke_user);
}

}  // namespace fabric::api
