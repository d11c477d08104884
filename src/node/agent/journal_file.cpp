// After kMagic, each entry has its length and its CRC-32 before it. Zeros follow the last. Anything else
// there shows that the node went on without the file, which then states no position, and so proves only what
// it has.
#include "node/agent/journal_file.h"

#include <zlib.h>

#include <boost/endian/conversion.hpp>
#include <set>

namespace fabric {
namespace {

constexpr std::string_view kMagic = "fabric journal\n";
constexpr std::size_t kFrameBytes = 8;

// Entries are written over zeros, so a sync seldom has to commit the file system's own journal, for which a
// replica on the same disk would wait. This is over a minute of a busy node's.
constexpr std::size_t kLeastRoom = 256 << 10;

const unsigned char* octets(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

std::uint32_t checksum_of(std::string_view bytes) { return crc32_z(0, octets(bytes), bytes.size()); }

std::string framed(const pb::JournalEntry& entry) {
  std::string bytes(kFrameBytes, '\0');
  entry.AppendToString(&bytes);
  auto* frame = reinterpret_cast<unsigned char*>(bytes.data());
  boost::endian::store_little_u32(frame, bytes.size() - kFrameBytes);
  boost::endian::store_little_u32(frame + 4, checksum_of(std::string_view(bytes).substr(kFrameBytes)));
  return bytes;
}

std::optional<pb::JournalEntry> take_entry(std::string_view& rest) {
  if (rest.size() < kFrameBytes) return std::nullopt;
  const std::size_t length = boost::endian::load_little_u32(octets(rest));
  const std::string_view body = rest.substr(kFrameBytes, length);
  pb::JournalEntry entry;
  if (body.empty() || body.size() != length ||
      checksum_of(body) != boost::endian::load_little_u32(octets(rest) + 4) ||
      !entry.ParseFromArray(body.data(), static_cast<int>(body.size())))
    return std::nullopt;
  rest.remove_prefix(kFrameBytes + body.size());
  return entry;
}

// Up to 0.8.0 the file was a row of marks.
pb::JournalEntry only_marks(std::string_view rest) {
  pb::JournalEntry entry;
  for (; rest.size() >= sizeof(std::uint64_t); rest.remove_prefix(sizeof(std::uint64_t))) {
    if (entry.cuts().empty()) entry.add_cuts();
    entry.mutable_cuts(0)->add_marks(boost::endian::load_little_u64(octets(rest)));
  }
  return entry;
}

}  // namespace

pb::JournalEntry JournalFile::read(std::string_view bytes) {
  if (!bytes.starts_with(kMagic)) return only_marks(bytes);
  bytes.remove_prefix(kMagic.size());
  JournalFile file({}, take_entry(bytes).value_or(pb::JournalEntry()));
  for (std::string_view rest = bytes; const auto entry = take_entry(rest); bytes = rest) {
    if (entry->number() != file.head_.number() + 1) break;
    file.fold(*entry);
  }
  if (bytes.find_first_not_of('\0') != std::string_view::npos) file.head_.clear_position();
  file.forget_unused_salvos();
  return file.sum();
}

JournalFile::JournalFile(JournalDisk disk, const pb::JournalEntry& kept) : disk_(std::move(disk)) {
  fold(kept);
}

std::optional<Nanos> JournalFile::add(pb::JournalEntry entry, bool sync) {
  entry.set_number(head_.number() + 1);
  fold(entry);
  const Nanos began = disk_.time();
  if (const std::string bytes = framed(entry); bytes.size() < room_ && disk_.write(end_, bytes, sync)) {
    end_ += bytes.size();
    room_ -= bytes.size();
    return disk_.time() - began;
  }
  forget_unused_salvos();
  const std::string whole = std::string(kMagic) + framed(sum());
  end_ = whole.size();
  room_ = std::max(kLeastRoom, end_);
  if (disk_.replace(whole, room_)) return disk_.time() - began;
  room_ = 0;
  return std::nullopt;
}

void JournalFile::fold(const pb::JournalEntry& entry) {
  head_.set_number(entry.number());
  head_.set_edition(entry.edition());
  if (entry.afresh()) {
    head_.clear_position();
    timelines_.clear();
    settings_.clear();
  }
  if (entry.has_position()) *head_.mutable_position() = entry.position();
  for (const pb::Timeline& each : entry.timelines()) timelines_[each.destination()] = each;
  for (const pb::Setting& each : entry.settings()) settings_[each.key()] = each;
  for (const pb::Heading& each : entry.salvos()) salvos_[each.key()] = each;
  for (const pb::JournalEntry::Cuts& each : entry.cuts()) cuts_[each.destination()] = each;
  for (const pb::Blemish& each : entry.open()) open_[each.destination()] = each;
  std::uint64_t number = entry.outages_from();
  for (const std::string& bytes : entry.outages()) {
    outages_[number++] = bytes;
    pb::Blemish ended;
    const auto open = ended.ParseFromString(bytes) ? open_.find(ended.destination()) : open_.end();
    if (open != open_.end() && ended.frames() > 0 && open->second.first_frame() == ended.first_frame())
      open_.erase(open);
  }
  outages_.erase(outages_.begin(), outages_.lower_bound(entry.outages_kept_from()));
}

void JournalFile::forget_unused_salvos() {
  std::set<std::uint64_t> used;
  for (const auto& [destination, timeline] : timelines_) {
    for (const pb::Take& take : timeline.takes()) used.insert(take.key());
  }
  for (const auto& [key, setting] : settings_) {
    for (const pb::Setting::Value& value : setting.values()) used.insert(value.salvo());
  }
  std::erase_if(salvos_, [&](const auto& each) { return !used.contains(each.first); });
}

pb::JournalEntry JournalFile::sum() const {
  pb::JournalEntry entry = head_;
  const auto list = [](const auto& by_key, auto* out) {
    for (const auto& [key, each] : by_key) *out->Add() = each;
  };
  list(timelines_, entry.mutable_timelines());
  list(settings_, entry.mutable_settings());
  list(salvos_, entry.mutable_salvos());
  list(cuts_, entry.mutable_cuts());
  list(outages_, entry.mutable_outages());
  list(open_, entry.mutable_open());
  if (!outages_.empty()) entry.set_outages_from(outages_.begin()->first);
  return entry;
}

}  // namespace fabric
