// One feed that comes in by SRT, from its link to its synchroniser. Its threads run until the process exits.
#pragma once

#include "gateway/counts.h"
#include "gateway/srt_link.h"
#include "gateway/synchroniser.h"

namespace fabric::gateway {

class IncomingFeed {
 public:
  IncomingFeed(const SrtSpec& spec, const GatewayLevels& source, Counts& counts);

  Synchroniser::Played play(SampleNumber first, std::int64_t samples);
  void report(pb::GatewayReport& report) { link_.report(report); }

 private:
  [[noreturn]] void receive();

  GatewayLevels source_;
  Counts& counts_;
  SrtLink link_;
  std::mutex mutex_;
  Synchroniser synchroniser_;
};

// Near enough to plant time for a node to line up picture and sound by their timestamps.
PlantTime host_time();

}  // namespace fabric::gateway
