// The layout is in section 4.1 of SQLite's "Database File Format". Numbers have four bytes, the highest
// first.
//   header: magic, version, page size, checkpoint's number, two salts, two sums
//   frame:  page's number, the file's pages if this ends a commit or else 0, two salts, two sums, the page
#include "host/store/wal.h"

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "host/store/folder.h"

namespace fabric::store {
namespace {

constexpr std::size_t kWalHeaderBytes = 32;
constexpr std::size_t kFrameHeaderBytes = 24;
constexpr std::size_t kFrameBytes = kFrameHeaderBytes + 4096;

using Sums = std::array<std::uint32_t, 2>;

Sums summed(Sums sums, std::string_view bytes) {
  for (Sums words{}; !bytes.empty(); bytes.remove_prefix(sizeof words)) {
    std::memcpy(words.data(), bytes.data(), sizeof words);  // in the order of the machine that wrote them
    sums[0] += words[0] + sums[1];
    sums[1] += words[1] + sums[0];
  }
  return sums;
}

// Both kinds of header end alike.
std::string_view salts_in(std::string_view header) { return header.substr(header.size() - 16, 8); }

Sums sums_in(std::string_view header) {
  const auto* end = reinterpret_cast<const unsigned char*>(header.data() + header.size());
  return {boost::endian::load_big_u32(end - 8), boost::endian::load_big_u32(end - 4)};
}

}  // namespace

// Each frame's sums go on from those stored before it, so frames can be checked beyond a bad one. A torn
// write may leave sound frames there too, even its last. But nothing follows on from a commit until it is
// synced.
bool hides_commits(const std::filesystem::path& wal) {
  const std::string contents = contents_of(wal);
  const std::string_view bytes = contents;
  if (bytes.size() < kWalHeaderBytes) return false;
  const std::string_view header = bytes.substr(0, kWalHeaderBytes);
  const bool header_is_sound = header.front() != 0 && summed({}, header.substr(0, 24)) == sums_in(header);
  bool broken = !header_is_sound;
  bool after_commit = false;
  std::string_view before = header;
  for (std::size_t at = header.size(); at + kFrameBytes <= bytes.size(); at += kFrameBytes) {
    const std::string_view frame = bytes.substr(at, kFrameBytes);
    const std::string_view own = frame.substr(0, kFrameHeaderBytes);
    // Frames with other salts are from before the last checkpoint.
    const bool sound =
        salts_in(own) == salts_in(header_is_sound ? header : before) &&
        summed(summed(sums_in(before), own.substr(0, 8)), frame.substr(own.size())) == sums_in(own);
    if (broken && after_commit && sound) return true;
    broken |= !sound;
    after_commit = sound && own.substr(4, 4).find_first_not_of('\0') != std::string_view::npos;
    before = own;
  }
  return false;
}

}  // namespace fabric::store
