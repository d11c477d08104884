#include "clock/ptp.h"

#include <bit>
#include <boost/endian/conversion.hpp>

#include "base/time/rate.h"

namespace fabric::clock::ptp {
namespace {

struct Kind {
  std::uint8_t type;
  std::uint16_t length;
  std::uint8_t control;
  std::int8_t log_interval;
};

// In the order of Message::body.
constexpr Kind kKinds[] = {{0x0, 302, 0, -6}, {0x8, 44, 2, -6}, {0xB, 250, 5, -4}, {0xC, 286, 5, 127}};

constexpr std::uint8_t kVersion = 2;
constexpr std::uint8_t kDomain = 127;  // the default of ST 2059-2
constexpr std::uint16_t kTwoStep = 0x0200;
constexpr std::uint16_t kPtpTimescale = 0x0008;
constexpr std::uint8_t kLockedClass = 6;
constexpr std::uint8_t kDefaultClass = 248;
constexpr std::uint8_t kOtherSource = 0x90;
constexpr std::uint8_t kInternalOscillator = 0xA0;
// The field's largest value means "too big".
constexpr Nanos kCorrectionOverflow{(std::int64_t{1} << 47) - 1};
constexpr std::uint16_t kOrganizationExtension = 3;
constexpr std::uint32_t kOrganization = 0x02FAB0;  // locally administered
constexpr std::uint64_t kIdentityPrefix = std::uint64_t{kOrganization} << 40;

// These keep all later arithmetic within 64 bits.
constexpr std::uint64_t kMaxSeconds = 0xFFFF'FFFF;
constexpr Nanos kMaxOffset = 2400h;
constexpr double kMaxRate = 0.01;

// A round trip takes 24 bits, where 0 is none, and the logarithm of its doubt 8.
constexpr double kRoundTripUnit = 64;
constexpr double kMaxRoundTripUnits = 0xFF'FFFF;
constexpr double kStepsToDouble = 8;

// Writer and Reader have the same calls, so that each layout is written down once.
class Writer {
 public:
  explicit Writer(Buffer& buffer) : begin_(buffer.data()), at_(begin_) {}

  template <std::size_t Size>
  void fixed(std::uint64_t value) {
    boost::endian::endian_store<std::uint64_t, Size, boost::endian::order::big>(at_, value);
    at_ += Size;
  }
  template <std::size_t Size>
  void informative(std::uint64_t value) {
    fixed<Size>(value);
  }
  template <std::size_t Size, class Number>
  void number(Number value) {
    fixed<Size>(static_cast<std::uint64_t>(value));
  }
  template <class Scale>
  void time(Instant<Scale> time) {
    fixed<6>(epoch_ns(time) / kNanosPerSecond);
    fixed<4>(epoch_ns(time) % kNanosPerSecond);
  }
  void stamped(const std::optional<Stamped>& stamped) {
    fixed<1>(stamped.has_value());
    fixed<2>(stamped.value_or(Stamped{}).sequence);
    time(stamped.value_or(Stamped{}).time);
  }
  bool present(const std::optional<Advert>& advert) {
    fixed<1>(advert.has_value());
    return advert.has_value();
  }
  void pad_to(std::size_t length) { at_ = std::fill_n(at_, length - offset(), 0); }
  void clock_class(bool on_host) { fixed<1>(on_host ? kLockedClass : kDefaultClass); }
  void flags(std::same_as<bool> auto... set) {
    unsigned bits = 0;
    unsigned next = 0;
    ((bits |= unsigned{set} << next++), ...);
    fixed<1>(bits);
  }
  void offset(Nanos offset) { number<8>(offset.count()); }
  void span(Nanos span) { number<4>(span.count()); }
  void count(std::uint8_t count, std::size_t /*most*/) { number<1>(count); }
  void rate(double rate) { fixed<8>(std::bit_cast<std::uint64_t>(rate)); }
  void error(double error) { number<4>(std::ceil(std::min(error, kUnknown))); }
  void correction(Nanos correction) { number<8>(correction.count() << 16); }
  void round_trip(const std::optional<RoundTrip>& trip) {
    if (!trip || trip->value >= kMaxRoundTripUnits * kRoundTripUnit) return fixed<4>(0);
    number<3>(std::max(trip->value / kRoundTripUnit + 0.5, 1.0));
    number<1>(std::clamp(kStepsToDouble * std::log2(trip->doubt) + 0.5, 0.0, 255.0));
  }

  std::size_t offset() const { return at_ - begin_; }

 private:
  std::uint8_t* begin_;
  std::uint8_t* at_;
};

// The caller has checked the message's length.
class Reader {
 public:
  explicit Reader(Bytes bytes) : begin_(bytes.data()), at_(begin_) {}

