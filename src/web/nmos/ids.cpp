#include "web/nmos/ids.h"

#include <fmt/core.h>
#include <openssl/evp.h>

#include <algorithm>
#include <boost/uuid/name_generator_sha1.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <charconv>

#include "base/time/rate.h"

namespace fabric::nmos {
namespace {

constexpr std::string_view kPlurals[] = {"nodes", "devices", "sources", "flows", "senders", "receivers"};
constexpr std::uint64_t kMaxSeconds = Nanos::max() / 1s - 1;

std::optional<Kind> find_kind(std::string_view word, std::string_view (*spell)(Kind)) {
  const auto* const found = std::ranges::find(kKinds, word, spell);
  return found == kKinds.end() ? std::nullopt : std::optional(*found);
}

std::optional<std::uint64_t> whole_number(std::string_view text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

}  // namespace

std::string_view plural(Kind kind) { return kPlurals[static_cast<std::size_t>(kind)]; }
std::string_view singular(Kind kind) { return plural(kind).substr(0, plural(kind).size() - 1); }
std::optional<Kind> kind_of_singular(std::string_view word) { return find_kind(word, singular); }
std::optional<Kind> kind_of_plural(std::string_view word) { return find_kind(word, plural); }

bool is_uuid(std::string_view text) {
  return std::ranges::equal(text, std::string_view("xxxxxxxx-xxxx-Vxxx-Nxxx-xxxxxxxxxxxx"),
                            [](char c, char shape) {
                              if (shape == 'x') return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'f');
                              if (shape == 'V') return c >= '1' && c <= '5';
                              return shape == 'N' ? c == '8' || c == '9' || c == 'a' || c == 'b' : c == shape;
                            });
}

// RFC 9562. OpenSSL's SHA-1 is several times as quick as Boost's, and a large plant has 300,000 ids.
std::string name_uuid(std::string_view name) {
  static const EVP_MD* const kSha1 = EVP_MD_fetch(nullptr, "SHA1", nullptr);
  boost::uuids::uuid id = boost::uuids::ns::url();
  const std::string text = std::string(id.begin(), id.end()).append(name);
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> hash{};
  if (EVP_Digest(text.data(), text.size(), hash.data(), nullptr, kSha1, nullptr) != 1)
    throw std::runtime_error("OpenSSL offers no SHA-1, which NMOS ids need");
  hash[6] = (hash[6] & 0x0FU) | 0x50U;
  hash[8] = (hash[8] & 0x3FU) | 0x80U;
  std::copy_n(hash.begin(), id.size(), id.begin());
  return to_string(id);
}

std::optional<PlantTime> parse_tai(std::string_view text) {
  const std::size_t colon = text.find(':');
  if (colon == std::string_view::npos) return std::nullopt;
  const auto seconds = whole_number(text.substr(0, colon));
  const auto nanos = whole_number(text.substr(colon + 1));
  if (!seconds || !nanos || *seconds > kMaxSeconds || *nanos >= kNanosPerSecond) return std::nullopt;
  return PlantTime{std::chrono::seconds(*seconds) + Nanos(*nanos)};
}

std::string tai_text(PlantTime time) {
  return fmt::format("{}:{}", epoch_ns(time) / kNanosPerSecond, epoch_ns(time) % kNanosPerSecond);
}

}  // namespace fabric::nmos
