// Any messages from the other replicas, mixed with time, writes and proposals, must not crash a replica.
#include <utility>

#include "registry/log/log.h"
#include "registry/log/memory_storage.h"
#include "registry/log/peer.pb.h"
#include "tests/registry/log/disk_io.h"

namespace fabric::log {
namespace {

class Subject final : public Application {
 public:
  Subject(const std::uint8_t* data, std::size_t size) : input_(reinterpret_cast<const char*>(data), size) {
    restart();
  }

  void apply(LocalTime, const Committed&) override {}
  void restore(LocalTime, Index, std::span<const std::string>) override {}
  void on_leading(LocalTime, bool) override {}
  SnapshotPieces snapshot() override {
    return [piece = std::optional<std::string>("state")]() mutable { return std::exchange(piece, {}); };
  }

  void run() {
    while (!input_.empty()) {
      const std::uint8_t choice = small();
      if (choice < 8) log_->on_message(now_, 1 + choice % 2, plausible());
      if (choice == 8) log_->on_message(now_, 1, take(2 * small()));
      if (choice == 9) now_ += 20ms * (small() - 2);
      if (choice == 10) log_->propose(now_, "entry", [](LocalTime, Fate) {});
      if (choice == 11) log_->read(now_, [](LocalTime, bool) {});
      if (choice == 12) restart();
      if (choice == 13) log_->transfer(now_);
      if (choice == 14) log_->start_epoch(now_, 0);
      if (choice == 15)
        small() < 8 ? log_->on_hang_up(now_, 1) : log_->set_roster({0, 1, 2U + small() % 2}, 6ms);
      log_->poll(now_);
      if (choice % 2 == 1) write();
    }
  }

 private:
  std::string take(std::size_t count) {
    std::string taken(input_.substr(0, count));
    input_.remove_prefix(taken.size());
    return taken;
  }

  std::uint8_t small() { return take(1)[0] & 15; }

  void restart() {
    io_.jobs.clear();
    log_ = make_raft({.snapshot_entries = 3}, io_, disk_, *this,
                     [this](Replica, const std::string& sent) { last_sent_.ParseFromString(sent); });
  }

  void write() {
    for (; !io_.jobs.empty(); io_.jobs.pop_front()) {
      io_.jobs.front().work();
      io_.jobs.front().done(now_);
    }
  }

  // A header that gets past the door, under whatever the input says.
  std::string plausible() {
    pb::Message header;
    header.set_epoch(last_sent_.epoch());
    header.set_term(last_sent_.term());
    header.set_nonce(1);
    header.set_to_nonce(last_sent_.nonce());
    header.set_stamp(++stamp_);
    header.set_echo(last_sent_.stamp());
    return header.SerializeAsString() + take(2 * small());
  }

  std::string_view input_;
  DiskIo io_{1};
  MemoryStorage disk_;
  std::unique_ptr<Log> log_;
  pb::Message last_sent_;
  LocalTime now_{1000s};
  std::uint64_t stamp_ = 0;
};

}  // namespace
}  // namespace fabric::log

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fabric::log::Subject(data, size).run();
  return 0;
}
