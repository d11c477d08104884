#include "node/signal/test_signal.h"

#if defined(__SSE2__) && !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
#include <emmintrin.h>
#define FABRIC_STREAMING_STORES
#endif

#include <algorithm>
#include <bit>
#include <cstring>

#include "node/signal/timecode.h"
#include "plant/region.h"

namespace fabric {
namespace {

static_assert(std::endian::native == std::endian::little, "the signal's words are little-endian");

constexpr std::int64_t kBlockSamples = 48;
[[maybe_unused]] constexpr std::size_t kBeyondCache = 1 << 20;
constexpr std::uint64_t kSpread = 0x9E3779B97F4A7C15;

using WordPair = std::uint64_t __attribute__((vector_size(16)));

std::uint64_t scramble(std::uint64_t value) {
  value *= kSpread;
  return value ^ value >> 32;
}

// A picture, or 48 samples. Words 0 to 3 are identity, position, capture time and a check on that time.
// Word i after them is key + i * step, which costs one addition for 16 bytes.
void write_block(std::uint32_t identity, std::int64_t position, TrueTime captured, MutableBytes out) {
  const std::uint64_t key = scramble(scramble(position) + identity);
  const std::uint64_t step = scramble(key) | 1;
  const auto time = static_cast<std::uint64_t>(epoch_ns(captured));
  const WordPair header[] = {{key << 32 | identity, static_cast<std::uint64_t>(position)},
                             {time, scramble(time ^ key)}};
  if (out.size() < sizeof header) {
    std::memcpy(out.data(), header, out.size());
    return;
  }
  std::memcpy(out.data(), header, sizeof header);

  WordPair words[] = {{key + 4 * step, key + 5 * step}, {key + 6 * step, key + 7 * step}};
  std::size_t at = sizeof header;
  WordPair low = words[0];
  WordPair high = words[1];
#ifdef FABRIC_STREAMING_STORES  // a big picture leaves the cache before it is sent, so need not be read into
                                // it
  if (out.size() >= kBeyondCache && reinterpret_cast<std::uintptr_t>(out.data()) % sizeof low == 0) {
    for (; at + sizeof words <= out.size(); at += sizeof words, low += 4 * step, high += 4 * step) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(&out[at]), std::bit_cast<__m128i>(low));
      _mm_stream_si128(reinterpret_cast<__m128i*>(&out[at + sizeof low]), std::bit_cast<__m128i>(high));
    }
    _mm_sfence();
  }
#endif
  for (; at + sizeof words <= out.size(); at += sizeof words, low += 4 * step, high += 4 * step) {
    std::memcpy(out.data() + at, &low, sizeof low);
    std::memcpy(out.data() + at + sizeof low, &high, sizeof high);
  }
  if (at == out.size()) return;
  words[0] = low;
  words[1] = high;
  std::memcpy(out.data() + at, words, out.size() - at);
}

std::uint32_t identity_of(const Plant& plant, FlowId flow) {
  const SourceId source = plant.flow_sources[flow];
  const auto& flows = plant.sources[source].flows;
  return source_number(plant, source) << 8 |
         static_cast<std::uint32_t>(std::ranges::find(flows, flow) - flows.begin());
}

}  // namespace

TestSignal::TestSignal(const Plant& plant, FlowId flow)
    : identity_(identity_of(plant, flow)),
      instant_bytes_(plant.flows[flow].format.instant_bytes()),
      rate_(plant.flows[flow].format.rate) {
  if (plant.flows[flow].format.compressed()) coded_ = std::make_unique<CodedSignal>(plant.flows[flow].format);
}

std::size_t TestSignal::picture(FrameNumber frame, TrueTime captured, MutableBytes out) {
  // A second field has no capture time. In a hand-over it may come from another process than the first, whose
  // time differs by a hair.
  const auto write = [&](MutableBytes block) {
    write_block(identity_, frame.value, std::exchange(captured, {}), block);
  };
  if (coded_) return coded_->write(frame, scramble(scramble(frame.value) + identity_), write, out);
  write(out);
  return out.size();
}

bool TestSignal::samples(SampleNumber first, TrueTime captured, MutableBytes out) {
  const std::size_t block_bytes = kBlockSamples * instant_bytes_;
  std::int64_t start = first.value - first.value % kBlockSamples;
  std::size_t skip = (first.value - start) * instant_bytes_;
  for (; !out.empty(); start += kBlockSamples, skip = 0) {
    const TrueTime at = captured + Nanos{(start - first.value) * kNanosPerSecond / kSampleRate};
    const std::size_t size = std::min(out.size(), block_bytes - skip);
    if (size == block_bytes) {
      write_block(identity_, start, at, out.first(size));
    } else {
      held_.resize(block_bytes);
      if (held_start_ != start) write_block(identity_, start, at, held_);
      held_start_ = start;
      std::memcpy(out.data(), held_.data() + skip, size);
    }
    out = out.subspan(size);
  }
  return true;
}

std::size_t TestSignal::data(FrameNumber frame, TrueTime captured, MutableBytes out) {
  const std::uint64_t frame_and_time =
      static_cast<std::uint64_t>(frame.value) << 48 | (epoch_ns(captured) & 0xFFFF'FFFF'FFFF);
  return write_timecode(Timecode(frame, rate_), identity_, frame_and_time, out);
}

}  // namespace fabric
