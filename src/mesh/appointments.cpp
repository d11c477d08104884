#include "mesh/appointments.h"

namespace fabric {
namespace {

// What comes late goes on no more often than this, or lateness would feed on itself.
constexpr Nanos kOverduePause = 250us;

}  // namespace

void Appointments::Booking::move_to(FrameNumber next) {
  frame = next;
  closes = frame_start(frame + 1, {terms.rate_num, terms.rate_den}) + terms.closes;
}

void Appointments::Booking::start_after(PlantTime time) {
  move_to(frame_at(time - terms.closes, {terms.rate_num, terms.rate_den}));
}

void Appointments::book(const Terms& terms, PlantTime time) {
  const auto found = std::ranges::lower_bound(booked_, terms, {}, &Booking::terms);
  if (found != booked_.end() && found->terms == terms) {
    found->age = 0;
    return;
  }
  Booking& booking = *booked_.insert(found, {terms});
  booking.start_after(time);
  next_ = std::min(next_, booking.closes);
}

void Appointments::age() {
  for (Booking& booking : booked_) ++booking.age;
  std::erase_if(booked_, [](const Booking& booking) { return booking.age > 1; });
}

void Appointments::pass_between(PortId from, PortId to, PlantTime start, PlantTime end) {
  next_ = std::min(next_, start);
  for (Passage& known : passages_) {
    if (known.from != from || known.to != to || start > known.end || end < known.start) continue;
    known.start = std::min(known.start, start);
    known.end = std::max(known.end, end);
    return;
  }
  passages_.push_back({from, to, start, end, upstream_[from].owings});
}

void Appointments::on_cue(PlantTime time, PortId port, wire::Cue cue) {
  Upstream& upstream = upstream_[port];
  alerted_ = alerted_ || cue.owing;
  const std::int64_t near = cue_units(time);
  upstream = {near + static_cast<std::int16_t>(cue.owed_from - near), cue.more ? time : PlantTime{},
              upstream.owings + (cue.owing ? 1 : 0), cue.owing};
}

// Nothing is awaited from a neighbour that is silent, or so late that the slots have caught up.
bool Appointments::has_come(const Booking& booking, PlantTime time) const {
  const Upstream& upstream = upstream_[booking.terms.from];
  return upstream.owed_from > cue_units(booking.closes - booking.terms.lead) ||
         (time >= booking.closes &&
          (time >= booking.closes + slot_ || abs(time - upstream.cued_at) > 8 * slot_));
}

void Appointments::poll(PlantTime time, PlantTime anyway, bool all, Slots& slots) {
  if (time < planned_at_ - slot_) {  // the clock has gone back
    for (Booking& booking : booked_) booking.start_after(time);
    passages_.clear();
    rests_until_ = next_ = {};
  }
  if (!std::exchange(alerted_, false) && !all && !listens_ && next_ >= anyway) return;
  PortMask due = follow_passages(time);
  slots.answer(due);
  due |= find_due(time, anyway);
  slots.hurry(due);
  keep(time, all ? ~PortMask{0} : due, slots);
  plan(time);
}

PortMask Appointments::find_due(PlantTime time, PlantTime anyway) {
  awaited_.fill(PlantTime::max());
  PlantTime next_wake = anyway;
  for (const Booking& booking : booked_) {
    if (has_come(booking, time)) continue;
    awaited_[booking.terms.to] = std::min(awaited_[booking.terms.to], booking.closes);
    if (booking.closes > time) next_wake = std::min(next_wake, booking.closes);
  }
  PortMask due = 0;
  for (Booking& booking : booked_) {
    if (booking.closes >= next_wake) continue;
    const Upstream& upstream = upstream_[booking.terms.from];
    // A neighbour that owes other media cannot say whether this has come.
    const bool may_have_come =
        upstream.owing && std::exchange(booking.passed_on, upstream.owings) != upstream.owings;
    if (may_have_come || has_come(booking, time)) due |= port_bit(booking.terms.to);
  }
  return due;
}

// Until now the neighbour's cues did not speak for the new stream, so what they settled is opened again.
PortMask Appointments::follow_passages(PlantTime time) {
  constexpr Nanos kJustClosed = 1500us;
  PortMask due = 0;
  for (Passage& passage : passages_) {
    const std::uint32_t owings = upstream_[passage.from].owings;
    if (std::exchange(passage.passed_on, owings) == owings) continue;
    due |= port_bit(passage.to);
    const Terms first{passage.to, passage.from};
    for (auto booking = std::ranges::lower_bound(booked_, first, {}, &Booking::terms);
         booking != booked_.end() && booking->terms.to == first.to && booking->terms.from == first.from;
         ++booking) {
      if (booking->closes > time - kJustClosed) booking->start_after(time - kJustClosed);
    }
  }
  std::erase_if(passages_, [time](const Passage& passage) { return passage.end <= time; });
  return due;
}

// A cue can speak only for appointments that are kept in order. One that is behind another's is left for that
// one's send, unless that is overdue.
void Appointments::keep(PlantTime time, PortMask ports, Slots& slots) {
  for (auto booking = booked_.begin(); booking != booked_.end();) {
    const PortId port = booking->terms.to;
    const bool sends = (ports & port_bit(port)) != 0;
    const PlantTime awaited = awaited_[port];
    PlantTime owed_from = PlantTime::max();
    for (; booking != booked_.end() && booking->terms.to == port; ++booking) {
      if (!sends) continue;
      if (has_come(*booking, time) && (booking->closes < awaited || awaited <= time)) {
        booking->closes + slot_ <= time ? booking->start_after(time) : booking->move_to(booking->frame + 1);
      }
      owed_from = std::min(owed_from, booking->closes);
    }
    if (sends) slots.owe(port, owed_from);
  }
  if (listens_ && ports != 0) rests_until_ = time + kOverduePause;
}

void Appointments::plan(PlantTime time) {
  planned_at_ = time;
  next_ = PlantTime::max();
  bool awaits = false;
  const auto note = [&](PlantTime start, PlantTime end) {
    awaits = awaits || start <= time;
    next_ = std::min(next_, start <= time ? end : start);
  };
  for (const Booking& booking : booked_) note(booking.closes, booking.closes + slot_);
  overdue_ += awaits ? 1 : 0;
  for (const Passage& passage : passages_) note(passage.start, passage.end);
  listens_ = awaits && time >= rests_until_;
  if (awaits && !listens_) next_ = std::min(next_, rests_until_);
}

}  // namespace fabric
