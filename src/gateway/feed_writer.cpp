#include "gateway/feed_writer.h"

extern "C" {
#include <libavformat/avformat.h>
}

#include <set>

#include "gateway/tables.h"
#include "gateway/transport_stream.h"

namespace fabric::gateway {
namespace {

// By which the clock reference leads: more than the encoder's buffer.
constexpr Nanos kMuxDelay = 200ms;

class FeedWriter final : public Sink {
 public:
  FeedWriter(SrtLink& link, SrtSpec spec, const GatewayLevels& levels, DataQueue& queue, Counts& counts)
      : link_(link),
        spec_(std::move(spec)),
        format_(levels.video.format),
        channels_(levels.channels()),
        first_track_(levels.has_video() ? 1 : 0),
        has_data_(levels.data.has_value()),
        queue_(queue),
        counts_(counts) {}

  void put_picture(FrameNumber number, const Frame& picture) override {
    const auto session = current(number);
    if (!session || number.value < session->next_picture) return;
    session->next_picture = number.value + 1;
    for (const DataQueue::Splice& splice : queue_.take_splices()) send_splice(*session, splice);
    const auto past = session->splices.upper_bound(number);
    const bool is_splice = past != session->splices.begin();
    session->splices.erase(session->splices.begin(), past);
    encode(
        *session->encoders[0], *picture, number.value - session->origin.value,
        [&](AVPacket& packet) { write(*session, 0, packet); }, queue_.take_captions(number, format_.rate),
        is_splice);
    ++counts_.pictures;
  }

  void put_sound(std::size_t level, SampleNumber first, std::span<const float> sound) override {
    const auto session = current(frame_of(first, format_.rate));
    if (!session) return;
    for (std::size_t track = 0; track < places_.size(); ++track) {
      if (places_[track].level == level) put_track(*session, track, first, sound);
    }
  }

 private:
  struct HeldSound {  // until it fills a frame of AAC
    std::vector<float> samples;
    SampleNumber first;
  };

  struct Session {
    std::uint64_t spell = 0;
    FrameNumber origin;
    FrameNumber latest;
    std::vector<Coder> encoders;
    std::shared_ptr<AVIOContext> io;
    std::shared_ptr<AVFormatContext> muxer;
    std::int64_t next_picture = 0;
    std::vector<HeldSound> sound;   // by track
    std::set<FrameNumber> splices;  // to come, each of which must begin with a key frame
  };

  // The multiplexer adds twice its delay to every timestamp.
  void send_splice(Session& session, const DataQueue::Splice& splice) try {
    const Nanos since = splice.time - frame_start(session.origin, format_.rate) + 2 * kMuxDelay;
    const std::lock_guard lock(mutex_);
    for (const auto& [section, pre_roll] :
         to_scte35(splice.message, av_rescale(since.count(), kVideoClockRate, kNanosPerSecond))) {
      if (!link_.send(inserter_.packets_of(section))) ++counts_.overruns;
      session.splices.insert(frame_at(splice.time + pre_roll + frame_period(format_.rate) / 2, format_.rate));
    }
  } catch (const std::runtime_error&) {
    ++counts_.malformed;
  }

  void put_track(Session& session, std::size_t track, SampleNumber first, std::span<const float> sound) {
    const TrackPlace place = places_[track];
    const int stream = static_cast<int>(first_track_ + track), channels = static_cast<int>(place.count);
    AVCodecContext& encoder = *session.encoders[stream];
    HeldSound& held = session.sound[track];
    if (held.first + std::ssize(held.samples) / channels != first) held = {.first = first};
    for (std::size_t at = place.first; at < sound.size(); at += channels_[place.level])
      std::ranges::copy(sound.subspan(at, place.count), std::back_inserter(held.samples));
    for (const int count = encoder.frame_size * channels; std::ssize(held.samples) >= count;) {
      const Frame frame = new_frame();
      frame->format = encoder.sample_fmt;
      frame->nb_samples = encoder.frame_size;
      av_channel_layout_copy(&frame->ch_layout, &encoder.ch_layout);
      av_checked(av_frame_get_buffer(frame.get(), 0), "cannot hold sound");
      for (int i = 0; i < count; ++i)
        reinterpret_cast<float*>(frame->data[i % channels])[i / channels] = held.samples[i];
      held.samples.erase(held.samples.begin(), held.samples.begin() + count);
      const SampleNumber at = std::exchange(held.first, held.first + encoder.frame_size);
      encode(encoder, *frame, at.value - first_sample(session.origin, format_.rate).value,
             [&](AVPacket& packet) { write(session, stream, packet); });
    }
  }

