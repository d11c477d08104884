#include "node/signal/bars.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "node/signal/canvas.h"

namespace fabric {
namespace {

// Every pitch is a multiple of 10 Hz, so one table of a tenth of a second serves them all without a click.
constexpr std::int64_t kTableSamples = kSampleRate / 10;
constexpr std::array<std::int64_t, 10> kNotes = {220, 330, 260, 390, 290, 440, 590, 520, 660, 780};
constexpr std::int64_t kBeepPitch = 1000;

// At -12 dBFS, in 24 bits.
const std::vector<std::int32_t>& sine_table() {
  static const auto table = [] {
    std::vector<std::int32_t> values(kTableSamples);
    for (std::int64_t i = 0; i < kTableSamples; ++i) {
      values[i] = std::lround((1 << 21) * std::sin(2 * std::numbers::pi * i / kTableSamples));
    }
    return values;
  }();
  return table;
}

bool flashes(const Timecode& timecode) { return timecode.frames * 10 < timecode.frames_per_second; }

void draw_still(Canvas canvas, SourceId source, std::string_view name) {
  constexpr std::size_t kBars = 7;
  const double hue = std::fmod(source * 0.381966, 1);  // the golden angle keeps neighbours far apart
  for (std::size_t bar = 0; bar < kBars; ++bar) {
    canvas.fill({canvas.width() * bar / kBars, 0, canvas.width(), canvas.height()},
                colour_of(hue + 0.015 * bar, 0.55 + 0.06 * bar, 0.95 - 0.08 * bar));
  }
  canvas.write({0, canvas.height() / 10, canvas.width(), canvas.height() * 3 / 10}, name);
}

void draw_slate(Canvas canvas, std::string_view label) {
  canvas.fill({0, 0, canvas.width(), canvas.height()}, colour_of(0.6, 0.7, 0.45));
  canvas.write({canvas.width() / 10, canvas.height() * 2 / 5, canvas.width() * 4 / 5, canvas.height() / 5},
               label);
}

}  // namespace

Bars::Bars(const Plant& plant, FlowId flow)
    : zone_(plant.time_zone),
      format_(plant.flows[flow].format),
      source_(plant.flow_sources[flow]),
      slate_(plant.source_of(flow).signal == Signal::slate) {
  if (format_.essence != Essence::video) return;
  still_.resize(format_.max_frame_bytes());
  const Canvas canvas(format_, still_);
  slate_ ? draw_slate(canvas, plant.sources[source_].label)
         : draw_still(canvas, source_, plant.sources[source_].name);
}

std::size_t Bars::picture(FrameNumber frame, TrueTime, MutableBytes out) {
  if (out.size() != still_.size()) return 0;
  std::ranges::copy(still_, out.begin());
  if (slate_) return out.size();
  Canvas canvas(format_, out);
  const Timecode code = timecode(frame);
  const std::size_t width = canvas.width();
  const std::size_t height = canvas.height();
  canvas.write({0, height * 9 / 20, width, height / 5},
               fmt::format("{:02}:{:02}:{:02}:{:02}", code.hours, code.minutes, code.seconds, code.frames));

  // A block crosses the bottom strip once a second, and the whole strip flashes as it starts again.
  const Box strip{0, height * 3 / 4, width, height};
  canvas.fill(strip, flashes(code) ? kWhite : kBlack);
  canvas.fill({width * code.frames / code.frames_per_second, strip.top, width / 16 + 1, height}, kWhite);
  return out.size();
}

bool Bars::samples(SampleNumber first, TrueTime, MutableBytes out) {
  if (slate_) {
    std::ranges::fill(out, 0);
    return true;
  }
  const auto& sine = sine_table();
  SampleNumber frame_end = first;
  bool beep = false;
  for (SampleNumber sample = first; !out.empty(); ++sample, out = out.subspan(format_.instant_bytes())) {
    if (sample == frame_end) {
      const FrameNumber frame = frame_of(sample, format_.rate);
      frame_end = first_sample(frame + 1, format_.rate);
      beep = flashes(timecode(frame));
    }
    const std::int64_t pitch = beep ? kBeepPitch : kNotes[source_ % kNotes.size()];
    const std::int32_t value =
        sine[sample.value % kTableSamples * (pitch / 10) % kTableSamples] / (beep ? 1 : 8);
    for (std::size_t at = 0; at < format_.instant_bytes(); at += format_.sample_bytes) {
      for (std::size_t byte = 0; byte < format_.sample_bytes; ++byte)
        out[at + byte] = value >> (16 - 8 * byte);
    }
  }
  return true;
}

std::size_t Bars::data(FrameNumber frame, TrueTime, MutableBytes out) {
  return write_timecode(timecode(frame), source_, std::nullopt, out);
}

}  // namespace fabric
