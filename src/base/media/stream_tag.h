// A spare input is only a place, which carries one foreign stream after another. A tag says which. Packets
// bear the tag of the stream that they came from, and a route names the tag of the stream that it means.
#pragma once

#include <cstdint>
#include <vector>

namespace fabric {

using StreamTag = std::uint32_t;

// Of a flow that always means one thing, and of a route to a spare that has yet to be given a stream.
inline constexpr StreamTag kUntagged = 0;

// A route may name this, and no stream has it.
inline constexpr StreamTag kLostStream = 1;

constexpr bool is_other_stream(StreamTag named, StreamTag carried) {
  return carried != kUntagged && named != kUntagged && named != carried;
}

// The tag on each level of a route. It holds no memory if there is none, as in nearly every route.
class StreamTags {
 public:
  StreamTags() = default;
  template <class Iterator>
  StreamTags(Iterator first, Iterator end) : tags_(first, end) {
    trim();
  }

  StreamTag operator[](std::size_t level) const { return level < tags_.size() ? tags_[level] : kUntagged; }

  void set(std::size_t level, StreamTag tag) {
    if ((*this)[level] == tag) return;
    if (level >= tags_.size()) tags_.resize(level + 1, kUntagged);
    tags_[level] = tag;
    trim();
  }

  // As far as the last level that has a tag.
  bool empty() const { return tags_.empty(); }
  auto begin() const { return tags_.begin(); }
  auto end() const { return tags_.end(); }

  bool operator==(const StreamTags&) const = default;

 private:
  void trim() {
    while (!tags_.empty() && tags_.back() == kUntagged) tags_.pop_back();
  }

  std::vector<StreamTag> tags_;
};

}  // namespace fabric
