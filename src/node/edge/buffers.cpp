#include "node/edge/buffers.h"

#include <cstring>
#include <vector>

#include "node/edge/coded_buffer.h"
#include "node/edge/coverage.h"

namespace fabric::edge {
namespace {

class SampleBuffer final : public Buffer {
 public:
  SampleBuffer(const Format& format, Nanos span)
      : width_(static_cast<std::int64_t>(format.instant_bytes())),
        capacity_(scale_ceil(span.count(), kSampleRate, kNanosPerSecond)),
        bytes_(capacity_ * width_) {}

  Stored store(std::int64_t ticks, const wire::RtpPacket& packet) override {
    const Bytes samples = packet.payload;
    if (samples.empty() || samples.size() % width_ != 0 || samples.size() > bytes_.size())
      return Stored::malformed;
    const std::int64_t end = ticks + std::ssize(samples) / width_;
    const std::int64_t oldest = std::max(end, held_.end_or(end)) - capacity_;
    held_.drop_before(oldest);
    const std::int64_t added = held_.add({std::max(ticks, oldest), end}, [&](Extent fresh) {
      pieces(fresh, [&](std::int64_t sample, std::size_t at, std::size_t size) {
        std::memcpy(&bytes_[at], &samples[(sample - ticks) * width_], size);
      });
    });
    return added > 0 ? Stored::yes : Stored::repeated;
  }

  std::size_t fetch(std::int64_t index, MutableBytes out) const override {
    const Extent run{index, index + std::ssize(out) / width_};
    if (!held_.holds(run)) return 0;
    pieces(run, [&](std::int64_t sample, std::size_t at, std::size_t size) {
      std::memcpy(&out[(sample - index) * width_], &bytes_[at], size);
      fetched_to_ = at + size;
    });
    return out.size();
  }

  std::int64_t held_until(std::int64_t index) const override { return held_.held_until(index); }

  void prefetch_fetch() const override { prefetch(&bytes_[0] + fetched_to_, expected(fetched_to_, 4ms)); }

  void prefetch_store() const override {
    const std::size_t at = ring_slot(held_.end_or(0), capacity_) * width_;
    prefetch<true>(&bytes_[at], expected(at, 16ms));
  }

  void drop_from(std::int64_t ticks) override { held_.drop_from(ticks); }
  void clear() override { held_.clear(); }

 private:
  // Beyond 2 KiB the processor fetches ahead by itself.
  std::size_t expected(std::size_t at, Nanos time) const {
    return std::min<std::size_t>(
        {bytes_.size() - at, 2048, static_cast<std::size_t>(time * kSampleRate / 1s * width_)});
  }

  // A run lies in the ring in one piece or two. Gives each one's first sample, place and size.
  template <class Visit>
  void pieces(Extent run, const Visit& visit) const {
    for (std::int64_t sample = run.first; sample < run.end;) {
      const auto slot = static_cast<std::int64_t>(ring_slot(sample, capacity_));
      const std::int64_t count = std::min(run.end - sample, capacity_ - slot);
      visit(sample, slot * width_, count * width_);
      sample += count;
    }
  }

  std::int64_t width_;
  std::int64_t capacity_;  // in samples
  mutable std::size_t fetched_to_ = 0;
  Coverage held_;
  std::vector<std::uint8_t> bytes_;
};

}  // namespace

std::unique_ptr<Buffer> make_buffer(const Format& format, Nanos span) {
  if (format.essence == Essence::audio) return std::make_unique<SampleBuffer>(format, span);
  if (format.compressed()) return std::make_unique<CodedBuffer>(format, span);
  return format.essence == Essence::video ? make_picture_buffer(format, span)
                                          : make_data_buffer(format, span);
}

}  // namespace fabric::edge
