#include "gateway/plain_rtp.h"

#include <random>
#include <thread>

#include "base/wire/codec.h"
#include "base/wire/video.h"
#include "gateway/times.h"
#include "host/runtime/udp_socket.h"

namespace fabric::gateway {
namespace {

// Calls `visit` with each of a 10-bit picture's groups: its five bytes, and its samples in their order there.
void each_group(const AVFrame& picture, std::uint8_t* bytes, const auto& visit) {
  for (std::ptrdiff_t row = 0; row < picture.height; ++row) {
    const auto plane = [&](int n) {
      return reinterpret_cast<std::uint16_t*>(picture.data[n] + row * picture.linesize[n]);
    };
    std::uint16_t *y = plane(0), *cb = plane(1), *cr = plane(2);
    for (int x = 0; x < picture.width; x += 2, y += 2, bytes += 5) visit(bytes, *cb++, y[0], *cr++, y[1]);
  }
}

// Gathers packets of one size, since those leave in one call.
class RtpSender {
 public:
  RtpSender(const EdgeAddress& to, Counts& counts)
      : to_(to.address, to.port),
        socket_(runtime::Address(to_.loopback() ? "127.0.0.1" : "0.0.0.0", 0)),
        payload_type_(to.payload_type),
        counts_(counts) {}

  std::uint32_t sequence() const { return sequence_; }
  void skip(std::size_t packets) { sequence_ += packets; }

  void add(std::int64_t timestamp, bool marker, Bytes head, Bytes body = {}) {
    const std::size_t size = wire::kRtpHeaderBytes + head.size() + body.size();
    if (size != segment_ || batch_.size() == 32 * size) flush();
    segment_ = size;
    batch_.resize(batch_.size() + size);
    std::uint8_t* out = &batch_[batch_.size() - size];
    out += wire::write_rtp_header(out, {marker, payload_type_, static_cast<std::uint16_t>(sequence_++),
                                        static_cast<std::uint32_t>(timestamp), ssrc_});
    std::ranges::copy(body, std::ranges::copy(head, out).out);
  }

  // A full-size picture in one burst would overrun the node's socket.
  void flush() {
    constexpr std::size_t kBurstBytes = 256 << 10;
    if (!batch_.empty() && !socket_.send(to_, {batch_, segment_})) ++counts_.overruns;
    burst_ += batch_.size();
    batch_.clear();
    if (burst_ < kBurstBytes) return;
    burst_ = 0;
    std::this_thread::sleep_for(100us);
  }

 private:
  runtime::Address to_;
  runtime::UdpSocket socket_;
  std::uint8_t payload_type_;
  Counts& counts_;
  std::uint32_t ssrc_ = std::random_device()();
  std::uint32_t sequence_ = 0;
  std::vector<std::uint8_t> batch_;
  std::size_t segment_ = 0;
  std::size_t burst_ = 0;
};

class RtpWriter final : public Sink {
 public:
  RtpWriter(const GatewayLevels& levels, DataQueue& queue, Counts& counts)
      : format_(levels.video.format), queue_(queue), counts_(counts) {
    if (levels.has_video()) video_ = std::make_unique<RtpSender>(levels.video.edge, counts);
    if (levels.data) data_ = std::make_unique<RtpSender>(levels.data->edge, counts);
    if (format_.compressed()) {
      encoder_ = open_picture_encoder(format_, false, format_.max_bit_rate / 10 * 9, 1);  // it may overshoot
    } else if (video_) {
      packer_ = std::make_unique<wire::VideoPacker>(format_, format_.packets_per_frame);
      groups_.resize(format_.max_frame_bytes());
    }
    for (const GatewayLevels::Stream& level : levels.audio)
      audio_.emplace_back(level.format, std::make_unique<RtpSender>(level.edge, counts));
  }

  void put_picture(FrameNumber number, const Frame& picture) override {
    // Pictures are dropped after a stall, when their arrival cannot tell the node that from a step of the
    // timestamps. So their numbers are left out, as those of sound are.
    const std::int64_t dropped = number - std::exchange(next_picture_, number + 1);
    if (dropped > 0 && dropped <= kLongestHold / frame_period(format_.rate))
      video_->skip(dropped * (packer_ ? packer_->packet_count() : 1));
    if (encoder_) {
      encode(*encoder_, *picture, encoded_++,
             [&](AVPacket& packet) { send_coded(number, Bytes(packet.data, packet.size)); });
    } else {
      send_raw(number, *picture);
    }
    video_->flush();
    ++counts_.pictures;
  }

  // A frame with no data has an empty payload, or the level would be missing.
  void put_data(FrameNumber number) override {
    if (!data_) return;
    PictureData data{queue_.take_captions(number, format_.rate)};
    for (DataQueue::Splice& splice : queue_.take_splices()) data.splices.push_back(std::move(splice.message));
    std::vector<std::uint8_t> payload = write_ancillary(data, number, format_.rate);
    wire::put16(payload.data(), data_->sequence() >> 16U);
    data_->add(frame_ticks(number, format_.rate).value, true, payload);
    data_->flush();
  }

  // Unless its numbers are left out too, the node takes a gap for a step of the timestamps, and mutes for
  // longer.
  void omit_sound(std::size_t level, std::int64_t samples) override {
    const auto& [format, sender] = audio_[level];
    sender->skip((samples + format.samples_per_packet - 1) / format.samples_per_packet);
  }

