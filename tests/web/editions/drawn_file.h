// A plant file that is drawn from a seed, as are small edits of every kind. Links are narrow and offsets
// tight, so many edits do harm.
#pragma once

#include <fmt/format.h>

#include "host/faults/dice.h"
#include "plant/edition.h"

namespace fabric::test {

class DrawnFile {
 public:
  DrawnFile(std::uint64_t seed, int destinations) : dice_(seed) {
    for (const char* plane : {"red", "blue"}) {
      for (int i = 0; i < kRouters; ++i)
        add("link", link(plane, i, fmt::format("{}{}", plane, (i + 1) % kRouters)));
    }
    for (int i = 0; i < 6; ++i) add_node();
    for (int i = 0; i < 12; ++i) add("source", source(name("cam")));
    for (int i = 0; i < destinations; ++i) add("destination", destination(name("mon")));
  }

  PlantText text() const {
    std::string toml = R"(
      house_rate = 50
      defaults.process.clock = { max_offset = "5ms", max_drift_ppm = 20 }
      defaults.link = { asymmetry = "random" }
      registry = [{ name = "reg{1..3}" }]
      router = [{ name = "{red,blue}{0..3}" }]
    )";
    for (const auto& [table, rows] : tables_)
      toml += fmt::format("{} = [{{ {} }}]\n", table, fmt::join(rows, " },\n{ "));
    return {"drawn.toml", toml};
  }

  // Returns what it did.
  std::string edit() {
    const std::string table = one_of({"link", "link", "node", "source", "destination"});
    const std::string verb = one_of({"add", "remove", "alter"});
    std::vector<std::string>& rows = tables_[table];
    const std::string row = rows[1 + below(rows.size() - 1)];
    const bool adds = verb == "add" || rows.size() < 4;
    if (!adds && (verb == "remove" || table == "link")) remove(table, row);
    if (!adds && verb == "remove") return "remove " + row;
    if (table == "node") {
      add_node();
    } else if (table == "link") {
      const std::string plane = one_of({"red", "blue"});
      const std::size_t from = below(kRouters);
      add(table,
          link(plane, from,
               below(2) == 0 ? any("node") : fmt::format("{}{}", plane, (from + 1 + below(3)) % kRouters)));
    } else {
      const std::string called = adds ? name(table == "source" ? "cam" : "mon") : name_in(row);
      if (!adds) std::erase(rows, row);
      add(table, table == "source" ? source(called) : destination(called));
    }
    return verb + ' ' + table;
  }

 private:
  static constexpr int kRouters = 4;

  std::size_t below(std::size_t count) { return dice_.next() % count; }
  std::string one_of(std::initializer_list<const char*> words) { return words.begin()[below(words.size())]; }
  std::string name(const char* stem) { return fmt::format("{}{}", stem, ++named_); }
  static std::string name_in(const std::string& row) { return row.substr(8, row.find('"', 8) - 8); }
  std::string any(const std::string& table) { return name_in(tables_[table][below(tables_[table].size())]); }

  std::string link(const std::string& plane, std::size_t router, const std::string& to) {
    const std::string delay = one_of({"0ms", "1ms", "3ms", "9ms"});
    return fmt::format(
        R"(a = "{0}{1}", b = "{2}", plane = "{0}", delay = "{3}", capacity = "{4}", mtu = {5})", plane,
        router, to, delay, one_of({"1Gbit/s", "1Gbit/s", narrow_}), 1500 + ++named_);
  }
  std::string source(const std::string& called) {
    const std::string node = any("node");
    return fmt::format(R"(name = "{}", node = "{}", data = true, audio = {{ channels = 1, node = "{}" }})",
                       called, node, below(3) == 0 ? any("node") : node);
  }
  // Its name decides its node, so that altering it may change only its link offset or route.
  std::string destination(const std::string& called) {
    const std::vector<std::string>& nodes = tables_["node"];
    const std::string offset = one_of({"12ms", "20ms", "40ms"});
    const std::string data = one_of({"true", "true", "true", "false"});
    return fmt::format(
        R"(name = "{}", node = "{}", audio = {{ channels = 1 }}, data = {}, link_offset = "{}", route = "{}")",
        called, name_in(nodes[std::stoul(called.substr(3)) % nodes.size()]), data, offset, any("source"));
  }

  void add(const std::string& table, std::string row) {
    std::vector<std::string>& rows = tables_[table];
    rows.insert(rows.begin() + static_cast<std::ptrdiff_t>(1 + below(rows.size())), std::move(row));
  }
  void add_node() {
    const std::string node = name("node");
    add("node", fmt::format(R"(name = "{}")", node));
    for (const char* plane : {"red", "blue"}) add("link", link(plane, below(kRouters), node));
  }
  // With all that names it.
  void remove(const std::string& table, const std::string& row) {
    std::erase(tables_[table], row);
    if (table == "link") return;
    for (const auto& [other, rows] : std::map(tables_)) {
      for (const std::string& each : rows) {
        if (each.find('"' + name_in(row) + '"') != std::string::npos) remove(other, each);
      }
    }
  }

  Dice dice_;
  int named_ = 0;
  const char* narrow_ = std::array{"6Mbit/s", "20Mbit/s", "1Gbit/s"}[below(3)];

  // The first row of each stays.
  std::map<std::string, std::vector<std::string>> tables_{
      {"node", {R"(name = "node0")"}},
      {"link", {R"(a = ["reg{1..3}", "node0"], b = "{red,blue}0")"}},
      {"source", {R"(name = "cam0", node = "node0", data = true, audio = { channels = 1 })"}},
      {"destination", {R"(name = "mon0", node = "node0", data = true)"}}};
};

}  // namespace fabric::test
