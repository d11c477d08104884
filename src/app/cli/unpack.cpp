// unpack: the plant file that a backup holds.
#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <iostream>

#include "app/cli/files.h"
#include "app/cli/options.h"
#include "app/cli/print.h"
#include "plant/coded.h"
#include "plant/load.h"
#include "web/api/json_text.h"
#include "web/http/server.h"

namespace fabric::cli {
namespace {

// How many folders above its own a file's name leads through.
int climb_of(const std::filesystem::path& name) {
  int level = 0;
  int highest = 0;
  for (const std::filesystem::path& part : name) {
    if (part != "." && !part.empty()) level += part == ".." ? 1 : -1;
    highest = std::max(highest, level);
  }
  return name.is_absolute() ? 0 : highest;
}

void write_with_folders(const std::filesystem::path& file, std::string_view text) {
  create_directories(file.parent_path());
  replace_file(file, text);
}

// Only the plant file says which they are. One that this release refuses is still unpacked, to be mended.
std::set<std::string> binary_files(std::string_view toml, const boost::json::object& files) try {
  PlantText text{"the plant file", std::string(toml)};
  for (const auto& each : files) text.files.emplace(each.key(), each.value().as_string());
  return files_in_base64(text);
} catch (const PlantError& error) {
  std::cerr << "warning: any black frame is left in Base64, because of " << printable(error.what()) << '\n';
  return {};
}

struct Unpack {
  void declare(CLI::App& app) {
    app.add_option("file", file, "As `fabric backup` wrote it; - is standard input")->required();
    app.add_option("folder", folder, "A new or empty folder")->required();
    app.add_flag("--json", json, "Print JSON");
  }

  // Nothing is written outside the folder, whatever the backup says.
  Exit run() const {
    boost::system::error_code error;
    const std::string text = read_file(file, http::Limits{}.admin_body_bytes);
    const auto backup = boost::json::parse(api::without_byte_order_mark(text), error);
    if (error || !backup.is_object() || !backup.as_object().contains("fabric_backup"))
      throw Failure(Exit::error, "this is not a backup: `fabric backup` writes one");
    const boost::json::value* toml = backup.find_pointer("/plant_file/toml", error);
    const boost::json::value* files = backup.find_pointer("/plant_file/files", error);
    if (toml == nullptr || !toml->is_string() || files == nullptr || !files->is_object() ||
        !std::ranges::all_of(files->as_object(), [](const auto& each) { return each.value().is_string(); }))
      throw Failure(Exit::error, "this backup holds no plant file, as none before 0.7.0 does");
    if (exists(folder) && !is_empty(folder)) throw Failure(Exit::error, folder.string() + " is not empty");

    std::filesystem::path home = folder;
    int climb = 0;
    for (const auto& each : files->as_object()) climb = std::max(climb, climb_of(std::string(each.key())));
    for (; climb > 0; --climb) home /= "plant";
    boost::json::array to_copy;
    const std::set<std::string> binary = binary_files(toml->as_string(), files->as_object());
    for (const auto& each : files->as_object()) {
      const std::filesystem::path name = std::string(each.key());
      const auto place =
          name.is_absolute() ? folder / "absolute" / name.lexically_normal().relative_path() : home / name;
      std::string content(each.value().as_string());
      if (binary.contains(name)) {
        const std::vector<std::uint8_t> bytes = from_base64(content);
        content.assign(bytes.begin(), bytes.end());
      }
      write_with_folders(place, content);
      if (name.is_absolute()) to_copy.push_back({{"from", place.string()}, {"to", name.string()}});
    }
    // A plant whose file states no name is named after the file.
    const std::string plant = text_of(backup, "plant");
    const auto written =
        home / (plant.empty() || plant.find('/') != std::string::npos ? "plant.toml" : plant + ".toml");
    write_with_folders(written, toml->as_string());
    if (json) {
      print_json({{"plant_file", written.string()}, {"copy", to_copy}});
      return Exit::ok;
    }
    for (const boost::json::value& each : to_copy) {
      std::cout << printable_line(fmt::format("Copy {} to {}, where the plant file names it.",
                                              text_of(each, "from"), text_of(each, "to")))
                << '\n';
    }
    std::cout << fmt::format("wrote {}; start the plant from it, and then restore the backup\n",
                             printable(written.string()));
    return Exit::ok;
  }

  std::string file;
  std::filesystem::path folder;
  bool json = false;
};

}  // namespace

void add_unpack(Commands& commands) {
  commands.add<Unpack>("unpack", "Write out the plant file that a backup holds, to rebuild the plant",
                       "  fabric unpack backup.json rebuilt\n"
                       "  fabric up rebuilt/studio.toml --dir run\n"
                       "  fabric restore backup.json --confirm --dir run");
}

}  // namespace fabric::cli
