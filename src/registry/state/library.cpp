#include "registry/state/library.h"

#include <fmt/format.h>

namespace fabric::registry {

const pb::Saved* Library::find(std::string_view name) const {
  const auto found = salvos_.find(name);
  return found == salvos_.end() ? nullptr : found->second.get();
}

std::string Library::put(pb::Saved saved, LibraryRoom room) {
  const pb::Saved* old = find(saved.name());
  const std::size_t bytes = bytes_ + saved.routes().size() - (old != nullptr ? old->routes().size() : 0);
  if (saved.routes().size() > room.each) {
    return fmt::format("a saved salvo's routes must fit in {} bytes of JSON", room.each);
  }
  if (bytes > room.all || (old == nullptr && salvos_.size() == kMaxSavedSalvos)) {
    return fmt::format("there is room for {} saved salvos and {} bytes of routes; delete some",
                       kMaxSavedSalvos, room.all);
  }
  bytes_ = bytes;
  auto& place = salvos_[saved.name()];
  place = std::make_shared<const pb::Saved>(std::move(saved));
  return {};
}

void Library::erase(const std::string& name) {
  if (const pb::Saved* old = find(name)) bytes_ -= old->routes().size();
  salvos_.erase(name);
}

std::string Library::check(const std::string& name, std::optional<std::uint64_t> revision) const {
  const pb::Saved* saved = find(name);
  if (saved == nullptr) return revision == 0U ? "" : fmt::format("no salvo is saved as \"{}\"", name);
  if (!revision || revision == saved->revision()) return {};
  if (revision == 0U) return fmt::format("{} has already saved a salvo as \"{}\"", saved->who(), name);
  return fmt::format("\"{}\" was saved by {} since you read it, and is at revision {}", name, saved->who(),
                     saved->revision());
}

}  // namespace fabric::registry
