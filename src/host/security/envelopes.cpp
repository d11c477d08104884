#include "host/security/envelopes.h"

#include <openssl/evp.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <mutex>

#include "host/security/openssl.h"

namespace fabric::security {
namespace {

constexpr std::size_t kEnvelopeHeadBytes = 16;
constexpr int kEnvelopeTagBytes = 16;
static_assert(Envelopes::kBytes == kEnvelopeHeadBytes + kEnvelopeTagBytes);

// The one in use, and one each from a direct connection and a handshake that have just ended.
constexpr std::size_t kKeysKept = 3;

const std::uint8_t* octets(const char* text) { return reinterpret_cast<const std::uint8_t*>(text); }
std::uint8_t* octets(char* text) { return reinterpret_cast<std::uint8_t*>(text); }

// It writes the tag if it encrypts, and otherwise returns whether the tag is right.
bool run_gcm(bool encrypts, const std::uint8_t* key, Delivery delivery, std::uint64_t counter,
             std::string_view in, char* out, char* tag) {
  static const EVP_CIPHER* const cipher = must(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr));
  std::uint8_t nonce[12] = {static_cast<std::uint8_t>(delivery)};
  boost::endian::store_big_u64(nonce + 4, counter);
  const auto gcm = own(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int size = 0;
  must(EVP_CipherInit_ex2(gcm.get(), cipher, key, nonce, encrypts ? 1 : 0, nullptr));
  if (!in.empty())
    must(EVP_CipherUpdate(gcm.get(), octets(out), &size, octets(in.data()), static_cast<int>(in.size())));
  if (!encrypts) must(EVP_CIPHER_CTX_ctrl(gcm.get(), EVP_CTRL_AEAD_SET_TAG, kEnvelopeTagBytes, tag));
  if (EVP_CipherFinal_ex(gcm.get(), octets(out) + size, &size) != 1) return false;
  return !encrypts ||
         must(EVP_CIPHER_CTX_ctrl(gcm.get(), EVP_CTRL_AEAD_GET_TAG, kEnvelopeTagBytes, tag)) == 1;
}

}  // namespace

bool Envelopes::Seen::note(std::uint64_t counter) {
  if (counter > latest) {
    bits = counter - latest < 64 ? bits << (counter - latest) : 0;
    latest = counter;
  }
  if (latest - counter >= 64 || (bits >> (latest - counter) & 1U) != 0) return false;
  bits |= 1ULL << (latest - counter);
  return true;
}

Envelopes::Direction Envelopes::export_direction(SSL* session, ProcessId from, ProcessId to) {
  constexpr std::string_view kLabel = "EXPORTER-fabric-control";
  std::uint8_t ends[8];
  boost::endian::store_big_u32(ends, from);
  boost::endian::store_big_u32(ends + 4, to);
  Direction direction{};
  must(SSL_export_keying_material(session, reinterpret_cast<std::uint8_t*>(&direction), sizeof direction,
                                  kLabel.data(), kLabel.size(), ends, sizeof ends, 1) == 1);
  return direction;
}

void Envelopes::admit(ProcessId peer, SSL* session, bool has_them) {
  must(SSL_up_ref(session));
  Keys keys{std::shared_ptr<SSL>(session, SSL_free), export_direction(session, self_, peer),
            export_direction(session, peer, self_), has_them};
  const std::lock_guard lock(mutex_);
  std::deque<Keys>& kept = keys_[peer];
  kept.push_front(std::move(keys));
  if (kept.size() > kKeysKept) kept.pop_back();
}

void Envelopes::drop_untrusted() {
  const std::lock_guard lock(mutex_);
  for (auto& [peer, kept] : keys_)
    std::erase_if(kept, [](const Keys& keys) { return !is_still_trusted(keys.session.get()); });
}

bool Envelopes::close(ProcessId to, Delivery delivery, std::string_view message, std::string& envelope) {
  const std::lock_guard lock(mutex_);
  std::deque<Keys>& kept = keys_[to];
  const auto keys = std::ranges::find_if(kept, &Keys::shared);
  if (keys == kept.end()) return false;
  const std::uint64_t counter = ++keys->sent[static_cast<std::size_t>(delivery)];
  const std::size_t start = envelope.size();
  envelope.resize(start + kBytes + message.size());
  char* const body = &envelope[start + kEnvelopeHeadBytes];
  boost::endian::store_big_u64(std::ranges::copy(keys->out.name, octets(&envelope[start])).out, counter);
  return run_gcm(true, keys->out.key.data(), delivery, counter, message, body, body + message.size());
}

Envelopes::Verdict Envelopes::open(ProcessId from, Delivery delivery, std::string_view envelope,
                                   std::string& message) {
  if (envelope.size() < kBytes) return Verdict::forged;
  const std::lock_guard lock(mutex_);
  std::deque<Keys>& kept = keys_[from];
  const std::uint8_t* const head = octets(envelope.data());
  const auto keys = std::ranges::find_if(
      kept, [&](const Keys& each) { return std::equal(each.in.name.begin(), each.in.name.end(), head); });
  if (keys == kept.end()) return Verdict::unknown_key;
  const std::uint64_t counter = boost::endian::load_big_u64(head + keys->in.name.size());
  std::string tag(envelope.substr(envelope.size() - kEnvelopeTagBytes));
  message.resize(envelope.size() - kBytes);
  if (!run_gcm(false, keys->in.key.data(), delivery, counter,
               envelope.substr(kEnvelopeHeadBytes, message.size()), message.data(), tag.data()))
    return Verdict::forged;
  keys->shared = true;
  return keys->seen[static_cast<std::size_t>(delivery)].note(counter) ? Verdict::fresh : Verdict::repeated;
}

}  // namespace fabric::security
