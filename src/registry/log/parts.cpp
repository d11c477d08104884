#include "registry/log/parts.h"

#include <utility>

#include "registry/log/seats.h"

namespace fabric::log {
namespace {

// Small enough that heartbeats pass between them.
constexpr std::size_t kPartBytes = 1U << 20U;

// Seats begin with one zero, and then a protobuf message. After these two comes a byte of flags.
constexpr std::string_view kPartMark{"\0\0", 2};
constexpr char kFirstPart = 1;
constexpr char kLastPart = 2;

}  // namespace

std::vector<std::string> cut_into_parts(std::string_view data) {
  std::vector<std::string> parts;
  for (std::size_t at = 0; at < data.size(); at += kPartBytes) {
    const int flags = (at == 0 ? kFirstPart : 0) | (at + kPartBytes >= data.size() ? kLastPart : 0);
    parts.emplace_back(kPartMark).append(1, static_cast<char>(flags)).append(data.substr(at, kPartBytes));
  }
  return parts;
}

std::optional<std::string_view> Parts::add(std::string_view entry) {
  const bool is_part = entry.size() > kPartMark.size() && entry.starts_with(kPartMark);
  const char flags = is_part ? entry[kPartMark.size()] : char{0};
  const bool follows = std::exchange(midway_, false) && is_part && (flags & kFirstPart) == 0;
  if (!follows && !gathered_.empty()) std::string().swap(gathered_);
  if (!follows && (flags & kFirstPart) == 0) return is_own(entry) ? std::nullopt : std::optional(entry);
  gathered_.append(entry.substr(kPartMark.size() + 1));
  midway_ = (flags & kLastPart) == 0;
  return midway_ ? std::nullopt : std::optional<std::string_view>(gathered_);
}

}  // namespace fabric::log
