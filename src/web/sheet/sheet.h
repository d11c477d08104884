// Salvos as spreadsheets. docs/command-line.md describes the columns.
#pragma once

#include <boost/json/array.hpp>
#include <functional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace fabric::sheet {

// The message names the row and the cause.
struct SheetError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// In a cell, or on the command line: disconnect this level.
inline constexpr std::string_view kNothing = "(none)";

struct Sheet {
  boost::json::array routes;      // as POST /api/v1/salvos takes them
  std::vector<std::size_t> rows;  // where each route stands, as a spreadsheet counts
};

// Whether the plant has a name. That tells routes from titles above the header and from notes of several
// lines, and is asked only of a sheet that has those.
using IsName = std::function<bool(std::string_view name)>;

Sheet read_sheet(std::string_view bytes, const IsName& is_destination, const IsName& is_source);

// Routes as a salvo takes them. No cell runs as a formula.
std::string write_sheet(const boost::json::array& routes);

}  // namespace fabric::sheet
