// Outputs whose cuts wait after a stall. Each falls behind in a group of its own, so that it holds up no
// other.
#include <algorithm>

#include "node/core/playout.h"

namespace fabric {
namespace {

constexpr int kFetchTrips = 2;           // a join, and one repair
constexpr Nanos kFetchAllowance = 60ms;  // for a big salvo's backfill, from routers that have just woken too
// A node that is cut off must play on, and has by then run out of media anyway on a short link offset.
constexpr Nanos kLongestHold = 80ms;

}  // namespace

bool Playout::has_respite(const Group& group, PlantTime time) const {
  return respite_.any() && time < respite_.until(group.due + kRescue,
                                                 kFetchTrips * feeds_.longest_round_trip() + kFetchAllowance);
}

// The rest of the salvo may be cutting on this frame, so it is better late than from the old sources. The
// network's hold-up then counts as a stall, since the new media is held up too.
bool Playout::holds_for_pick(LocalTime now, const Switcher& switcher, const Group& group, std::size_t index) {
  if (!switcher.may_miss_pick(outputs_[index].id, group.frame)) return false;
  const PlantTime time = clock_.plant_time(now) + clock_.output_lead();
  if (time > group.due + kLongestHold) return false;
  respite_.note_hold_up(group.due, time);
  return true;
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
