// The body of POST /resource is refused, or can be found by its id and label, and shown in every older
// version.
#include <boost/json.hpp>
#include <cassert>

#include "web/api/router.h"
#include "web/nmos_registry/filter.h"
#include "web/nmos_registry/schema.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  using namespace fabric::nmos;
  for (Minor minor = kOldestMinor; minor <= kNewestMinor; ++minor) {
    stored::Resource resource;
    try {
      resource = read_registration({reinterpret_cast<const char*>(data), size}, minor);
    } catch (const api::BadRequest&) {
      continue;
    }
    boost::json::value json = boost::json::parse(resource.json());
    const Leaves leaves(json, resource.json());
    for (const char* key : {"id", "label"})
      assert(Filter(Filter::Test::equal, key, std::string(json.at(key).as_string())).matches(leaves));
    for (Minor older = minor; older >= kOldestMinor; --older)
      downgrade(kind_of(resource), older, json.as_object());
  }
  return 0;
}
