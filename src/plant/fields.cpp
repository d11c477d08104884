#include "plant/fields.h"

#include <fmt/format.h>

#include <cmath>

#include "plant/describe.h"
#include "plant/load.h"
#include "plant/units.h"

namespace fabric::plant_file {
namespace {

constexpr std::size_t kMaxCombinations = 20'000;

std::size_t bytes_in(const auto& bindings) {
  std::size_t bytes = 0;
  for (const auto& each : bindings) bytes += sizeof each + each.first.size() + each.second.size();
  return bytes;
}

const toml::table& as_table(const toml::node& node, std::string_view key) {
  if (!node.is_table()) fail_at(node.source(), fmt::format("{}: expected a table", key));
  return *node.as_table();
}

// An entry of a top-level table such as [formats].
const toml::node& named(const toml::table& root, std::string_view section, std::string_view kind,
                        std::string_view name, const toml::node& user) {
  if (const toml::node* found = root[section][name].node()) return *found;
  Keys known;
  if (const toml::table* table = root[section].as_table()) {
    for (const auto& [key, value] : *table) known.push_back(key.str());
  }
  fail_at(user.source(), unknown_name(kind, name, known));
}

}  // namespace

void fail_at(const toml::source_region& where, std::string_view cause) {
  throw PlantError(
      fmt::format("{}:{}: {}", where.path ? *where.path : "plant", std::max(where.begin.line, 1U), cause));
}

Fields::Fields(const toml::table& root) : root_(&root), place_(&root), layers_{&root} {}

void Fields::fail(std::string_view key, std::string_view cause) const {
  const toml::node* node = find(key);
  fail_at((node ? node : place_)->source(), fmt::format("{}: {}", key, cause));
}

const toml::node* Fields::find(std::string_view key) const {
  for (const toml::table* layer : layers_) {
    if (const toml::node* node = layer->get(key)) return node;
  }
  return nullptr;
}

const toml::node& Fields::require(std::string_view key) const {
  if (!has(key)) fail(key, "this key is required");
  return *find(key);
}

void Fields::allow_only(const Keys& keys) const {
  for (const toml::table* layer : layers_) {
    for (const auto& [key, value] : *layer) {
      if (std::ranges::find(keys, key.str()) == keys.end()) {
        fail_at(value.source(), unknown_name("key", key.str(), keys));
      }
    }
  }
}

std::vector<Fields::Bindings> Fields::list_items(const std::string& list) const {
  const toml::node& node = named(*root_, "lists", "list", list, require("each"));
  const toml::array* rows = node.as_array();
  std::vector<Bindings> items;
  if (!rows || !rows->is_array_of_tables()) {
    for (const std::string& name : Fields(*root_).table("lists").names(list)) items.push_back({{list, name}});
    return items;
  }
  for (const toml::node& row : *rows) {
    Bindings& item = items.emplace_back();
    for (const auto& [key, value] : *row.as_table()) {
      item[key == "name" ? list : fmt::format("{}.{}", list, key.str())] = text_of(value);
    }
  }
  return items;
}

std::vector<Fields::Bindings> Fields::combinations() const {
  std::vector<Bindings> all{{}};
  if (!has("each")) return all;
  for (const std::string& list : names("each")) {
    const std::vector<Bindings> items = list_items(list);
    if (all.size() * items.size() > kMaxCombinations) {
      fail("each", fmt::format("it gives more than {} combinations", kMaxCombinations));
    }
    std::vector<Bindings> wider;
    std::size_t bytes = 0;
    for (const Bindings& bindings : all) {
      for (const Bindings& item : items) {
        wider.emplace_back(bindings).insert(item.begin(), item.end());
        bytes += bytes_in(wider.back());
        if (bytes > kMaxExpandedBytes) fail("each", kExpandsTooFar);
      }
    }
    all = std::move(wider);
  }
  return all;
}

Fields Fields::with_entries(const Entries& entries) const {
  Fields fields = *this;
  fields.entries_ = &entries;
  return fields;
}

std::vector<Fields> Fields::entries(std::string_view kind, std::string_view defaults) const {
  if (entries_ != nullptr && entries_->contains(kind)) return entries_->find(kind)->second;
  std::vector<Fields> all;
  if (!has(kind)) return all;
  const toml::array* array = find(kind)->as_array();
  if (!array) fail(kind, fmt::format("expected entries written as [[{}]]", kind));
  std::size_t bytes = 0;
  for (const toml::node& node : *array) {
    Fields entry = table("defaults").table(defaults);
    entry.place_ = &node;
    entry.layers_.insert(entry.layers_.begin(), &as_table(node, kind));
    for (Bindings& bindings : entry.combinations()) {
      bytes += bytes_in(bindings);
      all.emplace_back(entry).bindings_ = std::move(bindings);
    }
    if (bytes > 2 * kMaxExpandedBytes) entry.fail("each", kExpandsTooFar);
  }
  return all;
}

Fields Fields::child(std::string_view key) const {
  Fields fields = *this;
  fields.layers_.clear();
  fields.entries_ = nullptr;
  if (has(key)) fields.place_ = find(key);
  return fields;
}

Fields Fields::table(std::string_view key) const {
  Fields fields = child(key);
  for (const toml::table* layer : layers_) {
    if (const toml::node* node = layer->get(key)) fields.layers_.push_back(&as_table(*node, key));
  }
  return fields;
}

void Fields::add_format(const toml::node& name) {
  const std::string text = text_of(name);
  layers_.push_back(&as_table(named(*root_, "formats", "format", text, name), text));
}

// A named format replaces the defaults beneath it, so that none of another format's keys show through.
Fields Fields::level(std::string_view key) const {
  Fields fields = child(key);
  for (const toml::table* layer : layers_) {
    const toml::node* node = layer->get(key);
    if (!node || node->is_boolean()) continue;
    if (!node->is_string()) {
      fields.layers_.push_back(&as_table(*node, key));
      if (node->as_table()->contains("sdp")) break;
      node = node->as_table()->get("format");
    }
    if (node) {
      fields.add_format(*node);
      break;
    }
  }
  return fields;
}

bool Fields::is_on(std::string_view key) const {
  return has(key) && (!find(key)->is_boolean() || flag(key, false));
}

std::string Fields::text_of(const toml::node& node) const {
  if (const auto* value = node.as_integer()) return fmt::to_string(value->get());
  if (const auto* value = node.as_floating_point()) return fmt::to_string(value->get());
  if (!node.is_string()) fail_at(node.source(), "expected a string or a number");
  std::string text = node.as_string()->get();
  for (std::size_t close = 0; (close = text.find('}', close)) != std::string::npos;) {
    const std::size_t open = text.rfind('{', close);
    const auto found =
        open == std::string::npos ? bindings_.end() : bindings_.find(text.substr(open + 1, close - open - 1));
    if (found == bindings_.end()) {
      ++close;
      continue;
    }
    text.replace(open, close - open + 1, found->second);
    if (text.size() > kMaxExpandedBytes) fail_at(node.source(), kExpandsTooFar);
    close = open + found->second.size();
  }
  return text;
}

std::string Fields::text(std::string_view key) const { return text_of(require(key)); }

std::string Fields::text(std::string_view key, std::string_view fallback) const {
  return has(key) ? text(key) : std::string(fallback);
}

std::vector<std::string> Fields::names(std::string_view key) const {
  const toml::array* array = require(key).as_array();
  if (!array) return parsed(key, expand_braces);
  if (array->empty()) fail(key, "the list is empty");
  std::vector<std::string> all;
  std::size_t bytes = 0;
  for (const toml::node& node : *array) {
    for (std::string& name : guarded(key, [&] { return expand_braces(text_of(node)); }))
      bytes += all.emplace_back(std::move(name)).size();
    if (bytes > kMaxExpandedBytes) fail(key, kExpandsTooFar);
    if (all.size() > kMaxFlows) fail(key, fmt::format("it gives more than {} names", kMaxFlows));
  }
  return all;
}

std::vector<std::string> Fields::patterns(std::string_view key) const {
  const toml::array* array = require(key).as_array();
  if (!array) return {text(key)};
  std::vector<std::string> all;
  for (const toml::node& node : *array) all.push_back(text_of(node));
  return all;
}

bool Fields::flag(std::string_view key, bool fallback) const {
  if (!has(key)) return fallback;
  if (!find(key)->is_boolean()) fail(key, "expected true or false");
  return find(key)->as_boolean()->get();
}

double Fields::number(std::string_view key, double low, double high, std::optional<double> fallback) const {
  if (fallback && !has(key)) return *fallback;
  const double value = parsed(key, parse_number);
  if (value < low || value > high) fail(key, fmt::format("{} is not from {} to {}", value, low, high));
  return value;
}

std::uint32_t Fields::integer(std::string_view key, std::uint32_t low, std::uint32_t high,
                              std::optional<std::uint32_t> fallback) const {
  const double value = number(key, low, high, fallback);
  if (value != std::floor(value)) fail(key, fmt::format("{} is not a whole number", value));
  return static_cast<std::uint32_t>(value);
}

Nanos Fields::duration(std::string_view key, Nanos low, Nanos high, Nanos fallback) const {
  if (!has(key)) return fallback;
  const Nanos value = parsed(key, parse_duration);
  if (value < low || value > high) {
    fail(key, fmt::format("{} is not from {} to {}", text(key), describe_ms(low), describe_ms(high)));
  }
  return value;
}

std::size_t Fields::choice(std::string_view key, const Keys& words) const {
  const std::string word = text(key, words.front());
  const auto found = std::ranges::find(words, word);
  if (found == words.end()) fail(key, fmt::format("\"{}\" is not one of {}", word, fmt::join(words, ", ")));
  return found - words.begin();
}

}  // namespace fabric::plant_file
