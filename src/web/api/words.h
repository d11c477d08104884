// How the API spells each enumeration. The tables follow the enumerators' order.
#pragma once

#include <fmt/core.h>

#include "control/salvo.h"
#include "registry/evidence/status.h"

namespace fabric::api {

inline constexpr std::string_view kRoleWords[] = {"registry", "router", "node"};
inline constexpr std::string_view kLivenessWords[] = {"live",       "pending",  "marked", "stale",   "idle",
                                                      "unverified", "degraded", "failed", "fallback"};
inline constexpr std::string_view kAlignmentWords[] = {"none", "proven", "assumed", "bounded", "unaligned"};
inline constexpr std::string_view kProtectionWords[] = {"none", "single", "both"};
inline constexpr std::string_view kPresenceWords[] = {"present", "absent", "unknown"};
inline constexpr std::string_view kOutcomeWords[] = {"accepted", "rejected", "unknown", "not_found"};
inline constexpr std::string_view kRefusalWords[] = {"none", "invalid", "id_reused", "too_late",
                                                     "unavailable"};
inline constexpr std::string_view kVerbWords[] = {"take",        "fire",   "undo",   "lock",    "unlock",
                                                  "save",        "delete", "drain",  "undrain", "apply",
                                                  "acknowledge", "enrol",  "revoke", "book",    "unbook"};
inline constexpr std::string_view kProgressWords[] = {"waiting",  "cut",       "missed",   "unconfirmed",
                                                      "rejected", "cancelled", "failed",   "done",
                                                      "relayed",  "replaced",  "reverted", "resumed"};
inline constexpr std::string_view kLampWords[] = {"off", "red", "green", "amber"};
inline constexpr std::string_view kDrainWords[] = {"none", "draining", "drained"};

constexpr std::string_view word(Drain value) { return kDrainWords[static_cast<int>(value)]; }
constexpr std::string_view word(LampColour value) { return kLampWords[static_cast<int>(value)]; }
constexpr std::string_view word(Verb value) { return kVerbWords[static_cast<int>(value)]; }
constexpr std::string_view word(Progress value) { return kProgressWords[static_cast<int>(value)]; }
constexpr std::string_view word(Role value) { return kRoleWords[static_cast<int>(value)]; }
constexpr std::string_view word(Liveness value) { return kLivenessWords[static_cast<int>(value)]; }
constexpr std::string_view word(Alignment value) { return kAlignmentWords[static_cast<int>(value)]; }
constexpr std::string_view word(Protection value) { return kProtectionWords[static_cast<int>(value)]; }
constexpr std::string_view word(Presence value) { return kPresenceWords[static_cast<int>(value)]; }
constexpr std::string_view word(Outcome value) { return kOutcomeWords[static_cast<int>(value)]; }
constexpr std::string_view word(TakeState value) {
  if (is_called_off(value)) return "cancelled";
  return value == TakeState::rejected ? "rejected" : value == TakeState::failed ? "failed" : "accepted";
}
constexpr std::string_view word(Refusal value) { return kRefusalWords[static_cast<int>(value)]; }

// SECONDS:NANOSECONDS, as NMOS writes a time. A count of nanoseconds would not survive JavaScript.
inline std::string time_text(PlantTime time) {
  return fmt::format("{}:{}", epoch_ns(time) / kNanosPerSecond, epoch_ns(time) % kNanosPerSecond);
}

}  // namespace fabric::api
