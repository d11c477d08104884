#include "node/agent/blemishes.h"

#include "control/codec.h"
#include "control/timing.h"

namespace fabric {
namespace {

// Marked frames closer than this are one run, so that no run is replaced before a report has carried it.
constexpr Nanos kGap = 2 * timing::kReportPeriod;
constexpr Nanos kRepeat = 1s;

}  // namespace

void Blemishes::note(DestinationId destination, FrameNumber frame, const Route& route, Mark mark,
                     std::uint8_t level) {
  const Destination& spec = plant_->destinations[destination];
  pb::Blemish& run = latest_[destination];
  if (run.frames() == 0 || due_at(spec, frame) - due_at(spec, FrameNumber{run.last_frame()}) > kGap) {
    run.Clear();
    run.set_destination(destination);
    run.set_first_frame(frame.value);
    run.set_mark(static_cast<std::uint32_t>(mark));
    run.set_marked_level(level);
    append_flows(*run.mutable_active(), route);
  }
  run.set_last_frame(frame.value);
  run.set_frames(run.frames() + 1);
}

void Blemishes::report(PlantTime now, pb::Report& report) {
  for (auto run = latest_.begin(); run != latest_.end();) {
    const Nanos ended =
        now - due_at(plant_->destinations[run->first], FrameNumber{run->second.last_frame()} + 2);
    if (ended > 0ns) *report.add_blemishes() = run->second;
    run = ended > kRepeat ? latest_.erase(run) : std::next(run);
  }
}

}  // namespace fabric
