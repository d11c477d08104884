#include "app/cli/print.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/json/serialize.hpp>
#include <iostream>

#include "web/api/field.h"
#include "web/sheet/sheet.h"

namespace fabric::cli {

void print_file(std::string text) {
  if (::isatty(STDOUT_FILENO) != 0) text = printable(boost::replace_all_copy(text, "\r\n", "\n"));
  std::cout << text;
}

void print_json(const boost::json::value& value) {
  std::cout << printable_json(boost::json::serialize(value)) << std::endl;
}

Exit all_printed() {
  if (!std::cout.flush()) throw Failure(Exit::error, "the output could not all be written");
  return Exit::ok;
}

void print_table(const std::vector<Cells>& rows) {
  std::vector<std::size_t> widths;
  for (const Cells& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  for (const Cells& row : rows) {
    std::string line;
    for (std::size_t i = 0; i < row.size(); ++i)
      line += fmt::format("{:{}}  ", printable_line(row[i]), widths[i]);
    std::cout << line.substr(0, line.find_last_not_of(' ') + 1) << '\n';
  }
  std::cout.flush();
}

std::string text_of(const boost::json::value& object, std::string_view key) {
  const boost::json::value* value = object.as_object().if_contains(key);
  if (value == nullptr || value->is_null()) return {};
  return value->is_string() ? std::string(value->get_string()) : boost::json::serialize(*value);
}

std::string describe_route(const boost::json::value& levels) {
  const auto name = [](const boost::json::value& source) {
    return source.is_null() ? sheet::kNothing : std::string_view(source.as_string());
  };
  const boost::json::object& all = levels.as_object();
  if (all.empty()) return {};
  const boost::json::value& first = all.begin()->value();
  if (std::ranges::all_of(all, [&](const auto& level) { return level.value() == first; }))
    return std::string(name(first));
  Cells parts;
  for (const auto& [level, source] : all)
    parts.push_back(fmt::format("{}={}", std::string_view(level), name(source)));
  return fmt::to_string(fmt::join(parts, " "));
}

std::string describe_lock(const boost::json::value& destination) {
  const boost::json::value* lock = destination.as_object().if_contains("lock");
  return lock == nullptr ? "" : fmt::format("{} ({})", text_of(*lock, "owner"), text_of(*lock, "reason"));
}

std::string describe_change(const boost::json::value& route) {
  const boost::json::value* levels = route.as_object().if_contains("levels");
  if (levels == nullptr) return {};
  boost::json::object from;
  boost::json::object to;
  Cells unplayed;  // where none has played, the route's state says so
  const auto has_played = [](const boost::json::value& each) { return !each.at("frame").is_null(); };
  const bool any_played = std::ranges::any_of(levels->as_array(), has_played);
  for (const boost::json::value& each : levels->as_array()) {
    const std::string level = text_of(each, "level");
    if (any_played && !has_played(each)) {
      unplayed.push_back(level);
      continue;
    }
    from[level] = each.as_object().contains("from") ? each.at("from") : "(unknown)";
    to[level] = each.at("to");
  }
  Cells names;
  for (const auto& level : to) names.emplace_back(level.key());
  return fmt::format("{} -> {} ({}){}{}", describe_route(from), describe_route(to), fmt::join(names, ", "),
                     unplayed.empty() ? "" : "; not seen to play: ", fmt::join(unplayed, ", "));
}

std::string first_frame_of(const boost::json::value& route) {
  if (const boost::json::value* levels = route.as_object().if_contains("levels")) {
    for (const boost::json::value& level : levels->as_array()) {
      if (!level.at("frame").is_null()) return text_of(level, "frame");
    }
  }
  return text_of(route, "frame");
}

Exit print_list(const ClientOptions& client, const std::string& target, const Cells& members) {
  const boost::json::value list = Replicas(client).read_confirmed(target);
  if (client.json) {
    print_json(list);
    return Exit::ok;
  }
  std::vector<Cells> table(1);
  for (const std::string& key : members) table[0].push_back(boost::to_upper_copy(key));
  for (const boost::json::value& row : list.as_array()) {
    Cells& cells = table.emplace_back();
    for (const std::string& key : members)
      cells.push_back(key == "time" || key == "since" ? clock_time(text_of(row, key)) : text_of(row, key));
  }
  print_table(table);
  return Exit::ok;
}

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace fabric::cli
