#include "panels/swp08_replies.h"

#include <charconv>

#include "plant/text.h"

namespace fabric::panels::swp08 {
namespace {

using enum Command;

constexpr std::string_view kDeviceOwner = "SW-P-08 device ";
constexpr std::array<std::size_t, 5> kNameLengths{4, 8, 12, 16, 32};

// The protocol has no word for an unrouted level, so it gets the last number, which is past the sources.
Number shown_source(const Matrix& matrix, const Point& point) {
  const Number source =
      point.place.matrix == 0 ? matrix.source_on(point.destination, point.place.level) : kNone;
  if (source != kNone) return source;
  return matrix.sources().size() < kShortNumbers ? kShortNumbers - 1 : kMaxPanelNumbers;
}

struct Protect {
  enum Holder : Number { nobody = 0, the_router = 1, a_device = 3 } holder = nobody;
  Number device = 0;
};

Protect protect_at(const Matrix& matrix, const Point& point) {
  const pb::Lock* lock = point.place.matrix == 0 ? matrix.lock_on(point.destination) : nullptr;
  if (lock == nullptr) return {};
  const std::string_view owner = lock->owner();
  if (!owner.starts_with(kDeviceOwner)) return {Protect::the_router};
  std::uint16_t device = 0;
  std::from_chars(owner.data() + kDeviceOwner.size(), owner.data() + owner.size(), device);
  return {Protect::a_device, device};
}

// One word for each destination from `first` on.
std::string dump(const Matrix& matrix, Writer head, Place place, Number first, const auto& word_for) {
  const Number end = place.matrix == 0 ? matrix.destinations().size() : 0;
  const Number most = (head.place(place).room() - 3) / 2;
  std::string frames;
  for (; first < end; first += most) {
    const Number count = std::min(most, end - first);
    Writer message = head;
    message.byte(count).word(first);
    for (Number i = 0; i < count; ++i) message.word(word_for(Point{place, first + i}));
    frames += message.framed();
  }
  return frames;
}

std::string dump_protects(const Matrix& matrix, Reader& request) {
  const Place place = request.place();
  return dump(matrix, {protects, request.extended()}, place, request.at_end() ? 0 : request.word(),
              [&](const Point& point) {
                const Protect held = protect_at(matrix, point);
                return held.holder << 12U | held.device % kShortNumbers;
              });
}

std::string list_names(const Matrix& matrix, Reader& request, bool of_sources, bool only_one) {
  Writer head(of_sources ? source_names : destination_names, request.extended());
  const bool has_level = of_sources || !request.extended();
  const Place place = has_level ? request.place() : Place{request.byte()};
  const Number length_code = request.byte();
  const std::size_t length = kNameLengths.at(length_code);
  (has_level ? head.place(place) : head.byte(place.matrix)).byte(length_code);

  Number first = only_one ? request.word() : 0;
  Number end = place.matrix == 0 ? (of_sources ? matrix.sources() : matrix.destinations()).size() : 0;
  if (only_one) end = std::min(end, first + 1);
  const Number most = (head.room() - 3) / length;
  std::string frames;
  for (; first < end; first += most) {
    const Number count = std::min(most, end - first);
    Writer message = head;
    message.word(first).byte(count);
    for (Number number = first; number < first + count; ++number) {
      std::string name =
          in_ascii(of_sources ? matrix.source_label(number) : matrix.destination_label(number));
      name.resize(length, ' ');
      message.text(name);
    }
    frames += message.framed();
  }
  return frames;
}

std::string command_numbers(std::initializer_list<Command> short_only, std::initializer_list<Command> both) {
  std::string numbers;
  for (const Command command : short_only) numbers += static_cast<char>(command);
  for (const Command command : both)
    numbers += {static_cast<char>(command), static_cast<char>(static_cast<Number>(command) | kExtended)};
  std::ranges::sort(numbers, std::less<std::uint8_t>());
  return numbers;
}

// Some panels never send a command that this leaves out.
std::string list_commands() {
  const std::string sent =
      command_numbers({controller, names_changed, commands, gone},
                      {tally, connected, protect_tally, protect_made, protect_lifted, protects, tallies,
                       source_names, destination_names, staged, salvo_tally});
  const std::string taken = command_numbers(
      {ask_controller, ask_commands, go},
      {interrogate, Command::connect, ask_protect, protect, unprotect, ask_protects, ask_tallies,
       ask_source_names, ask_source_name, ask_destination_names, ask_destination_name, stage, ask_salvo});
  return Writer(commands, false).byte(sent.size()).byte(taken.size()).text(sent).text(taken).framed();
}

}  // namespace

std::string protect_owner(Number device, std::string_view address) {
  return fmt::format("{}{} of {}", kDeviceOwner, device, address);
}

std::string source_reply(const Matrix& matrix, Command command, Point point, bool extended) {
  point.value = shown_source(matrix, point);
  return Writer(command, extended || point.needs_extended()).point(point).framed();
}

std::string protect_reply(const Matrix& matrix, Command command, Point point, bool extended) {
  const Protect held = protect_at(matrix, point);
  point.value = held.device;
  return Writer(command, extended || point.needs_extended())
      .place(point.place)
      .byte(held.holder)
      .numbers(point)
      .framed();
}

std::optional<std::string> answer_query(const Matrix& matrix, Reader& request) {
  constexpr Number kActiveMaster = 2;  // any replica takes requests, and a panel sends none to an idle one
  const Command command = request.command();
  switch (command) {
    case interrogate:
      return source_reply(matrix, tally, request.point(false), request.extended());
    case ask_protect:
      return protect_reply(matrix, protect_tally, request.point(false), request.extended());
    case ask_tallies:
      return dump(matrix, {tallies, request.extended()}, request.place(), 0,
                  [&](const Point& point) { return shown_source(matrix, point); });
    case ask_protects:
      return dump_protects(matrix, request);
    case ask_source_names:
    case ask_source_name:
      return list_names(matrix, request, true, command == ask_source_name);
    case ask_destination_names:
    case ask_destination_name:
      return list_names(matrix, request, false, command == ask_destination_name);
    case ask_controller:
      return Writer(controller, false).byte(kActiveMaster).byte(0).framed();
    case ask_commands:
      return list_commands();
    default:
      return std::nullopt;
  }
}

std::string announce(const Matrix& matrix, const MatrixChanges& changes, bool extended) {
  constexpr Number kFirstMatrix = 1;
  constexpr Number kEveryKindOfName = 0x030F;
  std::string frames;
  if (changes.names)
    frames = Writer(names_changed, false).word(0).word(kFirstMatrix).word(0).word(kEveryKindOfName).framed();
  for (const Connect& cut : changes.cuts)
    frames += source_reply(matrix, connected, {{0, cut.level}, cut.destination}, extended);
  for (const Number destination : changes.locks) {
    const Command command = matrix.lock_on(destination) != nullptr ? protect_made : protect_lifted;
    for (const Number level : matrix.levels_of(destination))
      frames += protect_reply(matrix, command, {{0, level}, destination}, extended);
  }
  return frames;
}

}  // namespace fabric::panels::swp08
