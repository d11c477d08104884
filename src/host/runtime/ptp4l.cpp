#include "host/runtime/ptp4l.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

// A management message (IEEE 1588-2008, clause 15) about linuxptp's TIME_STATUS_NP, and its fields' places.
constexpr std::size_t kLengthAt = 2, kDomainAt = 4, kControlAt = 32, kTargetAt = 34, kActionAt = 46,
                      kTlvAt = 48;
constexpr std::size_t kSubjectAt = 52, kOffsetAt = 54, kIngressAt = 62, kGrandmasterPresentAt = 92;
constexpr std::size_t kQuestionBytes = 54, kAnswerBytes = 104;
constexpr std::uint8_t kManagementType = 0x0D, kResponseAction = 2;
constexpr std::uint16_t kManagementTlv = 1, kTimeStatus = 0xC000;

std::array<std::uint8_t, kQuestionBytes> time_status_question(std::uint8_t domain) {
  std::array<std::uint8_t, kQuestionBytes> bytes{kManagementType, 2};
  boost::endian::store_big_u16(&bytes[kLengthAt], kQuestionBytes);
  bytes[kDomainAt] = domain;
  bytes[kControlAt] = 4;
  bytes[kControlAt + 1] = 0x7F;
  std::fill_n(&bytes[kTargetAt], 10, 0xFF);
  boost::endian::store_big_u16(&bytes[kTlvAt], kManagementTlv);
  boost::endian::store_big_u16(&bytes[kTlvAt + 2], 2);
  boost::endian::store_big_u16(&bytes[kSubjectAt], kTimeStatus);
  return bytes;
}

// With a name that the kernel picks, for the answer to come back to.
Descriptor answerable_socket() {
  Descriptor opened(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr unnamed{.sa_family = AF_UNIX};
  return bind(opened.get(), &unnamed, sizeof unnamed.sa_family) == 0 ? std::move(opened) : Descriptor();
}

}  // namespace

DaemonStatus Ptp4l::ask(const HostClockSpec& spec, TrueTime now, Nanos tai) {
  if (socket_.get() < 0) socket_ = answerable_socket();
  read_answers(spec, now, tai);

  // Connected anew each time, since the daemon may have restarted. Nobody else can then answer for it.
  sockaddr_un daemon{.sun_family = AF_UNIX};
  spec.ptp4l.copy(daemon.sun_path, sizeof daemon.sun_path - 1);
  const bool connected = connect(socket_.get(), reinterpret_cast<sockaddr*>(&daemon), sizeof daemon) == 0;
  if (connected || errno != ENOENT) answers_.note_presence();
  const auto question = time_status_question(spec.ptp_domain);
  if (connected) send(socket_.get(), question.data(), question.size(), MSG_NOSIGNAL);
  return answers_.status(now);
}

void Ptp4l::read_answers(const HostClockSpec& spec, TrueTime now, Nanos tai) {
  using namespace boost::endian;
  std::array<std::uint8_t, kAnswerBytes> answer{};
  for (ssize_t size = 0; (size = recv(socket_.get(), answer.data(), answer.size(), 0)) >= 0;) {
    if (size != kAnswerBytes || (answer[0] & 15) != kManagementType ||
        (answer[kActionAt] & 15) != kResponseAction || load_big_u16(&answer[kTlvAt]) != kManagementTlv ||
        load_big_u16(&answer[kSubjectAt]) != kTimeStatus)
      continue;
    const Nanos offset{load_big_s64(&answer[kOffsetAt])};
    // A grandmaster that announces itself and sends no time is no better than none. The last Sync's arrival
    // is in TAI, or in UTC with software timestamps.
    const Nanos ingress{load_big_s64(&answer[kIngressAt])};
    const auto lately = [&](Nanos time) {
      return ingress > time - spec.updated_every && ingress < time + 1s;
    };
    const Nanos utc = now.time_since_epoch() - realtime_to_true();
    const bool following = load_big_u32(&answer[kGrandmasterPresentAt]) != 0 && offset >= -spec.within &&
                           offset <= spec.within && (lately(tai) || lately(utc));
    answers_.note_answer(now, following);
  }
}

}  // namespace fabric::runtime
