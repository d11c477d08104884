#include "app/launch/edition.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <boost/algorithm/hex.hpp>
#include <boost/json.hpp>

#include "host/runtime/layout.h"
#include "host/runtime/shared_memory.h"
#include "host/runtime/system.h"
#include "host/security/durable_file.h"
#include "plant/change.h"
#include "web/api/plant_text.h"

namespace fabric::launch {
namespace {

namespace fs = std::filesystem;
using runtime::checked;
using runtime::Descriptor;

constexpr auto kTimeToAnswer = 500ms;
constexpr auto kTimeToJoin = 10s;

Descriptor open_file(const fs::path& file, int flags) {
  return Descriptor(checked(open(file.c_str(), flags | O_CLOEXEC, 0644), "cannot open " + file.string()));
}

// Empty if the replica gives none.
std::string ask_for_record(const std::string& url, const http::Access& access,
                           std::chrono::milliseconds timeout) {
  const http::Result result = http::BlockingClient(url, access).send({"GET", api::kPlantFilePath}, timeout);
  if (!result.response || result.response->status != 200) return {};
  return boost::algorithm::unhex(
      value_to<std::string>(boost::json::parse(result.response->body).at("record")));
}

}  // namespace

std::string read_kept_edition(const fs::path& dir) {
  return fs::exists(edition_path(dir)) ? read_text_file(edition_path(dir)) : "";
}

// Every process on the host does this at about the same moment.
void keep_edition(const fs::path& dir, const Plant& plant, bool replace) {
  fs::create_directories(dir);
  const Descriptor lock = open_file(dir / "edition.lock", O_RDWR | O_CREAT);
  checked(flock(lock.get(), LOCK_EX), "cannot lock " + edition_path(dir).string());
  if (!replace) {
    const std::vector<std::uint64_t> kept = digests_in(read_kept_edition(dir));
    if (kept == plant.edition.digests || follows(kept, plant.edition)) return;
  }
  security::write_durably(edition_path(dir), record_of(plant), fs::perms{0644});
}

std::shared_ptr<Plant> starting_edition(const PlantOptions& options, bool ask) {
  const std::string kept = read_kept_edition(options.dir);
  if (!kept.empty() && digests_in(kept).empty()) {
    throw PlantError(
        fmt::format("{} is damaged: copy another host's, or delete it", edition_path(options.dir).string()));
  }
  if (options.as_kept && !kept.empty()) return read_record(kept, options.seed);

  auto file = std::make_shared<Plant>(load_plant(options.plant_file, options.seed));
  const auto includes_file = [&](const std::string& record) {
    const std::vector<std::uint64_t> digests = digests_in(record);
    return digests.size() > 1 && std::ranges::count(digests, file->edition.digests.front()) != 0;
  };
  if (includes_file(kept)) return read_record(kept, options.seed);
  if (!ask && options.join.empty()) return file;

  const Credentials credentials = credentials_for(*file, {}, options.credentials);
  const http::Access access = access_as(security::Rank::admin, credentials);
  if (!options.join.empty()) {
    const std::string record = ask_for_record(options.join, access, kTimeToJoin);
    if (includes_file(record)) return read_record(record, options.seed);
    if (digests_in(record) == file->edition.digests) return file;
    throw PlantError(
        record.empty()
            ? fmt::format("cannot join: no replica at {} answered and took these credentials", options.join)
            : fmt::format("cannot join: the plant at {} has never run {}; apply it first", options.join,
                          options.plant_file.string()));
  }
  const runtime::PortLayout layout(*file, options.base_port);
  for (const ProcessId replica : file->replicas) {
    const std::string record =
        ask_for_record(layout.url(*file, replica, credentials.has_value()), access, kTimeToAnswer);
    if (includes_file(record)) return read_record(record, options.seed);
  }
  return file;
}

void remove_rings(const fs::path& dir, const Plant& plant, ProcessId node) {
  runtime::remove_ring(dir, plant.processes[node].name);
  for (const DestinationId id : plant.processes[node].destinations) {
    if (id >= plant.edition.first.destinations)
      runtime::remove_ring(dir, runtime::added_ring_name(plant.processes[node].name, id));
  }
}

std::string vet_edition(const Plant& running, const Plant& next, ProcessId self,
                        const PlantOptions& options) try {
  const runtime::PortLayout layout(next, options.base_port);
  const runtime::PortLayout before(running, options.base_port);
  const Credentials credentials = credentials_for(next, present(next.processes), options.credentials);
  for (const ProcessId id : present(next.processes)) {
    const Process& process = next.processes[id];
    const bool added = id >= running.processes.size();
    if (process.host == next.processes[self].host && process.address == next.processes[self].address)
      runtime::check_ports_free(next, layout, id, added ? 0 : before.set_count(id));
    if (added && credentials && process.host == next.processes[self].host)
      check_certificate(*credentials, process);
  }
  return {};
} catch (const std::exception& error) {
  return error.what();
}

}  // namespace fabric::launch