  void put_sound(std::size_t level, SampleNumber first, std::span<const float> sound) override {
    const auto& [format, sender] = audio_[level];
    const auto full = static_cast<float>(1 << (8 * format.sample_bytes - 1));
    std::vector<std::uint8_t> bytes;
    for (const float sample : sound) {
      const long value = std::lrint(std::clamp(sample * full, -full, full - 1));
      for (std::uint32_t n = format.sample_bytes; n-- > 0;) bytes.push_back(value >> 8 * n);
    }
    const std::size_t packet = format.samples_per_packet * format.instant_bytes();
    for (std::size_t at = 0; at < bytes.size(); at += packet, first = first + format.samples_per_packet)
      sender->add(first.value, false, Bytes(bytes).subspan(at, std::min(packet, bytes.size() - at)));
    sender->flush();
  }

 private:
  void send_coded(FrameNumber number, Bytes frame) {
    std::vector<wire::Fragment> fragments;
    wire::operations_of(format_).cut(format_, number, frame, fragments);
    for (const wire::Fragment& each : fragments)
      video_->add(frame_ticks(number, format_.rate).value, each.ends_field,
                  Bytes(each.header).first(each.header_bytes), each.body);
  }

  void send_raw(FrameNumber number, const AVFrame& picture) {
    if (format_.depth == 8) {
      for (std::size_t row = 0; row < format_.height; ++row)
        std::copy_n(picture.data[0] + row * picture.linesize[0], format_.row_bytes(),
                    &groups_[row * format_.row_bytes()]);
    } else {
      each_group(picture, groups_.data(),
                 [](std::uint8_t* out, std::uint64_t a, std::uint64_t b, std::uint64_t c, std::uint64_t d) {
                   boost::endian::store_big_u40(out, a << 30 | b << 20 | c << 10 | d);
                 });
    }
    std::array<std::uint8_t, kMaxRtpBytes> payload{};
    for (std::size_t n = 0; n < packer_->packet_count(); ++n) {
      const std::size_t size = packer_->pack(n, groups_, video_->sequence(), payload.data());
      const bool is_second = format_.interlaced && n >= packer_->packet_count() / 2;
      const Rate fields{2 * format_.rate.num, format_.rate.den};
      video_->add(frame_ticks(FrameNumber{2 * number.value + (is_second ? 1 : 0)}, fields).value,
                  packer_->ends_field(n), Bytes(payload).first(size));
    }
  }

  Format format_;
  DataQueue& queue_;
  Counts& counts_;
  std::unique_ptr<RtpSender> video_, data_;
  std::vector<std::pair<Format, std::unique_ptr<RtpSender>>> audio_;
  Coder encoder_;
  std::int64_t encoded_ = 0;
  FrameNumber next_picture_;
  std::unique_ptr<wire::VideoPacker> packer_;
  std::vector<std::uint8_t> groups_;
};

}  // namespace

std::unique_ptr<Sink> make_rtp_writer(const GatewayLevels& levels, DataQueue& queue, Counts& counts) {
  return std::make_unique<RtpWriter>(levels, queue, counts);
}

PictureReader::PictureReader(const Format& format)
    : format_(format), decoder_(format.compressed() ? open_decoder(AV_CODEC_ID_H264) : nullptr) {}

void PictureReader::read(const Payloads& payloads, std::int64_t pts, const std::function<void(Frame)>& take) {
  std::vector<std::uint8_t> bytes;
  if (decoder_) {
    const wire::CodecOperations& codec = wire::operations_of(format_);
    const std::vector<Bytes> parts(payloads.begin(), payloads.end());
    if (!std::ranges::all_of(parts, [&](Bytes part) { return codec.read_payload(part).has_value(); }) ||
        !codec.join(parts, bytes) || bytes.empty())
      throw std::runtime_error("a picture is incomplete");
    const auto packet = owned(av_packet_alloc(), av_packet_free);
    av_checked(av_new_packet(packet.get(), static_cast<int>(bytes.size())), "cannot hold a picture");
    std::ranges::copy(bytes, packet->data);
    packet->pts = pts;
    return decode(*decoder_, *packet, take);
  }
  bytes.resize(format_.max_frame_bytes());
  std::size_t filled = 0;
  for (const auto& payload : payloads) filled += wire::unpack_video(format_, payload, bytes);
  if (filled != bytes.size()) throw std::runtime_error("a picture is incomplete");
  const Frame picture = new_frame();
  picture->width = static_cast<int>(format_.width);
  picture->height = static_cast<int>(format_.height);
  picture->format = pixels_of(format_);
  picture->pts = pts;
  av_checked(av_frame_get_buffer(picture.get(), 0), "cannot hold a picture");
  if (format_.depth == 8) {
    for (std::size_t row = 0; row < format_.height; ++row)
      std::copy_n(&bytes[row * format_.row_bytes()], format_.row_bytes(),
                  picture->data[0] + row * picture->linesize[0]);
  } else {
    each_group(*picture, bytes.data(), [](const std::uint8_t* in, auto&... samples) {
      const std::uint64_t group = boost::endian::load_big_u40(in);
      int shift = 40;
      ((samples = group >> (shift -= 10) & 0x3FF), ...);
    });
  }
  take(picture);
}

std::vector<float> read_samples(const Format& format, Bytes payload) {
  if (payload.size() % format.instant_bytes() != 0) throw std::runtime_error("a packet has part of a sample");
  std::vector<float> sound;
  for (std::size_t at = 0; at < payload.size(); at += format.sample_bytes) {
    const int value = format.sample_bytes == 2 ? 256 * boost::endian::load_big_s16(&payload[at])
                                               : boost::endian::load_big_s24(&payload[at]);
    sound.push_back(static_cast<float>(value) / (1 << 23));
  }
  return sound;
}

}  // namespace fabric::gateway
