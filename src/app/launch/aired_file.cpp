#include "app/launch/aired_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "host/runtime/system.h"

namespace fabric::launch {
namespace {

// In place, so that the sync seldom has to commit the file system's journal.
void write_over(const std::filesystem::path& file, std::string_view bytes, bool sync) {
  using runtime::checked;
  const std::string failure = "cannot write " + file.string();
  std::filesystem::create_directories(file.parent_path());
  const runtime::Descriptor out(
      checked(open(file.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644), failure));
  while (!bytes.empty()) bytes.remove_prefix(checked(write(out.get(), bytes.data(), bytes.size()), failure));
  if (sync) checked(fdatasync(out.get()), failure);
}

}  // namespace

AiredDisk aired_disk(const std::filesystem::path& file, std::string found, Io& io) {
  const auto write = [&io, file, told = std::make_shared<bool>()](std::string bytes, bool sync,
                                                                  AiredDisk::Done done) {
    auto work = [file, told, sync, bytes = std::move(bytes)] {
      try {
        write_over(file, bytes, sync);
        *told = false;
      } catch (const std::exception& error) {
        if (!std::exchange(*told, true)) spdlog::error("cannot note what it has aired: {}", error.what());
      }
    };
    io.aside(std::move(work), [told, done = std::move(done)](LocalTime) { done(!*told); });
  };
  return {std::move(found), write};
}

}  // namespace fabric::launch
