#include <boost/algorithm/string/predicate.hpp>

#include "app/cli/files.h"
#include "app/cli/options.h"
#include "plant/text.h"
#include "web/api/json_text.h"
#include "web/sheet/sheet.h"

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
    app.get_option("--require")
        ->description("any: a bad route is rejected alone (all by default, for a sheet)");
  }

  Exit run() const {
    SalvoFile given = read_salvo_file(file, options.client);
    return fire(std::move(given.salvo), options, given.rows);
  }

  std::string file;
  FireOptions options;
};

}  // namespace

SalvoFile read_salvo_file(const std::string& file, const ClientOptions& client) {
  const std::string text = read_file(file);
  std::optional<boost::json::value> listed;
  const auto is_destination = [&](std::string_view name) {
    if (!listed) listed = Replicas(client).read("/api/v1/destinations").body;
    return std::ranges::any_of(listed->as_array(), [folded = fold_name(name)](const auto& row) {
      return fold_name(text_of(row, "name")) == folded ||
             (text_of(row, "status") == "unverified" && text_of(row, "label") == folded);
    });
  };
  SalvoFile given;
  try {
    if (!is_json(file, text)) {
      sheet::Sheet sheet = sheet::read_sheet(text, is_destination);
      given.salvo["routes"] = std::move(sheet.routes);
      given.salvo["require"] = "all";  // a mistyped name must not put half of a sheet on air
      given.rows = std::move(sheet.rows);
    } else if (boost::json::value content = api::parse_json(text); content.is_object()) {
      given.salvo = std::move(content.get_object());
    } else {
      given.salvo["routes"] = std::move(content);
    }
  } catch (const Failure&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw Failure(Exit::error, file + ": " + error.what());
  }
  return given;
}

void add_salvo(Commands& commands) {
  commands.add<Salvo>("salvo", "Switch many destinations on one frame",
                      "  fabric salvo examples/salvo.csv --dir run\n"
                      "  fabric salvo examples/salvo.csv --dry-run --dir run\n"
                      "  fabric salvo examples/salvo.csv --in 30 --id half-time --dir run");
}

}  // namespace fabric::cli
