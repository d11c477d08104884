#include "mesh/size_probes.h"

#include <spdlog/spdlog.h>

#include "plant/describe.h"

namespace fabric {
namespace {

// A little under the hellos of a settled link, so that each has one: 60 kbit/s.
constexpr Nanos kProbePeriod = 180ms;

// Only hellos that arrive count, so an outage adds none. A line that loses half of everything shows this
// about once in four hours, and could carry no media either.
constexpr int kMostMissed = 16;

}  // namespace

SizeProbes::SizeProbes(const Plant& plant, ProcessId self, Trunks& trunks) : self_(self), trunks_(trunks) {
  take_edition(plant);
}

void SizeProbes::take_edition(const Plant& plant) {
  plant_ = &plant;
  lines_.resize(trunks_.port_count());
}

// Hellos are frequent while a link comes up, so it is judged in under a second.
void SizeProbes::send_ahead_of(LocalTime now, PortId port, wire::Hello& hello) {
  if (plant_->links[plant_->processes[self_].ports[port].link].dial.empty()) return;
  hello.set_misses_probes((narrow_ & port_bit(port)) != 0);
  Line& line = lines_[port];
  if (!hello.hears_you()) line.sent = 0;
  if (line.sent > kMostMissed && abs(now - line.probed) < kProbePeriod) return;
  line.sent = std::min(line.sent, kMostMissed) + 1;
  line.probed = now;
  trunks_.send_full_size(port);
  hello.set_follows_probe(true);
}

void SizeProbes::on_probe(PortId port) {
  lines_[port].missed = -1;  // its own hello is still to come
  if ((std::exchange(narrow_, narrow_ & ~port_bit(port)) & port_bit(port)) != 0)
    spdlog::info("the link {} passes full-size packets again",
                 describe_link(*plant_, plant_->processes[self_].ports[port].link));
}

void SizeProbes::on_hello(PortId port, const wire::Hello& hello) {
  trunks_.keep_control_small(port, hello.misses_probes());
  if (!hello.follows_probe() || (narrow_ & port_bit(port)) != 0 || ++lines_[port].missed < kMostMissed)
    return;
  narrow_ |= port_bit(port);
  const LinkId link = plant_->processes[self_].ports[port].link;
  spdlog::warn("the link {} drops packets of {} bytes, so it carries no media: give it a lower `mtu`",
               describe_link(*plant_, link), plant_->links[link].mtu);
}

}  // namespace fabric
