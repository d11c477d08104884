// What a request is for, beyond switching the routes that it lists. All kinds travel as salvos do, so each
// has an id, survives a failover, and is on record with who asked.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace fabric {

enum class Verb : std::uint8_t { take, fire, undo, lock, unlock, save, erase, drain, undrain, replant };
inline constexpr Verb kLastVerb = Verb::replant;

// These name no frame, and their verdict is reached when the entry is applied.
constexpr bool is_edit(Verb verb) { return verb >= Verb::lock; }

struct Intent {
  Verb verb = Verb::take;
  std::string subject;  // a saved salvo's or a process's name, or the id to undo
  std::string note;     // a lock's reason, a saved salvo's description, or why a drain is refused
  bool override_locks = false;

  // That the saved salvo must have, or 0 if there must be none. For a drain, the one that it was judged at.
  std::optional<std::uint64_t> revision;

  std::string routes;  // to save: JSON with names, so that they outlast an edit of the plant file
  std::uint32_t count = 0;

  // To change the plant, `routes` holds the next catalog, `revision` the digest of the one before, `note` any
  // objection, and this the revision that it was judged at.
  std::uint64_t judged_at = 0;

  std::optional<std::int64_t> timecode;  // frames since midnight, in place of the request's frame

  // Stands for the request in telling a resend, where its routes or frame depend on when it is read.
  std::uint64_t fingerprint = 0;

  std::string refusal;  // the registry's own, of the whole request
};

// "ada" of "ada at 10.0.0.5 (operator)". A client that gave no name is known by the rest.
constexpr std::string_view user_of(std::string_view who) { return who.substr(0, who.rfind(" at ")); }

}  // namespace fabric
