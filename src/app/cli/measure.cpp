#include <fmt/format.h>

#include <iostream>

#include "app/cli/options.h"
#include "app/cli/print.h"

namespace fabric::cli {
namespace {

std::string in_microseconds(const boost::json::value& nanoseconds) {
  return nanoseconds.is_null() ? "not known"
                               : fmt::format("{:.1f} us", nanoseconds.to_number<double>() / 1000);
}

struct Measure {
  void declare(CLI::App& app) {
    app.add_option("end", end, "The router, node or replica at one end of the link")->required();
    app.add_option("peer", peer, "The one at its other end")->required();
    declare_options(app, client);
  }

  Exit run() const {
    const std::string target =
        fmt::format("/api/v1/nodes/{}/links/{}/measure", percent_encoded(end), percent_encoded(peer));
    const boost::json::value answer = Replicas(client).ask("POST", target).body;
    if (client.json) {
      print_json(answer);
      return Exit::ok;
    }
    for (const boost::json::value& link : answer.at("links").as_array()) {
      std::cout << printable(fmt::format("{} to {}: the round trip is {}, and was {}", end, peer,
                                         in_microseconds(link.at("round_trip_ns")),
                                         in_microseconds(link.at("before_ns"))))
                << '\n';
    }
    return Exit::ok;
  }

  std::string end;
  std::string peer;
  ClientOptions client;
};

}  // namespace

void add_measure(Commands& commands) {
  commands.add<Measure>("measure", "Take a recabled link's round trip afresh, vouching that it is symmetric",
                        "  fabric measure core-red gallery-red --dir run");
}

}  // namespace fabric::cli
