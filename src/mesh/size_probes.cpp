#include "mesh/size_probes.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "plant/describe.h"

namespace fabric {
namespace {

// A little under the hellos of a settled link, so that each has one: 60 kbit/s.
constexpr Nanos kProbePeriod = 180ms;

// Only hellos that arrive count, so an outage adds none. A line that loses half of everything shows this
// about once in four hours, and could carry no media either.
constexpr int kMostMissed = 16;
constexpr int kMissedToWarn = kMostMissed + 8;

// A line that comes up has shown nothing yet, so it is narrow from its first hello until a probe comes.
constexpr int kUnproven = kMostMissed - 1;

}  // namespace

SizeProbes::SizeProbes(const Plant& plant, ProcessId self, Trunks& trunks) : self_(self), trunks_(trunks) {
  take_edition(plant);
}

void SizeProbes::take_edition(const Plant& plant) {
  plant_ = &plant;
  lines_.resize(trunks_.port_count(), {.missed = kUnproven});
}

// Hellos are frequent while a link comes up, so one lost probe delays it little.
void SizeProbes::send_ahead_of(LocalTime now, PortId port, wire::Hello& hello) {
  if (plant_->links[plant_->processes[self_].ports[port].link].dial.empty()) return;
  hello.set_misses_probes((narrow_ & port_bit(port)) != 0);
  Line& line = lines_[port];
  if (!hello.hears_you()) line = {.missed = std::max(line.missed, kUnproven)};
  if (line.sent > kMostMissed && abs(now - line.probed) < kProbePeriod) return;
  line.sent = std::min(line.sent, kMostMissed) + 1;
  line.probed = now;
  trunks_.send_full_size(port);
  hello.set_follows_probe(true);
}

void SizeProbes::on_probe(PortId port) {
  narrow_ &= ~port_bit(port);
  if (std::exchange(lines_[port].missed, -1) == kMissedToWarn)  // its own hello is still to come
    spdlog::info("the link {} passes full-size packets again",
                 describe_link(*plant_, plant_->processes[self_].ports[port].link));
}

void SizeProbes::on_hello(PortId port, const wire::Hello& hello) {
  trunks_.keep_control_small(port, hello.misses_probes());
  int& missed = lines_[port].missed;
  if (!hello.follows_probe() || missed == kMissedToWarn || ++missed < kMostMissed) return;
  narrow_ |= port_bit(port);
  if (missed < kMissedToWarn) return;
  const LinkId link = plant_->processes[self_].ports[port].link;
  spdlog::warn("the link {} drops packets of {} bytes, so it carries no media: give it a lower `mtu`",
               describe_link(*plant_, link), plant_->links[link].mtu);
}

}  // namespace fabric
