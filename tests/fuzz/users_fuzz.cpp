// A backup's list of users. What is read must survive another backup, and any name can be tried on its
// patterns.
#include <cassert>

#include "registry/state/enrolment.h"
#include "web/api/router.h"
#include "web/api/users.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  pb::Users read;
  try {
    read = api::read_users(api::parse_json({reinterpret_cast<const char*>(data), size}));
  } catch (const api::BadRequest&) {
    return 0;
  }
  const auto backed_up = [](const pb::Users& users) {
    api::JsonText json;
    return api::write_users(json, users, true, {}).take();
  };
  assert(backed_up(api::read_users(api::parse_json(backed_up(read)))) == backed_up(read));

  UsersPtr users = std::make_shared<pb::Users>();
  for (const pb::User& user : read.users()) {
    const UsersPtr before = users;
    const bool enrolled = registry::enrol(users, {user.name(), user.SerializeAsString()}, {}).empty();
    assert(enrolled ? find_user(*users, user.name()) != nullptr : users == before);
    check_may_take(user, user.changed_by());
  }
  registry::merge_users(users, read, {});
  return 0;
}
