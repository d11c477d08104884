#include "gateway/synchroniser.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numbers>
#include <utility>

#include "gateway/times.h"

namespace fabric::gateway {
namespace {

constexpr double kMostSlew = 0.001;  // under two cents of pitch
constexpr int kTaps = 32;
constexpr int kPhases = 4096;
constexpr std::size_t kMostPictures = 256;

// Stands for a sample that never came. It spoils every sum that it is part of.
constexpr float kLacking = std::numeric_limits<float>::quiet_NaN();

// A sinc under a Blackman window, for a point that far past a sample.
const std::array<float, kTaps>& taps_for(double fraction) {
  static const auto table = [] {
    std::vector<std::array<float, kTaps>> rows(kPhases + 1);
    for (int phase = 0; phase <= kPhases; ++phase) {
      for (int tap = 0; tap < kTaps; ++tap) {
        const double x = std::numbers::pi * (tap + 1 - kTaps / 2.0 - 1.0 * phase / kPhases);
        const double window = 0.42 + 0.5 * std::cos(2 * x / kTaps) + 0.08 * std::cos(4 * x / kTaps);
        rows[phase][tap] = static_cast<float>(x == 0 ? 1 : window * std::sin(x) / x);
      }
    }
    return rows;
  }();
  return table[std::lround(fraction * kPhases)];
}

// Adds each channel's value at that position to `out`.
void resample(const std::deque<float>& sound, double position, std::span<float> out) {
  const auto held = static_cast<std::int64_t>(sound.size() / out.size());
  if (position < 0 || position >= static_cast<double>(held)) {
    std::ranges::fill(out, kLacking);
    return;
  }
  const double whole = std::floor(position);
  const std::int64_t from = std::llround(whole) + 1 - kTaps / 2;
  const std::int64_t first = std::max<std::int64_t>(from, 0), end = std::min(from + kTaps, held);
  auto sample = sound.begin() + first * std::ssize(out);
  for (const float tap : std::span(taps_for(position - whole)).subspan(first - from, end - first)) {
    for (float& sum : out) sum += tap * *sample++;
  }
}

}  // namespace

// The pictures that are waiting keep their turns, so that the change costs a short freeze and no black.
void Synchroniser::begin_timeline(double now, double transit) {
  Synchroniser next(channels_, buffer_, has_pictures_);
  next.claims_ = std::move(claims_);
  next.running_ = true;
  next.delay_ = next.wanted_delay_ = transit + buffer_;
  next.window_began_ = now;
  for (auto& [time, picture] : pictures_)
    next.pictures_.emplace_back(time + delay_ - next.delay_, std::move(picture));
  *this = std::move(next);
}

// One wild timestamp moves nothing: it takes two late arrivals, or three strays, in a row. A timestamp that
// has run on much further than the last did, and than the clock has, is a step. A burst after a pause has
// none.
bool Synchroniser::admit(double now, double time, Arrivals& arrivals, bool leads) {
  const double transit = now - time;
  const bool stepped = leads && arrivals.last && arrivals.step > 0 &&
                       arrivals.transit - transit > samples_in(kLeastStep) &&
                       time - *arrivals.last > samples_in(kLeastStep) + 3 * arrivals.step;
  const bool stray = stepped || std::abs(transit + buffer_ - delay_) > samples_in(kFarJump);
  arrivals.strays = stray ? std::min(arrivals.strays + 1, 3) : 0;
  if (!running_ || (stray && now - heard_ > samples_in(kLongestHold)) || (leads && arrivals.strays == 3)) {
    begin_timeline(now, transit);
    arrivals = {};
  } else if (stray) {
    return false;
  }
  heard_ = now;
  arrivals.step = time - arrivals.last.value_or(time);
  arrivals.last = time;
  arrivals.transit = transit;
  const bool late = transit + buffer_ / 2 > delay_;
  if (!std::exchange(arrivals.late, late) && late) return true;
  if (late) delay_ = wanted_delay_ = transit + buffer_;
  slowest_ = std::max(transit, slowest_.value_or(transit));
  return true;
}

bool Synchroniser::add_picture(double now, double time, Frame picture) {
  if (!admit(now, time, picture_arrivals_, true)) return false;
  while (!pictures_.empty() && pictures_.back().first >= time) pictures_.pop_back();
  if (pictures_.size() == kMostPictures) return false;
  pictures_.emplace_back(time, std::move(picture));
  return true;
}

bool Synchroniser::add_sound(double now, double time, TrackPlace place, std::span<const float> sound) {
  claims_.try_emplace(place);
  Arrivals arrivals = sound_arrivals_[place];  // a copy, since a new timeline forgets them all
  const bool leads = !has_pictures_ && (tracks_.empty() || place <= tracks_.begin()->first);
  const bool admitted = admit(now, time, arrivals, leads);
  sound_arrivals_[place] = arrivals;
  if (!admitted) return false;
  Track& track = tracks_[place];
  const double skew =
      static_cast<double>(track.first + static_cast<std::int64_t>(track.sound.size() / place.count)) - time;
  const std::int64_t at = std::llround(time + track.measured_skew);
  if (track.sound.empty() || at < track.first || at - track.first > 3 * samples_in(kFarJump)) {
    track.sound.clear();
    track.first = at;
  } else if (std::abs(skew - track.measured_skew) > samples_in(kSoundGap)) {
    track.sound.resize((at - track.first) * place.count, kLacking);
  } else {
    track.measured_skew += (skew - track.measured_skew) / 64;
  }
  track.sound.insert(track.sound.end(), sound.begin(), sound.end());
  return true;
}

void Synchroniser::add_data(double time, PictureData data) {
  if (data_.size() == kMostPictures) data_.pop_front();
  data_.emplace_back(time, std::move(data));
}

void Synchroniser::expect(Claims claims) {
  claims_ = std::move(claims);
  std::erase_if(tracks_, [&](const auto& each) { return !claims_.contains(each.first); });
}

std::string Synchroniser::fault_of(TrackPlace place) const {
  const Claim& claim = claims_.at(place);
  const auto arrivals = sound_arrivals_.find(place);
  std::string_view fault = "has stopped, or has a gap";
  if (arrivals != sound_arrivals_.end() && arrivals->second.strays > 0)
    fault = "has timestamps that are far from the picture's";
  return fmt::format("track {} {}", claim.track + 1, claim.fault.empty() ? fault : claim.fault);
}

void Synchroniser::steer(double now, double samples) {
  if (slowest_ && now - window_began_ > samples_in(kArrivalWindow)) {
    wanted_delay_ = *slowest_ + buffer_;
    slowest_.reset();
    window_began_ = now;
    if (delay_ - wanted_delay_ > samples_in(kMostSurplus)) delay_ = wanted_delay_;
  }
  delay_ += samples * std::clamp((wanted_delay_ - delay_) / samples_in(kSteering), -kMostSlew, kMostSlew);
}

// The choice leans the way that it last went, or pictures near the line would repeat and drop by turns.
Frame Synchroniser::pick(double middle) {
  constexpr double kLean = samples_in(1ms);
  const double line = middle + lean_;
  while (pictures_.size() > 1 && pictures_[1].first <= line) pictures_.pop_front();
  if (pictures_.empty() || pictures_[0].first > line) return nullptr;
  if (pictures_[0].first > middle - 3 * kLean) {
    lean_ = kLean;
  } else if (pictures_.size() > 1 && pictures_[1].first < middle + 3 * kLean) {
    lean_ = -kLean;
  }
  return line - pictures_[0].first > samples_in(kLongestHold) ? nullptr : pictures_[0].second;
}

// From `time` on the feed's clock, while steering moves that on by `slew` besides.
void Synchroniser::play_track(TrackPlace place, Track& track, double time, double slew,
                              std::span<float> out) const {
  const std::size_t channels = channels_[place.level];
  const std::size_t samples = out.size() / channels;
  const auto length = static_cast<double>(samples);
  const double start = time + track.skew - static_cast<double>(track.first);
  const double own_slew =
      length * std::clamp((track.measured_skew - track.skew) / kSampleRate, -kMostSlew, kMostSlew);
  track.skew += own_slew;
  const double step = 1 + std::clamp((slew + own_slew) / length, -2 * kMostSlew, 2 * kMostSlew);
  for (std::size_t i = 0; i < samples; ++i)
    resample(track.sound, start + step * static_cast<double>(i),
             out.subspan(i * channels + place.first, place.count));
  const auto spent = std::clamp<std::int64_t>(std::llround(start + length) - kTaps, 0,
                                              static_cast<std::int64_t>(track.sound.size() / place.count));
  track.sound.erase(track.sound.begin(),
                    track.sound.begin() + static_cast<std::ptrdiff_t>(spent * place.count));
  track.first += spent;
}

Synchroniser::Played Synchroniser::play(double now, std::int64_t samples) {
  if (!running_) return {};
  const auto length = static_cast<double>(samples);
  const double time = now - delay_;
  Played played{pick(time + length / 2)};
  played.frozen = played.picture && pictures_.size() == 1 &&
                  time - pictures_[0].first > length + 2 * picture_arrivals_.step;
  // One with a wild timestamp must not hold up the rest.
  for (; !data_.empty(); data_.pop_front()) {
    const double ahead = data_[0].first - time;
    if (ahead > length / 2 && ahead < buffer_ + samples_in(kFarJump)) break;
    played.data.add(data_[0].second);
  }
  steer(now, length);
  if (!played.picture && tracks_.empty()) return played;
  for (const std::size_t channels : channels_) played.sound.emplace_back(samples * channels);
  for (const auto& [place, claim] : claims_) {
    std::vector<float>& sound = played.sound[place.level];
    const auto track = tracks_.find(place);
    if (track != tracks_.end()) play_track(place, track->second, time, now - delay_ - time, sound);
    if (track == tracks_.end() || std::ranges::any_of(sound, [](float each) { return std::isnan(each); }))
      played.faults.try_emplace(place.level, fault_of(place));
  }
  for (const auto& [level, fault] : played.faults) played.sound[level].clear();
  for (std::size_t level = 0; level < channels_.size(); ++level) {
    const auto is_for_it = [level](const auto& claim) { return claim.first.level == level; };
    if (!played.faults.contains(level) && std::ranges::any_of(claims_, is_for_it)) ++played.levels_fed;
  }
  std::erase_if(tracks_, [](const auto& each) { return each.second.sound.empty(); });
  return played;
}

}  // namespace fabric::gateway
