#include "host/security/seal.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <boost/endian/conversion.hpp>
#include <istream>
#include <ostream>

#include "host/security/openssl.h"

namespace fabric::security {
namespace {

namespace endian = boost::endian;

constexpr std::size_t kTagBytes = 16;

// A counter this far behind the latest is not a late one, but from another life of its sender.
constexpr std::uint64_t kSameLife = std::uint64_t{1} << 24;

std::uint64_t random_start() {
  std::uint8_t bytes[8];
  must(RAND_bytes(bytes, sizeof bytes) == 1);
  return endian::load_big_u64(bytes) / 2 + 1;  // never zero, and far from wrapping
}

Owned<EVP_MAC_CTX> keyed_mac(const std::string& key) {
  const auto hmac = own(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
  auto mac = own(EVP_MAC_CTX_new(hmac.get()), EVP_MAC_CTX_free);
  char digest[] = "SHA256";
  const OSSL_PARAM choice[] = {OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest, 0),
                               OSSL_PARAM_construct_end()};
  must(EVP_MAC_init(mac.get(), reinterpret_cast<const unsigned char*>(key.data()), key.size(), choice));
  return mac;
}

}  // namespace

Seal::Seal(const std::string& key, LinkId link, ProcessId self, ProcessId peer)
    : mac_(keyed_mac(key)),
      link_(link),
      self_(self),
      peer_(peer),
      first_counter_(random_start()),
      next_counter_(first_counter_) {}

Seal::Tag Seal::tag_of(ProcessId sender, std::size_t channel, Bytes covered) {
  std::uint8_t place[9];
  endian::store_big_u32(place, link_);
  endian::store_big_u32(place + 4, sender);
  place[8] = channel;
  Tag tag;
  std::size_t size = 0;
  must(EVP_MAC_init(mac_.get(), nullptr, 0, nullptr) && EVP_MAC_update(mac_.get(), place, sizeof place) &&
       EVP_MAC_update(mac_.get(), covered.data(), covered.size()) &&
       EVP_MAC_final(mac_.get(), tag.data(), &size, tag.size()));
  return tag;
}

Bytes Seal::close(std::size_t channel, Bytes message) {
  sealed_.assign(message.begin(), message.end());
  sealed_.resize(message.size() + kBytes - kTagBytes);
  endian::store_big_u64(&sealed_[message.size()], next_counter_++);
  endian::store_big_u64(&sealed_[message.size() + 8], echo_);
  const Tag tag = tag_of(self_, channel, sealed_);
  sealed_.insert(sealed_.end(), tag.begin(), tag.begin() + kTagBytes);
  return sealed_;
}

Seal::Verdict Seal::open(std::size_t channel, Bytes datagram) {
  if (datagram.size() <= kBytes) return Verdict::forged;
  const Tag tag = tag_of(peer_, channel, datagram.first(datagram.size() - kTagBytes));
  if (CRYPTO_memcmp(tag.data(), datagram.last(kTagBytes).data(), kTagBytes) != 0) return Verdict::forged;

  const std::uint64_t counter = endian::load_big_u64(datagram.last(kBytes).data());
  const std::uint64_t echo = endian::load_big_u64(datagram.last(kBytes).data() + 8);
  const bool fresh =
      first_counter_ <= echo && echo < next_counter_ && std::pair{echo, counter} > newest_.at(channel);

  // Only an end that has met nobody echoes a stale datagram. That is enough for the two to meet after either
  // restarts, and a replay cannot disturb a link that works.
  if (!met_ || (fresh && echo_ - counter > kSameLife)) echo_ = counter;
  if (!fresh) return Verdict::stale;
  met_ = true;
  newest_[channel] = {echo, counter};
  return Verdict::fresh;
}

std::uint64_t Seal::key_mark() { return endian::load_big_u64(tag_of(self_, kChannels, {}).data()); }

void Seal::save(std::ostream& out) const {
  out << ' ' << first_counter_ << ' ' << next_counter_ << ' ' << echo_ << ' ' << met_;
  for (const auto& [echo, counter] : newest_) out << ' ' << echo << ' ' << counter;
}

void Seal::restore(std::istream& in) {
  in >> first_counter_ >> next_counter_ >> echo_ >> met_;
  for (auto& [echo, counter] : newest_) in >> echo >> counter;
}

}  // namespace fabric::security
