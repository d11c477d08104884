#include "gateway/gateway.h"

#include <fmt/format.h>
#include <poll.h>

#include <thread>

#include "gateway/times.h"
#include "gateway/transport_stream.h"
#include "host/runtime/true_clock.h"
#include "host/runtime/udp_socket.h"

namespace fabric::gateway {
namespace {

constexpr std::size_t kMostJobs = 16;
constexpr std::size_t kMostPayloads = 1 << 16;

// Near enough to plant time for a node to line up picture and sound by their timestamps.
PlantTime host_time() { return PlantTime{runtime::true_now().time_since_epoch()}; }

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
  const SrtSpec srt = spec.srt.value_or(SrtSpec{});
  const GatewayLevels out = spec.source ? *spec.source : spec.destination.value_or(GatewayLevels{});
  picture_ = out.video.format;
  if (spec.srt) link_ = std::make_unique<SrtLink>(srt);
  sink_ = spec.source ? make_rtp_writer(out, counts_) : make_feed_writer(*link_, srt, out, counts_);
  if (!spec.source) {
    auto steady =
        std::make_unique<SteadySink>(std::move(sink_), picture_, out.channels(),
                                     [rate = picture_.rate] { return frame_at(host_time(), rate); });
    steady_ = steady.get();
    sink_ = std::move(steady);
  }
  if (spec.destination) {
    const GatewayLevels& in = *spec.destination;
    reader_ = std::make_unique<PictureReader>(in.video.format);
    scaler_ = std::make_unique<Scaler>(picture_, spec.source ? pixels_of(picture_) : AV_PIX_FMT_YUV420P);
    auto video = listen_at(in.video.edge);  // all before any thread, since they may throw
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
    start_receiving(std::move(video), in.video.edge.payload_type, counts_,
                    std::bind_front(&Gateway::take_picture_packet, this, in.video.format));
  } else {
    // Half of the buffer may be used before it is filled again, and a frame's sound is read at its start.
    synchroniser_ = std::make_unique<Synchroniser>(out.channels(),
                                                   samples_in(srt.buffer + 2 * frame_period(picture_.rate)));
    std::thread(&Gateway::receive_feed, this, out).detach();
    std::thread(&Gateway::play_feed, this, out).detach();
  }
  if (!spec.source) std::thread(&Gateway::stay_connected, this).detach();
  if (!spec.source) std::thread(&Gateway::keep_sending, this).detach();
  std::thread(&Gateway::work_on_pictures, this).detach();
}

void Gateway::take_sound(std::size_t level, const Format& from, const Format& to,
                         const wire::RtpPacket& packet) {
  sink_->put_sound(level, unwrap(packet.header.timestamp, sample_at(host_time())),
                   with_channels(read_samples(from, packet.payload), from.channels, to.channels));
}

void Gateway::stay_connected() {
  for (;; std::this_thread::sleep_for(kRetry)) {
    if (!link_->connected()) link_->connect();
  }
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

void Gateway::receive_feed(const GatewayLevels& source) {
  const auto adder = [this](auto add) {
    return [this, add](double time, auto... content) {
      const std::lock_guard lock(feed_mutex_);
      if (!std::invoke(add, *synchroniser_, sample_at(host_time()).value, time, std::move(content)...))
        ++counts_.malformed;
    };
  };
  const auto expect = [this](Claims claims) {
    const std::lock_guard lock(feed_mutex_);
    synchroniser_->expect(std::move(claims));
  };
  while (true) {
    link_->connect();
    read_feed(std::bind_front(&SrtLink::receive, link_.get()), source,
              {adder(&Synchroniser::add_picture), adder(&Synchroniser::add_sound), expect}, counts_);
  }
}

// A level that has no sound is not sent, so its node marks it.
void Gateway::play_feed(const GatewayLevels& source) {
  const Rate rate = picture_.rate;
  for (FrameNumber frame = frame_at(host_time(), rate);; frame = frame + 1) {
    std::this_thread::sleep_for(frame_start(frame, rate) - host_time());
    if (host_time() - frame_start(frame, rate) > kLongestHold) frame = frame_at(host_time(), rate);
    const SampleNumber first = first_sample(frame, rate);
    const std::int64_t samples = first_sample(frame + 1, rate).value - first.value;
    std::unique_lock lock(feed_mutex_);
    const Synchroniser::Played played = synchroniser_->play(static_cast<double>(first.value), samples);
    for (const auto& [level, fault] : played.faults) sound_faults_[source.audio[level].level] = fault;
    lock.unlock();
    if (played.picture)
      queue_picture([this, frame, picture = played.picture] { sink_->put_picture(frame, picture); });
    for (std::size_t level = 0; level < played.sound.size(); ++level) {
      if (played.faults.contains(level)) {
        sink_->omit_sound(level, samples);
      } else {
        sink_->put_sound(level, first, played.sound[level]);
      }
    }
  }
}

// The node is on this host, so packets may be lost but come in order.
void Gateway::take_picture_packet(const Format& format, const wire::RtpPacket& packet) {
  const wire::RtpHeader before = std::exchange(last_, packet.header);
  if (before.timestamp != last_.timestamp || payloads_.size() == kMostPayloads) {
    if (!payloads_.empty()) ++counts_.malformed;
    payloads_.clear();
    broken_ = false;
  }
  broken_ |= before.ssrc == last_.ssrc && wrapped_lead(last_.sequence, before.sequence) != 1;
  payloads_.emplace_back(packet.payload.begin(), packet.payload.end());
  if (!last_.marker || broken_) return;
  const FrameNumber frame = frame_of(
      unwrap(last_.timestamp, frame_ticks(frame_at(host_time(), format.rate), format.rate)), format.rate);
  queue_picture([this, frame, rate = format.rate, payloads = std::exchange(payloads_, {})] {
    reader_->read(payloads, first_sample(frame, rate).value, [&](const Frame& picture) {
      picture->interlaced_frame = 0;  // its level is progressive
      scaler_->convert(*picture, std::bind_front(&Gateway::repeat_picture, this, rate));
    });
  });
}

// A picture fills each frame whose middle falls in its time. Timestamps stay, and so does lip sync.
void Gateway::repeat_picture(Rate from, const Frame& picture) {
  const auto first_filled = [&](FrameNumber frame) {
    return frame_at(frame_start(frame, from) + frame_period(picture_.rate) / 2 - 1us, picture_.rate);
  };
  const FrameNumber frame = frame_of(SampleNumber{picture->pts}, from);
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

pb::GatewayReport Gateway::report() {
  const std::uint64_t pictures = counts_.pictures;
  const bool sends_black = steady_ != nullptr && steady_->sends_black();
  const bool live = std::exchange(reported_pictures_, pictures) != pictures && !sends_black;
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
  if (!live) report.set_reason("no picture that it can decode is coming");
  if (sends_black) report.mutable_reason()->append(", so it sends black");
  report.set_written(epoch_ns(runtime::true_now()));
  report.set_pid(getpid());
  report.set_pictures(pictures);
  report.set_malformed(counts_.malformed);
  report.set_overruns(overruns);
  if (link_) link_->report(report);
  return report;
}

}  // namespace fabric::gateway
