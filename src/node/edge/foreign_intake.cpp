// What a foreign stream makes of each packet. Nothing in one is believed until it fits the rest.
#include <algorithm>
#include <utility>

#include "base/wire/anc.h"
#include "base/wire/video.h"
#include "node/edge/foreign_stream.h"

namespace fabric::edge {
namespace {

// Nothing arrives before it is captured. These allow for the node's own clock, and then for a sender's
// rounding.
constexpr Nanos kDoubtfullyEarly = 1ms;
constexpr Nanos kImpossiblyEarly = 5ms;

bool is_second_field(const Format& format, Bytes payload) {
  if (format.essence == Essence::data)
    return wire::parse_anc(payload).value_or(wire::AncPayload{}).field == wire::AncField::second;
  return format.interlaced && wire::row_headers_end(payload) != 0 &&
         wire::RowHeader(&payload[wire::kSequenceBytes]).second_field;
}

// Where a packet's rows lie in their picture. They are sent in order, one field after the other.
struct Rows {
  double along = 0;
  bool reach_end = false;  // of their field
};

Rows rows_of(const Format& format, Bytes payload) {
  const std::uint32_t field_rows = format.interlaced ? format.height / 2 : format.height;
  std::optional<Rows> rows;
  wire::each_row_header(payload, [&](const wire::RowHeader& header) {
    const double row = header.row + (header.second_field ? field_rows : 0);
    if (!rows) rows = {(row + header.pixel / static_cast<double>(format.width)) / format.height};
    rows->reach_end = header.row + 1U >= field_rows &&
                      header.pixel + header.length / format.group_bytes() * 2 >= format.width;
  });
  return rows.value_or(Rows{});
}

}  // namespace

ForeignStream::Event ForeignStream::on_rtp(PlantTime arrived, std::size_t leg_index, Bytes bytes,
                                           EdgePeer from) {
  ++counts_.received;
  std::optional<Piece> piece = read(arrived, legs_[leg_index], bytes, from);
  // Legs that share a socket are told apart by what they carry.
  if (piece && legs_.size() > 1 && legs_[0].address.port == legs_[1].address.port) {
    const bool first = piece->packet.header.payload_type == legs_[0].address.payload_type &&
                       legs_[0].sender.value_or(piece->sender) == piece->sender;
    piece = read(arrived, legs_[leg_index = first ? 0 : 1], bytes, from);
  }
  Leg& leg = legs_[leg_index];
  if (!piece || piece->packet.header.payload_type != leg.address.payload_type) {
    ++(piece ? counts_.wrong_type : counts_.malformed);
    if (piece && !active(arrived))
      troubles_.note(arrived, InputFault::wrong_type, piece->packet.header.payload_type);
    return Event::none;
  }
  const Identity sender = piece->sender;
  compare_with_rival(leg, *piece);
  const bool stranger = active(arrived) && leg.sender.value_or(sender) != sender;
  if (!stranger && !has_right_format(leg_index, *piece)) {
    ++counts_.malformed;
    // A step can look like one packet of another width. The next then bears this one out.
    if (leg.sender == sender && surveys_[leg_index].may_have_stepped()) leg.stray.hold(arrived, bytes, from);
    return Event::none;
  }
  if (flow_.locked_within && !keeps_plant_time(*piece, stranger)) return Event::none;

  if (running_) listen_for_echo(leg, *piece);
  if (running_) watch_for_step(leg, *piece);
  if (running_ && may_join(leg, *piece)) {
    join(leg, sender);
    locate(*piece, leg);
  }
  const bool own = running_ && leg.sender == sender;
  const bool confirms = confirms_stray(leg, *piece);
  if (own && !confirms && active(arrived) && leg.sequence.belies(piece->place)) {
    ++counts_.stray;
    return Event::none;
  }
  const bool fits = own && !is_step(*piece);
  if (fits && (!active(arrived) || (!confirms && !is_leap(*piece)))) return follow(leg, *piece);
  if (!active(arrived)) return start(leg, *piece) ? Event::started : Event::none;
  if (const auto event = confirms ? take_stray(leg, *piece) : std::nullopt) return *event;
  ++counts_.stray;
  leg.stray_of(sender).hold(arrived, bytes, from);
  return Event::none;
}

// Only the next packet shows how wide a packet of sound was, and by then it is in the buffer.
bool ForeignStream::has_right_format(std::size_t leg_index, const Piece& piece) {
  Survey& survey = surveys_[leg_index];
  const bool passes = survey.check(piece.arrived, piece.packet, troubles_);
  if (!running_ || legs_[leg_index].sender != piece.sender || is_outvoted(legs_[leg_index])) return passes;
  if (survey.last_width() == Survey::Width::wrong) {
    buffer_->drop_from(surveyed_to_);
    return false;
  }
  if (survey.last_width() == Survey::Width::right && piece.jump == 0 && is_plausible(piece))
    surveyed_to_ = std::max(surveyed_to_, piece.place.ticks);
  return passes;
}

std::optional<ForeignStream::Piece> ForeignStream::read(PlantTime arrived, const Leg& leg, Bytes bytes,
                                                        EdgePeer from) const {
  const std::optional<wire::RtpPacket> packet = wire::parse_rtp(bytes);
  if (!packet) return std::nullopt;
  Piece piece{arrived, *packet, {packet->header.ssrc, from}, is_second_field(flow_.format, packet->payload)};
  // Some senders set the marker on other packets than a picture's last.
  const Rows rows =
      flow_.format.essence == Essence::video ? rows_of(flow_.format, packet->payload) : Rows{0, true};
  piece.ends_field = packet->header.marker && rows.reach_end;
  piece.place.along = rows.along;
  piece.packet.header.timestamp -= leg.address.epoch_timestamp;
  locate(piece, leg);
  return piece;
}

void ForeignStream::locate(Piece& piece, const Leg& leg) const {
  const Format& format = flow_.format;
  const wire::RtpHeader& header = piece.packet.header;
  const std::int64_t ticks = unwrap(header.timestamp - leg.first_timestamp, RtpTicks{last_ticks_}).value;
  piece.place.sequence = header.sequence;
  piece.place.ticks = ticks;
  piece.place.marker = header.marker;
  if (framed()) {
    piece.place.next =
        frame_ticks(FrameNumber{frame_index(format, ticks - phase_ticks_) + 1}, format.rate).value +
        phase_ticks_;
    piece.place.open =
        format.essence == Essence::data || !piece.ends_field || (format.interlaced && !piece.second_field);
  } else {
    piece.place.next =
        ticks + static_cast<std::int64_t>(piece.packet.payload.size() / format.instant_bytes());
  }
  piece.jump = leg.sequence.jump(piece.place);
  piece.punctual_origin = piece.arrived - time_of(ticks);
  piece.earliness = leg.origin.value_or(arrival_origin_) - piece.punctual_origin;
  // Only its arrival shows that a packet of data is the next frame's.
  if (const std::int64_t back = ticks - piece.place.next;
      format.essence == Essence::data && !piece.second_field && leg.sequence.reopens_frame(piece.place) &&
      piece.earliness < time_of(back) / 2)
    piece.jump = back;
  piece.counted = leg.sequence.is_next(header.sequence);
  if (!piece.counted) count_across_gap(piece, leg);
}

// Of plant time's frame grid, or of the stream's own.
std::int64_t ForeignStream::off_grid(std::int64_t ticks) const {
  return ticks - frame_ticks(frame_of(RtpTicks{ticks}, flow_.format.rate), flow_.format.rate).value;
}

// A locked sender's declaration is checked as far as its packets allow.
bool ForeignStream::keeps_plant_time(Piece& piece, bool stranger) {
  const std::int64_t stamped = on_plant_time(piece.packet.header.timestamp, piece.arrived).value;
  const Nanos age = piece.arrived.time_since_epoch() - time_of(stamped);
  // A sender of whole frames has the second field as soon as the first.
  const Nanos earliness = -age - flow_.locked_within.value_or(0ns) - (piece.second_field ? frame() / 2 : 0ns);
  if (earliness > kImpossiblyEarly || age > flow_.input_buffer + kFarJump) {
    ++(age < 0ns ? counts_.early : counts_.late);
    if (!stranger) troubles_.note(piece.arrived, age < 0ns ? InputFault::early : InputFault::late, abs(age));
    return false;
  }
  // Senders round their timestamps by up to a tick, which is half a sample.
  piece.doubtful =
      earliness > kDoubtfullyEarly || (framed() && !piece.second_field && std::abs(off_grid(stamped)) > 1);
  return true;
}

// The old stream must have stopped on every leg, so a second sender takes nothing over.
bool ForeignStream::may_restart(const Leg& leg, const Piece& piece) const {
  return std::ranges::all_of(legs_, [&](const Leg& each) {
    const bool moved_on = &each == &leg ? each.sender == piece.sender
                                        : each.has_ssrc(piece.sender.ssrc) && !each.stray.bytes.empty();
    return moved_on || !each.sender || piece.arrived - each.heard > patience();
  });
}

void ForeignStream::forget_content() {
  buffer_->clear();
  last_ticks_ = surveyed_to_ = bridged_ = last_step_ = bridged_at_ = 0;
  excused_ = 0ns;
  withheld_.reset();
  trial_.reset();
  drifted_ = {};
  window_ = {};
  reported_ = {};
  read_by_ = {};
  has_stepped_ = false;
  for (Leg& each : legs_) each = {each.address};
}

bool ForeignStream::start(Leg& leg, Piece piece) {
  // The rest of a picture cannot play, and if it is paced would put the stream a frame later.
  const bool is_outside = piece.place.along >= 1;
  if (piece.place.along != 0 && !piece.second_field && !flow_.locked_within) {
    if (is_outside) ++counts_.malformed;
    return false;
  }
  if (piece.second_field || (&leg != legs_.data() && is_barred(piece))) {
    ++(is_outside ? counts_.malformed : counts_.stray);
    return false;
  }
  const wire::RtpHeader& header = piece.packet.header;
  const bool steps = leg.sender == piece.sender &&
                     (active(piece.arrived) || (running_ && piece.counted && is_plausible(piece)));
  const bool announced = last_heard_ && last_heard_->report.ssrc == header.ssrc &&
                         (!leg.has_ssrc(header.ssrc) || last_heard_->arrived > last_arrival_);
  // A locked picture counts from the plant's nearest frame, and any other from its own first.
  const std::int64_t stamped = on_plant_time(header.timestamp, piece.arrived).value;
  phase_ticks_ = flow_.locked_within && framed() ? off_grid(stamped) : 0;
  first_timestamp_ = header.timestamp - static_cast<std::uint32_t>(phase_ticks_);
  if (std::abs(phase_ticks_) <= 1) phase_ticks_ = 0;
  if (&leg == legs_.data()) lost_first_.reset();
  if (&leg != legs_.data() && legs_[0].sender && legs_[0].dead && !trial_) lost_first_ = legs_[0].sender;
  forget_content();
  join(leg, piece.sender);
  locate(piece, leg);
  started_ = disturbed_ = piece.arrived;
  doubted_until_ = std::min(doubted_until_, piece.arrived + flow_.lag + kTroubleLasts);  // if time went back
  arrival_origin_ = piece.punctual_origin;
  placement_.set_phase(time_of(phase_ticks_));
  locked_origin_ = stamped_origin();
  placement_.put(flow_.locked_within ? locked_origin_ - phase() : piece.arrived);
  running_ = take(leg, piece);
  if (!running_) return false;
  ++counts_.starts;
  if (steps) note_step(piece.arrived);
  troubles_.forget(InputFault::wrong_type);
  troubles_.forget(InputFault::unreadable);
  if (announced) take_report(last_heard_->arrived, leg, last_heard_->report);
  return true;
}

bool ForeignStream::take(Leg& leg, const Piece& piece) {
  if (is_shut_out(leg, piece)) {
    ++counts_.stray;
    account(leg, piece);
    return false;
  }
  if (piece.doubtful) doubted_until_ = piece.arrived + flow_.lag + kTroubleLasts;
  const Place& place = piece.place;
  const Nanos lateness = piece.punctual_origin - origin();
  const bool withheld = withheld_ && (framed() ? *withheld_ == place.ticks
                                               : *withheld_ >= place.ticks && *withheld_ < place.next);
  const bool early = lateness < -headroom();
  const Buffer::Stored stored =
      early || withheld ? Buffer::Stored::yes
                        : buffer_->store_from(&leg - legs_.data(), place.ticks - phase_ticks_, piece.packet);
  if (stored == Buffer::Stored::malformed) {
    ++counts_.malformed;
    if (!running_) troubles_.note(piece.arrived, InputFault::unreadable);
    leg.sequence.add(place);
    return false;
  }
  const bool late = lateness > flow_.input_buffer && !unplayed(piece.arrived);
  if (late && stored == Buffer::Stored::yes) {
    ++counts_.late;
    troubles_.note(piece.arrived, InputFault::late, lateness);
  }
  if (early) {
    ++counts_.early;
    troubles_.note(piece.arrived, InputFault::early, -lateness);
  }
  if (late && leg.sequence.is_next(place.sequence)) leg.failed = piece.arrived;
  account(leg, piece);
  if (stored == Buffer::Stored::repeated) {
    ++counts_.repeated;
    return false;
  }
  last_ticks_ = place.ticks;
  leg.used = last_arrival_ = piece.arrived;
  window_.any_packet = std::min(window_.any_packet, piece.punctual_origin);
  if (piece.ends_field && framed())
    window_.last_packet = std::min(window_.last_packet, piece.punctual_origin);
  return true;
}

}  // namespace fabric::edge
