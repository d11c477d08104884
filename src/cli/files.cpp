#include "cli/files.h"

#include <fmt/core.h>

#include <cstdio>
#include <memory>
#include <system_error>

namespace fabric::cli {

std::string read_file(const std::filesystem::path& file) {
  constexpr std::size_t kMaxBytes = 16 << 20;
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> opened(
      file == "-" ? stdin : std::fopen(file.c_str(), "rb"), std::fclose);
  std::string text;
  char block[1 << 16];
  while (opened && text.size() <= kMaxBytes && std::feof(opened.get()) == 0 &&
         std::ferror(opened.get()) == 0) {
    text.append(block, std::fread(block, 1, sizeof block, opened.get()));
  }
  if (!opened || std::ferror(opened.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + file.string());
  }
  if (text.size() > kMaxBytes) {
    throw std::runtime_error(fmt::format("{} is larger than {} MiB", file.string(), kMaxBytes >> 20));
  }
  return text;
}

}  // namespace fabric::cli
