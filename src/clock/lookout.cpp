#include "clock/lookout.h"

#include "clock/outskirts.h"

namespace fabric::clock {

// The testimony of a post that is given up lapses.
void Lookout::take_edition(const Plant& plant, const Ranking& ranking) {
  const std::vector<Post> before = std::exchange(posts_, {});
  const std::vector<Port>& ports = plant.processes[self_].ports;
  for (PortId port = 0; port < ports.size(); ++port) {
    const Link& link = plant.links[ports[port].link];
    if (!joins_sources(plant, ranking, link) || !guards_a_site(plant, ranking, self_, ports[port])) continue;
    const auto known = std::ranges::find(before, port, &Post::port);
    posts_.push_back(known != before.end() ? *known : Post{port});
    posts_.back().patience =
        (is_brisk(plant, ranking, link) ? kBriskSilence : kUsualSilence) + stated_spread(link);
  }
}

std::uint64_t Lookout::ports() const {
  std::uint64_t ports = 0;
  for (const Post& post : posts_) ports |= std::uint64_t{1} << post.port;
  return ports;
}

Testimony Lookout::silence(const Post& post, PlantTime from) {
  return {.witness = self_,
          .episode = static_cast<std::uint32_t>(io_.random()),
          .silent = true,
          .from = from,
          .blind = std::uint64_t{1} << post.port};
}

std::vector<Testimony> Lookout::review(LocalTime now, const SlewedClock& slewed_clock,
                                       std::span<const Neighbour> neighbours,
                                       std::pair<LocalTime, LocalTime> gap) {
  std::vector<Testimony> due;
  for (Post& post : posts_) {
    const StepDetector& step_detector = neighbours[post.port].step_detector();
    // A blunt link shows no step even when it is heard. Its losses would be told to the whole plant, over
    // links like it, and cause more.
    const bool guards = !step_detector.blunt();
    const LocalTime heard = step_detector.on_time_at();
    // The far end may have stalled too, and confirmation is held back after a gap anyway.
    const bool stalled = !post.testimony && heard < gap.second && gap.first - heard <= post.patience;
    const bool silent = guards && abs(now - (stalled ? gap.second : heard)) > post.patience;
    // A silence that is still open speaks for the outages in it. All after its first are told as one, at its
    // end.
    const auto [began, until] = step_detector.outage();
    const bool has_told = post.testimony && slewed_clock.plant_time(post.told_until) > post.testimony->from;
    if (const LocalTime from = has_told ? std::min(began, post.told_until) : began;
        !(has_told && silent) && std::exchange(post.told_until, until) != until && guards) {
      Testimony& outage = due.emplace_back(silence(post, slewed_clock.plant_time(from)));
      outage.open = false;
      outage.lasted = std::min<std::int64_t>(abs(until - from) / kLastedUnit + 1, UINT8_MAX);
    }
    if (!post.testimony) {
      if (!silent) continue;
      post.testimony = silence(post, heard == LocalTime{} ? PlantTime{} : slewed_clock.plant_time(heard));
      post.repeats.begin(now);
    } else if (silent) {
      if (!post.repeats.is_due(now)) continue;
      post.repeats.on_sent(now);
    }
    post.testimony->open = silent;
    ++post.testimony->serial;
    due.push_back(*post.testimony);
    if (!silent) post.testimony.reset();
  }
  return due;
}

}  // namespace fabric::clock
