// A backup's bookings, which must survive another backup, and a date.
#include <cassert>

#include "plant/dates.h"
#include "web/api/bookings.h"
#include "web/api/router.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  const std::string text(reinterpret_cast<const char*>(data), size);
  const auto backed_up = [](const std::string& list) {
    api::JsonText json;
    api::back_up_bookings(json, api::read_bookings(api::parse_json(list)));
    return json.take();
  };
  std::string once;
  try {
    if (read_date(TimeZone(), text)) return 0;
    once = backed_up(text);
  } catch (const api::BadRequest&) {
    return 0;
  } catch (const std::invalid_argument&) {
    return 0;
  }
  assert(backed_up(once) == once);
  return 0;
}
