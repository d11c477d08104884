#include "lab/judge/holds.h"

#include <fmt/format.h>

#include "lab/judge/ledger.h"
#include "lab/judge/reading.h"

namespace fabric::lab {
namespace {

using namespace reading;

Hold::Answer answer_of(const Exchange& exchange, const boost::json::value& reply) {
  if (is_refusal(exchange, reply)) return Hold::Answer::refused;
  return field(reply, "outcome") == "accepted" ? Hold::Answer::done : Hold::Answer::unknown;
}

// An answer that lists it comes from the log, though it may still wait for a node.
Hold::Answer answer_for(const boost::json::value& destination, const Exchange& exchange,
                        const boost::json::value& reply) {
  const Hold::Answer whole = answer_of(exchange, reply);
  for (const boost::json::value& route : items(field(reply, "routes"))) {
    if (whole == Hold::Answer::refused || field(route, "destination") != destination) continue;
    return field(route, "state") == "rejected" ? Hold::Answer::refused : Hold::Answer::done;
  }
  return whole;
}

}  // namespace

void Hold::record(std::string_view id, bool on, const Exchange& exchange, Answer answer) {
  auto change = std::ranges::find(changes_, id, &Change::id);
  if (change == changes_.end() || id.empty()) change = changes_.insert(changes_.end(), {std::string(id), on});
  change->sent = std::min(change->sent, exchange.due);
  change->refused &= answer == Answer::refused;
  if (answer == Answer::done) change->done = std::min(change->done, exchange.answered);
}

bool Hold::surely_on(Window window) const {
  return std::ranges::any_of(changes_, [&](const Change& on) {
    return on.on && on.done <= window.from && std::ranges::none_of(changes_, [&](const Change& off) {
             return !off.on && !off.refused && off.sent <= window.until && off.done >= on.sent;
           });
  });
}

bool Hold::may_be_on(Window window) const {
  return std::ranges::any_of(changes_, [&](const Change& on) {
    return on.on && !on.refused && on.sent <= window.until &&
           std::ranges::none_of(changes_, [&](const Change& off) {
             return !off.on && off.sent > on.done && off.done < window.from;
           });
  });
}

bool Hold::may_be_changing(Window window) const {
  return std::ranges::any_of(changes_, [&](const Change& change) {
    return change.sent <= window.until && change.done >= window.from;
  });
}

std::vector<DestinationId> Holds::record(const Exchange& exchange, const boost::json::value& reply) {
  const boost::json::value request = parse_or_null(exchange.body);
  const std::string_view id = text(field(request, "id"));
  std::vector<DestinationId> locked;
  if (field(request, "dry_run") == true) return locked;
  const bool locks = exchange.target == "/api/v1/locks";
  if (locks || exchange.target == "/api/v1/unlock") {
    for (const boost::json::value& name : items(field(request, "destinations"))) {
      const auto destination = id_of(plant_.destination_ids, name);
      if (!destination) continue;
      const Hold::Answer answer = answer_for(name, exchange, reply);
      locks_[*destination].record(id, locks, exchange, answer);
      if (locks && answer != Hold::Answer::refused) locked.push_back(*destination);
    }
  }
  if (!exchange.target.ends_with("drain")) return locked;
  const bool drains = exchange.target.ends_with("/drain");
  for (const auto& [name, process] : plant_.process_ids) {
    if (exchange.target == fmt::format("/api/v1/nodes/{}/{}", name, drains ? "drain" : "undrain"))
      drains_[process].record(id, drains, exchange, answer_of(exchange, reply));
  }
  return locked;
}

bool Holds::any_drain(Window window) const {
  return std::ranges::any_of(drains_, [&](const auto& entry) { return entry.second.may_be_on(window); });
}

}  // namespace fabric::lab
