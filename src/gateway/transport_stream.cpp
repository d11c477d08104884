#include "gateway/transport_stream.h"

extern "C" {
#include <libavformat/avformat.h>
#include <libavutil/opt.h>
#include <libswresample/swresample.h>
}

#include <spdlog/spdlog.h>

#include "gateway/fields.h"
#include "gateway/tables.h"
#include "gateway/times.h"

namespace fabric::gateway {
namespace {

// A stranger chooses the codec, so only these decoders are ever opened.
constexpr AVCodecID kPictureCodecs[] = {AV_CODEC_ID_H264, AV_CODEC_ID_HEVC};
constexpr AVCodecID kSoundCodecs[] = {AV_CODEC_ID_AAC,  AV_CODEC_ID_AAC_LATM, AV_CODEC_ID_MP2,
                                      AV_CODEC_ID_MP3,  AV_CODEC_ID_AC3,      AV_CODEC_ID_OPUS,
                                      AV_CODEC_ID_S302M};

constexpr std::size_t kMostCaptionBytes = 1024;  // for one picture

bool has_one_of(std::span<const AVCodecID> codecs, const AVStream& stream) {
  return std::ranges::count(codecs, stream.codecpar->codec_id) != 0;
}

struct ChosenStreams {
  int programme = 0;
  std::optional<int> picture;  // a PID
  std::vector<int> sound;      // the PID of every track, since one that cannot be decoded has its place too
};

// The feed's tables decide, since which packet comes first depends on when the feed was joined. Unnamed data
// may be sound, as untagged PCM is. So it keeps a place if a track follows, which could else play on its
// channels.
std::optional<ChosenStreams> choose_streams(const AVFormatContext& input, const Tables& tables,
                                            bool has_video) {
  for (const AVProgram* programme : std::span(input.programs, input.nb_programs)) {
    ChosenStreams chosen{programme->id};
    std::size_t tracks = 0;
    for (const unsigned index : std::span(programme->stream_index, programme->nb_stream_indexes)) {
      const AVStream& stream = *input.streams[index];
      if (tables.has_splices(programme->id, stream.id)) continue;  // which libavformat may take for DTS
      const bool is_sound =
          stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO || tables.is_sound(programme->id, stream.id);
      if (has_video && !chosen.picture && has_one_of(kPictureCodecs, stream)) {
        chosen.picture = stream.id;
      } else if (is_sound || tables.is_unnamed(programme->id, stream.id)) {
        chosen.sound.push_back(stream.id);
        if (is_sound) tracks = chosen.sound.size();
      }
    }
    chosen.sound.resize(tracks);
    if (has_video ? chosen.picture.has_value() : tracks > 0) return chosen;
  }
  return std::nullopt;
}

// A mix is scaled so that it cannot clip, which is not the default for floats.
std::shared_ptr<SwrContext> new_resampler() {
  auto resampler = owned(swr_alloc(), swr_free);
  av_opt_set_double(resampler.get(), "rematrix_maxval", 1, 0);
  return resampler;
}

class FeedReader {
 public:
  FeedReader(const Receive& receive, const GatewayLevels& levels, const FeedHandlers& handlers,
             Counts& counts)
      : receive_(receive),
        has_video_(levels.has_video()),
        lineup_(levels.channels()),
        handlers_(handlers),
        counts_(counts),
        scaler_(levels.video.format, pixels_of(levels.video.format)) {}

  void run() {
    for (demultiplex(); !ended_; demultiplex()) {
      if (!recoded()) ++counts_.malformed;
      tables_.forget_recoded();
    }
  }

 private:
  struct Track {
    Coder decoder;
    FieldPairs fields;
    std::int64_t next_pts = AV_NOPTS_VALUE;  // frames of sound that are sent together have one timestamp
    std::shared_ptr<SwrContext> resampler = new_resampler();
  };

  // Only a demultiplexer that begins again takes up a PID's new codec.
  bool recoded() const {
    return chosen_ ? tables_.recoded().contains(chosen_->programme) : !tables_.recoded().empty();
  }

  int read(MutableBytes out) {
    if (unread_.empty() && !ended_) {
      unread_ = Bytes(message_).first(receive_(message_));
      ended_ = unread_.empty();
      if (!ended_ && (unread_.size() % kTsBytes != 0 || unread_[0] != kTsSync)) ++counts_.malformed;
      tables_.take(unread_);
    }
    if (ended_ || recoded()) return AVERROR_EOF;
    const std::size_t size = std::min(out.size(), unread_.size());
    std::copy_n(unread_.begin(), size, out.begin());
    unread_ = unread_.subspan(size);
    return static_cast<int>(size);
  }

