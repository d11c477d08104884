// Our log, on the real runtime and store, as a key-value server that answers etcd's Put and Range.
//   replica INDEX FOLDER BASE_PORT CLIENT_PORT
#include <grpcpp/generic/async_generic_service.h>

#include "experiments/etcd-log/kv.h"
#include "host/runtime/loop.h"
#include "host/runtime/true_clock.h"
#include "host/store/store.h"
#include "plant/load.h"
#include "registry/log/log.h"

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

// One thread serves all calls from a completion queue. gRPC's callback interface adds two thread hops to
// each.
class Call {
 public:
  struct Server {
    Io& io;
    Replica& replica;
    grpc::AsyncGenericService service;
    std::unique_ptr<grpc::ServerCompletionQueue> queue;
  };

  explicit Call(Server& server) : server_(server) {
    server.service.RequestCall(&context_, &stream_, server.queue.get(), server.queue.get(), this);
  }

  void step(bool ok) {
    const int stage = stage_++;
    if (stage == 0) {
      new Call(server_);
      stream_.Read(&buffer_, this);
    } else if (stage == 1 && ok) {
      server_.io.post([this, request = kv::bytes_of(buffer_)](LocalTime now) { serve(now, request); });
    } else {
      delete this;
    }
  }

 private:
  void serve(LocalTime now, const std::string& request) {
    Replica& replica = server_.replica;
    const auto on_fate = [this](LocalTime, log::Fate fate) { answer(fate == log::Fate::committed); };
    if (context_.method() != kv::kPut) {
      replica.log->read(now, [this, &replica, key = kv::key_of(request)](LocalTime, bool current) {
        answer(current, replica.puts.contains(key) ? replica.puts.at(key) : "");
      });
    } else if (!replica.log->propose(now, request, on_fate)) {
      answer(false);
    }
  }

  void answer(bool ok, const std::string& reply = "") {
    if (!ok) return stream_.Finish({grpc::StatusCode::UNAVAILABLE, ""}, this);
    stream_.WriteAndFinish(kv::buffer_of(reply), {}, grpc::Status::OK, this);
  }

  Server& server_;
  grpc::GenericServerContext context_;
  grpc::GenericServerAsyncReaderWriter stream_{&context_};
  grpc::ByteBuffer buffer_;
  int stage_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  kv::trust_locks();
  const auto self = static_cast<log::Replica>(std::stoi(argv[1]));
  const std::filesystem::path folder = argv[2];
  const Plant plant = parse_plant(kPlant);
  const auto storage = store::open(folder);
  runtime::Loop loop(
      plant, self,
      {folder.parent_path(), static_cast<std::uint16_t>(std::stoi(argv[3])), 0, runtime::true_now()});
  Replica replica(self, loop, *storage);
  Call::Server calls{loop, replica};
  grpc::ServerBuilder builder;
  builder.AddListeningPort(std::string("127.0.0.1:") + argv[4], grpc::InsecureServerCredentials());
  builder.RegisterAsyncGenericService(&calls.service);
  calls.queue = builder.AddCompletionQueue();
  const auto server = builder.BuildAndStart();
  for (int count = 0; count < 64; ++count) new Call(calls);
  const std::jthread front([&] {
    pthread_setname_np(pthread_self(), "front");
    void* call = nullptr;
    for (bool ok = false; calls.queue->Next(&call, &ok);) static_cast<Call*>(call)->step(ok);
  });
  loop.run(replica);
}
