// Outputs whose cuts wait after a stall. Each falls behind in a group of its own, so that it holds up no
// other.
#include <algorithm>

#include "node/core/playout.h"

namespace fabric {
namespace {

constexpr int kFetchTrips = 2;           // a join, and one repair
constexpr Nanos kFetchAllowance = 60ms;  // for a big salvo's backfill, from routers that have just woken too

}  // namespace

bool Playout::has_respite(const Group& group, PlantTime time) const {
  return respite_.any() && time < respite_.until(group.due + kRescue,
                                                 kFetchTrips * feeds_.longest_round_trip() + kFetchAllowance);
}

void Playout::fall_behind(const Group& home, std::size_t index) {
  outputs_[index].lags = true;
  outputs_[index].next = home.frame;
  Group& own = laggards_.emplace_back(
      Group{home.rate, home.link_offset, home.offset_changes, home.formats, home.big, {index}});
  own.lags = true;
  begin_frame(own, home.frame);
}

// The stall may have outlasted the backlog. A source that has come all the same is not absent, so the frames
// that it lacks are left out, and none of them shows the old one.
void Playout::skip_to_media(Switcher& switcher, Group& laggard) {
  const Output& output = outputs_[laggard.members.front()];
  for (FrameNumber frame = laggard.frame; frame <= groups_[output.group].frame; ++frame) {
    if (switcher.lacks_media(output.id, frame)) continue;
    if (frame > laggard.frame) skip_to(laggard, frame);
    return;
  }
}

void Playout::advance_laggards(LocalTime now, PlantTime time, Switcher& switcher) {
  for (Group& laggard : laggards_) {
    Group& home = groups_[outputs_[laggard.members.front()].group];
    if (!has_respite(laggard, time)) skip_to_media(switcher, laggard);
    advance(now, time, switcher, laggard, home.frame);
    if (laggard.frame < home.frame) continue;
    outputs_[laggard.members.front()].lags = false;
    home.waiting.push_back(laggard.members.front());
    home.next_try = time;
  }
  std::erase_if(laggards_, [&](const Group& laggard) { return !outputs_[laggard.members.front()].lags; });
}

}  // namespace fabric
