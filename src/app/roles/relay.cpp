#include "app/roles/relay.h"

#include <algorithm>
#include <cstring>

namespace fabric {
namespace {

constexpr std::size_t kRecordUnit = 64;
static_assert(sizeof(Relay::Record) == 40);

std::size_t room_for(std::size_t bytes) {
  return (sizeof(Relay::Record) + bytes + kRecordUnit - 1) / kRecordUnit * kRecordUnit;
}

}  // namespace

Relay::Relay(MutableBytes memory)
    : shared_(*reinterpret_cast<Shared*>(memory.data())),
      queue_(memory.subspan(sizeof(Shared), (memory.size() - sizeof(Shared)) / kRecordUnit * kRecordUnit)) {}

std::uint8_t* Relay::add(Record record, std::size_t size) {
  const std::size_t room = room_for(size);
  const std::size_t to_end = queue_.size() - added_ % queue_.size();
  const std::size_t skipped = room > to_end ? to_end : 0;
  if (added_ + skipped + room - shared_.read.load(std::memory_order_acquire) > queue_.size()) return nullptr;
  if (const Record wrap; skipped > 0) std::memcpy(&queue_[added_ % queue_.size()], &wrap, sizeof wrap);
  std::uint8_t* const at = &queue_[(added_ + skipped) % queue_.size()];
  record.size = size;
  std::memcpy(at, &record, sizeof record);
  added_ += skipped + room;
  return at + sizeof record;
}

std::optional<std::pair<Relay::Record, Bytes>> Relay::peek() {
  const std::uint64_t read = shared_.read.load(std::memory_order_relaxed);
  if (read == shared_.written.load(std::memory_order_acquire)) return std::nullopt;
  const MutableBytes rest = queue_.subspan(read % queue_.size());
  Record record;
  std::memcpy(&record, rest.data(), sizeof record);
  if (record.kind != Kind::wrap) return {{record, rest.subspan(sizeof record, record.size)}};
  shared_.read += rest.size();
  return peek();
}

void Relay::pop(const Record& record) { shared_.read += room_for(record.size); }

std::string Relay::obstacle() const {
  return {shared_.obstacle.begin(),
          std::ranges::find_if(shared_.obstacle, [](char each) { return each == 0; })};
}

void Relay::set_obstacle(std::string_view text) {
  for (std::size_t at = 0; at < shared_.obstacle.size(); ++at)
    shared_.obstacle[at] = at < text.size() ? text[at] : '\0';
}

}  // namespace fabric
