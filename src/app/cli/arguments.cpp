#include "app/cli/arguments.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <map>
#include <span>

#include "plant/units.h"

namespace fabric::cli {
namespace {

constexpr const char* kIsEmpty = "it is empty";

// CLI11 takes [a] for a list of one, and ++ for the end of a command. No argument can hold this character, so
// it hides such a word's end until the option has it.
constexpr char kShield = '\0';

std::string shielded(const std::string& word) {
  return word.ends_with(']') || word == "++" ? word + kShield : word;
}

bool may_be_empty(const CLI::Option& option) { return option.check_lname("description"); }
bool may_be_in_file(const CLI::Option& option) {
  return option.check_lname("force") || option.check_lname("dry-run") || option.check_lname("override");
}
bool is_flag(const CLI::Option& option) { return option.get_items_expected_max() == 0; }

// A misspelt one counts too. Prose that begins with dashes does not.
bool looks_like_option(std::string_view word) {
  const std::string_view name = word.substr(0, word.find('='));
  return name == "-h" || (name.starts_with("--") && !name.starts_with("---") && name.find(' ') == name.npos);
}

// Leaves `value` as CLI11 will read it rightly, or returns what is wrong with it.
std::string settle_value(const CLI::Option& option, std::string& value) try {
  if (value.ends_with(kShield)) value.pop_back();
  if (value.empty()) return may_be_empty(option) ? "" : kIsEmpty;
  const std::string type = option.get_type_name();
  if (type.starts_with("FLOAT") || type.starts_with("SECONDS")) parse_number(value);  // nan is in every range
  if (!type.starts_with("INT") && !type.starts_with("UINT")) return {};
  if (value.find_first_not_of("0123456789") != std::string::npos)
    return fmt::format("\"{}\" is not a whole number, 0 or more", value);
  value.erase(0, std::min(value.find_first_not_of('0'), value.size() - 1));  // or it would be octal
  return {};
} catch (const std::invalid_argument& error) {
  return error.what();
}

void settle_values_of(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (is_flag(*option)) continue;
    // A transform, unlike a check, comes before the option's own.
    option->transform(
        CLI::Validator([option](std::string& value) { return settle_value(*option, value); }, ""));
  }
  for (CLI::App* group : command.get_subcommands([](CLI::App*) { return true; })) settle_values_of(*group);
}

bool read_flag(const std::string& name, const std::string& value) {
  static const std::map<std::string, bool> kMeanings = {{"true", true}, {"false", false}, {"yes", true},
                                                        {"no", false},  {"on", true},     {"off", false},
                                                        {"1", true},    {"0", false}};
  const auto found = kMeanings.find(boost::to_lower_copy(value));
  if (found != kMeanings.end()) return found->second;
  throw CLI::ValidationError(name, value.empty() ? kIsEmpty : "it takes true or false, or no value");
}

// CLI11 takes the next word in place of what is empty after an = sign, and drops the empty parts of a list.
void refuse_gaps(const CLI::Option& option, const std::string& name, const std::string& value) {
  if (value.empty() && !may_be_empty(option)) throw CLI::ValidationError(name, kIsEmpty);
  const char delimiter = option.get_delimiter();
  if (delimiter != '\0' && std::ranges::count(split(value, delimiter), "") > 0)
    throw CLI::ValidationError(name, "a part of its list is empty");
}

// The words after the command's name, in forms that CLI11 can read in only one way.
std::vector<std::string> plain_words(const CLI::App& command, std::span<const std::string> words) {
  std::vector<std::string> plain;
  std::map<std::string, bool> flags;
  bool options_ended = false;
  for (auto word = words.begin(); word != words.end(); ++word) {
    options_ended |= *word == "--";
    const std::string name = word->substr(0, word->find('='));
    const CLI::Option* option =
        !options_ended && name.starts_with("--") ? command.get_option_no_throw(name) : nullptr;
    const bool joined = name != *word;
    std::string value = joined ? word->substr(name.size() + 1) : "";
    if (option != nullptr && is_flag(*option)) {
      const bool on = !joined || read_flag(name, value);
      if (flags.emplace(name, on).first->second != on)
        throw CLI::ValidationError(name, "it is given as both true and false");
      if (on) plain.push_back(name);  // some flags count by being there
      if (!on && may_be_in_file(*option)) plain.push_back(name + "=false");
    } else if (option == nullptr ||
               (!joined && (option->get_expected_min() == 0 || word + 1 == words.end()))) {
      plain.push_back(shielded(*word));
    } else {
      if (!joined) value = *++word;
      if (!joined && looks_like_option(value)) {
        throw CLI::ValidationError(
            name,
            fmt::format("it has no value before {0}; if that is its value, write {1}={0}", value, name));
      }
      refuse_gaps(*option, name, value);
      plain.push_back(value.empty() ? name : fmt::format("{}={}", name, shielded(value)));
      if (value.empty()) plain.emplace_back();
    }
  }
  return plain;
}

}  // namespace

void run_command_line(CLI::App& app, std::vector<std::string> words) {
  const auto named = [&](const CLI::App* command) { return command->check_name(words.front()); };
  if (words.size() > 1 && words.front() == "--")
    words.erase(words.begin());  // CLI11 finds a command after it
  for (CLI::App* command : app.get_subcommands(std::function<bool(CLI::App*)>(named))) {
    settle_values_of(*command);
    words = plain_words(*command, std::span(words).subspan(1));
    words.insert(words.begin(), command->get_name());
  }
  std::ranges::reverse(words);
  app.parse(std::move(words));
}

}  // namespace fabric::cli
