// What the test signal costs the product to make, and the judge to check.
#include <benchmark/benchmark.h>

#include "lab/judge/decode.h"
#include "node/signal/generator.h"

namespace fabric {
namespace {

constexpr FrameNumber kFrame{89'950'000'000};
constexpr SampleNumber kSample{86'352'000'000'000};
constexpr Format kPicture{.width = 32, .height = 18};
constexpr Format kDemoPicture{.width = 320, .height = 180};
constexpr Format kMono{.essence = Essence::audio, .channels = 1};
constexpr Format kData{.essence = Essence::data};

std::unique_ptr<Input> generator(const Format& format, Signal signal) {
  return make_generator({.sources = {{.name = "cam1", .flows = {0}}},
                         .flows = Rows<Flow>({{.format = format}}),
                         .flow_sources = {0}},
                        0, signal);
}

// One picture, one 1 ms audio packet or one frame's data.
void make(benchmark::State& state, Format format, Signal signal) {
  const auto input = generator(format, signal);
  std::vector<std::uint8_t> out(format.essence == Essence::audio ? 96 : format.max_frame_bytes());
  for (std::int64_t step = 0; state.KeepRunning(); ++step) {
    if (format.essence == Essence::video) input->picture(kFrame + step, {}, out);
    if (format.essence == Essence::audio) input->samples(kSample + 48 * step, {}, out);
    if (format.essence == Essence::data) input->data(kFrame + step, {}, out);
  }
}

// All three levels of one Larkspur frame.
void check_frame(benchmark::State& state) {
  std::vector<std::uint8_t> picture(kPicture.max_frame_bytes());
  std::vector<std::uint8_t> samples(kMono.max_frame_bytes());
  std::vector<std::uint8_t> data(kMaxDataBytes);
  generator(kPicture, Signal::test)->picture(kFrame, {}, picture);
  generator(kMono, Signal::test)->samples(kSample, {}, samples);
  data.resize(generator(kData, Signal::test)->data(kFrame, {}, data));
  lab::SampleDecoder decoder;
  while (state.KeepRunning()) {
    const bool good = lab::decode_picture(picture) && decoder.decode(samples, 2, kSample.value) &&
                      lab::decode_data(data, 50, kFrame.value, {});
    if (!good) return state.SkipWithError("the frame did not decode");
  }
}

BENCHMARK_CAPTURE(make, test_picture, kPicture, Signal::test);
BENCHMARK_CAPTURE(make, test_audio, kMono, Signal::test);
BENCHMARK_CAPTURE(make, test_data, kData, Signal::test);
BENCHMARK_CAPTURE(make, bars_picture, kDemoPicture, Signal::bars);
BENCHMARK_CAPTURE(make, bars_audio, kMono, Signal::bars);
BENCHMARK(check_frame);

}  // namespace
}  // namespace fabric
