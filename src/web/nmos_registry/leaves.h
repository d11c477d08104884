// A resource as filters see it, so that no query has to parse one.
#pragma once

#include <bitset>
#include <boost/json/value.hpp>
#include <string>
#include <vector>

namespace fabric::nmos {

using PathKey = std::uint64_t;  // a hash of a dotted path, in which arrays do not show
std::string spelling_of(const boost::json::value& leaf);  // a number in its shortest form

PathKey path_key(std::string_view path);

// Values are compared as text, and those of tags without regard to case.
std::string folded(std::string_view path, std::string text);

// Every value that is no object or array. Most are found in the resource's own text, and are not copied.
class Leaves {
 public:
  enum class Type : std::uint8_t { string, number, other };
  using Mark = std::array<std::uint16_t, 3>;

  // `text` is the resource as JSON, and must outlive this.
  Leaves(const boost::json::value& resource, std::string_view text);

  // A Bloom filter of paths with their values rules most resources out without a look at the leaves.
  static Mark mark_of(PathKey path, std::string_view value);
  bool may_have(const Mark& mark) const { return bits_[mark[0]] && bits_[mark[1]] && bits_[mark[2]]; }

  template <class Test>
  bool any_at(PathKey path, const Test& passes) const {
    return std::ranges::any_of(leaves_, [&](const Leaf& leaf) {
      return leaf.path == path && passes(text_of(leaf), static_cast<Type>(leaf.type));
    });
  }

 private:
  static constexpr std::size_t kBits = 1024;

  struct Leaf {
    PathKey path;
    std::uint32_t at;  // in the text, as if `respelt_` followed it
    std::uint32_t size : 30;
    std::uint32_t type : 2;
  };

  void add(std::string& path, const boost::json::value& value, std::size_t& cursor);
  std::string_view text_of(const Leaf& leaf) const {
    return leaf.at < text_.size() ? text_.substr(leaf.at, leaf.size)
                                  : std::string_view(respelt_).substr(leaf.at - text_.size(), leaf.size);
  }

  std::bitset<kBits> bits_;
  std::vector<Leaf> leaves_;
  std::string_view text_;
  std::string respelt_;  // those that the text has with escapes, or in another case
};

}  // namespace fabric::nmos
