// Typed reading of the plant file's tables, with defaults, `each` lists, and errors that name the line.
#pragma once

#include <toml++/toml.h>

#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/time/rate.h"
#include "plant/names.h"

namespace fabric::plant_file {

using Keys = std::vector<std::string_view>;

[[noreturn]] void fail_at(const toml::source_region& where, std::string_view cause);

// A stack of tables, read as one: the first that has a key gives its value.
class Fields {
 public:
  explicit Fields(const toml::table& root);

  // Every [[kind]] entry, once for each combination of its `each` lists, over [defaults.`defaults`].
  std::vector<Fields> entries(std::string_view kind, std::string_view defaults) const;

  // The same file, with these in place of its entries of their kinds. They must outlive it.
  using Entries = std::map<std::string, std::vector<Fields>, std::less<>>;
  Fields with_entries(const Entries& entries) const;

  // The tables under a key.
  Fields table(std::string_view key) const;

  // The same, where a table's `format`, or a string in place of a table, adds that entry of [formats].
  Fields level(std::string_view key) const;

  void allow_only(const Keys& keys) const;
  bool has(std::string_view key) const { return find(key) != nullptr; }
  bool is_table(std::string_view key) const { return has(key) && find(key)->is_table(); }
  bool is_flag(std::string_view key) const { return has(key) && find(key)->is_boolean(); }
  bool is_on(std::string_view key) const;  // present, and not `false`

  // A reader with no fallback requires its key.
  std::string text(std::string_view key) const;
  std::string text(std::string_view key, std::string_view fallback) const;
  std::vector<std::string> names(std::string_view key) const;     // a pattern, or an array of them
  std::vector<std::string> patterns(std::string_view key) const;  // the same, not expanded
  bool flag(std::string_view key, bool fallback) const;
  double number(std::string_view key, double low, double high, std::optional<double> fallback = {}) const;
  std::uint32_t integer(std::string_view key, std::uint32_t low, std::uint32_t high,
                        std::optional<std::uint32_t> fallback = {}) const;
  Nanos duration(std::string_view key, Nanos low, Nanos high, Nanos fallback) const;
  std::size_t choice(std::string_view key, const Keys& words) const;  // the first word by default

  // `parse` is given the key's text, and may throw std::invalid_argument.
  template <class Parse>
  auto parsed(std::string_view key, const Parse& parse) const {
    return guarded(key, [&] { return parse(text(key)); });
  }

  template <class Ids>
  auto id_of(std::string_view key, std::string_view kind, const std::string& name, const Ids& ids) const {
    const auto found = ids.find(name);
    if (found == ids.end()) fail(key, unknown_name(kind, name, ids));
    return found->second;
  }

  // At the key's line, or else at the table's.
  [[noreturn]] void fail(std::string_view key, std::string_view cause) const;

 private:
  using Bindings = std::map<std::string, std::string, std::less<>>;

  template <class Read>
  auto guarded(std::string_view key, const Read& read) const {
    try {
      return read();
    } catch (const std::invalid_argument& error) {
      fail(key, error.what());
    }
  }

  const toml::node* find(std::string_view key) const;
  const toml::node& require(std::string_view key) const;
  std::string text_of(const toml::node& node) const;
  Fields child(std::string_view key) const;
  void add_format(const toml::node& name);
  std::vector<Bindings> list_items(const std::string& list) const;
  std::vector<Bindings> combinations() const;

  const toml::table* root_;
  const toml::node* place_;
  std::vector<const toml::table*> layers_;
  Bindings bindings_;
  const Entries* entries_ = nullptr;
};

}  // namespace fabric::plant_file
