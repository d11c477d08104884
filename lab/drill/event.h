// One line of an events file, understood.
#pragma once

#include <variant>

#include "host/faults/fault.h"
#include "lab/drill/drill.h"
#include "lab/harness/harness.h"

namespace fabric::lab {

// A request to the API.
struct Call {
  enum class Kind : std::uint8_t { salvo, resend, cancel, other, apply };

  Kind kind = Kind::other;
  std::string id;
  std::optional<ProcessId> via;  // asked directly, and no other; by default an operator asks, and resends
  web::Request request;          // for `other`
  boost::json::object body;      // of a salvo

  std::size_t drawn_routes = 0;  // of a salvo whose routes are drawn from the seed
  bool cold = false;
  std::optional<Nanos> scheduled_in;
  std::optional<std::string> body_from;  // the id of an earlier request, whose reply is this one's body
  std::optional<std::string> expect;     // an outcome, or an HTTP status
  int repeats = 0;                       // how often it is asked again, if it is answered 503
};

// What a list of destinations must say about some of them.
struct Expectation {
  std::optional<ProcessId> via;
  std::vector<std::string> destinations;  // empty: all
  boost::json::object fields;             // each a value, or a list of those allowed
};

struct ProcessChange {
  enum class Kind : std::uint8_t { kill, power_loss, restart, start, pause, resume, save_disk, hand_over };

  Kind kind = Kind::kill;
  std::vector<ProcessId> targets;
  std::optional<Nanos> duration;  // then it is started or resumed
  std::optional<DiskChange> disk;
  std::optional<Nanos> successor_life;  // it is killed then, unless it has taken over
};

struct Event {
  enum class Anchor : std::uint8_t { start, sent, acknowledged };

  Anchor anchor = Anchor::start;
  std::string anchor_id;  // of a salvo
  Nanos at{0};
  Nanos spread{0};                                                        // a seeded extra wait, up to this
  Nanos duration{0};                                                      // where it has one
  std::variant<Call, Expectation, ProcessChange, Fault, Weather> action;  // a fault starts at time zero
};

// `leader` is what `registry:leader` means just now. Throws std::invalid_argument with the line and cause.
Event parse_event(const Plant& plant, const EventLine& line, ProcessId leader);

}  // namespace fabric::lab
