// What each role keeps in the plant's folder.
#pragma once

#include <filesystem>

#include "clock/round_trip_file.h"
#include "host/runtime/loop.h"
#include "host/store/as_run_store.h"
#include "host/store/store.h"
#include "web/api/background.h"
#include "web/nmos_node/kept_file.h"
#include "web/nmos_node/staged_file.h"

namespace fabric::launch {

// A replica's disk, which an injected fault can fill.
class ReplicaDisk final : public log::Storage {
 public:
  ReplicaDisk(const std::filesystem::path& folder, const runtime::Loop& loop)
      : store_(store::open(folder)), as_run_(store::open_as_run(folder)), loop_(loop) {}

  as_run::Options as_run_options(std::optional<int> days) const {
    return {as_run_, days ? std::optional<Nanos>(std::chrono::days(*days)) : std::nullopt,
            as_run_writer_.poster(), as_run_reader_.poster()};
  }

  void await_as_run() const;  // until all that has been posted to its writer is written

  log::Stored load() override { return store_->load(); }

  void write(const log::Batch& batch) override {
    if (loop_.disk_full()) throw log::StorageError("the disk is full (an injected fault)");
    store_->write(batch);
  }

 private:
  std::unique_ptr<log::Storage> store_;
  std::shared_ptr<as_run::Storage> as_run_;
  api::Background as_run_writer_;
  api::Background as_run_reader_;
  const runtime::Loop& loop_;
};

nmos_node::StagedFile staged_file(const std::filesystem::path& dir, const std::string& node);
nmos_node::NodeFile node_file(const std::filesystem::path& dir, const char* folder, const std::string& node);

// An old delay would play out of lip sync, so no copy is better than one that may have been left behind. A
// full disk still lets it be removed, and one in a folder that takes no writes is not believed.
nmos_node::NodeFile delay_file(const std::filesystem::path& dir, const std::string& node);

// A file that cannot be read stops the process, which would otherwise write other figures over it.
clock::RoundTripDisk round_trip_disk(const std::filesystem::path& dir, const std::string& name, Io& io);

}  // namespace fabric::launch
