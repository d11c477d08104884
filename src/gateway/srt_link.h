// One SRT connection at a time, as caller or listener.
#pragma once

#include <srt/srt.h>

#include <atomic>
#include <mutex>

#include "base/io/bytes.h"
#include "control/control.pb.h"
#include "plant/gateways.h"

namespace fabric::gateway {

class SrtLink {
 public:
  explicit SrtLink(SrtSpec spec);

  // These two are for one thread.
  void connect();                            // drops any peer, and waits for the next however long that takes
  std::size_t receive(MutableBytes buffer);  // 0 once the peer has gone

  bool connected() const { return srt_getsockstate(peer_) == SRTS_CONNECTED; }
  std::uint64_t connections() const { return connections_; }
  bool send(Bytes message);                // never waits
  void report(pb::GatewayReport& report);  // for one thread, at an even pace

 private:
  void configure(SRTSOCKET socket) const;
  SRTSOCKET await_caller(SRTSOCKET listener);
  void set_reason(const std::string& reason);

  SrtSpec spec_;
  std::atomic<SRTSOCKET> peer_ = SRT_INVALID_SOCK;
  std::atomic<std::uint64_t> connections_ = 0;
  std::mutex mutex_;
  std::string reason_;
  std::int64_t packets_ = 0, lost_ = 0, unrecovered_ = 0;
  double recent_packets_ = 0, recent_lost_ = 0;
  TrueTime unrecovered_at_;
};

}  // namespace fabric::gateway
