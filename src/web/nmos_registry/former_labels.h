// Digests of the labels that have left or changed. A copy is cheap, and any thread may read it.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

namespace fabric::nmos {

class FormerLabels {
 public:
  bool contains(std::uint64_t key) const;
  std::size_t size() const { return size_; }
  std::vector<std::uint64_t> sorted() const;

  void insert(std::uint64_t key);
  void erase(std::uint64_t key);
  void erase_least();

 private:
  using Keys = std::vector<std::uint64_t>;  // sorted

  static std::size_t shelf_of(std::uint64_t key) { return key >> 56; }

  std::array<std::shared_ptr<const Keys>, 256> shelves_;  // null if empty
  std::size_t size_ = 0;
};

}  // namespace fabric::nmos
