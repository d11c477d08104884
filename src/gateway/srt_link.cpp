#include "gateway/srt_link.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "gateway/times.h"
#include "host/runtime/address.h"
#include "host/runtime/true_clock.h"
#include "plant/load.h"

namespace fabric::gateway {
namespace {

constexpr const char* kNobodyCalls = "nobody has called";

int srt_checked(int result) {
  if (result == SRT_ERROR) throw std::runtime_error(srt_getlasterror_str());
  return result;
}

void set_number(SRTSOCKET socket, SRT_SOCKOPT option, int number) {
  srt_checked(srt_setsockflag(socket, option, &number, sizeof number));
}

void set_time(SRTSOCKET socket, SRT_SOCKOPT option, Nanos time) {
  set_number(socket, option, static_cast<int>(time / 1ms));
}

void set_text(SRTSOCKET socket, SRT_SOCKOPT option, const std::string& text) {
  srt_checked(srt_setsockflag(socket, option, text.data(), static_cast<int>(text.size())));
}

}  // namespace

SrtLink::SrtLink(SrtSpec spec, bool receives)
    : spec_(std::move(spec)), receives_(receives), reason_("it has yet to connect") {
  srt_checked(srt_startup());
  srt_setloghandler(
      nullptr, [](void*, int, const char*, int, const char*, const char*) {});  // a peer could fill the log
}

void SrtLink::configure(SRTSOCKET socket) const {
  // The buffers hold a whole latency, which the peer may raise. This is 8 s of 170 Mbit/s, taken as it is
  // needed.
  constexpr int kMostPackets = 1 << 17, kPacketBytes = 1472;
  set_number(socket, SRTO_FC, kMostPackets);
  set_number(socket, SRTO_RCVBUF, kMostPackets * kPacketBytes);
  set_number(socket, SRTO_SNDBUF, kMostPackets * kPacketBytes);
  set_time(socket, SRTO_LATENCY, spec_.latency);
  set_time(socket, SRTO_RCVTIMEO, kIdlePeer + spec_.latency);
  if (!spec_.stream_id.empty()) set_text(socket, SRTO_STREAMID, spec_.stream_id);
  if (spec_.passphrase_file.empty()) return;
  std::string passphrase = read_text_file(spec_.passphrase_file);
  if (passphrase.starts_with("\xEF\xBB\xBF")) passphrase.erase(0, 3);  // as Notepad saves it
  passphrase.erase(passphrase.find_last_not_of("\r\n") + 1);
  if (passphrase.size() < 10 || passphrase.size() > 79)
    throw std::runtime_error(spec_.passphrase_file + ": a passphrase has 10 to 79 characters");
  set_text(socket, SRTO_PASSPHRASE, passphrase);
}

std::vector<SRTSOCKET> SrtLink::peers() {
  std::unique_lock lock(mutex_);
  std::vector<SRTSOCKET> all = peers_;
  lock.unlock();
  std::erase_if(all, [&](SRTSOCKET peer) {
    if (srt_getsockstate(peer) == SRTS_CONNECTED) return false;
    if (!receives_) srt_close(peer);  // or else its reader does, once it has had what is buffered
    const std::lock_guard locked(mutex_);
    if (std::erase(peers_, peer) != 0) reason_ = spec_.listens ? kNobodyCalls : "the connection ended";
    return true;
  });
  return all;
}

// An encoder that is killed says nothing, and the library would keep its place for seconds after it is back.
bool SrtLink::has_room() {
  return peers().size() < spec_.callers || (receives_ && runtime::true_now() > expected_by_.load());
}

void SrtLink::add(SRTSOCKET peer) {
  const bool waits = false;
  srt_setsockflag(peer, SRTO_SNDSYN, &waits, sizeof waits);
  int latency_ms = 0, size = sizeof latency_ms;
  srt_getsockflag(peer, SRTO_RCVLATENCY, &latency_ms, &size);
  expected_by_ = runtime::true_now() + 1ms * latency_ms + kIdlePeer / 2;  // an encoder may be slow to start
  for (const SRTSOCKET silent : receives_ ? peers() : std::vector<SRTSOCKET>()) srt_close(silent);
  spells_ += connected() ? 0 : 1;
  ++connections_;
  spdlog::info("connected");
  const std::lock_guard lock(mutex_);
  peers_.push_back(peer);
  added_.notify_one();
}

// The library tells of each caller, but not that it then refused one. A caller for whom there is no room is
// refused too, so that it is not left to think that it is on air.
void SrtLink::listen(SRTSOCKET listener) {
  const auto heard = [](void* self, SRTSOCKET, int, const sockaddr*, const char*) {
    auto& link = *static_cast<SrtLink*>(self);
    if (!link.has_room()) return -1;
    const std::lock_guard lock(link.mutex_);
    link.reason_ = "a caller was not admitted: check its passphrase";
    return 0;
  };
  srt_checked(srt_listen_callback(listener, heard, this));
  srt_checked(srt_bind(listener, runtime::Address(spec_.address, spec_.port).generic(), sizeof(sockaddr_in)));
  set_reason(kNobodyCalls);
  srt_checked(srt_listen(listener, static_cast<int>(spec_.callers)));
  while (true) {
    const SRTSOCKET peer = srt_checked(srt_accept(listener, nullptr, nullptr));
    has_room() ? add(peer) : void(srt_close(peer));
  }
}

void SrtLink::call(SRTSOCKET socket) {
  if (srt_connect(socket, runtime::Address(spec_.address, spec_.port).generic(), sizeof(sockaddr_in)) ==
      SRT_ERROR)
    throw std::runtime_error(std::string("the call failed: ") +
                             srt_rejectreason_str(srt_getrejectreason(socket)));
  add(socket);
  while (connected()) std::this_thread::sleep_for(kRetry / 5);
}

void SrtLink::stay_connected() {
  while (true) {
    const SRTSOCKET socket = srt_create_socket();
    try {
      configure(socket);
      spec_.listens ? listen(socket) : call(socket);
    } catch (const std::exception& error) {
      srt_close(socket);
      set_reason(error.what());
      std::this_thread::sleep_for(kRetry);
    }
  }
}

void SrtLink::await_peer() {
  srt_close(reading_);
  std::unique_lock lock(mutex_);
  added_.wait(lock, [&] { return !peers_.empty() && peers_.back() != reading_; });
  reading_ = peers_.back();
}

std::size_t SrtLink::receive(MutableBytes buffer) {
  const int size =
      srt_recv(reading_, reinterpret_cast<char*>(buffer.data()), static_cast<int>(buffer.size()));
  if (size > 0) expected_by_ = runtime::true_now() + kLongestHold;
  return std::max(0, size);
}

// Each peer has a buffer of its own, so a slow one harms no other.
bool SrtLink::send(Bytes message) {
  bool sent = true;
  for (const SRTSOCKET peer : peers())
    sent =
        srt_send(peer, reinterpret_cast<const char*>(message.data()), static_cast<int>(message.size())) > 0 &&
        sent;
  return sent;
}

void SrtLink::set_reason(const std::string& reason) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(reason_, reason) != reason) spdlog::info("{}", reason);
}

