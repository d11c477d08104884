// One gateway's threads, from its input to its output.
#pragma once

#include <condition_variable>

#include "gateway/incoming_feed.h"
#include "gateway/plain_rtp.h"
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
  void open_output(const GatewaySpec& spec, const GatewayLevels& out);
  void open_input(const GatewayLevels& in, const GatewayLevels& out, AVPixelFormat pixels);
  void report_feeds(pb::GatewayReport& report);
  void keep_sending();
  void play_feed(const GatewayLevels& source);
  void take_picture_packet(const Format& format, const wire::RtpPacket& packet);
  void repeat_picture(Rate from, const Frame& picture);

  // Pictures have a thread of their own, so that a slow one holds up neither sound nor a socket.
  void queue_picture(std::function<void()> job);
  void work_on_pictures();

  std::string name_;
  Format picture_;  // of the output, with a whole picture for each field
  Counts counts_;
  std::uint64_t reported_pictures_ = 0, reported_sounds_ = 0, reported_overruns_ = 0;
  TrueTime overran_at_;
  std::atomic<std::uint64_t> sounds_ = 0;  // that have been passed on
  DataQueue data_;
  std::unique_ptr<SrtLink> link_;  // if it sends a feed
  std::unique_ptr<Sink> sink_;
  SteadySink* steady_ = nullptr;  // that, if it sends a feed

  std::unique_ptr<IncomingFeed> main_, backup_;
  std::mutex feed_mutex_;
  bool on_backup_ = false;
  bool is_other_whole_ = false;                      // the feed that does not play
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
