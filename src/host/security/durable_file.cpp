#include "host/security/durable_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "host/runtime/system.h"

namespace fabric::security {

void write_durably(const std::filesystem::path& file, std::string_view text,
                   std::filesystem::perms permissions) {
  using runtime::checked;
  const auto draft = std::filesystem::path(file).concat(".new");
  const std::string failure = "cannot write " + draft.string();
  const runtime::Descriptor out(
      checked(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR), failure));
  checked(fchmod(out.get(), static_cast<mode_t>(permissions)), failure);
  while (!text.empty()) text.remove_prefix(checked(write(out.get(), text.data(), text.size()), failure));
  checked(fsync(out.get()), failure);
  rename(draft, file);
  const runtime::Descriptor folder(
      checked(open(absolute(file).parent_path().c_str(), O_RDONLY | O_CLOEXEC), failure));
  checked(fsync(folder.get()), failure);
}

}  // namespace fabric::security
