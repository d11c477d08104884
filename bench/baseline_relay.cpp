// The usual way to write a relay, as a baseline: one thread polls every input in turn, and another makes one
// call for each packet and receiver. Usage: baseline_relay INPUTS OUTPUTS
#include <array>
#include <list>
#include <mutex>
#include <thread>

#include "bench/relay_ports.h"
#include "host/runtime/udp_socket.h"

namespace fabric::bench {
namespace {

constexpr std::size_t kMostQueuedBytes = 512 << 10;

using Packet = std::shared_ptr<const std::vector<std::uint8_t>>;

struct Output {
  runtime::Address to;
  std::mutex mutex;
  std::list<Packet> queue;
  std::size_t queued_bytes = 0;

  void push(const Packet& packet) {
    const std::scoped_lock lock(mutex);
    if (queued_bytes >= kMostQueuedBytes) return;
    queue.push_back(packet);
    queued_bytes += packet->size();
  }

  Packet pop() {
    const std::scoped_lock lock(mutex);
    if (queue.empty()) return nullptr;
    Packet packet = std::move(queue.front());
    queue.pop_front();
    queued_bytes -= packet->size();
    return packet;
  }
};

template <class Pass>
[[noreturn]] void repeat(const Pass& moved_something) {
  while (true) {
    if (!moved_something()) std::this_thread::sleep_for(1ms);
  }
}

bool receive_pass(std::span<const runtime::UdpSocket> inputs, std::span<Output> outputs) {
  bool moved = false;
  std::array<std::uint8_t, 2048> buffer;
  for (std::size_t input = 0; input < inputs.size(); ++input) {
    const ssize_t size = recv(inputs[input].descriptor(), buffer.data(), buffer.size(), 0);
    if (size <= 0) continue;
    const auto packet = std::make_shared<std::vector<std::uint8_t>>(buffer.data(), buffer.data() + size);
    for (std::size_t output = input; output < outputs.size(); output += inputs.size())
      outputs[output].push(packet);
    moved = true;
  }
  return moved;
}

bool send_pass(runtime::UdpSocket& socket, std::span<Output> outputs) {
  bool moved = false;
  for (Output& output : outputs) {
    const Packet packet = output.pop();
    if (!packet) continue;
    socket.send(output.to, {*packet, packet->size()});
    moved = true;
  }
  return moved;
}

void relay(std::size_t input_count, std::size_t output_count) {
  std::vector<runtime::UdpSocket> inputs;
  inputs.reserve(input_count);
  for (std::size_t i = 0; i < input_count; ++i) inputs.emplace_back(input_address(i));
  std::vector<Output> outputs(output_count);
  for (std::size_t i = 0; i < output_count; ++i) outputs[i].to = output_address(i);
  runtime::UdpSocket socket({"127.0.0.1", 0});
  const std::jthread receiver([&] { repeat([&] { return receive_pass(inputs, outputs); }); });
  repeat([&] { return send_pass(socket, outputs); });
}

}  // namespace
}  // namespace fabric::bench

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  fabric::bench::relay(std::stoul(argv[1]), std::stoul(argv[2]));
}
