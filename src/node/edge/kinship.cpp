#include "node/edge/kinship.h"

#include <algorithm>
#include <utility>

#include "base/wire/video.h"

namespace fabric::edge {
namespace {

constexpr int kWindowsForgiven = 8;  // as when a leg stalls
constexpr int kRowsApart = 8;        // that are looked at

}  // namespace

// Only the first leg's packets end a window, so the verdict stands once it has stopped.
void Kinship::note(PlantTime now, Nanos window, std::size_t leg, const Format& format, Bytes payload) {
  if (abs(now - began_) > window) {
    if (leg != 0) return;
    judge();
    began_ = now;
    for (Windows& windows : heard_) windows = {std::move(windows[1]), std::move(windows[2]), {}};
  }
  if (format.essence == Essence::video &&
      (wire::row_headers_end(payload) == 0 ||
       wire::RowHeader(&payload[wire::kSequenceBytes]).row % kRowsApart != 0))
    return;
  if (format.essence != Essence::audio)
    payload = payload.subspan(std::min(payload.size(), wire::kSequenceBytes));
  heard_[leg].back().insert(
      std::hash<std::string_view>()({reinterpret_cast<const char*>(payload.data()), payload.size()}));
}

void Kinship::judge() {
  const auto& before = heard_[1][0];
  const auto& judged = heard_[1][1];
  const auto is_on_first = [&](std::size_t digest) {
    return std::ranges::any_of(heard_[0], [&](const auto& window) { return window.contains(digest); });
  };
  // A window may end within a picture, so what is new must not come again either.
  const auto is_passing = [&](std::size_t digest) {
    return !before.contains(digest) && !heard_[1][2].contains(digest);
  };
  const bool blind = std::exchange(blind_for_, std::max(blind_for_ - 1, 0)) > 0;
  if (!std::ranges::all_of(judged, is_on_first)) {
    // Loss does not explain a window that has hardly anything in common.
    if (!blind || 4 * std::ranges::count_if(judged, is_on_first) < std::ssize(judged))
      credit_ = std::max(credit_ - 1, 0);
  } else if (!before.empty() && std::ranges::any_of(judged, is_passing)) {
    credit_ = kWindowsForgiven;
  }
}

}  // namespace fabric::edge
