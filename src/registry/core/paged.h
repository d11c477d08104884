// A table or queue whose snapshots are cheap, because they share its pages until one is written.
#pragma once

#include <array>
#include <cassert>
#include <memory>
#include <vector>

namespace fabric::registry {

// An element keeps its position when those before it are popped.
template <class T, std::size_t kPage = 32>
class Paged {
 public:
  std::size_t first() const { return first_; }
  std::size_t end() const { return end_; }
  std::size_t size() const { return end_ - first_; }

  const T& operator[](std::size_t at) const { return (*pages_[page_of(at)].items)[at % kPage]; }

  void set(std::size_t at, T value) {
    Page& page = pages_[page_of(at)];
    if (page.generation != generation_) page = {std::make_shared<Items>(*page.items), generation_};
    (*page.items)[at % kPage] = std::move(value);
  }

  void push_back(T value) {
    if (end_ % kPage == 0) pages_.push_back({std::make_shared<Items>(), generation_});
    set(end_++, std::move(value));
  }

  void pop_front() {
    if (++first_ % kPage == 0) pages_.erase(pages_.begin());
  }

  // A copy that any thread may read, and none may write.
  Paged freeze() {
    ++generation_;
    return *this;
  }

 private:
  using Items = std::array<T, kPage>;
  struct Page {
    std::shared_ptr<Items> items;
    std::uint64_t generation = 0;  // an older page may be shared
  };

  std::size_t page_of(std::size_t at) const {
    assert(at >= first_ && at < end_);
    return at / kPage - first_ / kPage;
  }

  std::vector<Page> pages_;
  std::size_t first_ = 0;
  std::size_t end_ = 0;
  std::uint64_t generation_ = 0;
};

}  // namespace fabric::registry
