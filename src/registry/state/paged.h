// A table or queue whose snapshots are cheap, because they share its pages until one is written.
#pragma once

#include <array>
#include <cassert>
#include <memory>
#include <utility>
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

  void set(std::size_t at, T value) { writable(at) = std::move(value); }

  // For shared pointers to objects that were not made const. The object is copied only if it has other
  // readers.
  auto& edit(std::size_t at) {
    using Object = std::remove_const_t<typename T::element_type>;
    T& pointer = writable(at);
    if (is_shared(pointer)) pointer = std::make_shared<Object>(*pointer);
    return const_cast<Object&>(*pointer);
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

  // Taking a copy orders this thread after any that has just let go, which reading the count alone would not.
  template <class Object>
  static bool is_shared(const std::shared_ptr<Object>& pointer) {
    return std::shared_ptr<Object>(pointer).use_count() > 2;
  }

  T& writable(std::size_t at) {
    Page& page = pages_[page_of(at)];
    if (std::exchange(page.generation, generation_) != generation_ && is_shared(page.items))
      page.items = std::make_shared<Items>(*page.items);
    return (*page.items)[at % kPage];
  }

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
