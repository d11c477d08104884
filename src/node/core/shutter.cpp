#include "node/core/shutter.h"

#include <bit>
#include <utility>

#include "base/io/sabotage.h"

namespace fabric {

void Shutter::remember(Nanos longer) {
  if (longer <= memory_) return;
  memory_ = longer;
  const std::vector<Shot> known = std::exchange(shots_, {});
  for (std::size_t at = 0; at < known.size(); ++at) {
    if (known[at].time != PlantTime{}) shot(known[at].time, at % 2) = known[at];
  }
}

void Shutter::add_rate(Rate rate) {
  if (std::ranges::count(rates_, rate) == 0) rates_.push_back(rate);
}

void Shutter::advance(PlantTime now) {
  if (now <= passed_) return;
  const PlantTime from = std::max(std::exchange(passed_, now), now - memory_);
  for (const Rate rate : rates_) {
    for (FrameNumber next = frame_at(from, rate) + 1; frame_start(next, rate) <= now; ++next)
      frame(frame_start(next, rate));
  }
  for (std::int64_t ms = from.time_since_epoch() / 1ms + 1; ms <= now.time_since_epoch() / 1ms; ++ms)
    sample(SampleNumber{ms * kBlockSamples});
}

void Shutter::rewind() {
  passed_ = {};
  shots_.clear();
}

Shutter::Shot& Shutter::shot(PlantTime time, std::size_t column) {
  if (shots_.empty()) shots_.resize(2 * std::bit_ceil<std::size_t>(memory_ / 1ms + 1));
  return shots_[(2 * static_cast<std::size_t>(time.time_since_epoch() / 1ms) + column) & (shots_.size() - 1)];
}

TrueTime Shutter::frame(PlantTime start) {
  Shot& known = shot(start, 0);
  if (known.time != start) known = {start, io_.true_time(clock_.local_time(start))};
  return known.truth;
}

TrueTime Shutter::sample(SampleNumber sample) {
  const PlantTime block{sample.value / kBlockSamples * 1ms};
  Shot& known = shot(block, 1);
  if (known.time != block) {
    const auto start_at = [block](Rate rate) { return frame_start(frame_at(block, rate), rate); };
    const auto rate = std::ranges::find_if(rates_, [&](Rate some) { return block - start_at(some) < 1ms; });
    const PlantTime taken = block + (SABOTAGED("audio-is-taken-late") ? 50us : 0us);
    known = {block, rate == rates_.end() ? io_.true_time(clock_.local_time(taken))
                                         : frame(start_at(*rate)) + (block - start_at(*rate))};
  }
  return known.truth + Nanos{sample.value % kBlockSamples * kNanosPerSecond / kSampleRate};
}

}  // namespace fabric