  void demultiplex() {
    const auto io = new_io(
        4096, this,
        [](void* self, std::uint8_t* out, int size) {
          return static_cast<FeedReader*>(self)->read(MutableBytes(out, size));
        },
        nullptr);
    AVFormatContext* opening = avformat_alloc_context();
    opening->pb = io.get();
    opening->max_probe_packets = 1;  // every stream waits while one is probed
    opening->correct_ts_overflow = 0;
    opening->probesize = 100'000;
    if (avformat_open_input(&opening, "", av_find_input_format("mpegts"), nullptr) < 0) return;
    const auto input = owned(opening, avformat_close_input);
    tracks_.clear();
    for (const auto packet = owned(av_packet_alloc(), av_packet_free);
         av_read_frame(input.get(), packet.get()) >= 0 && !ended_; av_packet_unref(packet.get())) {
      const AVStream& stream = *input->streams[packet->stream_index];
      chosen_ = choose_streams(*input, tables_, has_video_);
      if (!chosen_) {
        const AVMediaType type = stream.codecpar->codec_type;
        if (type == AVMEDIA_TYPE_VIDEO || type == AVMEDIA_TYPE_AUDIO) ++counts_.malformed;
        continue;
      }
      lineup_.list(chosen_->sound);
      std::erase_if(tracks_, [&](const auto& track) {
        return track.first != chosen_->picture && !is_sound(track.first);
      });
      take_packet(stream, *packet);
      if (Claims claims = lineup_.claims(); claims != claims_)
        handlers_.claims(*(claims_ = std::move(claims)));
    }
  }

  bool is_sound(int pid) const { return std::ranges::count(chosen_->sound, pid) != 0; }

  void take_packet(const AVStream& stream, const AVPacket& packet) try {
    if (stream.id == chosen_->picture) {
      take(stream, packet, &FeedReader::take_picture);
    } else if (is_sound(stream.id) && has_one_of(kSoundCodecs, stream)) {
      take(stream, packet, &FeedReader::take_sound);
    } else if (is_sound(stream.id)) {
      const bool named = stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO;
      lineup_.set_fault(stream.id,
                        fmt::format("is {}, which it does not decode",
                                    named ? avcodec_get_name(stream.codecpar->codec_id) : "of a codec"));
    }
  } catch (const std::runtime_error& error) {
    if (is_sound(stream.id)) lineup_.set_fault(stream.id, "cannot be decoded");
    if (!std::exchange(complained_, true)) spdlog::warn("{}", error.what());
    ++counts_.malformed;
  }

  // Its threads can change only at a key frame, since a new decoder knows no earlier picture.
  static void suit_decoder(Coder& decoder, const AVStream& stream, const AVPacket& packet) {
    const AVCodecParameters& coding = *stream.codecpar;
    const bool slow = packet.duration >= kSlowPicture * kVideoClockRate / 1s;
    const int threading = slow ? FF_THREAD_SLICE : FF_THREAD_FRAME | FF_THREAD_SLICE;
    const bool key_picture = coding.codec_type == AVMEDIA_TYPE_VIDEO && (packet.flags & AV_PKT_FLAG_KEY) != 0;
    if (!decoder || decoder->codec->id != coding.codec_id ||
        (key_picture && decoder->thread_type != threading))
      decoder = open_decoder(coding.codec_id, &coding, threading);
  }

  void take(const AVStream& stream, const AVPacket& packet, void (FeedReader::*use)(int, AVFrame&)) {
    Track& track = tracks_[stream.id];
    suit_decoder(track.decoder, stream, packet);
    if (packet.size == 0) return;
    if ((packet.flags & AV_PKT_FLAG_CORRUPT) != 0) ++counts_.malformed;
    if (stream.codecpar->codec_id == AV_CODEC_ID_HEVC) track.fields.note(packet);
    decode(*track.decoder, packet, [&](const Frame& decoded) {
      const AVFrameSideData* captions = av_frame_get_side_data(decoded.get(), AV_FRAME_DATA_A53_CC);
      if (captions != nullptr && captions_.size() < kMostCaptionBytes)
        captions_.insert(captions_.end(), captions->data, captions->data + captions->size);
      const Frame frame = track.fields.take(decoded);
      if (!frame) return;
      if (frame->pts == AV_NOPTS_VALUE) frame->pts = track.next_pts;
      if (frame->decode_error_flags != 0 || frame->pts == AV_NOPTS_VALUE) ++counts_.malformed;
      if (frame->pts == AV_NOPTS_VALUE) return;
      if (frame->sample_rate > 0)
        track.next_pts = frame->pts + av_rescale(frame->nb_samples, kVideoClockRate, frame->sample_rate);
      constexpr std::int64_t kHalfWrap = std::int64_t{1} << 32;  // timestamps have 33 bits, and wrap daily
      ticks_ += ((frame->pts - ticks_ + kHalfWrap) & (2 * kHalfWrap - 1)) - kHalfWrap;
      frame->pts = scale_floor(ticks_, kSampleRate, kVideoClockRate);
      (this->*use)(stream.id, *frame);
    });
  }

