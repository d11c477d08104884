// A Query API target, with its RQL, or the body of a subscription. It is refused, or can be put to a
// resource.
#include <boost/json.hpp>
#include <cassert>

#include "web/api/router.h"
#include "web/nmos_registry/subscriptions.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  using namespace fabric::nmos;
  static const std::string text =
      R"({"label":"Cam \"1\"","version":"1800000000:5","frame_width":1920,"gain":-0.5,)"
      R"("tags":{"place":["North","é"]},"parents":[],"caps":{"a":[{"b":null},true]}})";
  static const Leaves resource(boost::json::parse(text), text);
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  try {
    const Query query = input.starts_with('{') ? read_terms(input, kNewestMinor, false).query
                                               : read_query(Kind::flow, kNewestMinor, input);
    assert(query.paging.limit <= kLargestPage && query.oldest <= query.minor);
    query.filter.matches(resource);
  } catch (const api::BadRequest&) {
  }
  return 0;
}
