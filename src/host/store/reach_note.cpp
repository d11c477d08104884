#include "host/store/reach_note.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <sstream>

#include "host/store/folder.h"

namespace fabric::store {
namespace {

// Twice over, which shows up damage. Its length never changes, so it is written in place.
std::string note_of(Reach reach) {
  const std::string line = fmt::format("{:20} {:20} {:20}\n", reach.epoch, reach.term, reach.last);
  return line + line;
}

}  // namespace

bool says_nothing_is_stored(const std::filesystem::path& note) {
  const std::string text = contents_of(note);
  Reach empty;
  std::istringstream(text) >> empty.epoch >> empty.term;
  return text == note_of(empty);
}

ReachNote::ReachNote(std::filesystem::path file) : file_(std::move(file)) {
  const std::string text = contents_of(file_);
  std::istringstream(text) >> reach_.epoch >> reach_.term >> reach_.last;
  if (!text.starts_with(note_of(reach_))) reach_ = {};
}

ReachNote::~ReachNote() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

void ReachNote::lower_to(Reach reach) {
  if (reach >= reach_) return;
  if (!write(reach) || !sync()) {
    throw log::StorageError(
        fmt::format("cannot write {}: {}", file_.string(), std::generic_category().message(errno)));
  }
  reach_ = reach;
}

void ReachNote::raise_to(Reach reach) {
  if (reach <= reach_) return;
  reach_ = reach;
  write(reach);
}

bool ReachNote::sync() const { return ::fdatasync(descriptor_) == 0; }

bool ReachNote::write(Reach reach) {
  if (descriptor_ < 0) descriptor_ = ::open(file_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
  const std::string text = note_of(reach);
  return descriptor_ >= 0 && ::pwrite(descriptor_, text.data(), text.size(), 0) == std::ssize(text);
}

}  // namespace fabric::store
