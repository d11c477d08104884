// A simulated node's hand-over. The successor takes its turn after each of the old node's, unless it is late.
#include "lab/sim/process.h"
#include "lab/sim/simulation.h"

namespace fabric::lab {
namespace {

constexpr std::size_t kSimulatedRelayBytes = 16 << 20;
constexpr double kMissesItsTurn = 0.3;

}  // namespace

Machine& SimulatedProcess::machine() {
  if (successions_.empty() || successions_.back().over) return *role_.machine;
  return *successions_.back().predecessor;
}

void SimulatedProcess::start_successor(std::optional<Nanos> life) {
  if (!successions_.empty() && !successions_.back().over) return;
  Succession& next = successions_.emplace_back();
  next.relay.resize(kSimulatedRelayBytes + kCacheLine);
  const Relay relay(
      MutableBytes(next.relay).subspan(-reinterpret_cast<std::uintptr_t>(next.relay.data()) % kCacheLine));
  if (life) next.killed_at = world_.now() + *life;
  const LocalTime now = oscillator_.read(world_.now());
  const auto set_on_air = [this](bool on) { on_air_ = on; };
  const auto ignore = [](const auto&...) {};

  const std::shared_ptr<const Plant> plant = edition();
  on_air_ = false;
  edges_ = 0;
  next.other = start_role(*plant, now);
  next.other.worker = std::make_shared<std::shared_ptr<const Plant>>(plant);
  on_air_ = true;
  next.predecessor.emplace(
      dynamic_cast<NodeRole&>(*role_.machine), relay,
      HandOverHooks{.set_on_air = set_on_air,
                    .on_passed = ignore,
                    .on_failed = [this](const std::string&) { ++world_.hand_overs.failed; },
                    .on_done = [&next] { next.over = true; }},
      now);
  next.successor.emplace(dynamic_cast<NodeRole&>(*next.other.machine), relay,
                         HandOverHooks{.set_on_air = set_on_air,
                                       .on_passed = [&next](FrameNumber) { next.passed = true; },
                                       .on_failed = ignore,
                                       .on_done = ignore},
                         now);
}

void SimulatedProcess::run_successor(TrueTime now) {
  Succession& next = successions_.back();
  if (now >= next.killed_at) return next.predecessor->abandon("the successor ended");
  if (dice_.chance(kMissesItsTurn)) return;
  const bool old_on_air = std::exchange(on_air_, false);
  next.successor->poll(oscillator_.read(now));
  if (!next.passed) {
    on_air_ = old_on_air;
    return;
  }
  // Tasks may still refer to the old node, so it is kept. It is given nothing more.
  std::swap(role_, next.other);
  next.over = true;
  next.relay = std::vector<std::uint8_t>();
  ++world_.hand_overs.done;
  timer_ = now;
}

}  // namespace fabric::lab
