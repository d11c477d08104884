#include "node/edge/packetizer.h"

#include <fmt/core.h>

#include <algorithm>

#include "control/digest.h"
#include "plant/timing.h"

namespace fabric::edge {
namespace {

// ST 2110-20 allows three row headers in a packet, so a packet holds two rows' worth at most. Rows that take
// several packets are cut evenly if they can be, since only packets of one size can leave in one call.
std::size_t picture_packets(const Format& format) {
  if (format.compressed()) return wire::most_fragments(format);
  const std::size_t stated = packets_per_frame(format);
  const std::size_t fields = format.interlaced ? 2 : 1;
  if (stated <= format.height) return std::max(stated, (format.height / fields + 1) / 2 * fields);
  const std::size_t fewest = (stated + format.height - 1) / format.height;
  for (const std::size_t in_a_row : {fewest, fewest + 1}) {
    if (format.width / 2 % in_a_row == 0) return in_a_row * format.height;
  }
  return stated;
}

std::size_t packet_bytes(const Format& format) { return format.samples_per_packet * format.instant_bytes(); }

}  // namespace

Nanos output_delay(const Destination& destination, const Format& format) {
  // An audio packet may end in the next frame, so it waits one packet time more.
  const Nanos packet = format.essence == Essence::audio ? format.packet_time() : 0ns;
  return frame_period(destination.rate) + destination.link_offset + packet;
}

Nanos read_offset(const Format& format, Nanos delay) {
  const PlantTime read{delay +
                       Pacer(format.rate, static_cast<std::int64_t>(picture_packets(format))).slack()};
  return read - frame_start(frame_at(read, format.rate), format.rate);
}

std::uint32_t ssrc_of(const Plant& plant, ProcessId node, std::string_view stream) {
  return static_cast<std::uint32_t>(
      digest(fmt::format("{}\n{}\n{}", plant.name, plant.processes[node].address, stream)));
}

std::uint32_t sender_ssrc(const Plant& plant, FlowId flow) {
  return ssrc_of(plant, plant.flows[flow].node,
                 "sender " + plant.source_of(flow).name + '\n' + plant.flows[flow].level);
}

// At this rate ST 2110-21's bucket empties in under a millisecond, which a busy turn of the machine can last.
std::optional<std::int64_t> dense_packet_rate(const Format& format) {
  constexpr std::int64_t kDense = 20'000;
  if (format.essence != Essence::video) return std::nullopt;
  const std::int64_t rate = scale_ceil(picture_packets(format), format.rate.num, format.rate.den);
  return rate >= kDense ? std::optional(rate) : std::nullopt;
}

std::size_t pack_data_field(Bytes frame, std::uint32_t second_line, bool second, Rate rate,
                            wire::RtpHeader& header, std::uint8_t* out) {
  if (second) header.timestamp += frame_ticks(FrameNumber{1}, rate).value / 2;
  return wire::write_anc_field(frame, second_line, second ? wire::AncField::second : wire::AncField::first,
                               out);
}

Packetizer::Packetizer(const Format& format, Nanos delay, const RtpNumbering& numbering,
                       std::uint32_t second_line)
    : format_(format),
      delay_(delay),
      header_{.payload_type = numbering.payload_type, .ssrc = numbering.ssrc},
      counts_gaps_(numbering.counts_gaps && !format.compressed()),
      second_line_(second_line) {
  if (format.essence == Essence::video) {
    if (!format.compressed()) packer_.emplace(format, picture_packets(format));
    pacer_.emplace(format.rate, parts());
  }
  if (format.essence == Essence::audio) carried_.reserve(packet_bytes(format));
}

Nanos Packetizer::spacing() const {
  if (format_.essence == Essence::audio) return format_.packet_time();
  return frame_period(format_.rate) / static_cast<std::int64_t>(parts());
}

std::size_t Packetizer::parts() const {
  if (format_.compressed()) return picture_packets(format_);
  return packer_ ? packer_->packet_count() : second_line_ != 0 ? 2 : 1;
}

// AES67 lets a sender be 17 packet times late. A picture's turn leaves room in the bucket, and time to catch
// up.
std::int64_t Packetizer::longest_turn(Nanos period) const {
  const std::int64_t wanted = scale_ceil(period.count(), 1, spacing().count());
  return std::clamp<std::int64_t>(
      wanted, 1, pacer_ ? std::min(pacer_->longest_turn(), pacer_->slack() / 2 / spacing() + 1) : 16);
}

bool Packetizer::may_leave(PlantTime now, Counts& counts) {
  const Pacer::Pass pass = pacer_ ? pacer_->pass(now, due_) : Pacer::Pass::paced;
  if (pass == Pacer::Pass::overdue) ++counts.unpaced;
  return pass != Pacer::Pass::no;
}

void Packetizer::add(FrameNumber frame, Content content) {
  frames_.push_back({frame, content.bytes, std::move(content.hold), delay_});
  if (frames_.size() > 1) return;
  begin_frame();
  find_next();
}

void Packetizer::cut_oldest() {
  fragments_.clear();
  if (!frames_.empty() && format_.compressed())
    wire::operations_of(format_).cut(format_, oldest(), frames_.front().content, fragments_);
}

// After frames that a stalled node has skipped, the samples before them fill no packet.
void Packetizer::begin_frame() {
  part_ = 0;
  cut_oldest();
  if (frames_.empty() || format_.essence != Essence::audio) return;
  const SampleNumber first = first_sample(frames_.front().number, format_.rate);
  if (next_sample_ + static_cast<std::int64_t>(carried_.size() / format_.instant_bytes()) == first) return;
  carried_.clear();
  next_sample_ = first;
  if (!counts_gaps_) return;
  // Packets that are numbered by the time must also be cut by it, so that twins' are the same.
  const std::int64_t packet = format_.samples_per_packet;
  const std::int64_t odd = (packet - first.value % packet) % packet;
  Bytes& samples = frames_.front().content;
  const std::size_t dropped = std::min<std::size_t>(odd, samples.size() / format_.instant_bytes());
  samples = samples.subspan(dropped * format_.instant_bytes());
  next_sample_ = first + static_cast<std::int64_t>(dropped);
}

void Packetizer::find_next() {
  const bool audio = format_.essence == Essence::audio;
  while (!frames_.empty()) {
    const std::size_t parts = format_.compressed() ? fragments_.size() : this->parts();
    const auto& [number, content, hold, delay, rehearsed] = frames_.front();
    if (audio ? carried_.size() + content.size() >= packet_bytes(format_) : part_ < parts) {
      due_ = audio ? sample_time(next_sample_) + delay
                   : frame_start(number + 1, format_.rate) + (delay - frame_period(format_.rate)) +
                         Nanos{scale_floor(frame_period(format_.rate).count(), part_, parts)};
      return;
    }
    if (audio) carried_.insert(carried_.end(), content.begin(), content.end());
    frames_.erase(frames_.begin());
    begin_frame();
  }
  due_ = PlantTime::max();
}

// A picture's rows are long enough for the processor to fetch ahead by itself.
void Packetizer::prefetch_for(std::size_t packets) const {
  if (format_.essence != Essence::audio) return;
  std::size_t left = packets * packet_bytes(format_);
  for (const Frame& frame : frames_) {
    const std::size_t size = std::min(left, frame.content.size());
    prefetch(frame.content.data(), size);
    left -= size;
  }
}

std::uint32_t Packetizer::number_by_time() const {
  if (format_.essence == Essence::audio)
    return static_cast<std::uint32_t>(next_sample_.value / format_.samples_per_packet);
  return static_cast<std::uint32_t>(oldest().value * parts() + part_);
}

std::size_t Packetizer::pack(std::uint8_t* out) {
  if (!std::exchange(numbered_, true) || counts_gaps_) sequence_ = number_by_time();
  std::uint8_t* payload = out + wire::kRtpHeaderBytes;
  const std::size_t size = packer_                             ? pack_picture(*packer_, payload)
                           : format_.compressed()              ? pack_fragment(payload)
                           : format_.essence == Essence::audio ? pack_samples(payload)
                                                               : pack_data(payload);
  header_.sequence = sequence_++;
  wire::write_rtp_header(out, header_);
  ++part_;
  find_next();
  return wire::kRtpHeaderBytes + size;
}

std::size_t Packetizer::pack_picture(const wire::VideoPacker& packer, std::uint8_t* out) {
  const auto& [number, picture, hold, delay, rehearsed] = frames_.front();
  header_.timestamp = frame_ticks(number, format_.rate).value + (segmented_ ? 0 : packer.tick_offset(part_));
  header_.marker = packer.ends_field(part_);
  return packer.pack(part_, picture, sequence_, out);
}

std::size_t Packetizer::pack_fragment(std::uint8_t* out) {
  const wire::Fragment& fragment = fragments_[part_];
  header_.timestamp = frame_ticks(oldest(), format_.rate).value;
  if (fragment.second_field && !segmented_)
    header_.timestamp += frame_ticks(FrameNumber{1}, format_.rate).value / 2;
  header_.marker = fragment.ends_field;
  copy_short(std::copy_n(fragment.header.begin(), fragment.header_bytes, out), fragment.body);
  return fragment.header_bytes + fragment.body.size();
}

std::size_t Packetizer::pack_samples(std::uint8_t* out) {
  Bytes& samples = frames_.front().content;
  const std::size_t taken = packet_bytes(format_) - carried_.size();
  copy_short(std::ranges::copy(carried_, out).out, samples.first(taken));
  samples = samples.subspan(taken);
  carried_.clear();
  header_.timestamp = next_sample_.value;
  next_sample_ = next_sample_ + format_.samples_per_packet;
  return packet_bytes(format_);
}

// ST 2110-40 wants a packet for every frame or field, even an empty one.
std::size_t Packetizer::pack_data(std::uint8_t* out) {
  const auto& [number, payload, hold, delay, rehearsed] = frames_.front();
  header_.timestamp = frame_ticks(number, format_.rate).value;
  header_.marker = true;
  std::size_t size = std::max(payload.size(), wire::kAncHeaderBytes);
  if (second_line_ != 0) {
    size = pack_data_field(payload, second_line_, part_ == 1, format_.rate, header_, out);
  } else {
    std::fill_n(out, wire::kAncHeaderBytes, 0);
    std::ranges::copy(payload, out);
    wire::erase_anc_fields(out);
  }
  wire::put16(out, sequence_ >> 16);
  return size;
}

}  // namespace fabric::edge
