#include "app/launch/gateways.h"

#include "host/runtime/layout.h"
#include "host/runtime/true_clock.h"

namespace fabric::launch {
namespace {

std::vector<std::string> gateway_argv(const std::filesystem::path& program, const PlantOptions& options,
                                      const std::string& name) {
  std::vector<std::string> argv{
      program.parent_path() / "fabric-gateway", options.plant_file, "--name", name, "--dir", options.dir};
  if (options.as_kept) argv.emplace_back("--as-kept");
  if (options.json) argv.emplace_back("--json");
  return argv;
}

}  // namespace

void become_gateway(const PlantOptions& options, const std::string& name) {
  std::vector<std::string> words =
      gateway_argv(std::filesystem::read_symlink("/proc/self/exe"), options, name);
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  execv(argv[0], argv.data());
  throw std::system_error(errno, std::generic_category(), "cannot start " + words[0]);
}

void Gateways::follow(const Plant& plant, const std::string& host, Children& children) {
  std::vector<GatewaySpec> wanted = gateways_of(plant);
  std::erase_if(wanted, [&](const GatewaySpec& spec) { return !host.empty() && spec.host != host; });
  std::erase_if(entries_, [&](const auto& entry) {
    if (std::ranges::count(wanted, entry.second.spec) != 0) return false;
    children.dismiss(entry.first, 0s);  // it keeps nothing, so it needs no time
    return true;
  });
  for (const GatewaySpec& spec : wanted) entries_.try_emplace(spec.name, Entry{spec});
}

bool Gateways::note(const Children::Ending& ending, bool restart) {
  const auto found = entries_.find(ending.name);
  if (found == entries_.end()) return false;
  if (restart && !ending.clean) found->second.restarts.note_death(0, runtime::true_now());
  return true;
}

void Gateways::start_due(const std::filesystem::path& program, const PlantOptions& options,
                         Children& children) {
  for (auto& [name, entry] : entries_) {
    entry.due |= !entry.restarts.take_due(runtime::true_now()).empty();
    if (children.runs(name) || !std::exchange(entry.due, false)) continue;
    PlantOptions kept = options;
    kept.as_kept = true;
    children.start(name, gateway_argv(program, kept, name), runtime::log_path(options.dir, name));
  }
}

}  // namespace fabric::launch
