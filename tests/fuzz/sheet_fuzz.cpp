// Any text is a sheet or a SheetError, and a sheet's routes are valid JSON.
#include <boost/json/serialize.hpp>
#include <cassert>

#include "web/api/json_text.h"
#include "web/sheet/sheet.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    const fabric::sheet::Sheet sheet = fabric::sheet::read_sheet(
        {reinterpret_cast<const char*>(data), size},
        [](std::string_view name) { return name.starts_with("mon"); },
        [](std::string_view name) { return name.starts_with("cam"); });
    assert(sheet.rows.size() == sheet.routes.size());
    assert(fabric::api::parse_json(boost::json::serialize(sheet.routes)) == sheet.routes);
  } catch (const fabric::sheet::SheetError&) {
  }
  return 0;
}
