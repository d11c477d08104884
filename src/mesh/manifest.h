// A list that one end of a tie line keeps, and the other holds a copy of. It only grows, and its items change
// in place. Each end says what it holds by a digest, so nothing is acknowledged and any loss is made good.
#pragma once

#include <set>
#include <vector>

#include "base/time/instant.h"
#include "base/wire/trunk.pb.h"

namespace fabric {

struct ManifestItem {
  std::uint64_t key = 0;  // the same at both ends; zero once it has been withdrawn
  std::uint32_t id = 0;   // at the end that keeps the list
  bool out = false;       // a link that carries nothing, or a flow that is absent

  bool operator==(const ManifestItem&) const = default;
};

class Manifest {
 public:
  const std::vector<ManifestItem>& items() const { return items_; }
  void set(std::size_t place, ManifestItem item);  // at the end, it is added

  void retell();  // all of it
  void hear_held(LocalTime now, std::uint64_t digest);

  // Moves what the other end has yet to be told into `part`, as far as there is room. False if nothing is.
  bool tell(wire::ManifestPart& part, std::size_t bytes);

 private:
  std::vector<ManifestItem> items_;
  std::uint64_t digest_ = 0;
  std::set<std::uint32_t> untold_;
  std::optional<LocalTime> differs_since_;
};

class ManifestCopy {
 public:
  // Returns whether anything changed.
  bool hear(std::size_t size, const wire::ManifestPart& part);

  // It has had every item. That stays so while later ones are on their way.
  bool is_whole() const { return whole_; }
  std::uint64_t digest() const { return digest_; }
  const std::vector<std::optional<ManifestItem>>& items() const { return items_; }

 private:
  std::vector<std::optional<ManifestItem>> items_;
  std::size_t held_ = 0;
  std::uint64_t digest_ = 0;
  bool whole_ = false;
};

}  // namespace fabric
