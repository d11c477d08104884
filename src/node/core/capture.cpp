#include "node/core/capture.h"

#include <algorithm>

#include "mesh/share_out.h"
#include "node/core/feeds.h"

namespace fabric {
namespace {

constexpr Nanos kLately = 200ms;
constexpr Nanos kLongestWait = 1s;

// A call costs as much as copying half a batch. This many packets fill one at any MTU.
constexpr std::int64_t kBatchPackets = 42;

static_assert(std::is_same_v<decltype(ClockStamp::bytes), wire::RunStamp>);

}  // namespace

Capture::Capture(const Plant& plant, ProcessId self, Io& io, const Clock& clock, Forwarder& forwarder,
                 Feeds& feeds, const InputOf& input_of)
    : self_(self),
      io_(io),
      clock_(clock),
      forwarder_(forwarder),
      feeds_(feeds),
      streams_(plant),
      retention_(backlog_time(plant)),
      shutter_(io, clock, 2 * retention_) {
  take_edition(plant, self, input_of);
}

// Added flows have higher ids than any before, so the order holds.
void Capture::take_edition(const Plant& plant, ProcessId self, const InputOf& input_of) {
  streams_ = Streams(plant);
  retention_ = std::max(retention_, backlog_time(plant));
  shutter_.remember(2 * retention_);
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
    auto packing = std::ranges::find(packings_, format, &Packing::format);
    if (packing == packings_.end()) packing = packings_.insert(packing, Packing(format));
    Sender& sender = senders_.emplace_back(
        Sender{.cadence = {*packing, plant, flow}, .input = input_of(flow), .flow = flow});
    sender.foreign_bound = plant.flows[flow].locked_within.value_or(0ns);
    if (format.essence != Essence::audio) shutter_.add_rate(format.rate);
  }
  std::erase_if(contents_, [&](const auto& each) { return plant.flows[each.first].removed; });
  for (Sender& sender : senders_) {
    if (!ContentWatch::suits(plant, sender.flow)) continue;
    sender.content =
        &contents_.try_emplace(sender.flow, plant.flows[sender.flow].format, ContentRule{}).first->second;
    sender.content->set_rule(plant.source_of(sender.flow).alarms);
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
  timed_from_ = std::min(timed_from_, time);
  shutter_.advance(time);
}

ClockStamp Capture::read_clock(LocalTime now) {
  polled_ = clock_.plant_time(clock_.surely_passed(now));
  const ClockStamp stamp = polled_ > doubted_until_ ? clock_.stamp(now) : clock_.stamp(now).unbounded();
  for (const Plane plane : kPlanes) {
    ClockStamp passed = stamp;
    (gates_[static_cast<int>(plane)] = clock_.gate_out(now, plane)).pass(passed.bytes);
    feeds_.ledger().note(self_, passed, plane);  // for this node's own destinations
  }
  return stamp;
}

void Capture::poll(LocalTime now, bool full_batches) {
  if (!running()) return;
  full_batches_ = full_batches;
  const ClockStamp stamp = read_clock(now);
  prefetch<true>(senders_.data(), senders_.size() * sizeof(Sender));
  for (const Sender& sender : senders_) {
    if (sender.due > polled_) continue;
    prefetch(sender.input, 1);
    for (const Plane plane : kPlanes) forwarder_.prefetch_for(streams_.of(sender.flow, plane));
  }
  const PlantTime confirmed = clock_.confirmed_in_all_planes(now);
  for (Sender& sender : senders_) {
    if (sender.due > polled_) continue;
    send_due(now, sender, stamp);
    sender.vouched = confirmed;
  }
  take_big_pictures(now, stamp);
}

void Capture::send_due(LocalTime now, Sender& sender, const ClockStamp& stamp) {
  sender.assumed = sender.input->assumed();
  const ClockStamp own = sender.foreign_bound > 0ns ? stamp.widened(sender.foreign_bound) : stamp;
  const Packing& packing = sender.cadence.packing();
  const bool big = packing.format().big();
  PacketNumber end = sender.cadence.next_after(polled_);
  if (sender.next == PacketNumber{}) {
    sender.next = end;
  } else if (polled_ - sender.due > retention_) {  // no destination could still use these
    const PacketNumber next = sender.cadence.next_after(polled_ - retention_);
    packets_skipped_ += next - sender.next;
    sender.next = next;
  }
  if (packing.capture_time(packing.unit_of(sender.next)) < timed_from_)
    sender.next =
        std::max(sender.next, std::min(end, packing.first_at(timed_from_) + packing.packets_per_unit()));
  if (!sender.present) sender.next = std::max(sender.next, end);
  if (const std::int64_t odd = (end - sender.next) % kBatchPackets;
      big && full_batches_ && odd > 0 && odd < kBatchPackets / 2)
    end = end - odd;
  while (sender.next < end) {
    if (big && packing.unit_of(sender.next) != sender.picture_frame && sender.input->stands_alone()) {
      big_shots_.push_back(aim(sender, packing.unit_of(sender.next)));
      break;
    }
    Run run = capture_run(now, sender, std::min<std::size_t>(end - sender.next, wire::kLongestRun));
    run.stamp = own.bytes;
    if (sender.assumed)
      run.stamp =
          stamp.as_assumed(sender.input->cohort(packing.capture_time(packing.unit_of(sender.next)))).bytes;
    run.big = big;
    if (run.data != nullptr) send(sender, run);
    sender.next = sender.next + run.count;
  }
  sender.due = sender.cadence.send_time(sender.next);
}

// The next packets, `most` at most. They have no data where the input has nothing.
Run Capture::capture_run(LocalTime now, Sender& sender, std::size_t most) {
  const Packing& packing = sender.cadence.packing();
  const std::int64_t unit = packing.unit_of(sender.next);
  const std::size_t packet_bytes = packing.packet_bytes();
  Run run{.first = static_cast<std::uint32_t>(sender.next.value),
          .packet_bytes = static_cast<std::uint16_t>(packet_bytes),
          .tag = sender.tag};
  if (packing.format().essence == Essence::video) {
    if (sender.picture_frame != unit) {
      sender.input->lends_pictures() ? borrow(sender, unit) : take(aim(sender, unit));
      show_picture(sender);
    }
    const std::size_t part = sender.next.value - unit * packing.packets_per_unit();
    run.count = std::min<std::size_t>(most, packing.packets_per_unit() - part);
    if (sender.picture == nullptr) return run;
    run.packet_bytes = packing.packet_bytes(sender.picture_bytes);
    run.data = sender.picture + part * run.packet_bytes;
    run.tag = sender.picture_tag;
    forwarder_.keep(now, sender.picture_hold);
    return run;
  }

  const bool sound = packing.format().essence == Essence::audio;
  most = sound ? std::min(most, SendBuffers::kLargestShared / packet_bytes) : 1;
  const SendBuffers::Room room = buffers_.take(most * packet_bytes);
  if (sound) {
    while (run.count < most && write_samples(sender, unit + run.count, room.data + run.size())) ++run.count;
  } else {
    const TrueTime captured = shutter_.frame(packing.capture_time(unit));
    run.packet_bytes = sender.input->data(FrameNumber{unit}, captured, {room.data, packet_bytes});
    run.count = run.packet_bytes == 0 ? 0 : 1;
    wire::put16(room.data, unit >> 16);
  }
  buffers_.give_back(most * packet_bytes - run.size());
  if (run.count == 0) return {.count = 1};
  run.data = room.data;
  forwarder_.keep(now, room.hold);
  return run;
}

// The input writes it where the backlog will keep it.
Capture::Shot Capture::aim(Sender& sender, std::int64_t unit) {
  const Packing& packing = sender.cadence.packing();
  const std::size_t padded = packing.packets_per_unit() * packing.packet_bytes();
  sender.picture_frame = unit;
  sender.picture_tag = sender.tag;
  sender.picture_hold.reset();
  const SendBuffers::Room room = buffers_.take(padded);
  sender.picture_hold = room.hold;
  return {&sender, shutter_.frame(packing.capture_time(unit)), room.data};
}

void Capture::borrow(Sender& sender, std::int64_t unit) {
  std::shared_ptr<const std::uint8_t> picture = sender.input->lend_picture(FrameNumber{unit});
  sender.picture_frame = unit;
  sender.picture_tag = sender.tag;
  sender.picture = picture.get();
  sender.picture_bytes = sender.cadence.packing().unit_bytes();
  sender.picture_hold = std::move(picture);
}

void Capture::take(const Shot& shot) {
  Sender& sender = *shot.sender;
  const Packing& packing = sender.cadence.packing();
  const MutableBytes content(shot.room + packing.length_bytes(), packing.unit_bytes());
  const std::size_t size = sender.input->picture(FrameNumber{sender.picture_frame}, shot.captured, content);
  sender.picture = size > 0 ? shot.room : nullptr;
  sender.picture_bytes = size;
  if (packing.format().compressed()) wire::put32(shot.room, size);
  std::fill(content.data() + size, shot.room + packing.packets_per_unit() * packing.packet_bytes(size), 0);
}

void Capture::show_picture(const Sender& sender) const {
  if (sender.picture == nullptr) return;
  const Bytes picture(sender.picture + sender.cadence.packing().length_bytes(), sender.picture_bytes);
  if (sender.tap != nullptr) sender.tap->take_picture(FrameNumber{sender.picture_frame}, picture);
  if (sender.content != nullptr) sender.content->see(polled_, picture);
}

// After a stall, a sender may need several in turn.
void Capture::take_big_pictures(LocalTime now, const ClockStamp& stamp) {
  while (!big_shots_.empty()) {
    const std::vector<Shot> shots = std::exchange(big_shots_, {});
    share_out(
        io_, shots, [](const Shot& shot) { return shot.sender->cadence.packing().unit_bytes(); }, take);
    for (const Shot& shot : shots) {
      show_picture(*shot.sender);
      send_due(now, *shot.sender, stamp);
    }
  }
}

void Capture::send(Sender& sender, const Run& run) {
  const Packing& packing = sender.cadence.packing();
  sender.last_sent = polled_;
  if (sound_withheld_ && packing.format().essence == Essence::audio) return;
  for (const Plane plane : kPlanes) {
    Run copy = run;
    copy.stream = streams_.of(sender.flow, plane);
    gates_[static_cast<int>(plane)].pass(copy.stamp);
    forwarder_.forward_live(copy);
  }
  feeds_.receive_local(sender.flow, run);
  packets_sent_ += run.count;
  if (sender.content != nullptr && packing.format().essence == Essence::audio)
    sender.content->hear(polled_, run.bytes());

  if (sender.tap == nullptr || packing.format().essence == Essence::video) return;
  for (std::size_t i = 0; i < run.count; ++i) {
    const std::int64_t unit = (sender.next + i).value;
    const wire::RtpHeader header{.marker = packing.format().essence == Essence::data,
                                 .sequence = static_cast<std::uint16_t>(unit),
                                 .timestamp = packing.timestamp(unit),
                                 .ssrc = sender.flow + 1};
    sender.tap->take(packing.capture_time(unit), header, run.part(i, 1).bytes());
  }
}

// A millisecond at a time: while a clock makes up for a step, true time cannot be carried across a longer
// packet.
bool Capture::write_samples(Sender& sender, std::int64_t unit, std::uint8_t* out) {
  constexpr std::int64_t kPiece = Shutter::kBlockSamples;
  const Packing& packing = sender.cadence.packing();
  const Format& format = packing.format();
  const SampleNumber first{unit * format.samples_per_packet};
  bool whole = true;  // the later pieces are asked for anyway, since a delay line fills from them
  for (std::int64_t done = 0; done < format.samples_per_packet; done += kPiece) {
    const std::size_t count = std::min(kPiece, format.samples_per_packet - done);
    whole &= sender.input->samples(first + done, shutter_.sample(first + done),
                                   {out + done * format.instant_bytes(), count * format.instant_bytes()});
    sender.assumed = sender.assumed || sender.input->assumed();  // a delay may begin with any piece
  }
  return whole;
}

std::size_t Capture::index_of(FlowId flow) const {
  const auto found = std::ranges::lower_bound(senders_, flow, {}, &Sender::flow);
  return (found != senders_.end() && found->flow == flow ? found : senders_.end()) - senders_.begin();
}

bool Capture::capturing(FlowId flow) const {
  const std::size_t index = index_of(flow);
  return index < senders_.size() && clock_.locked() &&
         abs(polled_ - senders_[index].last_sent) <
             std::max(kLately, frame_period(senders_[index].cadence.packing().unit_rate()) + kLately / 2);
}

void Capture::set_present(FlowId flow, bool present) {
  if (const std::size_t index = index_of(flow); index < senders_.size()) senders_[index].present = present;
}

void Capture::count(const CounterSink& sink) const {
  sink("packets_captured", packets_sent_);
  sink("packets_skipped_after_stall", packets_skipped_);
}

}  // namespace fabric