  template <std::size_t Size>
  void fixed(std::uint64_t value) {
    require(take<Size>() == value);
  }
  template <std::size_t Size>
  void informative(std::uint64_t /*value*/) {
    at_ += Size;
  }
  template <std::size_t Size, class Number>
  void number(Number& value) {
    value = static_cast<Number>(take<Size>());
  }
  template <class Scale>
  void time(Instant<Scale>& time) {
    const std::uint64_t seconds = take<6>();
    const std::uint64_t nanos = take<4>();
    require(seconds <= kMaxSeconds && nanos < kNanosPerSecond);
    if (good_) time = Instant<Scale>{Nanos{seconds * kNanosPerSecond + nanos}};
  }
  void stamped(std::optional<Stamped>& stamped) {
    const bool present = take<1>() != 0;
    Stamped value;
    number<2>(value.sequence);
    time(value.time);
    if (present) stamped = value;
  }
  bool present(std::optional<Advert>& advert) {
    if (take<1>() != 0) advert.emplace();
    return advert.has_value();
  }
  void pad_to(std::size_t /*length*/) {}
  void clock_class(bool& on_host) { on_host = take<1>() == kLockedClass; }
  void flags(std::same_as<bool> auto&... set) {
    const std::uint64_t bits = take<1>();
    unsigned next = 0;
    ((set = (bits >> next++ & 1) != 0), ...);
  }
  void offset(Nanos& offset) {
    offset = Nanos{static_cast<std::int64_t>(take<8>())};
    require(offset >= -kMaxOffset && offset <= kMaxOffset);
  }
  void span(Nanos& span) { span = Nanos{take<4>()}; }
  void count(std::uint8_t& count, std::size_t most) {
    number<1>(count);
    require(count <= most);
  }
  void rate(double& rate) {
    rate = std::bit_cast<double>(take<8>());
    require(std::abs(rate) <= kMaxRate);
  }
  void error(double& error) { number<4>(error); }
  void correction(Nanos& correction) {
    correction = Nanos{static_cast<std::int64_t>(take<8>()) >> 16};
    require(correction >= 0ns && correction < kCorrectionOverflow);
  }
  void round_trip(std::optional<RoundTrip>& trip) {
    const auto units = static_cast<double>(take<3>());
    const auto steps = static_cast<double>(take<1>());
    if (units > 0) trip = {units * kRoundTripUnit, std::exp2(steps / kStepsToDouble)};
  }

  std::size_t offset() const { return at_ - begin_; }
  bool good() const { return good_; }

 private:
  template <std::size_t Size>
  std::uint64_t take() {
    at_ += Size;
    return boost::endian::endian_load<std::uint64_t, Size, boost::endian::order::big>(at_ - Size);
  }
  void require(bool condition) { good_ = good_ && condition; }

