#include "node/core/content_watch.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>
#include <utility>

namespace fabric {
namespace {

constexpr Nanos kContentPeriod = 250ms;
constexpr Nanos kContentStale = 1s + kContentPeriod;  // the slowest picture is one a second

constexpr int kSilentPeak = 32;  // -60 dBFS

// Of 8 bits. Black is 16, and a capped camera or a decoder adds noise to it.
constexpr int kBlackestLuma = 26;
constexpr int kStillLuma = 2;              // a frozen picture changes by this much, if it is coded afresh
constexpr std::size_t kBrightShare = 200;  // one point in so many may be, as a hot pixel or a clock is

constexpr std::size_t kPointsAcross = 128;
constexpr std::size_t kPointsDown = 72;

}  // namespace

bool ContentWatch::suits(const Plant& plant, FlowId flow) {
  const Flow& spec = plant.flows[flow];
  return spec.format.essence != Essence::data &&
         (spec.input || spec.spare || plant.source_of(flow).signal == Signal::bars);
}

bool ContentWatch::is_stale(PlantTime now) const { return abs(now - judged_) > kContentStale; }

bool ContentWatch::is_time_to_judge(PlantTime now) {
  if (abs(now - judged_) < kContentPeriod) return false;
  if (is_stale(now)) {
    found_ = ContentFault::none;
    still_.clear();
  }
  judged_ = now;
  return true;
}

void ContentWatch::note(PlantTime now, ContentFault found) {
  if (std::exchange(found_, found) != found || now < since_) since_ = now;
}

// Luma on a grid. Nothing can be read of a compressed picture, but an encoder that is given the same picture
// may give the same bytes.
std::vector<std::uint8_t> ContentWatch::points_of(Bytes picture) const {
  std::vector<std::uint8_t> points;
  points.reserve(kPointsAcross * kPointsDown);
  if (format_.compressed()) {
    const std::size_t step = picture.size() / (kPointsAcross * kPointsDown) + 1;
    for (std::size_t at = 0; at < picture.size(); at += step) points.push_back(picture[at]);
    return points;
  }
  const std::size_t across = ((format_.width / 2 - 1) / kPointsAcross + 1) * format_.group_bytes();
  const std::size_t down = (format_.height - 1) / kPointsDown + 1;
  for (std::size_t row = down / 2; row < format_.height; row += down) {
    const Bytes line = picture.subspan(row * format_.row_bytes(), format_.row_bytes());
    for (std::size_t at = 0; at < line.size(); at += across)
      points.push_back(format_.depth == 8 ? line[at + 1] : boost::endian::load_big_u16(&line[at + 1]) >> 6);
  }
  return points;
}

void ContentWatch::see(PlantTime now, Bytes picture) {
  if ((!format_.compressed() && picture.size() < format_.max_frame_bytes()) || !is_time_to_judge(now)) return;
  std::vector<std::uint8_t> points = points_of(picture);
  const int leeway = format_.compressed() ? 0 : kStillLuma;
  const bool is_still =
      std::ranges::equal(points, still_, [&](int one, int other) { return std::abs(one - other) <= leeway; });
  const std::size_t bright = std::ranges::count_if(points, [](int luma) { return luma > kBlackestLuma; });
  const bool is_black = !format_.compressed() && bright <= points.size() / kBrightShare;
  if (!is_still) still_ = std::move(points);
  note(now, is_black ? ContentFault::black : is_still ? ContentFault::frozen : ContentFault::none);
}

void ContentWatch::hear(PlantTime now, Bytes samples) {
  peaks_.resize(format_.channels);
  const std::size_t width = format_.sample_bytes;
  for (; samples.size() >= format_.instant_bytes(); samples = samples.subspan(format_.instant_bytes())) {
    const std::uint8_t* sample = samples.data();
    for (int& peak : peaks_) {
      peak = std::max(peak, std::abs(int{boost::endian::load_big_s16(sample)}));
      sample += width;
    }
  }
  if (!is_time_to_judge(now)) return;
  last_peaks_ = std::exchange(peaks_, {});
  note(now, std::ranges::max(last_peaks_) <= kSilentPeak ? ContentFault::silent : ContentFault::none);
}

ContentFault ContentWatch::fault(PlantTime now) const {
  return !is_stale(now) && rule_.raises(found_) && judged_ - since_ >= rule_.after ? found_
                                                                                   : ContentFault::none;
}

std::string ContentWatch::levels(PlantTime now) const {
  std::string levels;
  if (is_stale(now)) return levels;
  for (const int peak : last_peaks_) {
    const double down = peak == 0 ? kQuietestLevel : -20 * std::log10(peak / 32768.0);
    levels.push_back(static_cast<char>(std::lround(down)));
  }
  return levels;
}

}  // namespace fabric
