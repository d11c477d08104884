#include "app/cli/files.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <cstdio>
#include <memory>
#include <system_error>

#include "host/runtime/system.h"

namespace fabric::cli {

std::string read_file(const std::filesystem::path& file, std::size_t most_bytes) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> opened(
      file == "-" ? stdin : std::fopen(file.c_str(), "rb"), std::fclose);
  std::string text;
  char block[1 << 16];
  while (opened && text.size() <= most_bytes && std::feof(opened.get()) == 0 &&
         std::ferror(opened.get()) == 0) {
    text.append(block, std::fread(block, 1, sizeof block, opened.get()));
  }
  if (!opened || std::ferror(opened.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + file.string());
  }
  if (text.size() > most_bytes) {
    throw std::runtime_error(fmt::format("{} is larger than {} MiB", file.string(), most_bytes >> 20));
  }
  return text;
}

void replace_file(const std::string& name, std::string_view text) {
  const std::string what = "cannot write " + name;
  const std::filesystem::file_status found = std::filesystem::status(name);  // throws at a loop of links
  if (exists(found) && !is_regular_file(found)) throw std::runtime_error(what + ": it is not a plain file");
  std::filesystem::path target = name;
  while (is_symlink(target)) target = target.parent_path() / read_symlink(target);
  const std::string file = target;
  std::string partial = file + ".XXXXXX";
  const runtime::Descriptor draft(runtime::checked(::mkstemp(partial.data()), what));
  try {
    while (!text.empty())
      text.remove_prefix(runtime::checked(::write(draft.get(), text.data(), text.size()), what));
    runtime::checked(::fsync(draft.get()), what);
    runtime::checked(::rename(partial.c_str(), file.c_str()), what);
  } catch (const std::system_error&) {
    ::unlink(partial.c_str());
    throw;
  }
  // The new name is in the folder, which the file's own sync does not cover. Not every folder can be synced.
  const std::filesystem::path folder = std::filesystem::absolute(file).parent_path();
  ::fsync(runtime::Descriptor(::open(folder.c_str(), O_RDONLY | O_CLOEXEC)).get());
}

}  // namespace fabric::cli
