#include "panels/swp08.h"

#include "panels/swp08_replies.h"

namespace fabric::panels {
namespace {

using swp08::Command;
using swp08::Point;
using swp08::Writer;

constexpr std::size_t kMostStaged = 65'536;  // as many as a panel can read back

enum class GoResult : std::uint8_t { set, cleared, nothing };

std::string go_reply(GoResult result, Number group) {
  return Writer(Command::gone, false).byte(static_cast<Number>(result)).byte(group).framed();
}

Connect connect_of(const Point& point) {
  if (point.place.matrix != 0) throw std::out_of_range("no such matrix");
  return {point.destination, point.place.level, point.value};
}

Point point_of(const Connect& connect) { return {{0, connect.level}, connect.destination, connect.source}; }

}  // namespace

std::size_t Swp08Session::read(Time now, std::string_view bytes) {
  using Found = swp08::Deframer::Found;
  std::size_t taken = 0;
  Found found = Found::nothing;
  while (found == Found::nothing && taken < bytes.size()) found = deframer_.add(bytes[taken++]);
  if (found == Found::message) {
    outbox.bytes += swp08::kAck;  // of the frame, whatever becomes of its request
    on_message(now, swp08::Reader(deframer_.message()));
  } else if (found == Found::damage) {
    outbox.bytes += swp08::kNak;
    ++counts_.malformed;
  } else if (found == Found::acknowledgement && first_answered_ && !std::exchange(has_acknowledged_, true)) {
    press_.expect_pace(now - *first_answered_);
  }
  return taken;
}

void Swp08Session::on_message(Time now, swp08::Reader request) try {
  extended_ = extended_ || request.extended();
  switch (request.command()) {
    case Command::connect: {
      const Connect connect = connect_of(request.point(true));
      return take(press_.add(now, connect, matrix_.levels_of(connect.destination)));
    }
    case Command::protect:
    case Command::unprotect:
      return protect(request.point(true), request.command() == Command::protect);
    case Command::stage:
      return stage(request);
    case Command::go:
      return go(request);
    case Command::ask_salvo:
      return read_back(request);
    default:
      break;
  }
  const std::optional<std::string> answer = swp08::answer_query(matrix_, request);
  if (!answer) throw std::out_of_range("no such command");
  outbox.bytes += *answer;
  if (!first_answered_ && !answer->empty()) first_answered_ = now;
} catch (const std::out_of_range&) {
  ++counts_.malformed;
}

void Swp08Session::tell(Bulletin& bulletin) {
  std::optional<std::string>& frames = extended_ ? bulletin.swp08_extended : bulletin.swp08;
  if (!frames) frames = swp08::announce(matrix_, bulletin.changes, extended_);
  outbox.bytes += *frames;
}

Time Swp08Session::on_quiet(Time now) {
  if (now >= press_.due()) take(press_.finish());
  return press_.due();
}

// A cut is told to every panel once its node reports it. This panel is also told where there will be none.
void Swp08Session::take(std::vector<Connect> connects, std::optional<Number> group) {
  if (connects.empty()) return;
  const auto plays = [this](const Connect& each) {
    return matrix_.source_on(each.destination, each.level) == each.source;
  };
  std::vector<bool> played(connects.size());
  std::transform(connects.begin(), connects.end(), played.begin(), plays);
  auto on_answer = [this, connects, plays, played, group](const Order::Accepted& accepted) {
    if (group) outbox.bytes += go_reply(accepted.empty() ? GoResult::nothing : GoResult::set, *group);
    for (std::size_t i = 0; i < connects.size(); ++i) {
      const Connect& each = connects[i];
      if (!accepted.contains(each.destination) || matrix_.routes_for({&each, 1}).empty()) {
        outbox.bytes += source_reply(matrix_, Command::tally, point_of(each), extended_);
      } else if (played[i] && plays(each)) {
        outbox.bytes += source_reply(matrix_, Command::connected, point_of(each), extended_);
      }
    }
  };
  outbox.orders.push_back({.connects = std::move(connects),
                           .who = "SW-P-08 panel " + address_,
                           .on_answer = std::move(on_answer)});
}

void Swp08Session::protect(const Point& point, bool on) {
  const Connect target = connect_of(point);
  take(press_.finish());  // or the lock would overtake it
  const bool was_locked = matrix_.lock_on(point.destination) != nullptr;
  outbox.orders.push_back({.intent = on ? Intent(ask::Lock{"protected from a panel"}) : ask::Unlock{},
                           .connects = {target},
                           .who = swp08::protect_owner(point.value, address_),
                           .on_answer = [=, this](const Order::Accepted& accepted) {
                             if (!accepted.empty() && was_locked != on) return;  // every panel is told
                             outbox.bytes +=
                                 protect_reply(matrix_, on ? Command::protect_made : Command::protect_lifted,
                                               point, extended_);
                           }});
}

void Swp08Session::stage(swp08::Reader& request) {
  const Connect connect = connect_of(request.point(true));
  const Number group = request.byte() & 127U;
  if (staged_ == kMostStaged) throw std::out_of_range("too many are staged");
  ++staged_;
  groups_[group].push_back(connect);
  outbox.bytes += Writer(Command::staged, request.extended()).point(point_of(connect)).byte(group).framed();
}

void Swp08Session::go(swp08::Reader& request) {
  const bool clears = request.byte() != 0;
  const Number group = request.byte() & 127U;
  std::vector<Connect> connects = std::exchange(groups_[group], {});
  staged_ -= connects.size();
  if (clears || connects.empty()) {
    outbox.bytes += go_reply(connects.empty() ? GoResult::nothing : GoResult::cleared, group);
    return;
  }
  take(press_.finish());
  take(std::move(connects), group);
}

void Swp08Session::read_back(swp08::Reader& request) {
  enum Validity : Number { more, last, none };
  const Number group = request.byte() & 127U;
  const Number index = request.extended() ? request.word() : request.byte();
  const std::vector<Connect>& connects = groups_[group];
  const Point point = index < connects.size() ? point_of(connects[index]) : Point{};
  Validity validity = index + 1 == connects.size() ? last : more;
  if (index >= connects.size()) validity = none;
  const bool extended = request.extended() || point.needs_extended();
  Writer reply(Command::salvo_tally, extended);
  reply.point(point).byte(group);
  outbox.bytes += (extended ? reply.word(index) : reply.byte(index)).byte(validity).framed();
}

}  // namespace fabric::panels
