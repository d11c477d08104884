// A flow sent out as plain RTP from the node that captures it.
#pragma once

#include "base/media/tap.h"
#include "node/edge/counts.h"
#include "node/edge/outbox.h"
#include "node/edge/paced.h"
#include "node/edge/packetizer.h"
#include "node/edge/schedule.h"

namespace fabric::edge {

// From a timestamp's instant until its first packet is due.
Nanos sender_delay(const Plant& plant, const Flow& flow);

// Every leg gets the same bytes, as ST 2022-7 asks. Sound and data leave as they are captured, less the clock
// stamp. Pictures are cut and paced afresh, since a trunk's packets keep to neither ST 2110-20 nor -21.
class FlowOutput final : public Tap {
 public:
  using Legs = std::vector<EdgeAddress>;

  // With `paced`, it sends and counts by that, and needs no call to send().
  FlowOutput(const Plant& plant, FlowId flow, Outbox& outbox, Counts& counts, std::unique_ptr<Paced> paced);

  Paced* paced() const { return paced_.get(); }

  // Keeps its thread away from the next two.
  std::unique_lock<Paced> hold() const {
    return paced_ ? std::unique_lock(*paced_) : std::unique_lock<Paced>();
  }
  const std::optional<Packetizer>& pictures() const { return packets_; }
  std::optional<Packetizer>& pictures() { return packets_; }

  void take_edition(const Plant& plant, FlowId flow);  // its lag may have changed
  void set_segmented(bool segmented);                  // as the SDP of a spare's stream says
  void set(Schedule<Legs> schedule);
  void take(PlantTime captured, wire::RtpHeader header, Bytes payload) override;
  void take_picture(FrameNumber frame, Bytes picture) override;

  void send(PlantTime now);  // what is due
  PlantTime next_due() const;

 private:
  using Picture = std::vector<std::uint8_t>;

  const Legs* legs_at(PlantTime captured) const;
  void send_plain(const Legs& legs, const wire::RtpHeader& header, Bytes payload);
  void send_frame(std::optional<PlantTime> now);

  Format format_;
  std::uint32_t second_line_;
  std::uint32_t ssrc_;
  bool segmented_ = false;
  Outbox& outbox_;
  Counts& counts_;
  Schedule<Legs> schedule_;
  std::optional<Packetizer> packets_;
  std::vector<std::shared_ptr<Picture>> pictures_;  // those that `packets_` does not hold are free
  std::vector<std::uint8_t> turn_;
  std::vector<std::size_t> sizes_;  // of the packets in it
  std::unique_ptr<Paced> paced_;    // last, so that its thread lets go first
};

}  // namespace fabric::edge
