#include <boost/algorithm/string/predicate.hpp>
#include <set>

#include "app/cli/files.h"
#include "app/cli/options.h"
#include "app/cli/print.h"
#include "plant/text.h"
#include "web/api/json_text.h"
#include "web/http/server.h"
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

// Whether one of the plant's lists has a name. Most sheets never ask, so it is read on first use.
struct Listed {
  bool operator()(std::string_view name) {
    if (!folded) {
      const boost::json::value rows = Replicas(client).read(path).body;
      folded.emplace();
      for (const boost::json::value& row : rows.as_array()) {
        folded->insert(fold_name(text_of(row, "name")));
        if (text_of(row, "status") == "unverified") folded->insert(text_of(row, "label"));
      }
    }
    return folded->contains(fold_name(name));
  }

  const ClientOptions& client;
  std::string path;
  std::optional<std::set<std::string>> folded;
};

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
  const std::string text = read_file(file, http::Limits{}.admin_body_bytes);
  SalvoFile given;
  try {
    if (!is_json(file, text)) {
      sheet::Sheet sheet =
          sheet::read_sheet(text, Listed{client, "/api/v1/destinations"}, Listed{client, "/api/v1/sources"});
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