  // For the picture that has just been decoded.
  std::vector<SpliceBytes> splices_due() {
    std::vector<SpliceBytes> messages;
    std::erase_if(tables_.splices(), [&](const Tables::Splice& splice) {
      if (!handlers_.data || !tables_.has_splices(chosen_->programme, splice.pid)) return true;
      try {
        Scte104 made = to_scte104(splice.section, ticks_, splices_sent_);
        if (!made.message.empty()) {
          messages.push_back(std::move(made.message));
          ++splices_sent_;
        }
        return !made.too_early;
      } catch (const std::runtime_error&) {
        ++counts_.malformed;
        return true;
      }
    });
    return messages;
  }

  void take_picture(int /*pid*/, AVFrame& picture) {
    PictureData data{std::exchange(captions_, {}), splices_due()};
    if (handlers_.data && (!data.captions.empty() || !data.splices.empty()))
      handlers_.data(static_cast<double>(picture.pts), std::move(data));
    scaler_.convert(
        picture, [&](const Frame& scaled) { handlers_.picture(static_cast<double>(scaled->pts), scaled); });
  }

  // Surround is mixed down for one or two channels, which would otherwise lose the speech. SMPTE 302M is not:
  // its channels need have nothing to do with each other.
  void take_sound(int pid, AVFrame& sound) {
    const Track& track = tracks_[pid];
    const std::size_t sent = sound.ch_layout.nb_channels;
    const std::optional<TrackPlace> place = lineup_.hear(pid, sent);
    if (!place) return;
    SwrContext* resampler = track.resampler.get();
    const Frame out = new_frame();
    out->format = AV_SAMPLE_FMT_FLT;
    out->sample_rate = kSampleRate;
    if (place->count <= 2 && sent > place->count && track.decoder->codec_id != AV_CODEC_ID_S302M) {
      av_channel_layout_default(&out->ch_layout, static_cast<int>(place->count));
    } else {
      av_channel_layout_copy(&out->ch_layout, &sound.ch_layout);
    }
    std::int64_t held = swr_is_initialized(resampler) != 0 ? swr_get_delay(resampler, kSampleRate) : 0;
    if (swr_convert_frame(resampler, out.get(), &sound) < 0) {
      swr_close(resampler);  // so that it takes its settings from this frame
      held = 0;
      av_checked(swr_convert_frame(resampler, out.get(), &sound), "cannot resample");
    }
    const std::size_t channels = out->ch_layout.nb_channels;
    handlers_.sound(static_cast<double>(sound.pts - held), *place,
                    with_channels({reinterpret_cast<const float*>(out->data[0]), out->nb_samples * channels},
                                  channels, place->count));
  }

  const Receive& receive_;
  bool has_video_;
  Lineup lineup_;
  const FeedHandlers& handlers_;
  Counts& counts_;
  Scaler scaler_;
  Tables tables_;
  std::optional<ChosenStreams> chosen_;
  std::optional<Claims> claims_;  // as last told
  std::map<int, Track> tracks_;   // by PID
  std::array<std::uint8_t, 1500> message_{};
  Bytes unread_;
  std::uint8_t splices_sent_ = 0;
  Triplets captions_;  // since the last whole picture
  bool ended_ = false;
  bool complained_ = false;
  std::int64_t ticks_ = 0;
};

}  // namespace

void read_feed(const Receive& receive, const GatewayLevels& levels, const FeedHandlers& handlers,
               Counts& counts) {
  FeedReader(receive, levels, handlers, counts).run();
}

std::shared_ptr<AVIOContext> new_io(int bytes, void* owner, Transfer read, Transfer write) {
  return owned<AVIOContext>(avio_alloc_context(static_cast<std::uint8_t*>(av_malloc(bytes)), bytes,
                                               write != nullptr ? 1 : 0, owner, read, write, nullptr),
                            [](AVIOContext** io) {
                              av_free((*io)->buffer);
                              avio_context_free(io);
                            });
}

}  // namespace fabric::gateway
