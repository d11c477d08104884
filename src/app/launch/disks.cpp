#include "app/launch/disks.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>

#include "host/security/durable_file.h"
#include "plant/load.h"

namespace fabric::launch {
namespace {

auto writer_of(const std::filesystem::path& dir, const std::filesystem::path& file) {
  return [dir, file](const std::string& text) {
    std::filesystem::create_directories(file.parent_path());
    security::write_durably(file, text, std::filesystem::perms{0644}, dir);
  };
}

}  // namespace

void ReplicaDisk::await_as_run() const {
  const auto written = std::make_shared<std::promise<void>>();
  const std::future<void> done = written->get_future();
  as_run_writer_.poster()([written] { written->set_value(); });
  done.wait();
}

nmos_node::StagedFile staged_file(const std::filesystem::path& dir, const std::string& node) {
  const std::filesystem::path file = dir / "staged" / node;
  return {[file] { return std::filesystem::exists(file) ? read_text_file(file) : ""; }, writer_of(dir, file)};
}

nmos_node::NodeFile node_file(const std::filesystem::path& dir, const char* folder, const std::string& node) {
  const std::filesystem::path file = dir / folder / node;
  nmos_node::NodeFile kept{.write = writer_of(dir, file)};
  try {
    if (std::filesystem::exists(file)) kept.text = read_text_file(file);
  } catch (const std::exception& error) {
    spdlog::error("cannot read {}: {}", file.string(), error.what());
  }
  return kept;
}

nmos_node::NodeFile delay_file(const std::filesystem::path& dir, const std::string& node) {
  const std::filesystem::path folder = dir / "delays";
  nmos_node::NodeFile kept = node_file(dir, "delays", node);
  if (access(folder.c_str(), W_OK) != 0) kept.text.reset();
  kept.write = [write = kept.write, file = folder / node](const std::string& text) {
    std::filesystem::remove(file);
    write(text);
  };
  return kept;
}

clock::RoundTripDisk round_trip_disk(const std::filesystem::path& dir, const std::string& name, Io& io) {
  const std::filesystem::path file = dir / "round-trips" / name;
  const auto write = [&io, to_file = writer_of(dir, file), told = std::make_shared<std::string>()](
                         std::string text, clock::RoundTripDisk::Done done) {
    const auto failure = std::make_shared<std::string>();
    io.aside(
        [to_file, told, failure, text = std::move(text)] {
          try {
            to_file(text);
          } catch (const std::exception& error) {
            *failure = error.what();
          }
          if (std::exchange(*told, *failure) != *failure && !failure->empty())
            spdlog::error("cannot keep its links' first round trips: {}", *failure);
        },
        [failure, done = std::move(done)](LocalTime) { done(*failure); });
  };
  return {std::filesystem::exists(file) ? read_text_file(file) : "", write};
}

}  // namespace fabric::launch
