// `lookup` and `cancel`: the two things to do with a salvo's id.
#include <iostream>

#include "app/cli/options.h"
#include "app/cli/print.h"

namespace fabric::cli {
namespace {

struct ById {
  void declare(CLI::App& app) {
    app.add_option("id", id, "The salvo's id")->required();
    declare_options(app, client);
  }

  Answer ask(const std::string& method) const {
    Replicas replicas(client);
    replicas.seek();
    return replicas.ask(method, "/api/v1/salvos/" + percent_encoded(id));
  }

  std::string id;
  ClientOptions client;
};

struct Lookup : ById {
  Exit run() const { return report_salvo(ask("GET"), client.json); }
};

struct Cancel : ById {
  Exit run() const {
    const Answer answer = ask("DELETE");
    const bool cancelled = text_of(answer.body, "outcome") == "accepted";
    if (client.json && cancelled) print_json(answer.body);
    if (!client.json) std::cout << (cancelled ? "salvo " + printable(id) + ": cancelled\n" : "cancel of ");
    if (const auto warning = text_of(answer.body, "reason"); cancelled && !client.json && !warning.empty())
      std::cout << "warning: " << printable(warning) << '\n';
    return cancelled ? Exit::ok : report_salvo(answer, client.json);
  }
};

}  // namespace

void add_lookup_and_cancel(Commands& commands) {
  commands.add<Lookup>("lookup", "Show what became of a salvo", "  fabric lookup half-time --dir run");
  commands.add<Cancel>("cancel", "Cancel a scheduled salvo", "  fabric cancel half-time --dir run");
}

}  // namespace fabric::cli
