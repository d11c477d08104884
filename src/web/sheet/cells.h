// Delimited text as rows of cells.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace fabric::sheet {

using Row = std::vector<std::string>;

struct Table {
  std::vector<Row> rows;             // blank ones too, so that positions match the spreadsheet's
  bool open_quote = false;           // the text ended inside a quoted cell, on the row after these
  std::set<std::size_t> ill_closed;  // rows with a cell of several lines that goes on after its closing mark

  // By row and column: the cells that have several lines, untrimmed.
  std::map<std::pair<std::size_t, std::size_t>, std::string> tall;
};

// Cells are trimmed, and lose the apostrophes that write_cell gave them.
Table split_cells(std::string_view text, char separator);

// Quoted, and with an apostrophe before anything that a spreadsheet would evaluate. Text that begins or ends
// with a space gets one at each end.
std::string write_cell(std::string_view text);

}  // namespace fabric::sheet
