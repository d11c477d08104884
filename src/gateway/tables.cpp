#include "gateway/tables.h"

extern "C" {
#include <libavutil/crc.h>
}

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

namespace fabric::gateway {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;

constexpr std::uint8_t kMapTable = 2;
constexpr std::uint8_t kPrivateData = 6;
constexpr std::size_t kMostCodings = 1 << 16;  // a stranger writes the tables
constexpr std::size_t kMostSplices = 64;

// Sound that libavformat may take for data: bare MPEG-4 audio, and MPEG-H.
constexpr std::uint8_t kSoundTypes[] = {0x1C, 0x2D, 0x2E};
// DVB's descriptors for AC-3, E-AC-3, DTS and AAC, its extensions for DTS-HD, AC-4 and DTS-UHD, and "AC-4".
constexpr std::uint32_t kSoundDetails[] = {0x6A, 0x7A, 0x7B, 0x7C, 0x7F0E, 0x7F15, 0x7F21, 0x41432D34};
// Sound that has no type of its own, such as PCM or FLAC, is listed with a language and nothing else.
// Subtitles and teletext may have one too, but also say what they are.
constexpr std::uint32_t kLanguage = 0x0A;
constexpr std::uint32_t kOtherwiseNamed = 1;

int pid_at(Bytes bytes, std::size_t at) { return load_big_u16(&bytes[at]) & 0x1FFF; }
std::size_t length_at(Bytes bytes, std::size_t at) { return load_big_u16(&bytes[at]) & 0xFFF; }

// The descriptor that names a sound codec, or else the registered name of the format, or else a lone
// language.
std::uint32_t detail_of(Bytes descriptors) {
  constexpr std::uint8_t kRegistration = 5, kStreamTag = 0x52, kExtension = 0x7F;
  std::uint32_t registered = 0;
  bool has_language = false, has_more = false;
  for (Bytes rest = descriptors; rest.size() >= 2 && rest.size() >= 2U + rest[1];
       rest = rest.subspan(2 + rest[1])) {
    const std::uint32_t tag = rest[0] == kExtension && rest[1] > 0 ? kExtension << 8 | rest[2] : rest[0];
    if (std::ranges::count(kSoundDetails, tag) != 0) return tag;
    if (tag == kRegistration && rest[1] >= 4) registered = load_big_u32(&rest[2]);
    has_language = has_language || tag == kLanguage;
    has_more = has_more || (tag != kLanguage && tag != kStreamTag);
  }
  if (has_more) return registered != 0 ? registered : kOtherwiseNamed;
  return has_language ? kLanguage : 0;
}

}  // namespace

void Tables::take(Bytes bytes) {
  unread_.insert(unread_.end(), bytes.begin(), bytes.end());
  auto at = unread_.begin();
  for (; unread_.end() - (at = std::find(at, unread_.end(), kTsSync)) >= kTsBytes; at += kTsBytes)
    take_packet(Bytes(&*at, kTsBytes));
  unread_.erase(unread_.begin(), at);
}

void Tables::take_packet(Bytes packet) {
  const bool begins = (packet[1] & 0x40) != 0, has_payload = (packet[3] & 0x10) != 0;
  const std::size_t header = (packet[3] & 0x20) != 0 ? 5 + packet[4] : 4;
  if (!has_payload || header >= packet.size()) return;
  const int pid = pid_at(packet, 1);
  const Bytes payload = packet.subspan(header);
  if (sections_.contains(pid)) take_sections(pid, payload.subspan(begins ? 1 : 0));
  if (!begins) return;
  sections_.erase(pid);
  if (1U + payload[0] < payload.size()) take_sections(pid, payload.subspan(1 + payload[0]));
}

// A map is known by its table's number and its CRC, so the table that lists the maps' PIDs is not needed.
void Tables::take_sections(int pid, Bytes more) {
  std::vector<std::uint8_t>& held = sections_[pid];
  held.insert(held.end(), more.begin(), more.end());
  while (!held.empty() && (held[0] == kMapTable || held[0] == kSpliceTable)) {
    if (held.size() < 3 || held.size() < 3 + length_at(held, 1)) return;
    const Bytes section = Bytes(held).first(3 + length_at(held, 1));
    if (av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, section.data(), section.size()) == 0)
      held[0] == kMapTable ? take_map(section) : splices_.push_back({pid, {section.begin(), section.end()}});
    if (splices_.size() > kMostSplices) splices_.pop_front();
    held.erase(held.begin(), held.begin() + std::ssize(section));
  }
  sections_.erase(pid);
}

void Tables::take_map(Bytes section) {
  constexpr std::size_t kHeader = 12, kEntry = 5, kCrc = 4;
  if (section.size() < kHeader + kCrc || (section[5] & 1) == 0) return;  // or it is not yet in force
  const int programme = load_big_u16(&section[3]);
  const std::size_t end = section.size() - kCrc;
  for (std::size_t at = kHeader + length_at(section, 10); at + kEntry <= end;) {
    const std::size_t descriptors = std::min(length_at(section, at + 3), end - at - kEntry);
    const Coding coding{
        section[at], section[at] == kPrivateData ? detail_of(section.subspan(at + kEntry, descriptors)) : 0};
    if (codings_.size() == kMostCodings) codings_.clear();
    Coding& known = codings_.try_emplace({programme, pid_at(section, at + 1)}, coding).first->second;
    if (std::exchange(known, coding) != coding) recoded_.insert(programme);
    at += kEntry + descriptors;
  }
}

bool Tables::has_splices(int programme, int pid) const {
  const auto found = codings_.find({programme, pid});
  return found != codings_.end() && found->second.type == kSpliceType;
}

bool Tables::is_unnamed(int programme, int pid) const {
  const auto found = codings_.find({programme, pid});
  return found != codings_.end() && found->second == Coding{kPrivateData, 0};
}

bool Tables::is_sound(int programme, int pid) const {
  const auto found = codings_.find({programme, pid});
  return found != codings_.end() &&
         (std::ranges::count(kSoundTypes, found->second.type) != 0 ||
          std::ranges::count(kSoundDetails, found->second.detail) != 0 || found->second.detail == kLanguage);
}

}  // namespace fabric::gateway