  const std::uint8_t* begin_;
  const std::uint8_t* at_;
  bool good_ = true;
};

// Matches T and const T.
template <class Given, class T>
concept Is = std::is_same_v<std::remove_const_t<Given>, T>;

template <class Codec>
void tlv_header(Codec& codec, const Kind& kind) {
  codec.template fixed<2>(kOrganizationExtension);
  codec.template fixed<2>(kind.length - codec.offset() - 2);
  codec.template fixed<3>(kOrganization);
  codec.template fixed<3>(kind.type + 1U);
}

template <class Codec>
void empty_origin(Codec& codec) {
  codec.template informative<6>(0);
  codec.template informative<4>(0);
}

template <class Codec>
void layout(Codec& codec, const Kind& /*kind*/, Is<FollowUp> auto& follow_up) {
  codec.time(follow_up.sent);
}

template <class Codec>
void timescale_layout(Codec& codec, Is<Timescale> auto& timescale) {
  codec.template number<2>(timescale.tenure.id);
  codec.template number<2>(timescale.tenure.previous);
  codec.template number<4>(timescale.tenure.root);
  codec.time(timescale.tenure.founded);
  codec.template number<4>(timescale.tenure.generation);
  codec.time(timescale.tenure.began);
  codec.time(timescale.beat);
  codec.error(timescale.bridge);
  codec.error(timescale.last_bridge);
  codec.time(timescale.slew.from);
  codec.offset(timescale.slew.offset);
  codec.rate(timescale.slew.rate_before);
  codec.rate(timescale.slew.rate_after);
  codec.time(timescale.base.value);
  codec.rate(timescale.base.rate);
  codec.error(timescale.base.error);
  codec.rate(timescale.base.rate_error);
  codec.error(timescale.doubt);
  codec.error(timescale.error_of_length);
  codec.template number<2>(timescale.detours);
  codec.template number<2>(timescale.grown_ms);
}

// The fields that every Announce has.
template <class Codec>
void grandmaster_layout(Codec& codec, Is<Advert> auto& advert) {
  codec.time(advert.timescale.base.at);
  codec.template informative<2>(37);  // currentUtcOffset
  codec.template informative<1>(0);
  codec.template number<1>(advert.leader.priority);
  codec.clock_class(advert.leader.on_host);
  codec.template informative<3>(0xFE'FFFF);  // unknown accuracy and variance
  codec.template number<1>(advert.grade);    // grandmasterPriority2
  codec.template fixed<4>(kIdentityPrefix >> 32);
  codec.template number<4>(advert.leader.process);
  codec.template number<2>(advert.hops);
  codec.template informative<1>(advert.leader.on_host ? kOtherSource : kInternalOscillator);
}

template <class Codec>
void extension_layout(Codec& codec, Is<Advert> auto& advert) {
  codec.template number<1>(advert.has_time);
  codec.template number<1>(advert.leader.steers);
  codec.time(advert.leader.at);
  codec.offset(advert.leader.offset);
  codec.rate(advert.leader.rate);
  timescale_layout(codec, advert.timescale);
  for (auto& error : advert.error_within) codec.error(error);
  for (auto* objection : {&advert.objection, &advert.returned_objection}) {
    codec.error(objection->doubt);
    codec.template number<1>(objection->witness);
  }
  codec.error(advert.own_length);
}

template <class Codec>
void layout(Codec& codec, const Kind& kind, Is<Advert> auto& advert) {
  grandmaster_layout(codec, advert);
  tlv_header(codec, kind);
  extension_layout(codec, advert);
}

template <class Codec>
void layout(Codec& codec, const Kind& kind, Is<Sync> auto& sync) {
  empty_origin(codec);
  tlv_header(codec, kind);
  codec.stamped(sync.sent);
  codec.stamped(sync.received);
  codec.stamped(sync.received_before);
  codec.flags(sync.watches, sync.objects, sync.awaits, sync.deaf, sync.lost, sync.unheard, sync.glimpsed);
  codec.template number<1>(sync.survey);
  if (!codec.present(sync.advert)) return codec.pad_to(kind.length);
  grandmaster_layout(codec, *sync.advert);
  extension_layout(codec, *sync.advert);
}

template <class Codec>
void layout(Codec& codec, const Kind& kind, Is<Testimonies> auto& testimonies) {
  codec.template informative<8>(~std::uint64_t{0});  // targetPortIdentity: all
  codec.template informative<2>(0xFFFF);
  tlv_header(codec, kind);
  codec.count(testimonies.count, testimonies.held.size());
  codec.template informative<1>(0);  // a TLV's length is even
  for (auto& testimony : testimonies.held) {
    codec.template number<2>(testimony.witness);
    codec.template number<4>(testimony.episode);
    codec.template number<2>(testimony.serial);
    codec.template number<1>(testimony.open);
    codec.template number<1>(testimony.stepped);
    codec.flags(testimony.silent, testimony.acquits);
    codec.template number<1>(testimony.lasted);
    codec.time(testimony.from);
    codec.span(testimony.age);
    codec.span(testimony.size);
    codec.template number<8>(testimony.slipped);
    codec.template number<8>(testimony.blind);
  }
}

std::uint16_t flags_of(const Message& message) {
  if (std::holds_alternative<Sync>(message.body)) return kTwoStep;
  const auto* advert = std::get_if<Advert>(&message.body);
  return advert != nullptr && advert->timescale.tenure.of_hosts() ? kPtpTimescale : 0;
}

template <class Codec>
void layout(Codec& codec, Is<Message> auto& message) {
  const Kind& kind = kKinds[message.body.index()];
  codec.template fixed<1>(kind.type);
  codec.template fixed<1>(kVersion);
  codec.template fixed<2>(kind.length);
  codec.template fixed<1>(kDomain);
  codec.template informative<1>(0);
  codec.template informative<2>(flags_of(message));
  codec.correction(message.correction);
  codec.round_trip(message.first_delay);  // messageTypeSpecific
  codec.template fixed<4>(kIdentityPrefix >> 32);
  codec.template number<4>(message.sender);
  codec.template number<2>(message.port);
  codec.template number<2>(message.sequence);
  codec.template informative<1>(kind.control);
  codec.template informative<1>(static_cast<std::uint8_t>(kind.log_interval));
  std::visit([&](auto& body) { layout(codec, kind, body); }, message.body);
}

}  // namespace

Bytes write(const Message& message, Buffer& buffer) {
  Writer writer(buffer);
  layout(writer, message);
  return {buffer.data(), writer.offset()};
}

std::optional<Message> parse(Bytes bytes) {
  if (bytes.empty()) return std::nullopt;
  Message message;
  if (bytes[0] == kKinds[1].type) message.body = FollowUp{};
  if (bytes[0] == kKinds[2].type) message.body = Advert{};
  if (bytes[0] == kKinds[3].type) message.body = Testimonies{};
  if (bytes.size() != kKinds[message.body.index()].length) return std::nullopt;
  Reader reader(bytes);
  layout(reader, message);
  if (!reader.good()) return std::nullopt;
  return message;
}

}  // namespace fabric::clock::ptp
