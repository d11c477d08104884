#include <boost/algorithm/string/predicate.hpp>

#include "api/json_text.h"
#include "cli/files.h"
#include "cli/options.h"
#include "sheet/sheet.h"

namespace fabric::cli {
namespace {

// A sheet's title may begin with a bracket, so the name decides where it can.
bool is_json(const std::string& file, std::string_view text) {
  if (boost::iends_with(file, ".json")) return true;
  if (boost::iends_with(file, ".csv")) return false;
  text = api::without_byte_order_mark(text);
  return text.find_first_not_of(" \t\r\n") == text.find_first_of("{[") && !text.empty();
}

struct Salvo {
  void declare(CLI::App& app) {
    app.add_option("file", file, "A CSV sheet, a JSON request or list of routes, or - for standard input")
        ->required();
    declare_options(app, options);
  }

  Exit run() {
    boost::json::value content = read(read_file(file));
    if (content.is_object()) return fire(std::move(content.get_object()), options);
    return fire({{"routes", std::move(content)}}, options, rows);
  }

  boost::json::value read(const std::string& text) {
    try {
      if (is_json(file, text)) return api::parse_json(text);
      sheet::Sheet sheet = sheet::read_sheet(text);
      rows = std::move(sheet.rows);
      return std::move(sheet.routes);
    } catch (const std::runtime_error& error) {
      throw Failure(Exit::error, file + ": " + error.what());
    }
  }

  std::string file;
  FireOptions options;
  std::vector<std::size_t> rows;
};

}  // namespace

void add_salvo(Commands& commands) {
  commands.add<Salvo>("salvo", "Switch many destinations on one frame",
                      "  fabric salvo examples/salvo.csv --dir run\n"
                      "  fabric salvo examples/salvo.csv --dry-run --dir run\n"
                      "  fabric salvo examples/salvo.csv --require all --in 30 --id half-time --dir run");
}

}  // namespace fabric::cli
