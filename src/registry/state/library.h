// The saved salvos. The state holds it as an immutable value, so any thread may read a copy of the pointer.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "registry/state/stored.pb.h"

namespace fabric::registry {

inline constexpr std::size_t kMaxSavedSalvos = 1'000;
inline constexpr std::size_t kMaxSavedBytes = 7U << 20U;     // so that it fits in one entry of the log
inline constexpr std::size_t kMaxLibraryBytes = 28U << 20U;  // so that a backup can still be restored

struct LibraryRoom {
  std::size_t each = kMaxSavedBytes;
  std::size_t all = kMaxLibraryBytes;
};

// A stored save that these refused must stay refused when the log is read again.
inline constexpr LibraryRoom kFormerLibraryRoom{1U << 20U, 8U << 20U};

class Library {
 public:
  using Salvos = std::map<std::string, std::shared_ptr<const pb::Saved>, std::less<>>;

  const Salvos& salvos() const { return salvos_; }
  const pb::Saved* find(std::string_view name) const;

  // Adds or replaces it. Returns the limit that this would pass, and then changes nothing.
  std::string put(pb::Saved saved, LibraryRoom room = {});
  void erase(const std::string& name);

  // Why the salvo of that name is not at `revision`, or nothing. With no revision, any will do.
  std::string check(const std::string& name, std::optional<std::uint64_t> revision) const;

 private:
  Salvos salvos_;
  std::size_t bytes_ = 0;
};

}  // namespace fabric::registry
