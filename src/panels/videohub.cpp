#include "panels/videohub.h"

#include <fmt/format.h>

#include <numeric>

#include "control/digest.h"
#include "plant/text.h"
#include "plant/units.h"

namespace fabric::panels {
namespace {

constexpr std::string_view kPreamble = "PROTOCOL PREAMBLE:";
constexpr std::string_view kDevice = "VIDEOHUB DEVICE:";
constexpr std::string_view kInputLabels = "INPUT LABELS:";
constexpr std::string_view kOutputLabels = "OUTPUT LABELS:";
constexpr std::string_view kLocks = "VIDEO OUTPUT LOCKS:";
constexpr std::string_view kRouting = "VIDEO OUTPUT ROUTING:";

constexpr std::size_t kLongestBlock = 1U << 20U;  // holds a route for every number

std::vector<Number> all_of(const registry::Numbers& table) {
  std::vector<Number> numbers(table.size());
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

std::string block_of(std::string_view heading, std::span<const Number> numbers, const auto& value_of) {
  if (numbers.empty()) return {};
  std::string block = fmt::format("{}\n", heading);
  for (const Number number : numbers)
    fmt::format_to(std::back_inserter(block), "{} {}\n", number, value_of(number));
  return block + '\n';
}

std::string routing_block(const Matrix& matrix, std::span<const Number> destinations) {
  return block_of(kRouting, destinations, [&](Number destination) {
    const Number source = matrix.main_source(destination);
    return source == kNone ? -1 : static_cast<int>(source);
  });
}

Number read_number(std::string_view text, const registry::Numbers& table) {
  const Number number = parse_whole(text);
  if (table.id_of(number) == kNone) throw std::invalid_argument("nothing has that number");
  return number;
}

std::pair<std::string_view, std::string_view> two_words(std::string_view line) {
  const std::size_t space = std::min(line.find(' '), line.size());
  return {line.substr(0, space), trim(line.substr(space))};
}

}  // namespace

VideohubSession::VideohubSession(const Matrix& matrix, Counts& counts, const std::string& address)
    : matrix_(matrix), counts_(counts), who_("Videohub panel " + address) {
  outbox.bytes = whole_block(kPreamble).value_or("") + tables() + "END PRELUDE:\n\n";
}

std::size_t VideohubSession::read(Time /*now*/, std::string_view bytes) {
  std::size_t taken = 0;
  while (taken < bytes.size() && !block_.ends_with("\n\n")) {
    const char next = bytes[taken++];
    if (next != '\r' && (next != '\n' || !block_.empty())) block_ += next;
  }
  if (block_.size() > kLongestBlock) outbox.hang_up = true;
  if (!block_.ends_with("\n\n")) return taken;

  const std::string block = std::exchange(block_, {});
  const std::vector<std::string_view> lines =
      split(std::string_view(block).substr(0, block.size() - 2), '\n');
  std::optional<std::string> reply;
  try {
    reply = answer(lines.front(), std::span(lines).subspan(1));
  } catch (const std::invalid_argument&) {
    reply.reset();
  }
  if (!reply) ++counts_.malformed;
  outbox.bytes += reply ? "ACK\n\n" + *reply : "NAK\n\n";
  return taken;
}

// Labels are the plant file's, so no panel can change them.
std::optional<std::string> VideohubSession::answer(std::string_view heading, Lines lines) {
  if (lines.empty()) return heading == "PING:" ? "" : whole_block(heading);
  if (heading != kRouting && heading != kLocks) return std::nullopt;
  if (heading == kRouting) return route(lines);
  lock(lines);
  return "";
}

std::optional<std::string> VideohubSession::whole_block(std::string_view heading) const {
  if (heading == kPreamble) return fmt::format("{}\nVersion: 2.8\n\n", heading);
  if (heading == kDevice) {
    return fmt::format(
        "{}\nDevice present: true\nModel name: fabric\nFriendly name: {}\nUnique ID: {:012X}\nVideo inputs: "
        "{}\n"
        "Video processing units: 0\nVideo outputs: {}\nVideo monitoring outputs: 0\nSerial ports: 0\n\n",
        heading, in_ascii(matrix_.plant().name), digest(matrix_.plant().name) >> 16U,
        matrix_.sources().size(), matrix_.destinations().size());
  }
  if (heading == kInputLabels)
    return block_of(heading, all_of(matrix_.sources()), std::bind_front(&Matrix::source_label, &matrix_));
  if (heading == kOutputLabels)
    return block_of(heading, all_of(matrix_.destinations()),
                    std::bind_front(&Matrix::destination_label, &matrix_));
  if (heading == kLocks) return locks_block(all_of(matrix_.destinations()));
  if (heading == kRouting) return routing_block(matrix_, all_of(matrix_.destinations()));
  return std::nullopt;
}

std::string VideohubSession::tables() const {
  std::string blocks;
  for (const std::string_view heading : {kDevice, kInputLabels, kOutputLabels, kLocks, kRouting})
    blocks += whole_block(heading).value_or("");
  return blocks;
}

std::string VideohubSession::locks_block(std::span<const Number> destinations) const {
  return block_of(kLocks, destinations, [&](Number destination) {
    const pb::Lock* lock = matrix_.lock_on(destination);
    if (lock == nullptr) return 'U';
    return lock->owner() == who_ ? 'O' : 'L';
  });
}

// A block is one salvo. Its cuts are told to every panel, and this one is also told where there will be none.
std::string VideohubSession::route(Lines lines) {
  Order order{.who = who_};
  std::vector<Number> asked;
  std::set<Number> changing;
  for (const std::string_view line : lines) {
    const auto [output, input] = two_words(line);
    if (input == "-1") {  // as a saved table has it, for an output that was unrouted. It is left as it is
      asked.push_back(read_number(output, matrix_.destinations()));
      continue;
    }
    const Connect connect{read_number(output, matrix_.destinations()), kEveryLevel,
                          read_number(input, matrix_.sources())};
    order.connects.push_back(connect);
    asked.push_back(connect.destination);
    const std::vector<RouteRequest> routes = matrix_.routes_for({&connect, 1});
    const bool is_shown = !routes.empty() && routes.front().flows[0] != kKeepFlow;
    if (is_shown && matrix_.main_source(connect.destination) != connect.source)
      changing.insert(connect.destination);
  }
  if (order.connects.empty()) {
    return routing_block(matrix_, asked);
  }
  order.on_answer = [this, asked, changing](const Order::Accepted& accepted) mutable {
    std::erase_if(asked, [&](Number each) { return accepted.contains(each) && changing.contains(each); });
    outbox.bytes += routing_block(matrix_, asked);
  };
  outbox.orders.push_back(std::move(order));
  return "";
}

// O locks, U unlocks the panel's own, and F unlocks anyone's.
void VideohubSession::lock(Lines lines) {
  std::map<Number, std::string_view> states;
  for (const std::string_view line : lines) {
    const auto [output, state] = two_words(line);
    if (state != "O" && state != "U" && state != "F") throw std::invalid_argument("no such state");
    states[read_number(output, matrix_.destinations())] = state;
  }
  for (const std::string_view state : {"F", "U", "O"}) {
    const bool locks = state == "O";
    Order order{.intent = locks ? Intent(ask::Lock{"locked from a panel"}) : ask::Unlock{},
                .who = who_,
                .override_locks = state == "F"};
    std::vector<Number> asked;
    std::set<Number> changing;
    for (const auto& [destination, wanted] : states) {
      if (wanted != state) continue;
      order.connects.push_back({destination});
      asked.push_back(destination);
      if ((matrix_.lock_on(destination) != nullptr) != locks) changing.insert(destination);
    }
    order.on_answer = [this, asked, changing](const Order::Accepted& accepted) mutable {
      std::erase_if(asked, [&](Number each) { return accepted.contains(each) && changing.contains(each); });
      outbox.bytes += locks_block(asked);
    };
    if (!asked.empty()) outbox.orders.push_back(std::move(order));
  }
}

void VideohubSession::tell(Bulletin& bulletin) {
  if (bulletin.changes.names) {
    outbox.bytes += tables();
    return;
  }
  if (!bulletin.videohub) {
    std::vector<Number> destinations;
    for (const Connect& cut : bulletin.changes.cuts) {
      if (cut.level == matrix_.levels_of(cut.destination).front()) destinations.push_back(cut.destination);
    }
    bulletin.videohub = routing_block(matrix_, destinations);
  }
  outbox.bytes.append(*bulletin.videohub).append(locks_block(bulletin.changes.locks));
}

}  // namespace fabric::panels
