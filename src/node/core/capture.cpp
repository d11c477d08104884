#include "node/core/capture.h"

#include <algorithm>

#include "node/core/feeds.h"

namespace fabric {
namespace {

constexpr std::size_t kChunkBytes = 128 << 10;
constexpr std::size_t kWriteLead = 2048;
constexpr Nanos kLately = 200ms;
constexpr Nanos kLongestWait = 1s;
constexpr std::uint8_t kPayloadTypes[] = {96, 97, 100};  // by Essence

}  // namespace

Capture::Capture(const Plant& plant, ProcessId self, Io& io, const Clock& clock, Forwarder& forwarder,
                 Feeds& feeds, const InputOf& input_of)
    : clock_(clock),
      forwarder_(forwarder),
      feeds_(feeds),
      streams_(plant),
      retention_(backlog_time(plant)),
      shutter_(io, clock, 2 * retention_) {
  replant(plant, self, input_of);
}

// Added flows have higher ids than any before, so the order holds.
void Capture::replant(const Plant& plant, ProcessId self, const InputOf& input_of) {
  streams_ = Streams(plant);
  std::erase_if(senders_, [&](const Sender& sender) { return plant.flows[sender.flow].removed; });
  std::vector<FlowId> flows = plant.processes[self].flows;
  std::ranges::sort(flows);
  for (const FlowId flow : flows) {
    if (const std::size_t known = index_of(flow); known < senders_.size()) {
      Cadence& cadence = senders_[known].cadence;
      cadence = {cadence.packing(), plant, flow};  // a locked source's lag follows its input buffer
      continue;
    }
    const Format& format = plant.flows[flow].format;
    auto shape =
        std::ranges::find(shapes_, format, [](const Shape& known) { return known.packing.format(); });
    if (shape == shapes_.end()) shape = shapes_.insert(shape, {Packing(format)});
    Sender& sender = senders_.emplace_back(
        Sender{.cadence = {shape->packing, plant, flow}, .input = input_of(flow), .flow = flow});
    sender.foreign_bound = plant.flows[flow].locked_within.value_or(0ns);
    if (format.essence != Essence::audio) shutter_.add_rate(format.rate);
    if (format.essence != Essence::video) continue;
    sender.packer =
        shape->packer ? &*shape->packer : &shape->packer.emplace(format, shape->packing.packets_per_unit());
    sender.picture.resize(format.max_frame_bytes());
  }
}

// What was sent from far ahead could be held up on its way, and play when its time came.
bool Capture::running() const { return !senders_.empty() && clock_.locked() && !clock_.may_be_far_ahead(); }

// Senders wait for a clock that has gone back a little. After a longer way they start again.
void Capture::watch(LocalTime now) {
  if (!running()) return;
  const PlantTime time = clock_.plant_time(clock_.surely_passed(now));
  if (shutter_.passed() - time > kLongestWait) {
    shutter_.rewind();
    for (Sender& sender : senders_) {
      sender.due = {};
      sender.next = {};
    }
    doubted_until_ = {};
  } else if (time < shutter_.passed()) {
    doubted_until_ = shutter_.passed() + retention_;
  }
  shutter_.advance(time);
}

void Capture::poll(LocalTime now) {
  if (!running()) return;
  polled_ = clock_.plant_time(clock_.surely_passed(now));
  if (chunks_.empty()) start_chunk(now);
  forwarder_.keep(now, chunks_.back());

  const ClockStamp stamp = polled_ > doubted_until_ ? clock_.stamp(now) : clock_.stamp(now).unbounded();
  const ClockStamp assumed = stamp.as_assumed();
  prefetch<true>(senders_.data(), senders_.size() * sizeof(Sender));
  for (const Sender& sender : senders_) {
    if (sender.due > polled_) continue;
    __builtin_prefetch(sender.input);
    for (const Plane plane : kPlanes) forwarder_.expect(streams_.of(sender.flow, plane));
    if (sender.packer != nullptr)
      prefetch(sender.picture.data(), std::min(sender.picture.size(), kMaxRtpBytes));
  }
  for (Sender& sender : senders_) {
    if (sender.due > polled_) continue;
    if (polled_ - sender.due > retention_) {  // no destination could still use these
      const bool starting = sender.next == PacketNumber{};
      const PacketNumber next = sender.cadence.next_after(starting ? polled_ : polled_ - retention_);
      packets_skipped_ += starting ? 0 : next - sender.next;
      sender.next = next;
      sender.due = sender.cadence.send_time(next);
    }
    const ClockStamp own = sender.input->assumed()      ? assumed
                           : sender.foreign_bound > 0ns ? stamp.widened(sender.foreign_bound)
                                                        : stamp;
    for (; sender.due <= polled_; sender.due = sender.cadence.send_time(++sender.next)) {
      if (sender.present) send_next(now, sender, own);
    }
  }
}

void Capture::send_next(LocalTime now, Sender& sender, const ClockStamp& stamp) {
  constexpr std::size_t kHeaderBytes = wire::rtp_header_bytes(ClockStamp::kBytes);
  if (chunk_used_ + kMaxRtpBytes + kWriteLead > kChunkBytes) start_chunk(now);
  std::uint8_t* out = chunks_.back()->data() + chunk_used_;

  const Packing& packing = sender.cadence.packing();
  const std::int64_t unit = packing.unit_of(sender.next);
  wire::RtpHeader header{.payload_type = kPayloadTypes[static_cast<int>(packing.format().essence)],
                         .sequence = static_cast<std::uint16_t>(sender.next.value),
                         .timestamp = packing.timestamp(unit),
                         .ssrc = sender.flow + 1};
  const std::size_t payload_bytes = write_payload(sender, unit, header, out + kHeaderBytes);
  if (payload_bytes == 0) return;
  wire::write_rtp_header(out, header, stamp.bytes);

  const Bytes packet(out, kHeaderBytes + payload_bytes);
  chunk_used_ += packet.size();
  prefetch<true>(out + kWriteLead, packet.size());
  for (const Plane plane : kPlanes) forwarder_.forward_live(streams_.of(sender.flow, plane), packet);
  feeds_.receive_local(sender.flow, packet);
  if (sender.tap != nullptr) sender.tap->take(packing.capture_time(unit), packet);
  sender.last_sent = polled_;
  ++packets_sent_;
}

// Returns 0 where the input has nothing.
std::size_t Capture::write_payload(Sender& sender, std::int64_t unit, wire::RtpHeader& header,
                                   std::uint8_t* out) {
  const Packing& packing = sender.cadence.packing();
  const auto captured = [&] { return shutter_.frame(packing.capture_time(unit)); };
  switch (packing.format().essence) {
    case Essence::audio:
      return write_samples(sender, unit, out) ? packing.unit_bytes() : 0;
    case Essence::data: {
      header.marker = true;
      const std::size_t size = sender.input->data(FrameNumber{unit}, captured(), {out, kMaxDataBytes});
      wire::put16(out, unit >> 16);
      return size;
    }
    case Essence::video: {
      const std::size_t part = sender.next.value - unit * packing.packets_per_unit();
      if (std::exchange(sender.picture_frame, unit) != unit) {
        sender.has_picture = sender.input->picture(FrameNumber{unit}, captured(), sender.picture);
        if (sender.has_picture && sender.tap != nullptr)
          sender.tap->take_picture(FrameNumber{unit}, sender.picture);
      }
      header.marker = sender.packer->ends_field(part);
      header.timestamp += sender.packer->tick_offset(part);
      return sender.has_picture ? sender.packer->pack(part, sender.picture, sender.next.value, out) : 0;
    }
  }
  return 0;
}

// A millisecond at a time: while a clock makes up for a step, true time cannot be carried across a longer
// packet.
bool Capture::write_samples(Sender& sender, std::int64_t unit, std::uint8_t* out) {
  constexpr std::int64_t kPiece = Shutter::kBlockSamples;
  const Packing& packing = sender.cadence.packing();
  const Format& format = packing.format();
  const SampleNumber first{unit * format.samples_per_packet};
  for (std::int64_t done = 0; done < format.samples_per_packet; done += kPiece) {
    const std::size_t count = std::min(kPiece, format.samples_per_packet - done);
    if (!sender.input->samples(first + done, shutter_.sample(first + done),
                               {out + done * format.instant_bytes(), count * format.instant_bytes()}))
      return false;
  }
  return true;
}

void Capture::start_chunk(LocalTime now) {
  if (!chunks_.empty() && chunks_.front().use_count() == 1) {
    chunks_.push_back(std::move(chunks_.front()));
    chunks_.pop_front();
  } else {
    chunks_.push_back(std::make_shared<Table<std::uint8_t>>(kChunkBytes));
  }
  chunk_used_ = 0;
  forwarder_.keep(now, chunks_.back());
}

std::size_t Capture::index_of(FlowId flow) const {
  const auto found = std::ranges::lower_bound(senders_, flow, {}, &Sender::flow);
  return (found != senders_.end() && found->flow == flow ? found : senders_.end()) - senders_.begin();
}

bool Capture::capturing(FlowId flow) const {
  const std::size_t index = index_of(flow);
  return index < senders_.size() && clock_.locked() && polled_ - senders_[index].last_sent < kLately;
}

void Capture::set_present(FlowId flow, bool present) {
  if (const std::size_t index = index_of(flow); index < senders_.size()) senders_[index].present = present;
}

void Capture::count(const CounterSink& sink) const {
  sink("packets_captured", packets_sent_);
  sink("packets_skipped_after_stall", packets_skipped_);
}

}  // namespace fabric
