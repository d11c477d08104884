#include "host/runtime/socket_bank.h"

#include "base/wire/trunk.h"
#include "host/runtime/tenure.h"

namespace fabric::runtime {
namespace {

struct BankSize {
  explicit BankSize(const Outlet& port) {
    constexpr std::size_t kDeepest = 32;
    each_shard = std::clamp<std::size_t>(kDeepPortBytes / 2 / port.socket().receive_limit(), 1, kDeepest);
    mixed = 2 * each_shard;
    // Primes, since pictures' streams are numbered at even steps. Small sockets are spent on depth.
    shards = each_shard <= 4 ? 19 : 5;
  }

  std::uint32_t mixed;
  std::uint32_t shards;
  std::uint32_t each_shard;
};

constexpr auto kRandomWord = static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM);
constexpr std::size_t kMixedSteps = 3;  // the filter's last

// To so many of each shard's sockets, or with none, to those for mixed batches.
void deal(Outlet& port, const BankSize& size, std::uint32_t of_shard) {
  const sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),  // wire::is_big
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint32_t>(wire::TrunkKind::control), 11, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, wire::kKindBytes),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, wire::kBigBit, 0, 9),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, wire::kStreamShift),  // the first socket of the stream's shard
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, size.shards),
      BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, size.each_shard),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, size.mixed),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kRandomWord),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, of_shard),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_RET | BPF_A, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kRandomWord),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, size.mixed),
      BPF_STMT(BPF_RET | BPF_A, 0),
  };
  const std::span<const sock_filter> whole(filter);
  port.socket().share_with_twins(of_shard > 0 ? whole : whole.last(kMixedSteps));
}

}  // namespace

// The filter counts a port's sockets by age, so no twin that only sends may be older than these.
void deepen(Outlet& port, Inlet& inlet) {
  const BankSize size(port);
  tenure::open_together(port.socket().name_of_twin(1), [&] {
    port.drop_twins();
    Inlet deep(port.socket());
    for (std::uint32_t age = 1; age < size.mixed; ++age) deep.add(port.socket().receiving_twin(age));
    deal(port, size, false);
    inlet = std::move(deep);
  });
}

std::vector<ShardSockets> open_shards(Outlet& port, bool bursts) {
  const BankSize size(port);
  std::vector<ShardSockets> shards;
  tenure::open_together(port.socket().name_of_twin(size.mixed), [&] {
    port.drop_twins();
    for (std::uint32_t at = 0; at < size.shards * size.each_shard; ++at) {
      UdpSocket twin = port.socket().receiving_twin(size.mixed + at);
      at % size.each_shard == 0 ? shards.push_back({Outlet(std::move(twin))})
                                : shards.back().inlet.add(std::move(twin));
    }
    // A successor cannot ask the kernel which the running node uses.
    const bool all = bursts || port.socket().receive_limit() < kWantedBufferBytes || !tenure::on_air();
    for (ShardSockets& shard : shards) shard.inlet.set_twins_idle(!all);
    deal(port, size, all ? size.each_shard : 1);
  });
  return shards;
}

void use_shards_twins(Outlet& port) {
  const BankSize size(port);
  deal(port, size, size.each_shard);
}

}  // namespace fabric::runtime
