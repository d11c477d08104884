// Basic queries and RQL, as one tree of tests on a resource's JSON.
#pragma once

#include <bitset>
#include <boost/json/value.hpp>
#include <string>
#include <vector>

namespace fabric::nmos {

// A Bloom filter of every path and value in a resource. It rules most resources out without parsing them.
class Signature {
 public:
  Signature() = default;
  explicit Signature(const boost::json::value& resource);

  using Key = std::array<std::uint16_t, 3>;
  static Key key_of(std::string_view path, std::string_view value);

  bool may_have(const Key& key) const { return bits_[key[0]] && bits_[key[1]] && bits_[key[2]]; }

 private:
  static constexpr std::size_t kBits = 1024;

  void add(std::string& path, const boost::json::value& value);

  std::bitset<kBits> bits_;
};

class Filter {
 public:
  enum class Test : std::uint8_t { all, any, none, equal, less, greater, at_most, at_least };

  // Matches everything.
  Filter() = default;
  Filter(Test test, std::vector<Filter> parts) : test_(test), parts_(std::move(parts)) {}

  // Holds if any value at the dotted `path` passes, in whatever arrays lie on the way.
  Filter(Test test, std::string path, std::string value);

  bool is_trivial() const { return test_ == Test::all && parts_.empty(); }
  bool may_match(const Signature& signature) const;
  bool matches(const boost::json::value& resource) const;

 private:
  bool passes_at(const boost::json::value& value, std::string_view path) const;
  bool passes(const boost::json::value& leaf) const;

  Test test_ = Test::all;
  std::vector<Filter> parts_;
  std::string path_;
  std::string value_;
  Signature::Key key_{};
};

// `text` is still percent-encoded. Throws api::BadRequest: 400 for bad syntax, 501 for an operator it lacks.
Filter parse_rql(std::string_view text);

// Throws api::BadRequest.
std::string percent_decode(std::string_view text);

}  // namespace fabric::nmos
