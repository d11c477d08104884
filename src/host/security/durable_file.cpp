#include "host/security/durable_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "host/runtime/system.h"

namespace fabric::security {
namespace {

// Only root may give a file away. Anyone else can still keep a group that they are in.
void copy_owner(const std::filesystem::path& model, int file) {
  struct stat old {};
  if (stat(model.c_str(), &old) != 0 || fchown(file, old.st_uid, old.st_gid) == 0) return;
  std::ignore = fchown(file, static_cast<uid_t>(-1), old.st_gid);
}

}  // namespace

void write_durably(const std::filesystem::path& file, std::string_view text,
                   std::filesystem::perms permissions, const std::filesystem::path& model) {
  using runtime::checked;
  const auto draft = std::filesystem::path(file).concat(".new");
  const std::string failure = "cannot write " + draft.string();
  unlink(draft.c_str());  // what was left there may be a link, or another user's
  const runtime::Descriptor out(
      checked(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR), failure));
  copy_owner(model, out.get());
  checked(fchmod(out.get(), static_cast<mode_t>(permissions)), failure);
  while (!text.empty()) text.remove_prefix(checked(write(out.get(), text.data(), text.size()), failure));
  checked(fsync(out.get()), failure);
  rename(draft, file);
  const runtime::Descriptor folder(
      checked(open(absolute(file).parent_path().c_str(), O_RDONLY | O_CLOEXEC), failure));
  checked(fsync(folder.get()), failure);
}

}  // namespace fabric::security
