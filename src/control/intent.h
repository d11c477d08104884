// What a request is for. All kinds travel as salvos do, so each has an id, survives a failover, and is on
// record with who asked.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

namespace fabric {
namespace ask {

// Switch the request's routes.
struct Take {};

// The same, with the routes of this revision of a saved salvo, or with none if its replica lacked that.
struct Fire {
  std::string name;
  std::uint64_t revision = 0;
  bool latest = false;  // the client named no revision
};

struct Undo {
  std::string salvo;  // its id; if empty, the sender's last
};

// Both act on the destinations of the request's routes.
struct Lock {
  std::string reason;
};
struct Unlock {};

struct Save {
  std::string name;
  std::string description;
  std::string routes;  // JSON with names, so that they outlast an edit of the plant file
  std::uint32_t count = 0;
  std::optional<std::uint64_t> revision;  // that it must have now, or 0 if there must be none

  // An edit gives no spare another stream, but for those that it has chosen `afresh`. They are known by
  // comparing it with the revision that it `edits`. With none, every spare means the stream that it has.
  std::optional<std::uint64_t> edits = 0;
  std::vector<std::string> afresh = {};  // the keys of their inputs
};

struct Erase {
  std::string name;
};

// What a replica found when it tried a change on the routes of a moment ago.
struct Judgement {
  std::uint64_t revision = 0;
  std::string objection;
};

struct Drain {
  std::string process;
  Judgement judged;
};

struct Undrain {
  std::string process;
};

struct NewEdition {
  std::string summary;
  std::string catalog;        // what changes in it; empty if nothing is to change
  std::uint64_t running = 0;  // the digest of the one before
  Judgement judged;
};

// An operator has seen that the last take failed, at each destination of the request's routes.
struct Acknowledge {};

// Adds a user, or changes one.
struct Enrol {
  std::string name;
  std::string changes;  // a pb::User
};

struct Revoke {
  std::string name;
};

// Makes a booking of the request's routes, or changes one.
struct Book {
  std::string name;
  std::string changes;  // a pb::Booking, with only the terms that were given
  bool is_new = false;  // it is refused if a booking of that name has yet to end
};

struct Unbook {
  std::string name;
};

}  // namespace ask

using Intent = std::variant<ask::Take, ask::Fire, ask::Undo, ask::Lock, ask::Unlock, ask::Save, ask::Erase,
                            ask::Drain, ask::Undrain, ask::NewEdition, ask::Acknowledge, ask::Enrol,
                            ask::Revoke, ask::Book, ask::Unbook>;

// An intent's kind, in the same order. These numbers are stored.
enum class Verb : std::uint8_t {
  take,
  fire,
  undo,
  lock,
  unlock,
  save,
  erase,
  drain,
  undrain,
  new_edition,
  acknowledge,
  enrol,
  revoke,
  book,
  unbook
};
inline constexpr Verb kLastVerb = Verb::unbook;
static_assert(std::variant_size_v<Intent> == static_cast<std::size_t>(kLastVerb) + 1);

constexpr Verb verb_of(const Intent& intent) { return static_cast<Verb>(intent.index()); }

// These name no frame, and their verdict is reached when the entry is applied.
constexpr bool is_edit(Verb verb) { return verb >= Verb::lock; }

constexpr bool is_of_a_booking(Verb verb) { return verb == Verb::book || verb == Verb::unbook; }

// A new verb starts closed.
constexpr bool is_for_admins(Verb verb) {
  return verb > Verb::erase && verb != Verb::acknowledge && !is_of_a_booking(verb);
}

// What the record says that it concerned: a saved salvo or booking, a process, a user, the salvo undone, or a
// change's summary.
std::string_view subject_of(const Intent& intent);

// Null unless it is a drain or a change to the plant.
const ask::Judgement* judgement_of(const Intent& intent);

// The same change, refused.
Intent with_objection(Intent change, std::string objection);

// For std::visit.
template <class... Case>
struct Cases : Case... {
  using Case::operator()...;
};
template <class... Case>
Cases(Case...) -> Cases<Case...>;  // Clang 14 cannot deduce it

// "ada" of "ada at 10.0.0.5 (operator)". A client that gave no name is known by the rest.
constexpr std::string_view user_of(std::string_view who) { return who.substr(0, who.rfind(" at ")); }

}  // namespace fabric
