// Our log, on the real runtime and store, as a key-value server that answers etcd's Put and Range.
//   replica INDEX FOLDER BASE_PORT CLIENT_PORT
#include <grpcpp/generic/async_generic_service.h>

#include "experiments/etcd-log/kv.h"
#include "log/log.h"
#include "plant/load.h"
#include "runtime/loop.h"
#include "runtime/true_clock.h"
#include "store/store.h"

namespace {

using namespace fabric;

constexpr std::string_view kPlant = R"(
  house_rate = 50
  registry = [{ name = "reg{0..2}" }]
  router = [{ name = "hub" }]
  link = [{ a = "reg{0..2}", b = "hub" }]
)";

class Replica final : public Machine, public log::Application {
 public:
  Replica(log::Replica self, Io& io, log::Storage& storage)
      : log(log::make_raft({.self = self}, io, storage, *this, [&io](log::Replica to, std::string message) {
          io.send_control(to, std::move(message));
        })) {}

  void on_trunk(LocalTime, PortId, Datagrams, const BufferHold&) override {}
  void on_clock(LocalTime, PortId, Bytes, LocalTime) override {}
  void on_clock_sent(PortId, std::uint32_t, LocalTime) override {}
  void on_control(LocalTime now, ProcessId from, std::string_view message) override {
    log->on_message(now, from, message);
  }
  LocalTime poll(LocalTime now) override { return log->poll(now); }

  void apply(LocalTime, const log::Committed& entry) override { puts[kv::key_of(entry.data)] = entry.data; }
  void on_leading(LocalTime, bool) override {}
  void restore(LocalTime now, log::Index index, std::span<const std::string> pieces) override {
    puts.clear();
    for (const std::string_view piece : pieces) {
      for (std::size_t at = 0; at < piece.size(); at += kRecord)
        apply(now, {index, piece.substr(at, kRecord)});
    }
  }
  log::SnapshotPieces snapshot() override {
    return [left = puts]() mutable -> std::optional<std::string> {
      if (left.empty()) return std::nullopt;
      std::string piece;
      for (; !left.empty() && piece.size() < 64'000; left.erase(left.begin())) piece += left.begin()->second;
      return piece;
    };
  }

  static constexpr std::size_t kRecord = 112;  // the driver's puts are all this long
  std::unique_ptr<log::Log> log;
  std::map<std::string, std::string> puts;
};

class Call final : public grpc::ServerGenericBidiReactor {
 public:
  Call(Io& io, Replica& replica, bool put) : io_(io), replica_(replica), put_(put) { StartRead(&buffer_); }

  void OnReadDone(bool ok) override {
    if (!ok) return answer(false);
    io_.post([this, request = kv::bytes_of(buffer_)](LocalTime now) {
      const auto on_fate = [this](LocalTime, log::Fate fate) { answer(fate == log::Fate::committed); };
      if (!put_) {
        replica_.log->read(now, [this, key = kv::key_of(request)](LocalTime, bool current) {
          answer(current, replica_.puts.contains(key) ? replica_.puts.at(key) : "");
        });
      } else if (!replica_.log->propose(now, request, on_fate)) {
        answer(false);
      }
    });
  }
  void OnDone() override { delete this; }

 private:
  void answer(bool ok, const std::string& reply = "") {
    if (!ok) return Finish({grpc::StatusCode::UNAVAILABLE, ""});
    buffer_ = kv::buffer_of(reply);
    StartWriteAndFinish(&buffer_, {}, grpc::Status::OK);
  }

  Io& io_;
  Replica& replica_;
  bool put_;
  grpc::ByteBuffer buffer_;
};

struct Service final : grpc::CallbackGenericService {
  Service(Io& its_io, Replica& its_replica) : io(its_io), replica(its_replica) {}
  grpc::ServerGenericBidiReactor* CreateReactor(grpc::GenericCallbackServerContext* context) override {
    return new Call(io, replica, context->method() == kv::kPut);
  }
  Io& io;
  Replica& replica;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  const auto self = static_cast<log::Replica>(std::stoi(argv[1]));
  const std::filesystem::path folder = argv[2];
  const Plant plant = parse_plant(kPlant);
  const auto storage = store::open(folder);
  runtime::Loop loop(
      plant, self,
      {folder.parent_path(), static_cast<std::uint16_t>(std::stoi(argv[3])), 0, runtime::true_now()});
  Replica replica(self, loop, *storage);
  Service service(loop, replica);
  const auto server =
      grpc::ServerBuilder()
          .AddListeningPort(std::string("127.0.0.1:") + argv[4], grpc::InsecureServerCredentials())
          .RegisterCallbackGenericService(&service)
          .BuildAndStart();
  loop.run(replica);
}
