// What is said on a node's socket. Each message is a word, and then any text.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/time/instant.h"

namespace fabric::launch::messages {

inline constexpr std::string_view kRestart = "restart";
inline constexpr std::string_view kSucceed = "succeed ";   // the relay's version, with its memory
inline constexpr std::string_view kSocket = "socket ";     // its name, with the socket
inline constexpr std::string_view kGuardian = "guardian";  // with a handle on that process
inline constexpr std::string_view kAnchor = "anchor ";     // of its true time
inline constexpr std::string_view kWelcome = "welcome ";   // when simulated drift began
inline constexpr std::string_view kWebPortFree = "web-port-free";
inline constexpr std::string_view kPassed = "passed ";    // the frame and the successor's process id
inline constexpr std::string_view kRefused = "refused ";  // the cause

inline constexpr std::string_view kTakeOverFlag = "--take-over";
inline constexpr std::size_t kLeastRelayBytes = 64 << 20;
inline constexpr Nanos kTimeToStart = 30s;  // for a successor to load the plant

inline std::string say(std::string_view word, const std::string& text) { return std::string(word) + text; }

inline std::optional<std::string> after(std::string_view word, const std::string& message) {
  return message.starts_with(word) ? std::optional(message.substr(word.size())) : std::nullopt;
}

inline std::filesystem::path doors(const std::filesystem::path& dir) { return dir / "nodes"; }

}  // namespace fabric::launch::messages
