#include "registry/as_run/items.h"

#include <zlib.h>

#include <boost/endian/conversion.hpp>

#include "control/source_name.h"
#include "plant/text.h"
#include "registry/evidence/status.h"

namespace fabric::as_run {
namespace {

// A block is the length of its items' bytes, and then those bytes as a zlib stream, which has a checksum.
constexpr std::size_t kLengthBytes = 4;
constexpr std::size_t kBestCompression = 1032;  // that zlib can reach, so a longer length is damaged

// On one frame, a run of the old source ends before the take, and one of the new source begins after it.
// A node may be heard only once.
int turn_of(const Item& item) {
  if (item.kind() == Item::UNHEARD) return Item::Kind_MAX + 1;
  return item.kind() == Item::CLEAR ? -1 : item.kind();
}

// Not by its entry, which a forced recovery may number afresh.
auto identity_of(const Item& item) {
  return std::tuple(item.time(), turn_of(item), std::string_view(item.destination()),
                    std::string_view(item.salvo()), item.began());
}

auto place_of(const Item& item) { return std::tuple(item.time(), turn_of(item), item.entry(), item.place()); }

// What played wins, since a forced recovery may lose the cancel of a take that then airs.
int certainty_of(const Item& item) {
  if (has_played(item)) return 3;
  const auto progress = static_cast<Progress>(item.lines(0).progress());
  return progress == Progress::relayed ? 0 : progress == Progress::unconfirmed ? 1 : 2;
}

// Two ends of one take rank alike on every replica, whichever it met first.
auto rank_of(const Item& item) {
  const auto lines = [&](auto is_such) { return std::ranges::count_if(item.lines(), is_such); };
  const auto is_cut = [](const Item::Line& line) {
    return static_cast<Progress>(line.progress()) == Progress::cut;
  };
  const auto has_from = [](const Item::Line& line) { return line.from() != kUnknownSource; };
  return std::tuple(certainty_of(item), lines(is_cut), item.lines(0).progress(), lines(has_from));
}

Term term_of(Term kind, std::string_view name) {
  return crc32_z(kind, reinterpret_cast<const Bytef*>(name.data()), name.size());
}

std::vector<Term> terms_in(const auto& items) {
  std::vector<Term> terms;
  for (const Item& item : items) {
    terms.push_back(destination_term(item.destination()));
    if (item.kind() == Item::TAKE) terms.push_back(user_term(user_of(item.who())));
    if (!item.node().empty()) terms.push_back(node_term(item.node()));
  }
  std::ranges::sort(terms);
  terms.erase(std::unique(terms.begin(), terms.end()), terms.end());
  return terms;
}

}  // namespace

bool has_played(const Item& item) {
  return item.kind() != Item::TAKE || std::ranges::any_of(item.lines(), [](const Item::Line& line) {
           const auto progress = static_cast<Progress>(line.progress());
           return progress == Progress::cut || progress == Progress::resumed ||
                  progress == Progress::reverted;
         });
}

bool is_before(const Item& one, const Item& other) {
  return one.time() != other.time() ? one.time() < other.time() : identity_of(one) < identity_of(other);
}

bool supersedes(const Item& one, const Item& other) {
  if (one.kind() != Item::TAKE) return one.twin().empty() && !other.twin().empty();  // both twins lacked it
  return rank_of(one) > rank_of(other);
}

void put_in_order(Items& items) {
  std::vector<Item*> sorted;  // since an item is slow to move
  for (Item& item : items) sorted.push_back(&item);
  std::ranges::stable_sort(sorted,
                           [](const Item* one, const Item* other) { return is_before(*one, *other); });
  Items best;
  best.reserve(items.size());
  for (Item* item : sorted) {
    if (best.empty() || is_before(best.back(), *item)) {
      best.push_back(std::move(*item));
    } else if (supersedes(*item, best.back())) {
      best.back() = std::move(*item);
    }
  }
  items = std::move(best);
}

void put_in_output_order(Items& items) {
  put_in_order(items);
  std::ranges::stable_sort(items, {}, place_of);
}

// A third party's takes are filed under the name that was asked for, in whatever case.
Term destination_term(std::string_view name) { return term_of(0, fold_name(name)); }
Term user_term(std::string_view user) { return term_of(1, user); }
Term node_term(std::string_view node) { return term_of(2, node); }

std::vector<Term> terms_of(const Items& items) { return terms_in(items); }

Block pack(Second second, const pb::AsRunItems& items) {
  Block block{second, terms_in(items.items())};
  const std::string bytes = items.SerializeAsString();
  uLongf length = compressBound(bytes.size());
  block.data.resize(kLengthBytes + length);
  auto* out = reinterpret_cast<Bytef*>(block.data.data());
  boost::endian::store_little_u32(out, bytes.size());
  if (compress2(out + kLengthBytes, &length, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size(),
                Z_BEST_SPEED) != Z_OK)
    throw std::bad_alloc();
  block.data.resize(kLengthBytes + length);
  return block;
}

bool unpack(const std::string& data, Items& into) {
  if (data.size() < kLengthBytes) return false;
  const auto* in = reinterpret_cast<const Bytef*>(data.data());
  uLongf length = boost::endian::load_little_u32(in);
  if (length > kBestCompression * data.size()) return false;
  std::string bytes(length, '\0');
  pb::AsRunItems items;
  if (uncompress(reinterpret_cast<Bytef*>(bytes.data()), &length, in + kLengthBytes,
                 data.size() - kLengthBytes) != Z_OK ||
      !items.ParseFromArray(bytes.data(), static_cast<int>(length)) ||
      std::ranges::any_of(items.items(), [](const Item& item) { return item.lines().empty(); }))
    return false;
  std::ranges::move(*items.mutable_items(), std::back_inserter(into));
  return true;
}

}  // namespace fabric::as_run
