#include "web/sheet/cells.h"

#include <csv.h>

#include <memory>
#include <utility>

namespace fabric::sheet {
namespace {

// Apostrophes are passed over, so that a name which begins with one survives a round trip as well.
bool needs_guard(std::string_view text) {
  const std::size_t first = text.find_first_not_of("' ");
  return first != std::string_view::npos &&
         std::string_view("=+-@\t\r\n").find(text[first]) != std::string_view::npos;
}

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kSpaces[] = {" ", "\t", "\r", "\n", "\xC2\xA0"};
  for (std::size_t before = 0; before != text.size();) {
    before = text.size();
    for (const std::string_view space : kSpaces) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

bool is_wrapped(std::string_view text) {
  return text.size() > 2 && text.starts_with('\'') && text.ends_with('\'');
}

// Spaces at its ends would be trimmed. Pairs of apostrophes are passed over, as above.
bool needs_wrapping(std::string_view text) {
  while (is_wrapped(text)) text = text.substr(1, text.size() - 2);
  return trimmed(text) != text;
}

struct Collector {
  static void on_cell(void* bytes, std::size_t size, void* pointer) {
    auto& self = *static_cast<Collector*>(pointer);
    const std::string whole = std::exchange(self.beginning, {}).append(static_cast<const char*>(bytes), size);
    if (whole.find_first_of("\r\n") != std::string::npos)
      self.table.tall[{self.table.rows.size(), self.row.size()}] = whole;
    std::string_view cell = trimmed(whole);
    if (is_wrapped(cell) && needs_wrapping(cell)) {
      cell = cell.substr(1, cell.size() - 2);
    } else if (cell.starts_with('\'') && needs_guard(cell)) {
      cell.remove_prefix(1);
    }
    self.row.emplace_back(cell);
  }

  static void on_beginning(void* bytes, std::size_t size, void* pointer) {
    auto& self = *static_cast<Collector*>(pointer);
    self.beginning.append(static_cast<const char*>(bytes), size);
    if (self.beginning.find_first_of("\r\n") != std::string::npos)
      self.table.ill_closed.insert(self.table.rows.size());
  }

  // libcsv ends a row at both characters of CRLF.
  static void on_row(int ending, void* pointer) {
    auto& self = *static_cast<Collector*>(pointer);
    const bool second_half =
        std::exchange(self.last_ending, ending) == '\r' && ending == '\n' && self.row.empty();
    if (!second_half) self.table.rows.push_back(std::exchange(self.row, {}));
  }

  Table table;
  Row row;
  std::string beginning;  // of a cell that goes on after its closing quotation mark
  int last_ending = 0;
};

}  // namespace

Table split_cells(std::string_view text, char separator) {
  csv_parser parser{};
  csv_init(&parser, 0);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> release(&parser, csv_free);
  csv_set_delim(&parser, separator);
  csv_set_space_func(&parser, [](unsigned char c) -> int { return c == ' '; });

  Collector collector;
  const auto parse = [&](std::size_t from, std::size_t size, unsigned char strictness) {
    csv_set_opts(&parser, CSV_REPALL_NL | strictness);
    return from +
           csv_parse(&parser, text.data() + from, size, Collector::on_cell, Collector::on_row, &collector);
  };
  // Strict parsing stops at a quotation mark inside a cell, as in 55", and at text after a closing one, as in
  // "A" camera. Lenient parsing would take the second for a cell that goes on through the rows below.
  for (std::size_t at = 0; (at = parse(at, text.size() - at, CSV_STRICT)) < text.size();) {
    if (text[at] == '"') {
      at = parse(at, 1, 0);
    } else {
      csv_fini(&parser, Collector::on_beginning, nullptr, &collector);
      collector.beginning.append(at - text.find_last_not_of(' ', at - 1) - 1, ' ');
    }
  }
  csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
  collector.table.open_quote = csv_fini(&parser, Collector::on_cell, Collector::on_row, &collector) != 0;
  return std::move(collector.table);
}

std::string write_cell(std::string_view text) {
  if (text.empty()) return {};
  const bool wrap = needs_wrapping(text);
  const std::string guarded = (wrap || needs_guard(text) ? "'" : "") + std::string(text) + (wrap ? "'" : "");
  std::string cell(2 * guarded.size() + 2, '\0');
  cell.resize(csv_write(cell.data(), cell.size(), guarded.data(), guarded.size()));
  return cell;
}

}  // namespace fabric::sheet
