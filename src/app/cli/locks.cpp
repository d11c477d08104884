// `lock`, `unlock` and `locks`.
#include "app/cli/options.h"
#include "app/cli/print.h"

namespace fabric::cli {
namespace {

struct Unlock {
  void declare(CLI::App& app) {
    app.add_option("destination", destinations, "The destinations")->required();
    app.add_flag("--override", options.override_locks,
                 "Even if the lock is someone else's; this is recorded");
    declare_edit_options(app, options);
  }

  boost::json::object request() const {
    return {{"destinations", boost::json::array(destinations.begin(), destinations.end())}};
  }

  Exit run() const { return send_change("POST", "/api/v1/unlock", request(), options); }

  std::vector<std::string> destinations;
  FireOptions options;
};

struct Lock {
  void declare(CLI::App& app) {
    app.add_option("--reason", reason, "Shown to whoever tries to switch it")->required();
    common.declare(app);
  }

  Exit run() const {
    boost::json::object lock = common.request();
    lock["reason"] = reason;
    return send_change("POST", "/api/v1/locks", std::move(lock), common.options);
  }

  Unlock common;
  std::string reason;
};

struct Locks {
  void declare(CLI::App& app) {
    app.add_flag("--overrides", overrides, "List the locks that were overridden, newest first");
    declare_options(app, client);
  }

  Exit run() const {
    if (overrides) {
      return print_list(client, "/api/v1/overrides",
                        {"time", "destination", "who", "action", "salvo", "owner", "reason"});
    }
    return print_list(client, "/api/v1/locks", {"destination", "owner", "since", "reason"});
  }

  bool overrides = false;
  ClientOptions client;
};

}  // namespace

void add_locks(Commands& commands) {
  commands.add<Lock>("lock", "Stop destinations from being switched, and cancel their scheduled takes",
                     "  fabric lock mon1 mon2 --reason 'on air' --dir run");
  commands.add<Unlock>("unlock", "Let destinations be switched again",
                       "  fabric unlock mon1 --dir run\n"
                       "  fabric unlock mon2 --override --dir run     someone else's lock");
  commands.add<Locks>("locks", "List the locks",
                      "  fabric locks --dir run\n"
                      "  fabric locks --overrides --dir run");
}

}  // namespace fabric::cli
