// One gateway's threads, from its input to its output.
#pragma once

#include <condition_variable>

#include "gateway/plain_rtp.h"
#include "gateway/srt_link.h"
#include "gateway/steady_sink.h"

namespace fabric::gateway {

// It keeps nothing, so it has no orderly stop: its threads run until the process exits.
class Gateway {
 public:
  explicit Gateway(const GatewaySpec& spec);  // throws if a destination's port cannot be had
  ~Gateway() = delete;

  pb::GatewayReport report();  // since the last call

 private:
  void take_sound(std::size_t level, const Format& from, const Format& to, const wire::RtpPacket& packet);
  void stay_connected();
  void keep_sending();
  void receive_feed(const GatewayLevels& source);
  void play_feed(const GatewayLevels& source);
  void take_picture_packet(const Format& format, const wire::RtpPacket& packet);
  void repeat_picture(Rate from, const Frame& picture);

  // Pictures have a thread of their own, so that a slow one holds up neither sound nor a socket.
  void queue_picture(std::function<void()> job);
  void work_on_pictures();

  std::string name_;
  Format picture_;  // of the output
  Counts counts_;
  std::uint64_t reported_pictures_ = 0, reported_overruns_ = 0;
  TrueTime overran_at_;
  std::unique_ptr<SrtLink> link_;
  std::unique_ptr<Sink> sink_;
  SteadySink* steady_ = nullptr;  // that, if it sends a feed

  std::mutex feed_mutex_;
  std::unique_ptr<Synchroniser> synchroniser_;
  std::map<std::string, std::string> sound_faults_;  // by level, since the last report

  std::unique_ptr<PictureReader> reader_;
  std::unique_ptr<Scaler> scaler_;
  Payloads payloads_;
  wire::RtpHeader last_;
  bool broken_ = false;

  std::mutex jobs_mutex_;
  std::condition_variable queued_;
  std::deque<std::function<void()>> jobs_;
};

}  // namespace fabric::gateway
