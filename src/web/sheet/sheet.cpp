#include "web/sheet/sheet.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/json/value.hpp>

#include "plant/level_names.h"
#include "plant/names.h"
#include "plant/text.h"
#include "web/api/json_text.h"
#include "web/sheet/cells.h"

namespace fabric::sheet {
namespace {

namespace json = boost::json;

constexpr char kSeparators[] = {',', ';', '\t', '|'};
constexpr std::string_view kMainColumns[] = {"destination", "source", "video", "audio", "data"};
constexpr std::string_view kRemarkColumns[] = {"note",   "notes",   "comment", "comments",
                                               "remark", "remarks", "label",   "description",
                                               "no",     "nr",      "number",  "#"};

[[noreturn]] void fail(std::size_t row_index, std::string_view cause) {
  throw SheetError(fmt::format("row {}: {}", row_index + 1, cause));
}

// "Audio 2" is the key audio2, "Audio 1" is audio, and "No." is no. "Audio 1-2" is not audio12.
std::string key_of(const std::string& heading) {
  const auto is_digit = boost::is_digit(std::locale::classic());
  Row parts;
  boost::split(parts, heading, boost::is_any_of(" _-."));
  std::string key;
  for (const std::string& part : parts) {
    if (!key.empty() && !part.empty() && is_digit(key.back()) && is_digit(part.front())) key += '-';
    key += part;
  }
  boost::to_lower(key, std::locale::classic());
  return key == "audio1" ? "audio" : key;
}

Row keys_of(Row headings) {
  for (std::string& heading : headings) heading = key_of(heading);
  return headings;
}

bool names_source(std::string_view key) { return key == "source" || is_level(key); }

bool is_header(const Row& row) {
  const Row keys = keys_of(row);
  // A range of levels counts, so that it is refused by name.
  const auto is_of_sources = [](std::string_view key) {
    return names_source(key) || (key.starts_with("audio") && key.find('-') != std::string_view::npos);
  };
  return std::ranges::count(keys, "destination") > 0 && std::ranges::any_of(keys, is_of_sources);
}

bool is_same_header(Row keys, Row others) {
  const std::size_t width = std::max(keys.size(), others.size());
  keys.resize(width);
  others.resize(width);
  return keys == others;
}

// A misspelt column that was skipped would leave an essence on its old source, so it is an error.
Row checked_keys(const Row& headings, std::size_t index) {
  Row keys = keys_of(headings);
  for (std::size_t column = 0; column < keys.size(); ++column) {
    const std::string& key = keys[column];
    if (key.empty() || std::ranges::count(kRemarkColumns, key) > 0) continue;
    if (key != "destination" && !names_source(key)) {
      fail(index, unknown_name("column", headings[column], kMainColumns) +
                      "; head a column \"notes\" to have it skipped");
    }
    if (std::ranges::count(keys, key) > 1) fail(index, fmt::format("two columns are headed \"{}\"", key));
  }
  return keys;
}

json::object read_route(const Row& keys, const Row& row, std::size_t index) {
  json::object route;
  for (std::size_t column = 0; column < row.size(); ++column) {
    const std::string& cell = row[column];
    if (cell.empty()) continue;
    if (column >= keys.size() || keys[column].empty()) {
      fail(index, fmt::format("column {} has a value but no heading", column + 1));
    }
    const std::string& key = keys[column];
    if (std::ranges::count(kRemarkColumns, key) > 0) continue;
    route[key] = key != "destination" && key_of(cell) == kNothing ? json::value() : json::value(cell);
  }
  return route;
}

// A stray quotation mark opens a cell that runs on to the next one, some rows below. `is_row` is given each
// line of a cell that has several, in the columns that it would otherwise have had.
void check_for_swallowed_rows(const Table& table, char separator, const auto& is_row) {
  for (const auto& [place, text] : table.tall) {
    const auto [index, column] = place;
    const bool is_one_word =
        table.rows[index][column].find_first_of(std::string{separator, '\r', '\n'}) == std::string::npos;
    // A ditto mark is all of its cell.
    const bool in_dittos = boost::trim_left_copy_if(text, boost::is_any_of(" "))
                               .find_first_of(std::string{separator, '\r', '\n'}) == 0;
    if (is_one_word && !in_dittos) continue;
    std::vector<std::string> lines;
    boost::split(lines, text, boost::is_any_of("\r\n"));
    lines.front().insert(0, column, separator);
    const auto swallowed = [&](const std::string& line) {
      return std::ranges::any_of(split_cells(line, separator).rows, std::bind_front(is_row, in_dittos));
    };
    // The closing mark may have been part of a name, as in MON 55".
    if (table.ill_closed.contains(index) || std::ranges::any_of(lines, swallowed) ||
        swallowed(lines.back() + "\"" + separator)) {
      fail(index, fmt::format("a quotation mark in column {} takes in the lines below, which look like rows; "
                              "remove it, or put that note on one line",
                              column + 1));
    }
  }
}

// Either name gives one away, since the other may be mistyped.
bool is_route_under(const Row& keys, const Row& row, const IsName& is_destination, const IsName& is_source) {
  const std::size_t named_in = std::ranges::find(keys, "destination") - keys.begin();
  for (std::size_t column = 0; column < std::min(row.size(), keys.size()); ++column) {
    const std::string& cell = row[column];
    if (cell.empty() || !names_source(keys[column])) continue;
    if (key_of(cell) == kNothing || (named_in < row.size() && is_destination(row[named_in])) ||
        is_source(cell) || is_source(cell.substr(0, cell.rfind(':'))))
      return true;
  }
  return false;
}

bool has_both_names(const Row& row, const IsName& is_destination, const IsName& is_source) {
  const auto named = std::ranges::find_if(
      row, [&](const std::string& cell) { return !cell.empty() && is_destination(cell); });
  return named != row.end() && std::ranges::any_of(row, [&](const std::string& cell) {
           return &cell != &*named && !cell.empty() && is_source(cell);
         });
}

// A row with another separator passes for remarks, if those columns come first.
bool hides_a_row(const Row& remarks, const Row& keys, char separator, const IsName& is_destination,
                 const IsName& is_source) {
  for (const char other : kSeparators) {
    if (other == separator || remarks.empty()) continue;
    const auto cells_of = [&](const std::string& text) {
      Row cells;
      boost::split(cells, text, [&](char each) { return each == other; });
      for (std::string& cell : cells)
        boost::trim_if(cell, boost::is_any_of(std::string{' ', '"', separator}));
      return cells;
    };
    // Its own notes may hold the header's separator, so the whole line is read again too.
    for (const std::string& text : {remarks.front(), boost::join(remarks, std::string{separator})}) {
      if (remarks.front().find(other) != std::string::npos &&
          is_route_under(keys, cells_of(text), is_destination, is_source))
        return true;
    }
    for (const std::string& remark : remarks) {
      Row cells = cells_of(remark);
      std::erase(cells, "");
      if (cells.size() > 1 && (is_header(cells) || (std::ranges::any_of(cells, is_destination) &&
                                                    std::ranges::any_of(cells, is_source))))
        return true;
    }
  }
  return false;
}

Sheet read_table(const Table& table, std::size_t header, char separator, const IsName& is_destination,
                 const IsName& is_source) {
  if (table.open_quote) fail(table.rows.size(), "a quotation mark is never closed");
  const Row keys = checked_keys(table.rows[header], header);
  const std::size_t named_in = std::ranges::find(keys, "destination") - keys.begin();
  const auto is_row = [&](bool in_dittos, const Row& cells) {
    return is_header(cells) || (in_dittos && is_route_under(keys, cells, is_destination, is_source)) ||
           (cells.size() > std::max<std::size_t>(named_in, 1) && !cells[named_in].empty() &&
            is_destination(cells[named_in]));
  };
  const IsName names_a_source = [&](std::string_view cell) {
    return key_of(std::string(cell)) == kNothing || is_source(cell) ||
           is_source(cell.substr(0, cell.rfind(':')));
  };
  check_for_swallowed_rows(table, separator, is_row);
  Sheet sheet;
  for (std::size_t index = header + 1; index < table.rows.size(); ++index) {
    const Row& row = table.rows[index];
    if (row == table.rows[header]) continue;
    if (is_header(row) && (named_in >= row.size() || !is_destination(row[named_in]))) {
      if (is_same_header(keys_of(row), keys)) continue;
      fail(index, "it is a second header, with other columns; give the sheet one header");
    }
    json::object route = read_route(keys, row, index);
    if (route.empty() && hides_a_row(row, keys, separator, is_destination, names_a_source))
      fail(index, "it has another separator than the header; save the sheet as one");
    if (route.empty() && has_both_names(row, is_destination, names_a_source))
      fail(index, "its names are under columns that are skipped; move them under their own headings");
    if (route.empty()) continue;
    if (!route.contains("destination")) fail(index, "it has no destination");
    if (route.size() == 1) {
      fail(index, fmt::format("{} has no source; name one, write {} to disconnect it, or remove the row",
                              api::quote(route.at("destination").get_string()), kNothing));
    }
    sheet.routes.emplace_back(std::move(route));
    sheet.rows.push_back(index + 1);
  }
  return sheet;
}

std::vector<Row> rows_above(std::size_t header, std::string_view text, char separator) {
  if (header == 0) return {};
  std::vector<Row> rows = split_cells(text, separator).rows;
  rows.resize(std::min(header, rows.size()));
  return rows;
}

// Rows above the header are skipped, so they must not be a sheet with another separator.
void check_for_earlier_sheet(std::string_view text, std::size_t header, const IsName& is_destination) {
  for (const char separator : kSeparators) {
    const std::vector<Row> above = rows_above(header, text, separator);
    const auto is_route = [&](const Row& row) { return std::ranges::any_of(row, is_destination); };
    if (std::any_of(std::ranges::find_if(above, is_header), above.end(), is_route))
      fail(header, "it is a second header, with another separator; save the sheet as one");
  }
}

// Nor may they be routes, as they are once the header has been sorted in among them.
void check_for_earlier_routes(std::string_view text, std::size_t header, const Row& keys,
                              const IsName& is_destination, const IsName& is_source) {
  const auto is_route = [&](const Row& row) {
    // Those of a sheet that was joined on above may be in other columns.
    return is_route_under(keys, row, is_destination, is_source) ||
           has_both_names(row, is_destination, is_source);
  };
  for (const char separator : kSeparators) {
    const std::vector<Row> above = rows_above(header, text, separator);
    if (const auto route = std::ranges::find_if(above, is_route); route != above.end()) {
      fail(route - above.begin(),
           fmt::format("it looks like a route, but the header is below it, in row {}; move the header up",
                       header + 1));
    }
  }
}

std::string level_cell(const json::object& wanted, std::string_view level) {
  const json::value* source = wanted.if_contains(level);
  if (source == nullptr) return {};
  return write_cell(source->is_null() ? kNothing : std::string_view(source->as_string()));
}

}  // namespace

// The separator is the one under which a header appears.
Sheet read_sheet(std::string_view bytes, const IsName& is_destination, const IsName& is_source) {
  auto text = decode_text(bytes);
  if (!text) throw SheetError("it is not text; save the sheet as CSV");
  // Each of several files that were joined has such a mark. Beside Windows-1252 it reads as three characters.
  for (const char* mark : {"\uFEFF", "\u00EF\u00BB\u00BF"}) boost::algorithm::erase_all(*text, mark);
  for (const char separator : kSeparators) {
    const Table table = split_cells(*text, separator);
    const auto header = std::ranges::find_if(table.rows, is_header);
    if (header == table.rows.end()) continue;
    const std::size_t index = header - table.rows.begin();
    check_for_earlier_sheet(*text, index, is_destination);
    Sheet sheet = read_table(table, index, separator, is_destination, is_source);
    check_for_earlier_routes(*text, index, keys_of(*header), is_destination, is_source);
    if (sheet.routes.empty()) fail(index, "no routes follow the header");
    return sheet;
  }
  throw SheetError(
      "no row is a header: one must have \"destination\", and \"source\", \"video\", \"audio\" or \"data\"");
}

std::string write_sheet(const json::array& routes) {
  std::vector<std::string_view> levels{"source"};
  std::ranges::copy(kLevelNames, std::back_inserter(levels));
  std::erase_if(levels, [&](std::string_view level) {
    return std::ranges::none_of(routes,
                                [&](const json::value& row) { return row.as_object().contains(level); });
  });
  std::string text = fmt::format("destination,{}\r\n", fmt::join(levels, ","));
  for (const json::value& route : routes) {
    text += write_cell(route.at("destination").as_string());
    for (const std::string_view level : levels) text += ',' + level_cell(route.as_object(), level);
    text += "\r\n";
  }
  return text;
}

}  // namespace fabric::sheet
