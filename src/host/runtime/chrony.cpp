#include "host/runtime/chrony.h"

#include <sys/socket.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <cmath>

#include "host/runtime/address.h"

namespace fabric::runtime {
namespace {

// The request for `chronyc tracking` and its reply, in version 6 of chrony's command protocol. A request is
// as long as its reply.
namespace tracking {

using Message = std::array<std::uint8_t, 104>;
using namespace boost::endian;

constexpr std::uint8_t kProtocol = 6, kRequest = 1, kReply = 2, kCommand = 33;
constexpr std::size_t kCommandAt = 4, kStatusAt = 8, kReferenceAt = 28, kLeapAt = 54, kUpdatedAt = 56,
                      kCorrectionAt = 68;
constexpr Message kQuestion{kProtocol, kRequest, 0, 0, 0, kCommand};

constexpr std::uint16_t kUnsynchronised = 3;

// With `local`, or a time set by hand, chronyd is its own reference and never out of date.
constexpr std::uint32_t kLocalReference = 0x7F7F0101, kManualReference = 0x4D414E55;

bool is_reply(const Message& reply) {
  return reply[0] == kProtocol && reply[1] == kReply && load_big_u16(&reply[kCommandAt]) == kCommand &&
         load_big_u16(&reply[kStatusAt]) == 0;
}

// Seconds, as a signed exponent of 7 bits and a signed fraction of 25.
double seconds_at(const Message& reply, std::size_t at) {
  const std::int32_t bits = load_big_s32(&reply[at]);
  return std::ldexp(bits << 7 >> 7, (bits >> 25) - 25);
}

bool shows_source(const Message& reply, const HostClockSpec& spec, Nanos utc) {
  const std::uint32_t reference = load_big_u32(&reply[kReferenceAt]);
  const Nanos updated =
      load_big_u32(&reply[kUpdatedAt + 4]) * 1s + load_big_u32(&reply[kUpdatedAt + 8]) * 1ns;
  // The correction is what it has measured and has still to slew away.
  const std::chrono::duration<double> correction{seconds_at(reply, kCorrectionAt)};
  return load_big_u16(&reply[kLeapAt]) != kUnsynchronised && reference != kLocalReference &&
         reference != kManualReference && utc - updated < spec.updated_every && updated < utc + 1s &&
         abs(correction) <= spec.within;
}

}  // namespace tracking
}  // namespace

DaemonStatus Chrony::ask(const HostClockSpec& spec, TrueTime now, Nanos utc) {
  if (socket_.get() < 0) socket_ = Descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  tracking::Message reply{};
  for (ssize_t size = 0; (size = recv(socket_.get(), reply.data(), reply.size(), 0)) >= 0;) {
    if (size == std::ssize(reply) && tracking::is_reply(reply))
      answers_.note_answer(now, tracking::shows_source(reply, spec, utc));
  }
  // Connected, so that nobody else can answer for it.
  if (connect(socket_.get(), Address("127.0.0.1", spec.chrony_port).generic(), sizeof(sockaddr_in)) == 0)
    send(socket_.get(), tracking::kQuestion.data(), tracking::kQuestion.size(), 0);
  return answers_.status(now);
}

}  // namespace fabric::runtime
