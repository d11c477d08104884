// SRT connections, as caller or listener. Only a listener that sends has more than one at a time.
#pragma once

#include <srt/srt.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/io/bytes.h"
#include "control/control.pb.h"
#include "plant/gateways.h"

namespace fabric::gateway {

class SrtLink {
 public:
  SrtLink(SrtSpec spec, bool receives);

  [[noreturn]] void stay_connected();  // on a thread of its own

  // These two are for one thread.
  void await_peer();                         // drops the last, and waits for the next however long that takes
  std::size_t receive(MutableBytes buffer);  // 0 once the peer has gone

  bool connected() { return !peers().empty(); }
  std::uint64_t spells() const { return spells_; }  // how often it has gone from no peer to one
  bool send(Bytes message);                         // to every peer; it never waits
  void report(pb::GatewayReport& report);           // for one thread, at an even pace

 private:
  std::vector<SRTSOCKET> peers();  // closes those that have gone
  void configure(SRTSOCKET socket) const;
  void listen(SRTSOCKET listener);
  void call(SRTSOCKET socket);
  bool has_room();
  void add(SRTSOCKET peer);
  void set_reason(const std::string& reason);

  SrtSpec spec_;
  bool receives_;
  SRTSOCKET reading_ = SRT_INVALID_SOCK;
  std::atomic<TrueTime> expected_by_;  // the next message, or else the peer is silent
  std::atomic<std::uint64_t> connections_ = 0, spells_ = 0;
  std::mutex mutex_;  // never held through a call of the library, whose own thread takes it
  std::condition_variable added_;
  std::vector<SRTSOCKET> peers_;
  std::string reason_;
  std::int64_t packets_ = 0, lost_ = 0, unrecovered_ = 0;
  double recent_packets_ = 0, recent_lost_ = 0;
  TrueTime unrecovered_at_;
};

}  // namespace fabric::gateway
