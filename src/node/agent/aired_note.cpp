// The file is a row of marks, of eight bytes each. Each is true by itself, so one that an earlier or a torn
// write has left behind does no harm.
#include "node/agent/aired_note.h"

#include <fmt/format.h>

#include <cstring>

#include "control/digest.h"
#include "node/agent/crosspoint.h"

namespace fabric {
namespace {

// A busy node cuts on every frame, and may share its disk with a replica, whose commits takes wait for.
constexpr Nanos kBetweenSyncs = 200ms;

// By what outlasts a recovery and another plant file. An id alone may be used again in the plant's next life.
std::uint64_t mark_of(const Destination& destination, SalvoKey key, FrameNumber place) {
  return digest(fmt::format("{} {} {}", key, place.value, destination.name));
}

}  // namespace

void AiredNote::open(AiredDisk disk) {
  disk_ = std::move(disk);
  std::string_view rest = disk_.bytes;
  for (std::uint64_t mark = 0; rest.size() >= sizeof mark; rest.remove_prefix(sizeof mark)) {
    std::memcpy(&mark, rest.data(), sizeof mark);
    found_.insert(mark);
  }
}

void AiredNote::recall(const Destination& destination, Timeline& timeline) const {
  if (found_.empty()) return;
  for (Take& take : timeline.takes)
    take.aired = take.aired || found_.contains(mark_of(destination, take.key, take.place));
  for (Withdrawal& each : timeline.withdrawn)
    each.aired = found_.contains(mark_of(destination, each.key, first_due(destination, each.due)));
}

void AiredNote::note(const Destination& destination, const Crosspoint& crosspoint) {
  Marks marks;
  for (std::size_t take = 0; take < crosspoint.in_sight(); ++take) {
    const Take& each = crosspoint.timeline().takes[take];
    if (crosspoint.has_played(take)) marks.push_back(mark_of(destination, each.key, each.place));
  }
  if (marks.empty() || std::exchange(aired_[crosspoint.id()], marks) == marks) return;
  is_written_ = is_synced_ = false;
}

void AiredNote::poll(SteadyTime now) {
  const bool syncs = !is_synced_ && now >= next_sync_;
  if (!disk_.write || is_writing_ || (is_written_ && !syncs)) return;
  std::string bytes;
  for (const auto& [destination, marks] : aired_)
    bytes.append(reinterpret_cast<const char*>(marks.data()), marks.size() * sizeof(std::uint64_t));
  is_written_ = is_writing_ = true;
  is_synced_ = syncs;
  if (syncs) next_sync_ = now + kBetweenSyncs;
  disk_.write(std::move(bytes), syncs, [this](bool written) {
    is_writing_ = false;
    is_synced_ = is_synced_ && written;  // so the next sync tries again
  });
}

}  // namespace fabric
