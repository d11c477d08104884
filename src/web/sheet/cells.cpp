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

struct Collector {
  static void on_cell(void* bytes, std::size_t size, void* self) {
    std::string_view cell = trimmed({static_cast<const char*>(bytes), size});
    if (cell.starts_with('\'') && needs_guard(cell)) cell.remove_prefix(1);
    static_cast<Collector*>(self)->row.emplace_back(cell);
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
  int last_ending = 0;
};

}  // namespace

Table split_cells(std::string_view text, char separator) {
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> release(&parser, csv_free);
  csv_set_delim(&parser, separator);
  csv_set_space_func(&parser, [](unsigned char c) -> int { return c == ' '; });

  Collector collector;
  csv_parse(&parser, text.data(), text.size(), Collector::on_cell, Collector::on_row, &collector);
  csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
  collector.table.open_quote = csv_fini(&parser, Collector::on_cell, Collector::on_row, &collector) != 0;
  return std::move(collector.table);
}

std::string write_cell(std::string_view text) {
  if (text.empty()) return {};
  const std::string guarded = (needs_guard(text) ? "'" : "") + std::string(text);
  std::string cell(2 * guarded.size() + 2, '\0');
  cell.resize(csv_write(cell.data(), cell.size(), guarded.data(), guarded.size()));
  return cell;
}

}  // namespace fabric::sheet