  // A stream's time cannot go back, so it begins again if the plant's does.
  std::shared_ptr<Session> current(FrameNumber now) {
    if (!link_.connected()) return nullptr;
    const std::lock_guard lock(mutex_);
    const auto second = static_cast<int>(whole_frames_per_second(format_.rate));
    if (!session_ || session_->spell != link_.spells() || now + second + second < session_->latest)
      session_ = begin(now, second);
    session_->latest = std::max(session_->latest, now);
    return session_;
  }

  std::shared_ptr<Session> begin(FrameNumber now, int second) {
    auto session = std::make_shared<Session>(Session{link_.spells(), {now.value - second}, now});
    if (first_track_ > 0)
      session->encoders.push_back(
          open_picture_encoder(format_, spec_.hevc, spec_.bit_rate, second, pixels_of(spec_)));
    for (const TrackPlace& place : places_)
      session->encoders.push_back(open_sound_encoder(static_cast<int>(place.count)));
    session->sound.resize(places_.size());
    session->io = new_io(7 * kTsBytes, this, nullptr, [](void* self, std::uint8_t* bytes, int size) {
      auto& writer = *static_cast<FeedWriter*>(self);
      if (writer.has_data_) writer.inserter_.list_in(MutableBytes(bytes, size));
      if (!writer.link_.send(Bytes(bytes, size))) ++writer.counts_.overruns;
      return size;
    });
    AVFormatContext* muxer = nullptr;
    av_checked(avformat_alloc_output_context2(&muxer, nullptr, "mpegts", nullptr), "cannot multiplex");
    session->muxer = {muxer, avformat_free_context};
    muxer->pb = session->io.get();
    muxer->flush_packets = 1;
    muxer->max_delay = kMuxDelay / 1us;
    for (const Coder& encoder : session->encoders)
      av_checked(
          avcodec_parameters_from_context(avformat_new_stream(muxer, nullptr)->codecpar, encoder.get()),
          "cannot multiplex");
    av_checked(avformat_write_header(muxer, nullptr), "cannot multiplex");
    return session;
  }

  void write(Session& session, int stream, AVPacket& packet) {
    const std::lock_guard lock(mutex_);
    packet.stream_index = stream;
    av_packet_rescale_ts(&packet, session.encoders[stream]->time_base,
                         session.muxer->streams[stream]->time_base);
    av_checked(av_write_frame(session.muxer.get(), &packet), "cannot multiplex");
  }

  SrtLink& link_;
  SrtSpec spec_;
  Format format_;
  std::vector<std::size_t> channels_;
  std::vector<TrackPlace> places_ = in_pairs(channels_);
  std::size_t first_track_;  // its place among the streams
  bool has_data_;
  SpliceInserter inserter_;
  DataQueue& queue_;
  Counts& counts_;
  std::mutex mutex_;
  std::shared_ptr<Session> session_;
};

}  // namespace

AVPixelFormat pixels_of(const SrtSpec& spec) {
  if (spec.full_chroma) return spec.ten_bits ? AV_PIX_FMT_YUV422P10 : AV_PIX_FMT_YUV422P;
  return spec.ten_bits ? AV_PIX_FMT_YUV420P10 : AV_PIX_FMT_YUV420P;
}

std::unique_ptr<Sink> make_feed_writer(SrtLink& link, const SrtSpec& spec, const GatewayLevels& levels,
                                       DataQueue& queue, Counts& counts) {
  return std::make_unique<FeedWriter>(link, spec, levels, queue, counts);
}

}  // namespace fabric::gateway
