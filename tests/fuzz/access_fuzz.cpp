// A method, a target and an Authorization header, one a line. At most a viewer, or a listed device that
// registers, gets in.
#include <cassert>
#include <fstream>

#include "app/launch/access.h"
#include "host/security/issuing.h"
#include "plant/units.h"
#include "tests/fuzz/tiny_plant.h"
#include "web/api/router.h"

namespace fabric {
namespace {

constexpr const char* kDevice = "127.0.0.2";

security::Credentials make_credentials() {
  const auto folder = std::filesystem::temp_directory_path() / ("access-fuzz-" + std::to_string(getpid()));
  security::create_credentials(parse_plant(test::kTiny), folder);
  std::ofstream(folder / "devices.txt") << kDevice;
  std::ofstream(folder / "viewer.token") << std::string(32, 'v');  // which the seeds know
  security::Credentials credentials(folder);
  std::filesystem::remove_all(folder);
  return credentials;
}

// An admin who is revoked, one who has expired, and a viewer. The seeds know their tokens.
std::shared_ptr<KnownUsers> known_users() {
  pb::Users users;
  for (const char letter : {'r', 'e', 'w'}) {
    pb::User& user = *users.add_users();
    user.set_name(std::string(1, letter));
    user.set_token_hash(hash_of_token("user-" + std::string(32, letter)));
    user.set_rank(letter == 'w' ? pb::User::VIEWER : pb::User::ADMIN);
    user.set_revoked(letter == 'r');
    user.set_expires(letter == 'e' ? 1 : 0);
  }
  auto known = std::make_shared<KnownUsers>();
  known->offer(users);
  return known;
}

// The router has the last word on what a target means.
api::Router admin_routes() {
  api::Router router;
  router.add({"GET", "/api/v1/admin/{what}"}, [](const api::Call&, const web::Reply&) { assert(false); });
  return router;
}

void check_admitted(const web::Request& request, const web::Reply& /*reply*/) {
  static const api::Router router = admin_routes();
  router(request, [](const auto&) {});
  const auto is_under = [&](const char* path) { return request.target.starts_with(path); };
  if (!request.device.empty()) {
    assert(request.peer == kDevice && is_under("/x-nmos/registration/"));
  } else {
    assert(request.rank == "viewer" && !is_under("/api/v1/admin/"));
    assert(request.method == "GET" || (request.method == "POST" && !is_under("/api/")));
  }
}

}  // namespace
}  // namespace fabric

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  static const web::Handler handler = launch::with_tokens(make_credentials(), known_users(), check_admitted);
  const std::vector<std::string_view> lines = split({reinterpret_cast<const char*>(data), size}, '\n');
  if (lines.size() < 3) return -1;
  for (const char* peer : {"127.0.0.1", kDevice}) {
    handler({.method = std::string(lines[0]),
             .target = std::string(lines[1]),
             .headers = {{"authorization", std::string(lines[2])}},
             .peer = peer},
            [](const auto& build) { assert(build().status / 100 == 4); });
  }
  return 0;
}