void SrtLink::report(pb::GatewayReport& report) {
  constexpr double kKept = 0.95;
  recent_packets_ *= kKept;
  recent_lost_ *= kKept;
  std::optional<double> longest_trip;
  for (const SRTSOCKET peer : peers()) {
    SRT_TRACEBSTATS stats{};
    if (srt_bstats(peer, &stats, 1) != 0) continue;
    longest_trip = std::max(stats.msRTT, longest_trip.value_or(0));
    // A sender's own count of losses has each once for every request, and those are repeated twice in a round
    // trip. It resends only once in that time, so its resends are the nearer figure.
    const std::int64_t packets = stats.pktSent + stats.pktRecvUnique + stats.pktRcvDrop;
    const int lost = stats.pktRetrans + stats.pktRcvLoss;
    packets_ += packets;
    lost_ += lost;
    unrecovered_ += stats.pktSndDrop + stats.pktRcvDrop;
    recent_packets_ += static_cast<double>(packets);
    recent_lost_ += lost;
    // A receiver acknowledges what it has given up on, so a sender is never told. But a resend needs a round
    // trip, and about two more if it is lost too.
    const bool too_late = stats.pktRetrans > 0 && stats.msSndTsbPdDelay < 3 * stats.msRTT;
    if (too_late || stats.pktSndDrop + stats.pktRcvDrop > 0) unrecovered_at_ = runtime::true_now();
  }
  if (longest_trip) {
    report.set_round_trip_us(std::lround(1e3 * *longest_trip));
    report.set_loss_ppm(std::lround(1e6 * recent_lost_ / std::max({1.0, recent_packets_, recent_lost_})));
    report.set_lost_for_good(runtime::true_now() - unrecovered_at_ < kLossIsTold);
  } else {
    const std::lock_guard lock(mutex_);
    report.set_status(spec_.listens ? pb::GatewayReport::LISTENING : pb::GatewayReport::CALLING);
    report.set_reason(reason_);
  }
  report.set_connections(connections_);
  report.set_packets(packets_);
  report.set_packets_lost(lost_);
  report.set_packets_unrecovered(unrecovered_);
}

}  // namespace fabric::gateway
