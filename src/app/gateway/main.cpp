// The program that `fabric gateway` becomes.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "app/launch/edition.h"
#include "app/launch/gateway_watch.h"
#include "app/launch/logging.h"
#include "app/launch/occupants.h"
#include "app/launch/signals.h"
#include "gateway/gateway.h"
#include "host/runtime/true_clock.h"

namespace {

using namespace fabric;
namespace fs = std::filesystem;

// A full disk makes the status stale, and does not stop the feed.
void write_report(const fs::path& file, const pb::GatewayReport& report) {
  const fs::path draft = fs::path(file).concat(".new");
  std::ofstream stream(draft);
  std::error_code ignored;
  if (stream << report.SerializeAsString() << std::flush) fs::rename(draft, file, ignored);
}

int run(const launch::PlantOptions& options, const std::string& name) try {
  const sigset_t stop_signals = launch::block_stop_signals();
  std::vector<GatewaySpec> specs = gateways_of(*launch::starting_edition(options, false));
  const auto spec = std::ranges::find(specs, name, &GatewaySpec::name);
  if (spec == specs.end()) throw std::invalid_argument("the plant has no gateway named " + name);
  if (auto& srt = spec->srt; srt && !srt->passphrase_file.empty())
    srt->passphrase_file = options.plant_file.parent_path() / srt->passphrase_file;
  const runtime::Descriptor occupied = launch::occupy_name(options.dir, name, false);
  runtime::adopt_time_anchor(options.dir);
  const fs::path file = launch::gateway_report_path(options.dir, name);
  fs::create_directories(file.parent_path());
  av_log_set_level(AV_LOG_QUIET);  // a peer could fill the log
  static auto* const running = new gateway::Gateway(*spec);
  spdlog::info("started");
  const timespec interval = runtime::to_timespec(500ms);
  while (sigtimedwait(&stop_signals, nullptr, &interval) < 0) write_report(file, running->report());
  unlink(file.c_str());
  spdlog::info("stopped");
  return 0;
} catch (const std::exception& error) {
  spdlog::error("{}", error.what());
  return 1;
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Runs one gateway. Start it with `fabric up` or `fabric gateway`.");
  launch::PlantOptions options;
  std::string name;
  app.add_option("plant", options.plant_file)->required();
  app.add_option("--name", name)->required();
  app.add_option("--dir", options.dir)->required();
  app.add_flag("--as-kept", options.as_kept);
  app.add_flag("--json", options.json);
  CLI11_PARSE(app, argc, argv);
  int status = 0;
  {
    const launch::ProcessLog log(name, options.json);  // whose end writes what is still queued
    status = run(options, name);
  }
  std::_Exit(status);  // its threads still use the libraries
} catch (const std::exception& error) {
  spdlog::error("{}", error.what());
  return 1;
}
