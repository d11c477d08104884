#include "gateway/gateway.h"

#include <fmt/format.h>
#include <poll.h>

#include <thread>

#include "base/wire/video.h"
#include "gateway/feed_choice.h"
#include "gateway/feed_writer.h"
#include "gateway/fields.h"
#include "gateway/times.h"
#include "host/runtime/true_clock.h"
#include "host/runtime/udp_socket.h"

namespace fabric::gateway {
namespace {

constexpr std::size_t kMostJobs = 16;
constexpr std::size_t kMostPayloads = 1 << 16;

std::shared_ptr<runtime::UdpSocket> listen_at(const EdgeAddress& edge) {
  return std::make_shared<runtime::UdpSocket>(runtime::Address(edge.address, edge.port));
}

void start_receiving(std::shared_ptr<runtime::UdpSocket> socket, std::uint8_t payload_type, Counts& counts,
                     std::function<void(const wire::RtpPacket&)> take) {
  std::thread([socket = std::move(socket), payload_type, &counts, take = std::move(take)] {
    runtime::ReceiveBatch batch(2048);
    for (pollfd readable{socket->descriptor(), POLLIN};; poll(&readable, 1, -1)) {
      for (const runtime::Received& received : batch.receive(socket->descriptor())) {
        try {
          const auto packet = wire::parse_rtp(received.bytes);
          if (!packet || packet->header.payload_type != payload_type)
            throw std::runtime_error("it is not of the stream");
          take(*packet);
        } catch (const std::runtime_error&) {
          ++counts.malformed;
        }
      }
    }
  }).detach();
}

// Only the first few, since a node's report must stay small.
std::string describe(const std::map<std::string, std::string>& sound_faults) {
  std::string text;
  for (int room = 3; const auto& [level, fault] : sound_faults) {
    if (room-- > 0) text += fmt::format("{}{} is marked, since {}", text.empty() ? "" : "; ", level, fault);
  }
  return text;
}

}  // namespace

Gateway::Gateway(const GatewaySpec& spec) : name_(spec.name) {
  GatewayLevels out = spec.source ? *spec.source : spec.destination.value_or(GatewayLevels{});
  picture_ = as_progressive(out.video.format);
  const SrtSpec srt = spec.srt.value_or(SrtSpec{});
  if (!spec.source) out.video.format = srt.interlaced ? as_interlaced(picture_) : picture_;
  open_output(spec, out);
  if (spec.destination) {
    open_input(*spec.destination, out, spec.source ? pixels_of(picture_) : pixels_of(srt));
  } else {
    main_ = std::make_unique<IncomingFeed>(srt, out, counts_);
    if (spec.backup) backup_ = std::make_unique<IncomingFeed>(*spec.backup, out, counts_);
    std::thread(&Gateway::play_feed, this, out).detach();
  }
  if (link_) std::thread(&SrtLink::stay_connected, link_.get()).detach();
  if (link_) std::thread(&Gateway::keep_sending, this).detach();
  std::thread(&Gateway::work_on_pictures, this).detach();
}

void Gateway::open_output(const GatewaySpec& spec, const GatewayLevels& out) {
  const SrtSpec srt = spec.srt.value_or(SrtSpec{});
  if (!spec.source) link_ = std::make_unique<SrtLink>(srt, false);
  sink_ = link_ ? make_feed_writer(*link_, srt, out, data_, counts_) : make_rtp_writer(out, data_, counts_);
  if (out.video.format.interlaced) sink_ = make_interlacer(std::move(sink_));
  if (!link_) return;
  auto steady = std::make_unique<SteadySink>(
      std::move(sink_), picture_, out.channels(),
      [rate = picture_.rate] { return frame_at(host_time(), rate); }, pixels_of(srt));
  steady_ = steady.get();
  sink_ = std::move(steady);
}

void Gateway::open_input(const GatewayLevels& in, const GatewayLevels& out, AVPixelFormat pixels) {
  reader_ = std::make_unique<PictureReader>(in.video.format);
  scaler_ = std::make_unique<Scaler>(picture_, pixels);
  auto video =
      in.has_video() ? listen_at(in.video.edge) : nullptr;  // all before any thread, since they may throw
  auto data = in.data ? listen_at(in.data->edge) : nullptr;
  std::vector<std::shared_ptr<runtime::UdpSocket>> audio(in.audio.size());
  std::ranges::transform(in.audio, audio.begin(), listen_at, &GatewayLevels::Stream::edge);
  for (std::size_t at = 0; at < audio.size(); ++at) {
    const GatewayLevels::Stream& from = in.audio[at];
    const auto to = std::ranges::find(out.audio, from.level, &GatewayLevels::Stream::level);
    if (to == out.audio.end()) continue;
    start_receiving(
        audio[at], from.edge.payload_type, counts_,
        std::bind_front(&Gateway::take_sound, this, to - out.audio.begin(), from.format, to->format));
  }
  if (in.data) {
    start_receiving(
        std::move(data), in.data->edge.payload_type, counts_, [this](const wire::RtpPacket& packet) {
          const Rate rate = picture_.rate;
          const FrameNumber frame =
              frame_of(unwrap(packet.header.timestamp, frame_ticks(frame_at(host_time(), rate), rate)), rate);
          if (link_->connected()) data_.add(frame_start(frame, rate), read_ancillary(packet.payload));
        });
  }
  if (video)
    start_receiving(std::move(video), in.video.edge.payload_type, counts_,
                    std::bind_front(&Gateway::take_picture_packet, this, in.video.format));
}

void Gateway::take_sound(std::size_t level, const Format& from, const Format& to,
                         const wire::RtpPacket& packet) {
  sink_->put_sound(level, unwrap(packet.header.timestamp, sample_at(host_time())),
                   with_channels(read_samples(from, packet.payload), from.channels, to.channels));
  ++sounds_;
}

void Gateway::keep_sending() {
  while (true) {
    std::this_thread::sleep_for(frame_start(frame_at(host_time(), picture_.rate) + 1, picture_.rate) -
                                host_time());
    try {
      steady_->fill();
    } catch (const std::runtime_error&) {
      ++counts_.malformed;
    }
  }
}

// A level that has no sound is not sent, so its node marks it.
void Gateway::play_feed(const GatewayLevels& source) {
  const Rate rate = picture_.rate;
  FeedChoice choice;
  for (FrameNumber frame = frame_at(host_time(), rate);; frame = frame + 1) {
    std::this_thread::sleep_for(frame_start(frame, rate) - host_time());
    if (host_time() - frame_start(frame, rate) > kLongestHold) frame = frame_at(host_time(), rate);
    const SampleNumber first = first_sample(frame, rate);
    const std::int64_t samples = first_sample(frame + 1, rate).value - first.value;
    Synchroniser::Played played = main_->play(first, samples);
    Synchroniser::Played other = backup_ ? backup_->play(first, samples) : Synchroniser::Played{};
    std::unique_lock lock(feed_mutex_);
    on_backup_ = backup_ && choice.takes_backup(played, other, frame_period(rate));
    if (on_backup_) std::swap(played, other);
    is_other_whole_ =
        (source.has_video() ? other.picture && !other.frozen : !other.sound.empty()) && other.faults.empty();
    for (const auto& [level, fault] : played.faults) sound_faults_[source.audio[level].level] = fault;
    lock.unlock();
    if (played.picture)
      queue_picture([this, frame, picture = played.picture] { sink_->put_picture(frame, picture); });
    if (source.data) data_.add(frame_start(frame, rate), played.data);
    if (played.picture) sink_->put_data(frame);
    for (std::size_t level = 0; level < played.sound.size(); ++level) {
      if (played.faults.contains(level)) {
        sink_->omit_sound(level, samples);
      } else {
        sink_->put_sound(level, first, played.sound[level]);
        ++sounds_;
      }
    }
  }
}

// The node is on this host, so packets may be lost but come in order.
void Gateway::take_picture_packet(const Format& format, const wire::RtpPacket& packet) {
  const wire::RtpHeader before = std::exchange(last_, packet.header);
  const bool is_second_field = format.interlaced && wire::row_headers_end(packet.payload) != 0 &&
                               wire::RowHeader(&packet.payload[wire::kSequenceBytes]).second_field;
  if ((before.timestamp != last_.timestamp && !is_second_field) || payloads_.size() == kMostPayloads) {
    if (!payloads_.empty()) ++counts_.malformed;
    payloads_.clear();
    broken_ = false;
  }
  broken_ |= before.ssrc == last_.ssrc && wrapped_lead(last_.sequence, before.sequence) != 1;
  payloads_.emplace_back(packet.payload.begin(), packet.payload.end());
  if (!last_.marker || broken_ || format.interlaced != is_second_field) return;
  // A second field is as near to the next frame as to its own.
  const std::uint32_t stamp =
      last_.timestamp - (is_second_field ? frame_ticks(FrameNumber{1}, format.rate).value / 4 : 0);
  const FrameNumber frame =
      frame_of(unwrap(stamp, frame_ticks(frame_at(host_time(), format.rate), format.rate)), format.rate);
  queue_picture([this, frame, format, payloads = std::exchange(payloads_, {})] {
    reader_->read(payloads, first_sample(frame, format.rate).value, [&](const Frame& picture) {
      picture->interlaced_frame = picture->top_field_first =
          format.interlaced ? 1 : 0;  // whatever its coding says
      scaler_->convert(*picture,
                       std::bind_front(&Gateway::repeat_picture, this, as_progressive(format).rate));
    });
  });
}

// A picture fills each frame whose middle falls in its time. Timestamps stay, and so does lip sync.
void Gateway::repeat_picture(Rate from, const Frame& picture) {
  const auto first_filled = [&](FrameNumber frame) {
    return frame_at(frame_start(frame, from) + frame_period(picture_.rate) / 2 - 1us, picture_.rate);
  };
  const FrameNumber frame =
      frame_of(SampleNumber{picture->pts + 2}, from);  // a second field's may be rounded down
  for (FrameNumber out = first_filled(frame); out < first_filled(frame + 1); out = out + 1)
    sink_->put_picture(out, picture);
}

void Gateway::queue_picture(std::function<void()> job) {
  const std::lock_guard lock(jobs_mutex_);
  if (jobs_.size() == kMostJobs) {
    jobs_.pop_front();
    ++counts_.overruns;
  }
  jobs_.push_back(std::move(job));
  queued_.notify_one();
}

void Gateway::work_on_pictures() {
  while (true) {
    std::unique_lock lock(jobs_mutex_);
    queued_.wait(lock, [&] { return !jobs_.empty(); });
    const std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    try {
      job();
    } catch (const std::runtime_error&) {
      ++counts_.malformed;
    }
  }
}

// The figures are those of the feed that plays.
void Gateway::report_feeds(pb::GatewayReport& report) {
  std::unique_lock lock(feed_mutex_);
  const bool on_backup = on_backup_, is_other_whole = is_other_whole_;
  lock.unlock();
  (on_backup ? backup_ : main_)->report(report);
  if (!backup_) return;
  pb::GatewayReport other;
  other.set_reason(is_other_whole ? "it has only just come back" : "it lacks pictures or sound");
  (on_backup ? main_ : backup_)->report(other);
  if (on_backup || !is_other_whole)
    *report.mutable_reason() += fmt::format(
        "{}{}: {}", report.reason().empty() ? "" : "; ",
        on_backup ? "it plays its backup feed, and as for the main" : "its backup feed is not ready",
        other.reason());
}

pb::GatewayReport Gateway::report() {
  const std::uint64_t pictures = counts_.pictures;
  const bool sends_black = steady_ != nullptr && steady_->sends_black();
  const std::uint64_t sounds = sounds_;
  const bool has_video = picture_.width != 0;
  const bool live = (has_video ? std::exchange(reported_pictures_, pictures) != pictures
                               : std::exchange(reported_sounds_, sounds) != sounds) &&
                    !sends_black;
  std::unique_lock lock(feed_mutex_);
  const std::string sound_faults = describe(std::exchange(sound_faults_, {}));
  lock.unlock();
  pb::GatewayReport report;
  report.set_name(name_);
  report.set_status(live && sound_faults.empty() ? pb::GatewayReport::LIVE : pb::GatewayReport::WAITING);
  const std::uint64_t overruns = counts_.overruns;
  if (std::exchange(reported_overruns_, overruns) != overruns) overran_at_ = runtime::true_now();
  if (runtime::true_now() - overran_at_ < kLossIsTold)
    report.set_reason("it drops media for want of CPU or bandwidth");
  if (!sound_faults.empty()) report.set_reason(sound_faults);
  if (!live)
    report.set_reason(fmt::format("no {} that it can decode is coming", has_video ? "picture" : "sound"));
  if (sends_black) report.mutable_reason()->append(", so it sends black");
  report.set_written(epoch_ns(runtime::true_now()));
  report.set_pid(getpid());
  report.set_pictures(pictures);
  report.set_malformed(counts_.malformed);
  report.set_overruns(overruns);
  if (link_) link_->report(report);
  if (main_) report_feeds(report);
  return report;
}

}  // namespace fabric::gateway
